package health

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The indexes of newCluster's nodes.
const originA, originB, edge, central = 0, 1, 2, 3

func newCluster() Cluster {
	cluster := Cluster{Status: &admin.Status{ShardCount: 1, Autoscaler: &autoscale.Status{Quota: 4}, Tiers: map[string]admin.Tier{"origin": {LiveCount: 2}}}}
	for _, id := range []string{"d1", "d2", "d3"} {
		cluster.Status.Replicas = append(cluster.Status.Replicas, admin.Replica{ID: id, Phase: admin.PhaseCaughtUp, ClockOffsetSeconds: new(0.0)})
	}
	for _, node := range []admin.Node{
		{ID: "a0", Tier: "origin", Hall: "a"}, {ID: "b0", Tier: "origin", Hall: "b"}, {ID: "edge"}, {ID: "central", Hall: "a"},
	} {
		node.State, node.Live, node.LastReport = admin.StateActive, true, &admin.Report{ClockOffsetSeconds: new(-0.3)}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster
}

func addFault(c *Cluster, index int, kind topology.FaultKind) {
	c.Nodes[index].LastReport.Faults = append(c.Nodes[index].LastReport.Faults, admin.Fault{Kind: string(kind)})
}

func formatProblems(problems []admin.Problem) string {
	var names []string
	for _, problem := range problems {
		names = append(names, problem.Kind+":"+problem.Node)
	}
	return strings.Join(names, " ")
}

func TestListProblems(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		change         func(*Cluster)
	}{
		{"healthy", "", func(*Cluster) {}},
		{"silent relay", "relay_down:edge", func(c *Cluster) { c.Nodes[edge].Live = false }},
		{"stopped after its drain", "relay_stopped:edge", func(c *Cluster) { c.Nodes[edge].Live, c.Nodes[edge].State = false, admin.StateSealed }},
		{"scaled in", "", func(c *Cluster) { c.Nodes[edge].Tier, c.Nodes[edge].State = "cloud", admin.StateSealed }},
		{"every relay drains", "no_relay: drain_waiting:edge", func(c *Cluster) {
			c.Nodes[edge].State, c.Nodes[central].State = admin.StateDraining, admin.StateDraining
			c.Nodes[edge].LastReport.UnmovableViewerCount = 1
		}},
		{"booting", "", func(c *Cluster) { c.Nodes[edge] = admin.Node{ID: "auto-1", State: admin.StateOrdered} }},
		{"new leader", "origin_out_of_sync:a0 origin_out_of_sync:b0", func(c *Cluster) {
			c.IsNewTerm, c.UnheldGroupCount = true, topology.GroupCount
			for index := range c.Nodes {
				c.Nodes[index].Live, c.Nodes[index].LastReport = false, nil
			}
		}},
		{"survivor before its peer's lease expires", "", func(c *Cluster) { addFault(c, originB, topology.FaultPeerUnreachable) }},
		{"one hall, without its symptoms", "origin_down:a0", func(c *Cluster) {
			addFault(c, originB, topology.FaultPeerUnreachable)
			c.Nodes[originA].Live, c.Nodes[originB].LastReport.Repairing, c.Nodes[edge].LastReport.AckBacklog = false, true, 50
		}},
		{"both halls", "shard_down:a0,b0", func(c *Cluster) {
			addFault(c, edge, topology.FaultIsolated)
			c.Nodes[originA].Live, c.Nodes[originB].Live, c.Status.Tiers = false, false, nil
		}},
		{"shard without origins", "origin_down: origin_down:", func(c *Cluster) { c.Status.ShardCount = 2 }},
		{"new cluster", "origin_out_of_sync: origin_out_of_sync:", func(c *Cluster) { c.IsNewTerm, c.Nodes = true, nil }},
		{"cut between the halls", "halls_disconnected:a0 halls_disconnected:b0", func(c *Cluster) {
			addFault(c, originA, topology.FaultPeerUnreachable)
			addFault(c, originB, topology.FaultPeerUnreachable)
		}},
		{"repair", "origin_out_of_sync:b0", func(c *Cluster) { c.Nodes[originB].LastReport.Repairing = true }},
		{"refill that has not reached its peer", "origin_out_of_sync:b0", func(c *Cluster) {
			addFault(c, originB, topology.FaultPeerUnreachable)
			addFault(c, originB, topology.FaultIncomplete)
		}},
		{"report of a process that has exited", "origin_out_of_sync:a0", func(c *Cluster) { c.StaleNodeIDs = []string{"a0"} }},
		{"records that neither hall has", "records_lost:b0", func(c *Cluster) { addFault(c, originB, topology.FaultRecordsLost) }},
		{"replica that has not answered yet", "replica_catching_up:host", func(c *Cluster) { c.Status.Replicas[1] = admin.Replica{Address: "host"} }},
		{"critical first", "disk_full:b0 relay_isolated:edge replica_down:d2 replica_catching_up:d3", func(c *Cluster) {
			c.Status.Replicas[1].Phase, c.Status.Replicas[2].Phase = admin.PhaseUnreachable, "catching_up"
			addFault(c, edge, topology.FaultIsolated)
			addFault(c, originB, topology.FaultDiskFull)
			addFault(c, originB, "of a newer release")
		}},
		{"late", "no_holder: delivery_late:edge acks_waiting:edge", func(c *Cluster) {
			c.UnheldGroupCount, c.Nodes[edge].LastReport = 1, &admin.Report{DeliveryDelaySeconds: 3.1, AckBacklog: 21, BroadcasterCount: 2}
		}},
		{"capacity", "provider_failing: quota_reached: viewers_queued: broadcasters_queued:", func(c *Cluster) {
			c.Status.Autoscaler.NeededCount, c.Status.Autoscaler.ProviderError, c.Status.QueuedStreamCount = 5, "refused", 1
			c.Status.Tiers["edge"] = admin.Tier{QueuedViewerCount: 9}
		}},
		{"the leader's clock", "clock_skew:d1", func(c *Cluster) {
			c.Status.Replicas[1].ClockOffsetSeconds, c.Status.Replicas[2].ClockOffsetSeconds = new(30.0), new(30.0)
			for _, node := range c.Nodes {
				node.LastReport.ClockOffsetSeconds = new(30.0)
			}
		}},
	} {
		cluster := newCluster()
		test.change(&cluster)
		if actual := formatProblems(ListProblems(cluster)); actual != test.expected {
			t.Errorf("%s: problems are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestTimelineHoldsAndDatesProblems(t *testing.T) {
	var timeline Timeline
	start, down, repair := time.Unix(1000, 0), NewProblem(KindRelayDown, "edge", ""), NewProblem(string(topology.FaultPeerUnreachable), "b0", "")
	for second, step := range []struct {
		problems []admin.Problem
		expected string // active, started and ended
	}{
		{[]admin.Problem{down, repair}, "relay_down:edge|relay_down:edge|"},
		{[]admin.Problem{down}, "relay_down:edge||"},
		{[]admin.Problem{repair}, "||relay_down:edge"},
		{[]admin.Problem{repair}, "||"},
		{[]admin.Problem{repair}, "||"},
		{[]admin.Problem{repair}, "halls_disconnected:b0|halls_disconnected:b0|"},
	} {
		changes := timeline.Update(start.Add(time.Duration(second)*time.Second), step.problems)
		if actual := formatProblems(changes.Active) + "|" + formatProblems(changes.Started) + "|" + formatProblems(changes.Ended); actual != step.expected {
			t.Errorf("second %d gave %q, expected %q", second, actual, step.expected)
		}
		if second == 5 && changes.Active[0].Since.Unix() != 1002 {
			t.Errorf("the problem dates from %v", changes.Active[0].Since)
		}
	}
}

func TestCatchingUpIsActiveAtOnceAndStartsAfterItsHoldTime(t *testing.T) {
	var timeline Timeline
	problems := []admin.Problem{NewProblem(KindReplicaCatchingUp, "d1", ""), NewProblem(KindOutOfSync, "b0", "")}
	for step, expectedCount := range []int{0, 2, 0} {
		changes := timeline.Update(time.Unix(3*int64(step), 0), problems)
		if len(changes.Active) != 2 || len(changes.Started) != expectedCount {
			t.Errorf("step %d gives %+v, expected 2 active and %d started problems", step, changes, expectedCount)
		}
	}
}

func TestLateMessageIsNoClockSkew(t *testing.T) {
	var estimator ClockEstimator
	start := time.Unix(1000, 0)
	for second, delay := range []time.Duration{0, 3 * time.Second, 2 * time.Second} {
		if estimator.GetOffsetSeconds(start, 0) != nil {
			t.Errorf("%d samples gave an estimate", second)
		}
		sentAt := time.Duration(second) * time.Second
		estimator.AddSample(start.Add(sentAt+7*time.Second).UnixMilli(), sentAt+delay)
	}
	if offset := *estimator.GetOffsetSeconds(start.Add(time.Minute), time.Minute); offset != 7 {
		t.Errorf("the offset is %v s, expected 7", offset)
	}
}

func TestEventStoreIsBounded(t *testing.T) {
	var store EventStore
	store.Add("shop", admin.Event{Message: "input stalled"})
	for index := range 100 {
		store.Add("shop", admin.Event{Message: "refused", Time: time.Unix(int64(index/2), 0)})
	}
	events := store.List("shop")
	if len(events) != maxEventsPerMessage+1 || events[0].Time.Unix() != 49 || events[1].Time.Unix() != 48 || events[maxEventsPerMessage].Message != "input stalled" {
		t.Errorf("events are %+v", events)
	}
	for index := range maxEventCount {
		store.Add(fmt.Sprint(index/2), admin.Event{Message: fmt.Sprint(index)})
	}
	if store.eventCount != maxEventCount || len(store.List("shop")) != 0 || len(store.List("0")) != 2 {
		t.Errorf("the store has %d events, %d of them of the oldest stream", store.eventCount, len(store.List("shop")))
	}
}

func readFile(t *testing.T, path string) string {
	data, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestRunbookCoversEveryKindAndAlert(t *testing.T) {
	runbook, rules := readFile(t, "docs/guides/runbook.md"), readFile(t, "deploy/alerts.yaml")
	findSection := func(heading string) string {
		_, section, _ := strings.Cut(runbook, "\n## "+heading+"\n")
		section, _, _ = strings.Cut(section, "\n## ")
		return section
	}
	for _, kind := range Kinds {
		if !strings.Contains(findSection(kind.Runbook), "`"+kind.Name+"`") {
			t.Errorf("the runbook's section %q does not name %s", kind.Runbook, kind.Name)
		}
	}
	if !slices.IsSortedFunc(Kinds, func(a, b Kind) int { return strings.Compare(string(a.Severity), string(b.Severity)) }) {
		t.Error("a warning precedes a critical kind")
	}
	for _, match := range regexp.MustCompile(`runbook: ([A-Z].*)}`).FindAllStringSubmatch(rules, -1) {
		if findSection(match[1]) == "" {
			t.Errorf("the runbook has no section %q", match[1])
		}
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(readFile(t, "deploy/alerts_test.yaml"), "alertname: "+match[1]+"\n") {
			t.Errorf("no test fires %s", match[1])
		}
	}
}
