package directory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (c *testCluster) waitForIncident(kind string, isExpected func(admin.Incident) bool) {
	waitUntil(c.t, "there is the expected incident "+kind, func() bool {
		incidents, _ := c.admin.ListIncidents(c.t.Context())
		return slices.ContainsFunc(incidents, func(incident admin.Incident) bool { return incident.Kind == kind && isExpected(incident) })
	})
}

func TestIncidentKeepsTheLongestQueue(t *testing.T) {
	cluster, relay := startShop(t)
	for _, count := range []int{96, 452, 30} {
		relay.report.Store(&topology.Report{QueuedViewers: count})
		waitUntil(t, "the queue is a problem", func() bool {
			return slices.ContainsFunc(cluster.getStatus().Problems, func(p admin.Problem) bool { return p.Size == float64(count) })
		})
	}
	relay.report.Store(&topology.Report{})
	cluster.waitForIncident("viewers_queued", func(i admin.Incident) bool { return !i.Until.IsZero() && strings.HasSuffix(i.Summary, "452") })
}

func TestOutageOfAHallCountsTheViewersOfItsStreams(t *testing.T) {
	cluster, relay := startShop(t)
	relay.report.Store(&topology.Report{Viewers: 7, Streams: []topology.StreamReport{{Stream: "shop", Viewers: 7}}})
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: 1}}})
	waitUntil(t, "the stream is watched", func() bool {
		stream, _ := cluster.admin.GetStream(t.Context(), "shop")
		return stream.Open && stream.ViewerCount == 7
	})
	origin.stop()
	cluster.waitForIncident("origin_down", func(i admin.Incident) bool { return i.ViewerCount == 7 })
}

func TestOutageOfTheDirectoryLeavesAnIncident(t *testing.T) {
	cluster, _ := startShop(t)
	const duration = 5 * time.Second
	time.Sleep(2 * time.Second) // the relay gets two answers
	cluster.replicas[0].stop()
	time.Sleep(duration)
	cluster.startReplica(cluster.replicas[0])
	cluster.waitForIncident("directory_no_leader", func(i admin.Incident) bool { return i.Until.Sub(i.Since) >= duration-time.Second })
}
