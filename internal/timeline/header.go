package timeline

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// Header is what a segment itself says about its position.
type Header struct {
	Sequence    segment.Sequence
	CaptureTime time.Time
	Duration    time.Duration // so far, if the segment is incomplete
	Independent bool
	// IsOpaque: the format is not fMP4. The number is then always the second of the capture, and nothing is shifted.
	IsOpaque bool

	// These are as in media.Payload.
	StartTime    time.Duration
	Numbers      media.Numbers
	Pause        time.Duration
	InitChecksum uint32
}

// ParseHeader reads the leading bytes of s. It takes the payload of a format other than fMP4 for fragments.
func ParseHeader(s *segment.Segment, format string) (header Header, payload media.Payload, err error) {
	header = Header{
		Sequence: s.Sequence, CaptureTime: s.CaptureTime, Duration: s.Duration, Independent: s.Independent,
		IsOpaque: format != segment.FormatFMP4,
	}
	if header.IsOpaque {
		payload.Fragments, payload.StartTime = s.Payload, time.Duration(s.CaptureTime.UnixNano())
		payload.Numbers.Sequence = max(media.ComputeFirstSequenceNumber(s.CaptureTime), 1)
		payload.Numbers.Discontinuity = uint64(s.Sequence.Epoch())
	} else if payload, err = media.ParsePayload(s.Payload); err != nil {
		return header, payload, err
	}
	header.StartTime, header.Numbers, header.Pause = payload.StartTime, payload.Numbers, payload.Pause
	header.InitChecksum = segment.ComputeChecksum(payload.Init)
	return header, payload, nil
}

// getProposal returns the position that the payload states.
func (h *Header) getProposal() Position {
	return Position{
		Number: h.Numbers.Sequence + uint64(h.Pause/time.Second), Discontinuity: h.Numbers.Discontinuity,
		TimeShift: h.Pause,
	}
}

// measureGapsTo returns the time from the end of h to the start of next, in the media and by the capture times.
func (h *Header) measureGapsTo(next *Header) (mediaGap, captureGap time.Duration) {
	return next.StartTime - h.StartTime - h.Duration, next.CaptureTime.Sub(h.CaptureTime) - h.Duration
}

// isContinuedBy reports whether next, of a later epoch, has the codec parameters and the decode timeline of h.
func (h *Header) isContinuedBy(next *Header) bool {
	const maxStep = 3600
	step := next.Numbers.Sequence - h.Numbers.Sequence // a fall wraps around
	mediaGap, _ := h.measureGapsTo(next)
	hasSameLayout := next.Numbers.Discontinuity == h.Numbers.Discontinuity && next.InitChecksum == h.InitChecksum
	fitsStep := step >= 1 && step <= maxStep && mediaGap <= time.Duration(step)*media.MaxSegmentDuration
	return hasSameLayout && fitsStep && mediaGap >= -Tolerance && !next.IsOpaque
}

// Tail is a hall's newest segment of a stream, which the next one must follow.
type Tail struct {
	Header
	// Age is the time since the end of its capture, if the hall has had it live. A hall that has restarted since
	// states that end in ClusterEndTime instead, so that no node's wall clock decides a number.
	Age            time.Duration
	ClusterEndTime time.Time
	// IsLive: its broadcaster may send more until a takeover has been confirmed.
	IsLive bool
	// Base is the earlier segment that relays' filler follows, or nil if that is this one; see Follower. It has only
	// Header and Age.
	Base *Tail
}

// NewStoredTail returns the tail of a segment whose age is not known.
func (t Timeline) NewStoredTail(header Header) *Tail {
	endTime := header.CaptureTime.Add(header.Duration)
	if entry := t.FindEntry(header.Sequence); entry != nil {
		endTime = entry.ClusterTime.Add(endTime.Sub(entry.CaptureTime))
	}
	return &Tail{Header: header, ClusterEndTime: endTime}
}
