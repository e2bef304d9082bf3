package admission

import (
	"testing"
	"time"
)

func TestRetryThatWaitedThroughAPauseIsNotAdmitted(t *testing.T) {
	const second = time.Second
	start := time.Unix(1_800_000_000, 0)
	for _, c := range []struct {
		name                   string
		tickTimes              []time.Duration
		requestTime, delay     time.Duration
		expectsRepeatedRefusal bool
	}{
		{"late without a pause", []time.Duration{0, TickInterval}, TickInterval, 4 * second, false},
		{"late before the first tick after a pause", []time.Duration{0}, 4 * second, 3 * second, true},
		{"late after that tick", []time.Duration{0, 4 * second}, 4 * second, 3 * second, true},
		{"punctual after a pause", []time.Duration{0, 4 * second}, 4 * second, 0, false},
		{"late after the backlog", []time.Duration{0, 4 * second, 4*second + second/2}, 5 * second, 4 * second, false},
	} {
		var history ticketHistory
		for _, tickTime := range c.tickTimes {
			history.advance(start.Add(tickTime))
		}
		request := ViewerRequest{Client: Client{Waited: time.Minute}, TicketID: 7, TicketDelay: c.delay}
		history.checkRequest(start.Add(c.requestTime), &request)
		if (request.Early > 0) != c.expectsRepeatedRefusal || request.Waited != time.Minute {
			t.Errorf("%s: Early is %v and Waited %v", c.name, request.Early, request.Waited)
		}
	}
}
