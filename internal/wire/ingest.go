package wire

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Records of the ingest protocol; see docs/reference/ingest-protocol.md.
const (
	TypeIngestSession Type = 16 // gateway to broadcaster
	TypeIngestStatus  Type = 17 // gateway to broadcaster
	TypeIngestHandoff Type = 18 // gateway to broadcaster; a JSON Handoff
	TypeIngestError   Type = 19 // gateway to broadcaster; a JSON Refusal
	TypeIngestUpgrade Type = 20 // gateway to broadcaster; empty
	TypeIngestChunk   Type = 24
	TypeIngestPending Type = 25
	TypeIngestEnd     Type = 26
	TypeIngestPadding Type = 27
)

// Timing that both ends of an ingest connection rely on.
const (
	IngestStatusInterval    = timing.IngestStatusInterval
	IngestSilenceTimeout    = timing.IngestSilenceTimeout
	IngestKeepaliveInterval = timing.IngestKeepaliveInterval
	IngestIdleTimeout       = timing.IngestIdleTimeout
	IngestLiveWindow        = timing.IngestLiveWindow
)

// MaxPendingSegments bounds the unacknowledged segments that either end tracks for one broadcast.
const MaxPendingSegments = 1024

// IndexRange is Count consecutive segment indexes from First.
type IndexRange struct{ First, Count uint32 }

// IndexRanges is a list of segment indexes, run-length encoded.
type IndexRanges []IndexRange

// Add appends index, extending the last range if index continues it.
func (r *IndexRanges) Add(index uint32) {
	if count := len(*r); count > 0 {
		if last := &(*r)[count-1]; uint64(last.First)+uint64(last.Count) == uint64(index) {
			last.Count++
			return
		}
	}
	*r = append(*r, IndexRange{First: index, Count: 1})
}

// All iterates over the indexes.
func (r IndexRanges) All(yield func(index uint32) bool) {
	for _, span := range r {
		for offset := range span.Count {
			if !yield(span.First + offset) {
				return
			}
		}
	}
}

// PutRanges appends the number of ranges, and the first index and the count of each.
func (e *Encoder) PutRanges(ranges IndexRanges) {
	e.PutUint(uint64(len(ranges)))
	for _, span := range ranges {
		e.PutUint(uint64(span.First))
		e.PutUint(uint64(span.Count))
	}
}

// GetRanges reads a list that names at most MaxPendingSegments indexes.
func (d *Decoder) GetRanges() (ranges IndexRanges) {
	remaining := uint64(MaxPendingSegments)
	for count := d.GetBoundedUint(MaxPendingSegments); count > 0 && d.err == nil; count-- {
		first := d.GetUint32()
		length := d.GetBoundedUint(min(remaining, math.MaxUint32-uint64(first)+1))
		remaining -= length
		ranges = append(ranges, IndexRange{First: first, Count: uint32(length)})
	}
	return ranges
}

// IngestSession is the first record of a connection, and is repeated when its contents change.
type IngestSession struct {
	Epoch     uint32   `json:"epoch"`
	Ticket    string   `json:"ticket"`    // resume ticket
	Fallbacks []string `json:"fallbacks"` // base URLs, in the order to try them
	// FirstNumber is the HLS media sequence number with which this epoch would continue the playlists of the one that it
	// has replaced. It is 0 if none is known, and is of use only before the epoch's first chunk.
	FirstNumber uint64 `json:"first_number,omitempty"`
	// FirstDiscontinuity is the same for the discontinuity number. It is 0 if the epoch can serve as that.
	FirstDiscontinuity uint64 `json:"first_discontinuity,omitempty"`
	// Warning is a message for the seller about a broadcast that was accepted although it displaces viewers.
	Warning string `json:"warning,omitempty"`
}

// AppendFrame implements Message.
func (s IngestSession) AppendFrame(buffer []byte) []byte {
	return AppendJSONFrame(buffer, TypeIngestSession, s)
}

