package hls

import "testing"

// A steering request costs no session's budget, so only one in each half TTL may bypass the budget for refusals.
func TestOnlyASessionsPunctualSteeringRequestIsDue(t *testing.T) {
	current := &session{ticket: "own", feed: &feed{stream: "star"}}
	current.steeredAt.Store(int64(startInstant))
	for _, c := range []struct {
		session  *session
		ticket   string
		delay    instant
		expected bool
	}{
		{current, "own", steeringTTL, true}, {current, "own", steeringTTL/2 - 1, false},
		{current, "other", steeringTTL, false}, {nil, "own", steeringTTL, false},
	} {
		r := request{sessionName: sessionName{ticket: c.ticket}, kind: resourceSteering, stream: "star"}
		if isDue := c.session.isSteeringDue(&r, startInstant+c.delay); isDue != c.expected {
			t.Errorf("isSteeringDue is %v for %+v", isDue, c)
		}
	}
}
