package wire

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Records of the viewer protocol; see docs/reference/viewer-protocol.md.
const (
	TypeSession   Type = 1
	TypeSegment   Type = 2
	TypeGap       Type = 3
	TypeHeartbeat Type = 4
	TypeHandoff   Type = 5
	TypeEnd       Type = 6
	TypePart      Type = 7
)

// Timing that both ends of a viewer connection rely on.
const (
	HeartbeatInterval    = timing.ViewerHeartbeatInterval
	SilenceTimeout       = timing.ViewerSilenceTimeout
	RecordSilenceTimeout = timing.RecordSilenceTimeout
)

// Session is the first record of a connection, and is repeated when its contents change.
type Session struct {
	ID        string            `json:"id"`
	Broadcast segment.Broadcast `json:"broadcast"`
	Rendition int               `json:"rendition"`       // index of the rendition being sent
	Ticket    string            `json:"ticket"`          // resume ticket
	Fallbacks []string          `json:"fallbacks"`       // base URLs, in the order to try them
	Parts     bool              `json:"parts,omitempty"` // the relay sends parts, and a record at least every timing.PartHeartbeatInterval
	// CatchUp, in the first record of a resume, promises that interval until the first segment or part.
	CatchUp bool `json:"catch_up,omitempty"`
}

// AppendFrame implements Message.
func (s Session) AppendFrame(buffer []byte) []byte { return AppendJSONFrame(buffer, TypeSession, s) }

// HandoffReason says why a relay asks a client to move.
type HandoffReason string

// The values are part of the client protocols.
const (
	HandoffDrain        HandoffReason = "drain"
	HandoffUpstreamLost HandoffReason = "upstream_lost"
	HandoffOverload     HandoffReason = "overload"
	HandoffRebalance    HandoffReason = "rebalance"
)

// Handoff asks a client to continue at another relay.
type Handoff struct {
	URL    string        `json:"url"` // base URL
	Reason HandoffReason `json:"reason"`
}

// AppendFrame implements Message.
func (h Handoff) AppendFrame(buffer []byte) []byte { return AppendJSONFrame(buffer, TypeHandoff, h) }

// End says that the broadcast is over. The relay then closes the connection.
type End struct{}

// AppendFrame implements Message.
func (End) AppendFrame(buffer []byte) []byte { return AppendFrameHeader(buffer, TypeEnd, 0) }

// Heartbeat fills a silence.
type Heartbeat struct {
	Interrupted bool // the broadcaster is disconnected and may return
	IsPrompt    bool // the next record follows within timing.PartHeartbeatInterval
}

// AppendFrame implements Message.
func (h Heartbeat) AppendFrame(buffer []byte) []byte {
	return append(AppendFrameHeader(buffer, TypeHeartbeat, 1), getBit(h.Interrupted, 0)|getBit(h.IsPrompt, 1))
}

// ParseHeartbeat decodes a heartbeat record's body.
func ParseHeartbeat(body []byte) Heartbeat {
	if len(body) == 0 {
		return Heartbeat{}
	}
	return Heartbeat{Interrupted: body[0]&1 != 0, IsPrompt: body[0]&2 != 0}
}

// SegmentHeaderSize is the size of a segment record's body before the payload.
const SegmentHeaderSize = 26

// SegmentOverhead is the size of a segment record less its payload.
const SegmentOverhead = FrameHeaderSize + SegmentHeaderSize

// AppendSegmentHeader appends a segment record up to, but without, s.Payload.
func AppendSegmentHeader(buffer []byte, s *segment.Segment) []byte {
	buffer = AppendFrameHeader(buffer, TypeSegment, SegmentHeaderSize+len(s.Payload))
	return appendMediaFields(buffer, s, getBit(s.Independent, 0))
}

func appendMediaFields(buffer []byte, s *segment.Segment, flags byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.Sequence))
	buffer = append(buffer, s.Rendition, flags)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.CaptureTime.UnixMicro()))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(s.Duration.Microseconds()))
	return binary.BigEndian.AppendUint32(buffer, s.Checksum)
}

// ParseSegment decodes a segment record's body. Payload aliases body, and is not verified.
func ParseSegment(body []byte) (segment.Segment, error) {
	if len(body) < SegmentHeaderSize {
		return segment.Segment{}, fmt.Errorf("segment record has %d bytes, expected at least %d", len(body), SegmentHeaderSize)
	}
	return segment.Segment{
		Sequence:    segment.Sequence(binary.BigEndian.Uint64(body)),
		Rendition:   body[8],
		Independent: body[9]&1 != 0,
		CaptureTime: time.UnixMicro(int64(binary.BigEndian.Uint64(body[10:]))),
		Duration:    time.Duration(binary.BigEndian.Uint32(body[18:])) * time.Microsecond,
		Checksum:    binary.BigEndian.Uint32(body[22:]),
		Payload:     body[SegmentHeaderSize:],
	}, nil
}

// PartHeaderSize is the size of a part record's body before the payload: the fields of a segment record, and the index.
const PartHeaderSize = SegmentHeaderSize + 1

// PartOverhead is the size of a part record less its payload.
const PartOverhead = FrameHeaderSize + PartHeaderSize

// AppendPart appends a part record.
func AppendPart(buffer []byte, p *segment.Part) []byte {
	buffer = AppendFrameHeader(buffer, TypePart, PartHeaderSize+len(p.Payload))
	fields := segment.Segment{Sequence: p.Sequence, Rendition: p.Rendition, CaptureTime: p.CaptureTime, Duration: p.Duration, Checksum: p.Checksum}
	buffer = appendMediaFields(buffer, &fields, getBit(p.Independent, 0)|getBit(p.Last, 1))
	return append(append(buffer, p.Index), p.Payload...)
}

// ParsePart decodes a part record's body. Payload aliases body, and is not verified.
func ParsePart(body []byte) (segment.Part, error) {
	if len(body) < PartHeaderSize {
		return segment.Part{}, fmt.Errorf("part record has %d bytes, expected at least %d", len(body), PartHeaderSize)
	}
	s, err := ParseSegment(body)
	return segment.Part{
		Sequence: s.Sequence, Rendition: s.Rendition, Index: s.Payload[0], Independent: s.Independent, Last: body[9]&2 != 0,
		CaptureTime: s.CaptureTime, Duration: s.Duration, Checksum: s.Checksum, Payload: s.Payload[1:],
	}, err
}

const gapBodySize = 17

// AppendGap appends a gap record.
func AppendGap(buffer []byte, gap segment.Gap) []byte {
	buffer = AppendFrameHeader(buffer, TypeGap, gapBodySize)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(gap.First))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(gap.Last))
	return append(buffer, byte(gap.Reason))
}

// ParseGap decodes a gap record's body.
func ParseGap(body []byte) (segment.Gap, error) {
	if len(body) < gapBodySize {
		return segment.Gap{}, fmt.Errorf("gap record has %d bytes, expected %d", len(body), gapBodySize)
	}
	return segment.Gap{
		First:  segment.Sequence(binary.BigEndian.Uint64(body)),
		Last:   segment.Sequence(binary.BigEndian.Uint64(body[8:])),
		Reason: segment.GapReason(body[16]),
	}, nil
}
