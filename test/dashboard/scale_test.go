//go:build video

package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/web/dashboard"
)

// newLargeClusterAPI returns a mock of the admin API of 600 edges, one region of which is down, 200 cloud relays and 40,000 streams, with a full history.
func newLargeClusterAPI() *http.ServeMux {
	const viewerRate = 190_000
	var nodes []admin.Node
	var relays []admin.StreamRelay
	status := admin.Status{Leader: "directory-1", Term: 3, ShardCount: 8, Ready: true, StreamCount: 40_000, Tiers: map[string]admin.Tier{}}
	for tierName, count := range map[string]int{"edge": 600, "cloud": 200, "central": 24, "origin": 16} {
		tier := admin.Tier{NodeCount: count, LiveCount: count, DeliveryDelaySeconds: 1.1}
		for index := range count {
			viewerCount := 1500 + index*977%2000
			node := admin.Node{ID: fmt.Sprintf("%s-%d", tierName, index), Tier: tierName, State: admin.StateActive, Live: tierName != "edge" || index%12 != 11,
				LastReport: &admin.Report{ViewerCount: viewerCount, Limit: 3500 * viewerRate, Reserved: float64(viewerCount * viewerRate), DiskFreeBytes: 9e12}}
			if tierName == "origin" {
				node.Hall, node.Shard = []string{"a", "b"}[index%2], index/2
			} else {
				node.Region = fmt.Sprintf("region-%d", index%12+1)
				relays = append(relays, admin.StreamRelay{Node: node.ID, Tier: tierName, Region: node.Region, ViewerCount: viewerCount, ParentRate: 4e7})
				tier.ViewerCount += viewerCount
				status.Demand += node.LastReport.Reserved
			}
			tier.Limit, tier.Reserved = tier.Limit+node.LastReport.Limit, tier.Reserved+node.LastReport.Reserved
			nodes = append(nodes, node)
		}
		status.Tiers[tierName] = tier
	}
	status.Autoscaler = &autoscale.Status{TargetCount: 200, NeededCount: 230, Quota: 200}
	status.Replicas = []admin.Replica{{ID: "directory-1", Phase: admin.PhaseCaughtUp}}
	status.SetProblems(health.ListProblems(health.Cluster{Status: &status, Nodes: nodes}))
	var history admin.History
	for age := admin.MaxSampleCount; age > 0; age-- {
		history.AddSample(time.Now().Add(-time.Duration(age)*admin.SampleInterval), status)
	}
	star := admin.Stream{Name: "star", Epoch: 1, State: admin.StreamLive, ViewerCount: 2_000_000}
	for index := range 24 {
		star.Holders = append(star.Holders, admin.Holder{Slot: fmt.Sprint("17.", index), Node: fmt.Sprint("central-", index), Token: uint64(9000 + index)})
	}
	mux := http.NewServeMux()
	mux.Handle("/", dashboard.NewHandler())
	for path, reply := range map[string]any{
		"status": status, "history": history, "nodes": nodes, "sales": []admin.Sale{},
		"streams": admin.StreamPage{Streams: []admin.Stream{star}, MatchCount: 40_000}, "streams/star": star, "streams/star/relays": relays,
	} {
		mux.HandleFunc("/v1/"+path, func(writer http.ResponseWriter, _ *http.Request) { json.NewEncoder(writer).Encode(reply) })
	}
	return mux
}

func TestLargeClusterFitsPage(t *testing.T) {
	server := httptest.NewServer(newLargeClusterAPI())
	t.Cleanup(server.Close)
	p := openPage(t, server.URL+"/#token=any")
	p.waitForText("totals", "on 40,000 streams")
	p.waitForText("stream", `Relays \(824\)(?s).*edge-598`)
	p.waitForText("problems", "edge-11 sends no heartbeat(?s).*and 48 more: edge-35")
	p.requireTrue("document.querySelectorAll('.cells .cell').length === 824 && document.documentElement.scrollHeight < 2400")
	p.requireNoOverflow()
	p.saveScreenshot("large")
	p.clickElement("document.querySelector('.cells .cell[title^=\"cloud-123:\"]')")
	p.waitForText("nodes", `^Node.*\s+cloud-123\s.*Drain\s*$`)
	p.setInput("node-search", "region-12")
	p.waitForText("nodes", `edge-11\s+edge region-12\s+silent(?s).*1 to 8 of 68`)

	p.setViewport(phoneWidth, phoneHeight)
	p.requireNoOverflow()
	p.requireTrue("document.getElementById('problems').getBoundingClientRect().bottom + scrollY < innerHeight")
	p.saveScreenshot("large-phone")
}
