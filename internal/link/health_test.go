package link

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const pathDelay = 40 * time.Millisecond

// receiveHeartbeat passes h a heartbeat that the peer sent at peerClock, and that arrives at now.
func receiveHeartbeat(t *testing.T, h *Health, peerClock, now time.Duration) {
	var peer Health
	frame := peer.AppendHeartbeat(nil, peerClock, Heartbeat{Status: 5})
	if err := h.HandleHeartbeat(now, wire.Frame{Body: frame[wire.FrameHeaderSize:]}); err != nil || h.GetPeerStatus() != 5 || h.GetPeerStaleness() != peerClock {
		t.Fatalf("heartbeat gave error %v, status %d and peer staleness %v", err, h.GetPeerStatus(), h.GetPeerStaleness())
	}
}

func TestTimeouts(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		getArrival                         func(sentAt time.Duration) time.Duration
		getQueueDelay                      func(now time.Duration) time.Duration
		expectedUnhealthyAt, expectedClose time.Duration
		expectedError                      string
	}{
		"intact path": {getArrival: func(sentAt time.Duration) time.Duration { return sentAt }, expectedUnhealthyAt: never, expectedClose: never},
		"one retransmission": {getArrival: func(sentAt time.Duration) time.Duration {
			if sentAt >= time.Second {
				return max(sentAt, time.Second+timing.RetransmissionDelay)
			}
			return sentAt
		}, expectedUnhealthyAt: never, expectedClose: never},
		"peer clock slower by 0.05%": {getArrival: func(sentAt time.Duration) time.Duration { return sentAt + sentAt/2000 }, expectedUnhealthyAt: never, expectedClose: never},
		"silence after 1 s": {
			getArrival:          func(sentAt time.Duration) time.Duration { return sentAt + 2*never*min(sentAt/(time.Second+1), 1) },
			expectedUnhealthyAt: time.Second + StalenessLimit, expectedClose: time.Second + timing.LinkTimeout, expectedError: "no heartbeat",
		},
		"path at half speed": {
			getArrival:          func(sentAt time.Duration) time.Duration { return 2 * sentAt },
			expectedUnhealthyAt: 750 * time.Millisecond, expectedClose: 17800 * time.Millisecond, expectedError: "late",
		},
		"peer that does not read": {
			getArrival: func(sentAt time.Duration) time.Duration { return sentAt }, getQueueDelay: func(now time.Duration) time.Duration { return now },
			expectedUnhealthyAt: never, expectedClose: timing.LinkTimeout, expectedError: "queue",
		},
	} {
		var h Health
		h.Start(pathDelay, 0)
		unhealthyAt, closedAt, message, sentAt := never, never, "", DefaultHeartbeatInterval
		for now := time.Duration(0); now < never && closedAt == never; now += 10 * time.Millisecond {
			for ; test.getArrival(sentAt) <= now; sentAt += DefaultHeartbeatInterval {
				receiveHeartbeat(t, &h, sentAt, now+pathDelay)
			}
			if h.GetStaleness(now+pathDelay) >= StalenessLimit {
				unhealthyAt = min(unhealthyAt, now)
			}
			queueDelay := time.Duration(0)
			if test.getQueueDelay != nil {
				queueDelay = test.getQueueDelay(now)
			}
			if err := h.CheckTimeout(now+pathDelay, queueDelay, timing.LinkTimeout); err != nil {
				closedAt, message = now, err.Error()
			}
		}
		const tolerance = 50 * time.Millisecond
		if (unhealthyAt-test.expectedUnhealthyAt).Abs() > tolerance || (closedAt-test.expectedClose).Abs() > tolerance || !strings.Contains(message, test.expectedError) {
			t.Errorf("%s: unhealthy at %v and closed at %v with %q, expected %v, %v and %q", name, unhealthyAt, closedAt, message, test.expectedUnhealthyAt, test.expectedClose, test.expectedError)
		}
	}
}

func TestRedialDelayIsBounded(t *testing.T) {
	for failureCount, expected := range map[int]time.Duration{0: minRedialDelay, 1: 2 * minRedialDelay, 4: maxRedialDelay, 1 << 30: maxRedialDelay} {
		if low, high := ComputeRedialDelay(failureCount, 0), ComputeRedialDelay(failureCount, 1); low != expected/2 || high != expected {
			t.Errorf("after %d failures the delay is %v to %v, expected %v to %v", failureCount, low, high, expected/2, expected)
		}
	}
}

func TestClientClosesASilentLinkAndRedials(t *testing.T) {
	directory := t.TempDir()
	if err := auth.CreateKeys(directory); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.LoadRoleKeys(directory, topology.RoleRelay)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	silent := Handler{Options: Options{Keys: keys, NodeID: "silent", HeartbeatInterval: time.Hour}, Roles: []topology.Role{topology.RoleRelay}, Serve: func(c *Conn) { c.Receive() }}
	go Serve(ctx, listener, keys, map[Service]Handler{ServiceLive: silent}, slog.New(slog.DiscardHandler))
	var messages []string
	Client{
		GetAddress: listener.Addr().String, PeerRole: topology.RoleRelay, Service: ServiceLive,
		Options: Options{Keys: keys, HeartbeatInterval: 10 * time.Millisecond, Timeout: 50 * time.Millisecond},
		Serve: func(c *Conn) {
			_, err := c.Receive()
			if messages = append(messages, err.Error()); len(messages) == 2 || c.IsHealthy() {
				cancel()
			}
		},
	}.Run(ctx)
	if len(messages) != 2 || !strings.HasPrefix(messages[1], "link to silent: no heartbeat") {
		t.Errorf("the links ended with %q, expected two timeouts", messages)
	}
}

func TestFrameAfterAPauseOfItsSenderHasNoTransitDelay(t *testing.T) {
	var sender, receiver Health
	receive := func(now time.Duration, frame []byte) {
		if err := receiver.HandleHeartbeat(now, wire.Frame{Body: frame[wire.FrameHeaderSize:]}); err != nil {
			t.Fatal(err)
		}
	}
	receive(0, sender.AppendHeartbeat(nil, 0, Heartbeat{Status: 5}))
	if frame := sender.AppendOverdueHeartbeat(nil, 2*DefaultHeartbeatInterval, DefaultHeartbeatInterval); frame != nil {
		t.Error("a heartbeat was repeated before it was overdue")
	}
	const pause = 1500 * time.Millisecond
	receive(pause, sender.AppendOverdueHeartbeat(nil, pause, DefaultHeartbeatInterval))
	if delay := ComputeTransitDelay(receiver.GetStaleness(pause)); delay > 0 || receiver.GetPeerStatus() != 5 {
		t.Errorf("transit delay = %v and status = %d, expected 0 and 5", delay, receiver.GetPeerStatus())
	}
	if frame := sender.AppendOverdueHeartbeat(nil, 2*pause, DefaultHeartbeatInterval); frame != nil {
		t.Error("a heartbeat was repeated twice")
	}
}
