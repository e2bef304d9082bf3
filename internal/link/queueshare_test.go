package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func passHeartbeat(t *testing.T, from, to *Health, sentAt, delay time.Duration) {
	t.Helper()
	frame, err := wire.NewFrameReader(bytes.NewReader(from.AppendHeartbeat(nil, sentAt, Heartbeat{}))).ReadFrame()
	if err == nil {
		err = to.HandleHeartbeat(sentAt+delay, frame)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestPeerReportsTheShareOfHeartbeatsThatMetAQueue(t *testing.T) {
	const pathDelay, queueDelay = 30 * time.Millisecond, 50 * time.Millisecond
	for _, test := range []struct {
		name      string
		readDelay time.Duration
		expected  float64
	}{{"queue on the path", 0, 0.5}, {"late reader", queueDelay, 0}} {
		t.Run(test.name, func(t *testing.T) {
			parent, edge := Health{}, Health{GetReadDelay: func() time.Duration { return test.readDelay }}
			edge.Start(pathDelay, 0)
			if passHeartbeat(t, &edge, &parent, 0, pathDelay); parent.GetPeerState(pathDelay).HasQueueShare {
				t.Error("HasQueueShare = true on a new link, expected false")
			}
			now := time.Duration(0)
			for index := range time.Duration(3 * queueSampleCount) {
				now += DefaultHeartbeatInterval
				passHeartbeat(t, &parent, &edge, now, pathDelay+index%2*queueDelay)
			}
			passHeartbeat(t, &edge, &parent, now, pathDelay)
			if state := parent.GetPeerState(now); !state.HasQueueShare || state.QueueShare != test.expected {
				t.Errorf("state = %+v, expected a QueueShare of %v", state, test.expected)
			}
		})
	}
}
