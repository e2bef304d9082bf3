package useragent

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/adaptation"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Adaptation says how the players of an Agent react to their path. The zero value has none react.
type Adaptation struct {
	// MeasuresPath gives a native player the Go client's longer timeouts, and lets an HLS player give up parts.
	MeasuresPath bool
	// OnChoice, if set, lets a player change its rendition, and receives the index of each that it chooses.
	OnChoice func(rendition int)
}

// renditionChooser observes a native player, and chooses its rendition as the browser player does.
type renditionChooser struct {
	NativeObserver
	player *nativePlayer
	policy *adaptation.StepDownPolicy

	// preferredName is that of the first request, and requestedName that of the latest.
	preferredName, requestedName string
	// names and bitrates describe the broadcast's renditions, of which the one at index is being received.
	names    []string
	bitrates []float64
	index    int

	// recordStartAt and lastReadAt are the times of the first and the latest bytes of the record being read.
	recordStartAt, lastReadAt time.Duration
	// completeSize is that of the segment's complete parts.
	completeSize int
	// isDecisionDue is set by a slow read and by the end of a segment.
	isDecisionDue bool
}

func (c *renditionChooser) OnAccept(relay string, session *wire.Session) {
	c.setLadder(session)
	c.recordStartAt = -1
	c.NativeObserver.OnAccept(relay, session)
}

func (c *renditionChooser) OnSession(session *wire.Session) {
	c.setLadder(session)
	c.NativeObserver.OnSession(session)
}

func (c *renditionChooser) setLadder(session *wire.Session) {
	c.names, c.bitrates = c.names[:0], c.bitrates[:0]
	for _, rendition := range session.Broadcast.Renditions {
		c.names, c.bitrates = append(c.names, rendition.Name), append(c.bitrates, float64(rendition.Bitrate))
	}
}

// OnPayload measures only the reads that follow a record's first, since a live stream is idle between records.
func (c *renditionChooser) OnPayload(header *segment.Segment, offset int, data []byte) {
	now := c.player.agent.Environment.GetNow()
	if offset == 0 {
		c.completeSize = 0
	}
	if c.index = int(header.Rendition); offset == c.completeSize || c.recordStartAt < 0 {
		c.recordStartAt = now
	} else if now > c.recordStartAt && c.index < len(c.bitrates) {
		wait := (now - c.lastReadAt).Seconds()
		isSlow := c.policy.RecordRead(len(data), wait, c.bitrates[c.index], adaptation.MaxDeficitSeconds)
		c.isDecisionDue = c.isDecisionDue || isSlow && c.index > 0
	}
	c.lastReadAt = now
	c.NativeObserver.OnPayload(header, offset, data)
}

func (c *renditionChooser) OnPart(header *segment.Part, size int) {
	c.completeSize += size
	c.policy.RecordMedia(size, header.Duration.Seconds())
	c.NativeObserver.OnPart(header, size)
}

func (c *renditionChooser) OnSegment(header *segment.Segment, size int) {
	if c.completeSize == 0 {
		c.policy.RecordMedia(size, header.Duration.Seconds())
	}
	c.isDecisionDue = true
	c.NativeObserver.OnSegment(header, size)
}

func (c *renditionChooser) OnGap(gap segment.Gap) {
	if gap.Reason == segment.GapSlowConsumer && c.index > 0 {
		c.policy.LowerCeiling(math.Inf(1))
		c.isDecisionDue = true
	}
	c.NativeObserver.OnGap(gap)
}

// applyChoice follows each input, since an observer must not call the machine.
func (c *renditionChooser) applyChoice(now time.Duration) {
	if !c.isDecisionDue || len(c.bitrates) == 0 {
		return
	}
	index, name := slices.Index(c.names, c.preferredName), c.preferredName
	if index < 0 {
		index = len(c.names) - 1
	}
	if carried := c.policy.ChooseIndex(c.bitrates); carried < index {
		index, name = carried, c.names[carried]
	}
	if name == c.requestedName {
		c.isDecisionDue = false
	} else if c.player.SwitchRendition(now, name) {
		c.isDecisionDue, c.requestedName = false, name
		c.player.agent.Adaptation.OnChoice(index)
	}
}
