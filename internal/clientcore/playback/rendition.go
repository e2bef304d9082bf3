package playback

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/adaptation"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// maxSwitchDelay is how long a step down waits for the end of a segment of which parts have been delivered. After
// that, the relay marks the rest of the segment with a gap.
const maxSwitchDelay = timing.MaxSegmentDuration

// renditionChooser decides which rendition a viewer's path carries, as the browser player does.
// Its methods do nothing on a nil pointer, which stands for a viewer that does not step down.
type renditionChooser struct {
	policy        *adaptation.StepDownPolicy
	preferredName string
	// names and bitrates describe the broadcast's renditions, of which the one at index is being received.
	names    []string
	bitrates []float64
	index    int

	// recordStartAt and lastReadAt are the times of the first and the latest bytes of the record being read.
	recordStartAt, lastReadAt time.Duration
	// slowSince is when the path proved too slow for the requested rendition, or Never.
	slowSince time.Duration
}

func newRenditionChooser(preferredName string) *renditionChooser {
	return &renditionChooser{policy: adaptation.NewStepDownPolicy(), preferredName: preferredName, slowSince: Never}
}

func (c *renditionChooser) setLadder(renditions []segment.Rendition) {
	if c == nil {
		return
	}
	c.names, c.bitrates = c.names[:0], c.bitrates[:0]
	for _, rendition := range renditions {
		c.names, c.bitrates = append(c.names, rendition.Name), append(c.bitrates, float64(rendition.Bitrate))
	}
}

// recordPiece measures only the reads that follow a record's first, since a live stream is idle between records.
func (c *renditionChooser) recordPiece(now time.Duration, p *parser, next piece) {
	if c == nil {
		return
	}
	if c.index = int(p.media.Rendition); next.offset == 0 {
		c.recordStartAt = now
	} else if now > c.recordStartAt && c.index < len(c.bitrates) {
		wait := (now - c.lastReadAt).Seconds()
		if c.policy.RecordRead(len(next.data), wait, c.bitrates[c.index], adaptation.MaxDeficitSeconds) && c.index > 0 {
			c.slowSince = min(c.slowSince, now)
		}
	}
	if c.lastReadAt = now; next.isComplete {
		c.policy.RecordMedia(p.size, p.media.Duration.Seconds())
	}
}

func (c *renditionChooser) recordGap(now time.Duration, gap segment.Gap) {
	if gap.Reason == segment.GapSlowConsumer {
		c.stepDown(now)
	}
}

// stepDown excludes the current rendition, unless that is the lowest.
func (c *renditionChooser) stepDown(now time.Duration) {
	if c != nil && c.index > 0 {
		c.policy.LowerCeiling(math.Inf(1))
		c.slowSince = min(c.slowSince, now)
	}
}

func (c *renditionChooser) isSlow() bool { return c != nil && c.slowSince != Never }

// choose returns the preferred rendition, or a lower one that the path carries.
func (c *renditionChooser) choose() (index int, name string) {
	if index = slices.Index(c.names, c.preferredName); index < 0 {
		index = len(c.names) - 1
	}
	if carried := c.policy.ChooseIndex(c.bitrates); carried < index {
		return carried, c.names[carried]
	}
	return index, c.preferredName
}

// followPath requests the rendition that the path carries, at the same relay first. It follows every piece of media
// and every gap, of which endsSegment says whether it has moved the cursor past a segment.
func (m *Machine) followPath(now time.Duration, endsSegment bool) {
	c, request := m.chooser, &m.config.Request
	if c == nil || len(c.names) == 0 {
		return
	}
	mayInterrupt := c.isSlow() && (request.PartCount == 0 || now-c.slowSince > maxSwitchDelay)
	if !endsSegment && !mayInterrupt {
		return
	}
	c.slowSince = Never
	index, name := c.choose()
	if name == request.Rendition {
		return
	}
	request.Rendition = name
	m.closeActive()
	if observer, ok := m.observer.(ChoiceObserver); ok {
		observer.OnChoice(index)
	}
	m.race.ScheduleRound(now, []string{m.previousRelay}, m.fallbacks)
	// The relay was alive a moment ago, and its answer waits behind what it has already sent.
	m.keptRelay = m.previousRelay
	m.advanceRound(now)
}
