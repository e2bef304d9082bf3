package agent

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

func TestClockLeadFollowsTheLatestReply(t *testing.T) {
	s, now := newTestSession(), time.Unix(1_800_000_000, 0)
	if _, isKnown := s.GetClockLead(now); isKnown {
		t.Error("the lead is known before the first reply")
	}
	for wallTime, expected := range map[int64]time.Duration{now.Add(-time.Hour).UnixMilli(): time.Hour, now.Add(time.Hour).UnixMilli(): 0, 0: 0} {
		if _, _, err := s.applyReply(now, &protocol.Heartbeat{}, &protocol.HeartbeatReply{WallTime: wallTime}); err != nil {
			t.Fatal(err)
		}
		if lead, isKnown := s.GetClockLead(now.Add(time.Minute)); lead != expected || !isKnown {
			t.Errorf("WallTime %d gives lead %v and isKnown %t, expected %v and true", wallTime, lead, isKnown, expected)
		}
	}
}
