//go:build video

package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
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
	for index := range 12 {
		status.LateViewers = append(status.LateViewers, admin.LateViewers{
			Region: fmt.Sprint("region-", index+1), ViewerCount: 170_000,
			Paths: 1200 + index, Relay: 340 * (index % 2), Tree: 12, Seller: 5600,
		})
	}
	status.SetProblems(health.ListProblems(health.Cluster{Status: &status, Nodes: nodes}))
	var history admin.History
	for age := admin.MaxSampleCount; age > 0; age-- {
		history.AddSample(time.Now().Add(-time.Duration(age)*admin.SampleInterval), status)
	}
	star := admin.Stream{Name: "star", Epoch: 1, State: admin.StreamLive, ViewerCount: 2_000_000}
	for index := range 24 {
		star.Holders = append(star.Holders, admin.Holder{Slot: fmt.Sprint("17.", index), Node: fmt.Sprint("central-", index), Token: uint64(9000 + index)})
	}
	newExperience := func(name string) admin.Experience {
		seconds := &admin.Distribution{Median: 1.41, P95: 12.3}
		return admin.Experience{
			Name: name, ReportCount: 512_000, FirstFrameSeconds: seconds, DelaySeconds: seconds,
			StallShare: &admin.Distribution{P95: 0.125}, StallsPerMinute: &admin.Distribution{P95: 3.08},
			Bitrate: &admin.Distribution{P5: 4e5, Median: 2.56e6},
		}
	}
	experience := admin.ExperienceSummary{Total: newExperience("")}
	for index := range 12 {
		experience.Regions = append(experience.Regions, newExperience(fmt.Sprint("region-", index+1)))
	}
	experience.Streams = []admin.Experience{newExperience("star"), newExperience(strings.Repeat("long-name", 14))}
	mux := http.NewServeMux()
	mux.Handle("/", dashboard.NewHandler())
	for path, reply := range map[string]any{
		"status": status, "history": history, "nodes": nodes, "sales": []admin.Sale{}, "experience": experience,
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
	p.waitForText("totals", `Late viewers\s+83,850\s+seller 67,200; most in region-12`)
	p.requireTrue("document.querySelector('#totals [title]').title.startsWith('region-12: seller 5,600, paths 1,211')")
	p.waitForText("stream", `Relays \(824\)(?s).*edge-598`)
	p.waitForText("problems", "edge-11 sends no heartbeat(?s).*and 48 more: edge-35")
	p.waitForText("experience", `region-12\s+1.4/12\s+0/13\s+0/3.1\s+2.6/0.4\s+1.4/12`)
	p.requireTrue("document.querySelectorAll('.cells .cell').length === 824 && document.documentElement.scrollHeight < 2400")
	p.requireNoOverflow()
	p.saveScreenshot("large")
	p.clickElement("document.querySelector('.cells .cell[title^=\"cloud-123:\"]')")
	p.waitForText("nodes", `^Node.*\s+cloud-123\s.*Drain\s*$`)
	p.setInput("node-search", "region-12")
	p.waitForText("nodes", `edge-11\s+edge region-12\s+silent(?s).*1 to 8 of 68`)

	p.setInput("experience-group", "stream")
	p.waitForText("experience", `star\s+1.4/12`)

	p.setViewport(phoneWidth, phoneHeight)
	p.requireNoOverflow()
	p.requireTrue("document.getElementById('problems').getBoundingClientRect().bottom + scrollY < innerHeight")
	p.saveScreenshot("large-phone")
}
