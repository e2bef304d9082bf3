package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// DefaultResendBuffer is the default of PublisherOptions.ResendBuffer.
const DefaultResendBuffer = 90 * time.Second

// DefaultAckTimeout is the default of PublisherOptions.AckTimeout.
const DefaultAckTimeout = publishing.DefaultAckTimeout

// PublisherOptions describes a broadcast and how to reach the cluster.
type PublisherOptions struct {
	// Entries are base URLs of relays, such as "http://192.0.2.1:8080". Some may be down.
	// One is enough: with fewer than three, a publisher that has to wait discovers more.
	Entries []string
	// BackupEntries are tried when no entry answers. Give names that outlive the loss of the entries' region.
	BackupEntries []string
	Stream        string
	Token         string // publish token for Stream

	Format     string      // of the payloads, such as FormatFMP4
	Renditions []Rendition // in ascending order of Bitrate

	// AcceptLower lets a cluster that is short of capacity admit the broadcast with only its lowest rendition. Write takes
	// every rendition regardless. The others are added at a keyframe once there is capacity. It also lets the publisher
	// drop its highest renditions while the uplink does not carry them, and add them again.
	AcceptLower bool
	// IgnoreUplink turns off the measurement of the uplink: the publisher sends no padding, reports no
	// PublisherUplinkChanged, and drops no rendition for it.
	IgnoreUplink bool
	// Continues, unless 0, is the caller's own previous epoch of Stream. The broadcast then goes on air with its first
	// chunk, and fails with ErrSuperseded if another has followed that epoch by then.
	Continues uint32
	// PreviousGrant, unless "", is Publisher.GetGrant of the caller's own previous broadcast. While that is on air or
	// interrupted, Token may have expired.
	PreviousGrant string
	// HasInputEnded, if set, reports whether the caller has only a backlog left. If so, the opening fails with ErrSuperseded
	// instead of superseding a broadcast that began after it. It must not block.
	HasInputEnded func() bool
	// StoresAfterTakeover lets Write and SwitchLadder go on after ErrSuperseded, for media that was captured before it.
	// That is stored and never shown. Close or Suspend must follow.
	StoresAfterTakeover bool
	// ResendBuffer is how much unacknowledged media is kept, whatever its age. 0 means DefaultResendBuffer.
	ResendBuffer time.Duration
	// AckTimeout ends the wait for the last acknowledgements once no segment has been stored for this long. 0 means DefaultAckTimeout.
	AckTimeout time.Duration
	// Pinned asks relays not to redirect. Handoffs and fallbacks still apply.
	Pinned bool
	// Dial replaces the default dialer.
	Dial DialFunc
	// BackfillDial replaces Dial for the connections that store the rest of an epoch which has left the air.
	BackfillDial DialFunc
	// TLSConfig is used for https URLs. nil means the default configuration.
	TLSConfig *tls.Config
	// GetTLSConfig, if set, replaces TLSConfig. Its result is used unchanged for host, and must negotiate HTTP/1.1.
	GetTLSConfig func(host string) *tls.Config
	// OnEvent, if set, receives events one at a time, the first of them before
	// OpenPublisher returns. It must return promptly and must not call Close or Abort.
	OnEvent func(PublisherEvent)
}

