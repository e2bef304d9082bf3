package upstream

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
)

type countingLink struct {
	Link
	heartbeatCount int
}

func (l *countingLink) SendHeartbeat() { l.heartbeatCount++ }

// probeEgress runs a probe for a second, and returns its last verdict and the heartbeats that it sent.
func probeEgress(isSuspect bool, peers ...link.PeerState) (areLinksClear bool, heartbeatCount int) {
	var probe egressProbe
	var sources []*Source
	var counter countingLink
	for _, peer := range peers {
		sources = append(sources, &Source{peer: peer, connection: &Connection{link: &counter}})
	}
	for tick := range time.Duration(10) {
		areLinksClear = probe.update(time.Unix(1000, 0).Add(tick*100*time.Millisecond), sources, isSuspect)
	}
	return areLinksClear, counter.heartbeatCount
}

func TestLinksAreClearOnlyIfMostSourcesStateIt(t *testing.T) {
	bursty := link.PeerState{HasQueueShare: true, QueueShare: 0.3, PeerStaleness: 200 * time.Millisecond}
	for name, disturbed := range map[string]link.PeerState{
		"a standing queue":     {HasQueueShare: true, QueueShare: 0.6},
		"lost heartbeats":      {HasQueueShare: true, PeerStaleness: 600 * time.Millisecond},
		"a late source":        {HasQueueShare: true, Staleness: 600 * time.Millisecond},
		"the previous release": {},
	} {
		if isClear, _ := probeEgress(true, bursty, bursty, disturbed); !isClear {
			t.Errorf("%s on one of three links is taken for the relay's own", name)
		}
		if isClear, _ := probeEgress(true, bursty, disturbed, disturbed); isClear {
			t.Errorf("the links are clear with %s on two of three", name)
		}
	}
}

func TestOnlyLateViewersCauseFurtherHeartbeats(t *testing.T) {
	idle := link.PeerState{HasQueueShare: true, PeerStaleness: 900 * time.Millisecond}
	if isClear, count := probeEgress(false, idle, idle); !isClear || count > 0 {
		t.Errorf("without late viewers, isClear is %v after %d heartbeats, expected true and 0", isClear, count)
	}
	if _, count := probeEgress(true, idle, idle, idle, idle, idle); count != 10*egressWitnessCount {
		t.Errorf("%d heartbeats in a second, expected %d", count, 10*egressWitnessCount)
	}
}
