package client

import (
	"crypto/tls"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Segment is about one second of one rendition.
type Segment = segment.Segment

// Part is a fraction of a segment, usually 100 to 200 ms. A segment's payload is its parts' payloads, concatenated.
type Part = segment.Part

// Gap marks the sequences First to Last, inclusive, as skipped.
type Gap = segment.Gap

// Broadcast describes one epoch of a stream: its payload format and renditions.
type Broadcast = segment.Broadcast

// ViewerOptions says what to watch and how to reach the cluster.
type ViewerOptions struct {
	// Entries are base URLs of relays, such as "https://edge1.example.com". Some may
	// be down. If the first is HTTPS, the viewer follows no relay to plain HTTP.
	// One is enough: with fewer than three, a viewer that has to wait discovers more.
	Entries []string
	// BackupEntries are tried when no entry answers. Give names that outlive the loss of the entries' region.
	BackupEntries []string
	Stream        string
	Token         string // playback token, if the cluster requires one

	// Rendition is a rendition's name. Empty means the highest.
	Rendition string
	// AcceptLower lets a full cluster or a long path start the viewer lower and upgrade it later. The viewer then also
	// steps down while its own path is too slow, and up again; see ViewerEvent.Rendition.
	AcceptLower bool
	// Parts adds ViewerPart events, which deliver media about a second sooner than ViewerSegment.
	Parts bool
	// After continues behind that sequence. 0 starts at the live edge.
	After Sequence
	// Pinned asks relays not to redirect. Handoffs and fallbacks still apply.
	Pinned bool
	// Dial replaces the default dialer.
	Dial DialFunc
	// TLSConfig is used for https URLs. nil means the default configuration.
	TLSConfig *tls.Config
}

// validate also makes o independent of the caller's slices.
func (o *ViewerOptions) validate() (err error) {
	if err := segment.ValidateStreamName(o.Stream); err != nil {
		return err
	}
	if o.Entries, err = normalizeEntries(o.Entries); err != nil {
		return err
	}
	o.BackupEntries, err = normalizeBackupEntries(o.BackupEntries, o.Entries[0])
	return err
}

// ViewerEventKind says which fields of a ViewerEvent are set.
type ViewerEventKind string

// The kinds of ViewerEvent. A player needs only ViewerGap, and either ViewerSegment or ViewerPart.
const (
	// ViewerSegment: Segment arrived whole with a correct checksum, in Rendition.
	// Its sequence follows the previous segment or gap. The caller owns its Payload.
	ViewerSegment ViewerEventKind = "segment"
	// ViewerPart: Part arrived with a correct checksum, in Rendition. It needs ViewerOptions.Parts. Every byte of a
	// segment comes in these events before its ViewerSegment; a segment that the relay sends whole is one part.
	// The caller owns its Payload.
	ViewerPart ViewerEventKind = "part"
	// ViewerGap: the sequences in Gap will not arrive. If parts of the first have arrived, the rest of it will not.
	ViewerGap ViewerEventKind = "gap"
	// ViewerConnected: Relay accepted a join, resume or handoff, and serves Broadcast.
	ViewerConnected ViewerEventKind = "connected"
	// ViewerSessionRefreshed: Relay repeated the session record, perhaps with a new Broadcast.
	ViewerSessionRefreshed ViewerEventKind = "session_refreshed"
	// ViewerInterrupted: the broadcaster is disconnected and may return. It repeats about every second.
	ViewerInterrupted ViewerEventKind = "interrupted"
	// ViewerDisconnected: the connection to Relay failed with Err. The viewer resumes by itself.
	ViewerDisconnected ViewerEventKind = "disconnected"
	// ViewerQueued: the cluster has no capacity. The viewer retries after RetryAfter.
	ViewerQueued ViewerEventKind = "queued"
	// ViewerUnavailable: no relay accepted or queued the viewer, because of Err, which
	// is a *Refusal if Relay answered. The viewer retries after RetryAfter.
	ViewerUnavailable ViewerEventKind = "unavailable"
)

// ViewerEvent is media, or a change of the session's state.
type ViewerEvent struct {
	Kind          ViewerEventKind
	Relay         string // base URL
	Segment       Segment
	Part          Part
	Rendition     Rendition
	Gap           Gap
	Broadcast     Broadcast
	RetryAfter    time.Duration
	EstimatedWait time.Duration // 0 if unknown
	Err           error
}