// IngestStatus is the gateway's heartbeat. Each list holds only what is new since the previous status.
type IngestStatus struct {
	ReceivedCount uint64      // chunk records read from this connection so far
	Acked         IndexRanges // synced at both halls with equal digests
	Live          IndexRanges // synced at one hall: a resume need not resend them
	Resend        IndexRanges // the broadcaster must send them again
	IsPrompt      bool        // the gateway sends a status for each chunk that it reads
	Audience      uint64      // the viewers of the stream, within a factor of two; 0 for one or none
}

// AppendFrame implements Message.
func (s IngestStatus) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeIngestStatus)
	e.PutUint(s.ReceivedCount)
	e.PutRanges(s.Acked)
	e.PutRanges(s.Live)
	e.PutRanges(s.Resend)
	if s.IsPrompt || s.Audience > 0 {
		e.PutBool(s.IsPrompt)
		e.PutUint(s.Audience)
	}
	return e.EndFrame()
}

// ParseIngestStatus decodes an IngestStatus.
func ParseIngestStatus(frame Frame) (IngestStatus, error) {
	d := NewDecoder(frame)
	s := IngestStatus{ReceivedCount: d.GetUint(), Acked: d.GetRanges(), Live: d.GetRanges(), Resend: d.GetRanges()}
	s.IsPrompt = len(d.GetRest()) > 0 && d.GetUint()&1 != 0
	if len(d.GetRest()) > 0 {
		s.Audience = d.GetUint()
	}
	return s, d.Err()
}

// IngestChunkPrefix precedes an encoded chunk (EncodeChunk) in a TypeIngestChunk frame.
type IngestChunkPrefix struct {
	Requested bool          // the chunk answers IngestStatus.Resend
	Age       time.Duration // from the end of the chunk's capture until it was sent
}

// EncodeChunk returns chunk as Encoder.PutChunk writes it, with no frame around it.
func EncodeChunk(chunk *segment.Chunk) []byte {
	const maxHeaderSize, maxLengthSize = 32, 5
	size := maxHeaderSize
	for _, part := range chunk.Parts {
		size += maxLengthSize + len(part)
	}
	e := Encoder{buffer: make([]byte, 0, size)}
	e.PutChunk(chunk)
	return e.buffer
}

// AppendChunk appends a whole frame for a chunk encoded by EncodeChunk.
func (m IngestChunkPrefix) AppendChunk(buffer, encodedChunk []byte) []byte {
	e := BeginFrame(buffer, TypeIngestChunk)
	e.PutBool(m.Requested)
	e.PutDuration(m.Age)
	return append(e.EndFrameBefore(len(encodedChunk)), encodedChunk...)
}

// ParseIngestChunk decodes a TypeIngestChunk frame. encodedChunk, which excludes any
// trailing bytes, and the parts of chunk alias the frame's body.
func ParseIngestChunk(frame Frame, chunk *segment.Chunk) (prefix IngestChunkPrefix, encodedChunk []byte, err error) {
	d := NewDecoder(frame)
	prefix = IngestChunkPrefix{Requested: d.GetBool(), Age: d.GetDuration()}
	encodedChunk = d.GetRest()
	d.GetChunk(chunk)
	return prefix, encodedChunk[:len(encodedChunk)-len(d.GetRest())], d.Err()
}

// IngestPending tells the gateway about unacknowledged segments whose chunks it
// will not see. With both lists empty it is the broadcaster's keepalive.
type IngestPending struct {
	Skipped   IndexRanges // sent on an earlier connection, or too old to send live
	Abandoned IndexRanges // requested, but no longer in the broadcaster's buffer
}

// AppendFrame implements Message.
func (p IngestPending) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeIngestPending)
	e.PutRanges(p.Skipped)
	e.PutRanges(p.Abandoned)
	return e.EndFrame()
}

// ParseIngestPending decodes an IngestPending.
func ParseIngestPending(frame Frame) (IngestPending, error) {
	d := NewDecoder(frame)
	return IngestPending{Skipped: d.GetRanges(), Abandoned: d.GetRanges()}, d.Err()
}
