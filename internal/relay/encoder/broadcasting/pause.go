package broadcasting

import "time"

const (
	// minStatedPause is the shortest pause of an input in which a relay may have begun to list filler.
	minStatedPause = 3 * time.Second
	// fillerLag is less than the time by which a playlist's filler stays behind the clock.
	fillerLag = time.Second
)

// pauseTotal decides media.Payload.Pause. The packager removes a pause from the timeline, but relays have listed
// filler for it. Relays of release 0001eadc know of it only from the payload, so a rolling upgrade needs it there.
type pauseTotal struct {
	advance      time.Duration // captureClock.advance at the previous segment
	next, stated time.Duration
}

// startSegment returns the pause to state in a segment. It changes only at a keyframe, which may follow filler.
func (p *pauseTotal) startSegment(advance time.Duration, isKeyframe bool) time.Duration {
	if step := advance - p.advance; step >= minStatedPause {
		p.next += (step - fillerLag).Round(time.Second)
	}
	p.advance = advance
	p.next = min(p.next, advance.Truncate(time.Second)) // an input that catches up has not paused after all
	if isKeyframe {
		p.stated = p.next
	}
	return p.stated
}
