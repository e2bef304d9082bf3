//go:build video

package dashboard

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const freezeDuration = 5 * time.Second

// replaceLeader kills the leader, and requires that no status shows the gap in the reports as current figures.
func (f *fixture) replaceLeader() {
	before := f.getStatus()
	f.FindNode(before.Leader).Kill()
	harness.WaitUntil(f.t, "another replica leads, and has every report", func() bool {
		status, err := f.Admin.GetStatus(f.t.Context())
		if err != nil || status.Leader == before.Leader || status.Partial {
			return false
		}
		if status.Tiers["central"].EncoderCount != before.Tiers["central"].EncoderCount || status.StreamCount != before.StreamCount {
			f.t.Errorf("the new leader shows %+v as current, expected the encoders and streams of %+v", status, before)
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

// startCamera returns a cluster in which central-1 is the gateway of the RTMP stream "camera", which has viewers.
func startCamera(t *testing.T) (*fixture, *process) {
	f := startFixture(t, 2)
	encoder := f.startEncoder("camera", f.signPublishToken("camera"))
	f.waitForEvent("camera", `Gateway +central-1`)
	f.startViewers("camera", 2)
	return f, encoder
}

// copyTime lets the other replicas copy the leader's record, which they do twice a second.
const copyTime = 1500 * time.Millisecond

func TestFrozenRelayIsNamedAfterAChangeOfLeader(t *testing.T) {
	for duty, findRelay := range map[string]func(*fixture) string{
		admin.DutyGateway: func(*fixture) string { return "central-1" },
		admin.DutyParent:  func(f *fixture) string { return f.findParent("camera") },
		admin.DutyEdge:    func(f *fixture) string { return f.findBusiestRelay("camera").ID },
	} {
		t.Run(duty, func(t *testing.T) {
			f, _ := startCamera(t)
			relay := findRelay(f)
			resume := f.FindNode(relay).Pause()
			time.Sleep(freezeDuration)
			resume()
			f.waitUntilHealthy()
			row := relay + ` did not run for [4-6]\.\d s .*` + duty
			f.waitForEvent("camera", row)
			time.Sleep(copyTime)
			f.replaceLeader()

			f.waitForEvent("camera", row)
			f.page.waitForText("stream", relay+` did not run for \d\.\d s It was this stream's .*`+duty)
			f.page.waitForText("incidents", relay+` sends no heartbeat.* It had \d viewers? and 1 stream: camera`)
			f.page.saveScreenshot("incidents")
			f.page.requireNoOverflow()
			if output := f.runAdminCommand("stream", "show", "camera"); regexp.MustCompile("input stalled|sends no media").Match(output) {
				t.Errorf("an encoder that never stalled is blamed:\n%s", output)
			}
			if output := string(f.runAdminCommand("incidents")); !strings.Contains(output, relay+" did not run") {
				t.Errorf("`incidents` does not name %s:\n%s", relay, output)
			}
		})
	}
}

func TestFrozenEncoderIsNamedAfterAChangeOfLeader(t *testing.T) {
	f, encoder := startCamera(t)
	harness.RequireNoError(t, encoder.Process.Signal(syscall.SIGSTOP))
	time.Sleep(freezeDuration)
	harness.RequireNoError(t, encoder.Process.Signal(syscall.SIGCONT))
	f.waitForEvent("camera", "the encoder was silent")
	time.Sleep(copyTime)
	f.replaceLeader()
	f.waitForEvent("camera", "the encoder sends no media")
	f.page.waitForText("stream", `Node problems\s+none(?s).*the encoder sends no media`)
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
