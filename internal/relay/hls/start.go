package hls

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// A newcomer downloads several segments at once, which its reservation does not cover. The relay that admits it dates its
// ticket at the time when its link has capacity for them, and the holder answers its first playlist at that time.

const (
	// startTolerance absorbs the difference between two relays' ticket clocks.
	startTolerance = time.Second
	// maxNewestAge after the end of its capture, a segment of a running stream has a successor.
	maxNewestAge = 1250 * time.Millisecond
)

// scheduleStart postpones c's date of issue to the start of the newcomer that holds entry.
func (s *Server) scheduleStart(c *claim, entry *ledger.Entry) {
	segmentCount := time.Duration(playlist.StartCount)
	if c.hasParts {
		segmentCount = 1
	}
	delay := s.Admission.ScheduleStart(s.Now(), entry, segmentCount*timing.NominalSegmentDuration).Truncate(time.Millisecond)
	c.issuedAt, c.clusterTime = c.issuedAt.Add(delay), c.clusterTime.Add(delay)
}

// mayWaitForStart reports whether e, a newcomer's request for the playlist of items, is before its session's start.
func (e *exchange) mayWaitForStart(items []*playlist.Item, pulled *store, now instant) bool {
	startAt := e.session.server.convertTime(e.session.claim.issuedAt)
	if startAt-now > admission.MaxStartDelay+startTolerance { // its issuer's clock was ahead
		return false
	}
	// A new store gets its upstream's cache oldest first, and a player that starts meanwhile would download all of it.
	if age := now - pulled.startedAt; now-items[len(items)-1].EndedAt > maxNewestAge {
		startAt = max(startAt, pulled.startedAt+mediaTimeout)
	} else if age < mediaTimeout {
		pulled.fillTime.CompareAndSwap(0, int64(age))
	}
	// The starts that were scheduled meanwhile keep their spacing.
	if fillTime, joinedAt := time.Duration(pulled.fillTime.Load()), e.session.server.convertTime(e.session.startedAt); startAt > joinedAt {
		startAt += max(pulled.startedAt+fillTime-joinedAt, 0)
	}
	timeout := startAt - e.receivedAt
	if !e.findsKeyframe {
		isKeyframe := func(i *playlist.Item) bool { return i.Independent }
		if first := slices.IndexFunc(items, isKeyframe); !slices.ContainsFunc(items[first+1:], isKeyframe) {
			return false // the next keyframe may be later than keyframeTimeout
		}
		timeout = min(timeout, keyframeTimeout-findKeyframeWait(items)-2*timing.NominalSegmentDuration)
	}
	return e.mayWait(now, timeout)
}

// findKeyframeWait returns the duration of the longest run of items without a keyframe.
func findKeyframeWait(items []*playlist.Item) (maxDuration time.Duration) {
	var duration time.Duration
	for _, item := range items {
		if duration += item.Duration; item.Independent || item.IsLeadingGap {
			duration = 0
		}
		maxDuration = max(maxDuration, duration)
	}
	return maxDuration
}
