//go:build video

package dashboard

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const freezeDuration = 5 * time.Second

func (f *fixture) freezeNode(id string) {
	resume := f.FindNode(id).Pause()
	time.Sleep(freezeDuration)
	resume()
	f.waitUntilHealthy()
}

// replaceLeader kills the leader, and requires that no status shows the gap in the reports as current figures.
func (f *fixture) replaceLeader() {
	before := f.getStatus()
	f.FindNode(before.Leader).Kill()
	harness.WaitUntil(f.t, "another replica leads, and has every report", func() bool {
		status, err := f.Admin.GetStatus(f.t.Context())
		if err != nil || status.Leader == before.Leader || status.Partial {
			return false
		}
		if countViewers(status) != countViewers(before) || status.StreamCount != before.StreamCount {
			f.t.Errorf("the new leader counts %d viewers and %d streams as current, expected %d and %d",
				countViewers(status), status.StreamCount, countViewers(before), before.StreamCount)
		}
		return true
	})
}

// findParent returns a relay that passes stream on to an edge.
func (f *fixture) findParent(stream string) (id string) {
	harness.WaitUntil(f.t, "a parent is known", func() bool {
		relays, _ := f.Admin.ListStreamRelays(f.t.Context(), stream)
		if index := slices.IndexFunc(relays, func(relay admin.StreamRelay) bool { return relay.ParentRate > 0 }); index >= 0 {
			id = relays[index].Node
		}
		return id != ""
	})
	return id
}

func TestPastFreezesAreNamedAfterAChangeOfLeader(t *testing.T) {
	f := startFixture(t, 2)
	const gateway = "central-1"
	f.startEncoder("camera", f.signPublishToken("camera"))
	frozenEncoder := f.startEncoder("phone", f.signPublishToken("phone"))
	f.startViewers("camera", 2)
	for _, stream := range []string{"camera", "phone"} {
		f.waitForEvent(stream, `Gateway +`+gateway)
	}
	harness.RequireNoError(t, frozenEncoder.Process.Signal(syscall.SIGSTOP))
	time.Sleep(freezeDuration)
	harness.RequireNoError(t, frozenEncoder.Process.Signal(syscall.SIGCONT))
	edge := f.findBusiestRelay("camera").ID
	f.freezeNode(edge)
	f.freezeNode(gateway)
	parent := f.findParent("camera")
	f.freezeNode(parent)
	harness.WaitUntil(t, "the viewers are counted", func() bool { return countViewers(f.getStatus()) == 2 })
	f.waitForEvent("camera", `(?m)`+parent+` did not run for .* parent`)
	time.Sleep(time.Second) // the other replicas copy the leader's record twice a second
	f.replaceLeader()

	f.waitForEvent("phone", "the encoder sends no media")
	f.page.setInput("stream-search", "camera")
	for node, duty := range map[string]string{edge: "edge", gateway: "gateway"} {
		f.waitForEvent("camera", node+` did not run for [4-6]\.\d s .*`+duty)
		f.page.waitForText("stream", node+` did not run for \d\.\d s It was this stream's .*`+duty)
	}
	f.waitForEvent("camera", parent+` did not run for .* parent`)
	f.page.waitForText("stream", parent+` did not run for \d\.\d s It was this stream's .*parent`)
	f.page.waitForText("incidents", edge+` sends no heartbeat.* It had \d viewers? and 1 stream: camera`)
	f.page.saveScreenshot("incidents")
	f.page.requireNoOverflow()
	output := f.runAdminCommand("stream", "show", "camera")
	if regexp.MustCompile("input stalled|sends no media").Match(output) {
		t.Errorf("an encoder that never stalled is blamed:\n%s", output)
	}
	if output := string(f.runAdminCommand("incidents")); !strings.Contains(output, edge+" did not run") {
		t.Errorf("`incidents` does not name %s:\n%s", edge, output)
	}
}

func TestRelaysOutOfServiceAreNamed(t *testing.T) {
	f := startFixture(t, 1)
	edge := f.findTierNodes(scenario.TierEdge)[0]
	f.startEncoder("camera", f.signPublishToken("camera"))
	f.waitForEvent("camera", `Gateway +central-1`)
	drain := func(id string) { f.runAdminCommand("node", "drain", id, "--no-wait") }
	drain(edge.ID)
	drainedAt := time.Now()
	f.requireNamed("drain_waiting", "encoders: 1", func() { drain("central-1") })
	f.page.setInput("node-search", "central-1")
	f.page.waitForText("nodes", `central-1.*1 encoder`)
	f.requireNamed("no_relay", "None of the 3 relays", func() { drain("central-2") })

	time.Sleep(time.Until(drainedAt.Add(40 * time.Second)))
	f.page.waitForText("problems", edge.ID+" was drained or stopped")
	if delay := time.Since(drainedAt); delay > time.Minute {
		t.Errorf("a stopped relay was named after %v", delay)
	}
}

func (f *fixture) findTierNodes(tier scenario.Tier) []*cluster.Node {
	return slices.DeleteFunc(f.ListNodes(), func(node *cluster.Node) bool { return node.Tier != tier })
}
