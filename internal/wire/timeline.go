package wire

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

// TypeTimeline is sent by either end of a link.ServiceIngest connection, and by the source of a link.ServiceLive one.
// Release 0001eadc ignores it.
const TypeTimeline Type = 44

// TimelineUpdate carries entries of the stream of a broadcast or a subscription. It precedes the media that they place.
type TimelineUpdate struct {
	ID      uint64
	Entries []timeline.Entry // at most timeline.MaxEntryCount
	Tail    *timeline.Tail   // only from an origin to a gateway, and nil if the next broadcast continues nothing
}

// AppendFrame implements Message.
func (m TimelineUpdate) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeTimeline)
	e.PutUint(m.ID)
	e.PutUint(uint64(len(m.Entries)))
	for index := range m.Entries {
		e.PutTimelineEntry(&m.Entries[index])
	}
	if e.PutBool(m.Tail != nil); m.Tail != nil {
		e.putTail(m.Tail)
		if e.PutBool(m.Tail.Base != nil); m.Tail.Base != nil {
			e.putTail(m.Tail.Base)
		}
	}
	return e.EndFrame()
}

// ParseTimelineUpdate decodes a TimelineUpdate.
func ParseTimelineUpdate(frame Frame) (TimelineUpdate, error) {
	d := NewDecoder(frame)
	m := TimelineUpdate{ID: d.GetUint()}
	for range d.GetBoundedUint(timeline.MaxEntryCount) {
		m.Entries = append(m.Entries, d.GetTimelineEntry())
	}
	if d.GetBool() {
		if m.Tail = d.getTail(); d.GetBool() {
			m.Tail.Base = d.getTail()
		}
	}
	return m, d.Err()
}

// PutTimelineEntry appends entry. The origins store this encoding.
func (e *Encoder) PutTimelineEntry(entry *timeline.Entry) {
	e.PutUint(uint64(entry.FirstSequence))
	e.PutUint(entry.Number)
	e.PutUint(entry.Discontinuity)
	e.putSignedDuration(entry.TimeShift)
	e.putSignedDuration(entry.DateShift)
	e.PutUint(uint64(entry.SkippedCount))
	e.putTime(entry.CaptureTime)
	e.putTime(entry.ClusterTime)
}

// GetTimelineEntry reverses PutTimelineEntry.
func (d *Decoder) GetTimelineEntry() timeline.Entry {
	return timeline.Entry{
		FirstSequence: segment.Sequence(d.GetUint()),
		Position: timeline.Position{
			Number: d.GetUint(), Discontinuity: d.GetUint(),
			TimeShift: d.getSignedDuration(), DateShift: d.getSignedDuration(),
		},
		SkippedCount: d.GetUint32(), CaptureTime: d.getTime(), ClusterTime: d.getTime(),
	}
}

func (e *Encoder) putTail(tail *timeline.Tail) {
	e.PutUint(uint64(tail.Sequence))
	e.putTime(tail.CaptureTime)
	e.putSignedDuration(tail.Duration)
	e.PutBool(tail.IsOpaque)
	e.putSignedDuration(tail.StartTime)
	e.PutUint(tail.Numbers.Sequence)
	e.PutUint(tail.Numbers.Discontinuity)
	e.putSignedDuration(tail.Pause)
	e.PutUint(uint64(tail.InitChecksum))
	e.putSignedDuration(tail.Age)
	e.putTime(tail.ClusterEndTime)
	e.PutBool(tail.IsLive)
}

func (d *Decoder) getTail() *timeline.Tail {
	return &timeline.Tail{
		Header: timeline.Header{
			Sequence: segment.Sequence(d.GetUint()), CaptureTime: d.getTime(), Duration: d.getSignedDuration(),
			IsOpaque: d.GetBool(), StartTime: d.getSignedDuration(),
			Numbers: media.Numbers{Sequence: d.GetUint(), Discontinuity: d.GetUint()},
			Pause:   d.getSignedDuration(), InitChecksum: d.GetUint32(),
		},
		Age: d.getSignedDuration(), ClusterEndTime: d.getTime(), IsLive: d.GetBool(),
	}
}

// putSignedDuration appends the nanoseconds of value in two's complement. Any value is valid.
func (e *Encoder) putSignedDuration(value time.Duration) { e.PutUint(uint64(value)) }

func (d *Decoder) getSignedDuration() time.Duration { return time.Duration(d.GetUint()) }

// putTime appends Unix microseconds plus 1, or 0 for the zero time and any other before 1970.
func (e *Encoder) putTime(value time.Time) { e.PutUint(uint64(max(value.UnixMicro(), -1) + 1)) }

func (d *Decoder) getTime() time.Time {
	if value := d.GetBoundedUint(math.MaxInt64); value != 0 {
		return time.UnixMicro(int64(value) - 1)
	}
	return time.Time{}
}