// applyDefaults validates o and makes it independent of the caller's slices.
func (o *PublisherOptions) applyDefaults() error {
	broadcast := segment.Broadcast{Format: o.Format, Renditions: o.Renditions}
	if err := errors.Join(segment.ValidateStreamName(o.Stream), broadcast.Validate()); err != nil {
		return err
	}
	entries, err := normalizeEntries(o.Entries)
	if err != nil {
		return err
	}
	o.Entries, o.Renditions = entries, slices.Clone(o.Renditions)
	if o.BackupEntries, err = normalizeBackupEntries(o.BackupEntries, entries[0]); err != nil {
		return err
	}
	if o.ResendBuffer < 0 {
		return fmt.Errorf("option ResendBuffer is %v, expected 0 or more", o.ResendBuffer)
	}
	if o.ResendBuffer == 0 {
		o.ResendBuffer = DefaultResendBuffer
	}
	if o.AckTimeout < 0 {
		return fmt.Errorf("option AckTimeout is %v, expected 0 or more", o.AckTimeout)
	}
	if o.AckTimeout == 0 {
		o.AckTimeout = DefaultAckTimeout
	}
	if o.Dial == nil {
		o.Dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	if o.BackfillDial == nil {
		o.BackfillDial = o.Dial
	}
	return nil
}

// Chunk is a short span of media in every rendition, typically 250 ms. A segment
// ends with the first chunk that reaches 990 ms, or 500 ms if BeforeKeyframe is set.
type Chunk struct {
	Duration       time.Duration // rounded down to microseconds
	Keyframe       bool          // every part starts with a keyframe
	BeforeKeyframe bool          // the next chunk starts with a keyframe
	Last           bool          // end the segment here, as the final chunk of a broadcast should
	Parts          [][]byte      // one per rendition
	Delay          time.Duration // how long ago the chunk's capture ended, if that is known
}

// PublisherEventKind says which fields of a PublisherEvent are set.
type PublisherEventKind string

// The kinds of PublisherEvent.
const (
	// PublisherConnected: Relay accepted the broadcast, for the reason in Cause. Renditions are those being sent.
	// An earlier connection that is still open is closed after this event.
	PublisherConnected PublisherEventKind = "connected"
	// PublisherDisconnected: the connection to Relay failed or stalled with Err. The publisher resumes by itself.
	PublisherDisconnected PublisherEventKind = "disconnected"
	// PublisherQueued: Relay has no capacity. The publisher retries after RetryAfter.
	PublisherQueued PublisherEventKind = "queued"
	// PublisherUnavailable: no relay accepted or queued the broadcast. Relay and
	// RetryAfter are set if one of them answered. The publisher retries.
	PublisherUnavailable PublisherEventKind = "unavailable"
	// PublisherHandoffDeclined: the target of a handoff from Relay did not accept, so the publisher stays.
	PublisherHandoffDeclined PublisherEventKind = "handoff_declined"
	// PublisherAcked: both halls have stored First to Last. No segment is reported twice.
	PublisherAcked PublisherEventKind = "acked"
	// PublisherLost: First to Last left the resend buffer, or were given up after their epoch left the air, and will never be acknowledged.
	PublisherLost PublisherEventKind = "lost"
	// PublisherLadderChanged: the broadcast continues at Relay with Renditions, from sequence First. The earlier connection is closed.
	PublisherLadderChanged PublisherEventKind = "ladder_changed"
	// PublisherUplinkChanged: the uplink carries Bitrate. An encoder should stay a fifth below that, over all the
	// renditions that are sent. The event first comes when the uplink is too slow, and then whenever the estimate
	// changes.
	PublisherUplinkChanged PublisherEventKind = "uplink_changed"
	// PublisherStopped: the cluster ended the broadcast with Err. Only PublisherAcked and PublisherLost follow.
	PublisherStopped PublisherEventKind = "stopped"
)

// Causes of PublisherConnected. After a handoff, Cause is the relay's reason, such as "drain".
const (
	PublisherCauseOpen   = publishing.CauseOpen
	PublisherCauseResume = publishing.CauseResume
)

// PublisherEvent reports progress or a change of connection.
type PublisherEvent struct {
	Kind          PublisherEventKind
	Relay         string // base URL
	Cause         string
	First, Last   Sequence // inclusive
	RetryAfter    time.Duration
	EstimatedWait time.Duration // 0 if unknown
	Err           error
	Renditions    []Rendition
	Bitrate       uint64 // in bit/s
	LastEpoch     uint32 // with PublisherConnected and PublisherLadderChanged: see PublisherStatus
	Warning       string // with PublisherConnected: a message for the seller, such as that the bitrates displace viewers
}

// Errors that end a Publisher. Others wrap a *Refusal.
var (
	ErrSuperseded      = errors.New("a newer broadcast took over the stream")
	ErrBroadcastEnded  = errors.New("an operator ended the broadcast")
	ErrPublisherClosed = errors.New("the publisher is closed")
)
