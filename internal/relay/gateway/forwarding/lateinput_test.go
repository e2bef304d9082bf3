package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestBroadcasterIsBlamedOnlyForItsOwnRecentLateness(t *testing.T) {
	start, drop := time.Unix(1000, 0), wire.LadderTerms{IsWithdrawal: true, FullBitrate: 1}
	for name, test := range map[string]struct {
		ladder                         wire.LadderTerms
		isResume, hasSkipped, isShared bool
		expected                       bool
	}{
		"punctual":                {},
		"a skipped segment":       {hasSkipped: true, expected: true},
		"the backlog of a resume": {hasSkipped: true, isResume: true},
		"a full link":             {hasSkipped: true, isShared: true},
		"dropped renditions":      {ladder: drop, expected: true},
	} {
		gateway := new(Gateway)
		if test.isShared {
			gateway.input.sharedFaultAt.Store(&start)
		}
		session := &Session{shard: &Shard{gateway: gateway}, ladder: test.ladder, isResume: test.isResume}
		r := &receiver{session: session, startedAt: start}
		if test.hasSkipped {
			r.recordLateInput(start)
		}
		isLate, isStillLate := r.isBroadcasterLate(start.Add(time.Second)), r.isBroadcasterLate(start.Add(lateInputTime))
		if isLate != test.expected || isStillLate {
			t.Errorf("%s: isLate is %v, and %v after %v, expected %v and false",
				name, isLate, isStillLate, lateInputTime, test.expected)
		}
	}
}
