package demand

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

func loadScenario(t testing.TB, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func countViewers(viewers []Viewer, matches func(Viewer) bool) (count float64) {
	for _, viewer := range viewers {
		if matches(viewer) {
			count++
		}
	}
	return count
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %g, expected %g within %g", name, actual, expected, tolerance)
	}
}

func TestCountsFollowCurves(t *testing.T) {
	for _, name := range []string{"flash-sale", "miss-storm", "origin-overload"} {
		s := loadScenario(t, name)
		plan := NewPlan(s, 0, 1)
		for second := 0.0; second < s.DurationS; second += 3.7 {
			now := scenario.Seconds(second)
			present := countViewers(plan.Viewers, func(v Viewer) bool { return v.Arrival <= now && now < v.Departure })
			checkNear(t, name+" viewers", present, s.CountViewers(second), 2)
			onAir := 0.0
			for _, broadcaster := range plan.Broadcasters {
				if broadcaster.Start <= now && now < broadcaster.End {
					onAir++
				}
			}
			checkNear(t, name+" broadcasters", onAir, s.Broadcasters.Count.Evaluate(second), 1)
		}
		edges := s.ListEdges()
		for _, viewer := range plan.Viewers {
			channel, entries := plan.Broadcasters[viewer.Channel], viewer.Entries
			if viewer.Arrival < channel.Start || viewer.Departure > channel.End || viewer.Departure <= viewer.Arrival {
				t.Fatalf("%s: viewer %+v is outside its channel %+v", name, viewer, channel)
			}
			if entries[0] == entries[1] || entries[1] == entries[2] || entries[0] == entries[2] || edges[entries[2]].RegionIndex != int(viewer.Region) {
				t.Fatalf("%s: viewer %+v has invalid entries", name, viewer)
			}
		}
	}
}

func TestSharesAreIndependentOfWorkerAndHostCounts(t *testing.T) {
	s := loadScenario(t, "cold-burst")
	var union []Viewer
	for host := range 2 {
		for worker := range 3 {
			union = append(union, NewHostPlan(s, worker, 3, func(edge int) bool { return edge%2 == host }).Viewers...)
		}
	}
	slices.SortFunc(union, func(a, b Viewer) int { return cmp.Or(cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.ID, b.ID)) })
	if !reflect.DeepEqual(union, NewPlan(s, 0, 1).Viewers) {
		t.Error("the union of the shares differs from the whole plan")
	}
	s.Seed++
	if reflect.DeepEqual(union, NewPlan(s, 0, 1).Viewers) {
		t.Error("the seed has no effect")
	}
}

func TestAttributeDistributions(t *testing.T) {
	s := loadScenario(t, "flash-sale")
	s.Viewers.GiveUp = []scenario.GiveUp{{Share: 0.1, AfterS: 5}, {Share: 0.2, AfterS: 9}}
	plan := NewPlan(s, 0, 1)
	star := slices.DeleteFunc(slices.Clone(plan.Viewers), func(v Viewer) bool { return v.Channel != 0 })
	checkShare := func(name string, expected float64, viewers []Viewer, matches func(Viewer) bool) {
		checkNear(t, name, countViewers(viewers, matches)/float64(len(viewers)), expected, 0.01)
	}
	checkShare("mid rendition", 0.45, star, func(v Viewer) bool { return v.Rendition == 1 })
	checkShare("accept lower and unclean exit", 0.05, star, func(v Viewer) bool { return v.AcceptLower && v.UncleanExit })
	checkShare("ignore hint", 0.02, star, func(v Viewer) bool { return v.IgnoreHint })
	checkShare("give up", 0.2, star, func(v Viewer) bool { return v.GiveUpAfter == 9*time.Second })
	checkShare("region r05", 14/73.5, star, func(v Viewer) bool { return v.Region == 4 })
	// Leavers absorb a fall, so nobody arrives while the curve falls faster than they leave.
	checkNear(t, "arrivals during the fall", countViewers(star, func(v Viewer) bool { return v.Arrival > 171*time.Second && v.Arrival < 184*time.Second }), 0, 0)
	surge := slices.DeleteFunc(slices.Clone(star), func(v Viewer) bool { return v.Arrival > 55*time.Second })
	checkShare("stays under median_s/e", 0.159, surge, func(v Viewer) bool { return (v.Departure - v.Arrival).Seconds() < 150/math.E })
}

func TestLongTailIsZipfWithHomeRegions(t *testing.T) {
	s := loadScenario(t, "seller-surge")
	s.Broadcasters = scenario.Broadcasters{Count: scenario.Curve{{0, 4}}}
	plan := NewPlan(s, 0, 1)
	var shares []float64
	for _, channel := range plan.Broadcasters {
		audience := countViewers(plan.Viewers, func(v Viewer) bool { return int(v.Channel) == channel.ID })
		atHome := countViewers(plan.Viewers, func(v Viewer) bool { return int(v.Channel) == channel.ID && int(v.Region) == channel.Region })
		checkNear(t, "home share", atHome/audience, 0.5+0.5*float64(s.Topology.Edges.PerRegion[channel.Region].EdgeCount)/24, 0.02)
		shares = append(shares, audience/float64(len(plan.Viewers)))
	}
	slices.Sort(shares)
	for index, expected := range []float64{0.12, 0.16, 0.24, 0.48} {
		checkNear(t, "audience share", shares[index], expected, 0.01)
	}
}

func TestSwitchFromKeepsTheDepartedViewersAttributes(t *testing.T) {
	s := loadScenario(t, "miss-storm")
	s.Broadcasters.Count = scenario.Curve{{0, 2}}
	s.Channels = []scenario.Channel{
		{Name: "second", Viewers: scenario.Curve{{10, 0}, {12, 500}}, SwitchFrom: "first", LiveFromS: 8},
		{Name: "first", Viewers: scenario.Curve{{10, 500}, {12, 0}}, RegionWeights: map[string]float64{"r01": 0}},
	}
	plan := NewPlan(s, 0, 1)
	balance := map[[EntryCount]int32]int{}
	for _, viewer := range plan.Viewers {
		balance[viewer.Entries] += 2*int(viewer.Channel) - 1
	}
	for entries, difference := range balance {
		if difference != 0 || entries[0] < 100 {
			t.Fatalf("entries %v: the audiences differ by %d, or the region has weight 0", entries, difference)
		}
	}
	// An unnamed channel holds the broadcaster curve until the named one goes live.
	if actual := plan.Broadcasters; len(actual) != 3 || actual[0].Start != 8*time.Second || actual[2].End != 8*time.Second {
		t.Errorf("unexpected broadcasters %+v", actual)
	}
}

func TestResolveDrawsOnlyLiveChannels(t *testing.T) {
	plan := NewPlan(loadScenario(t, "origin-overload"), 0, 16)
	isLive := func(id int) bool { return id%3 == 0 }
	for _, planned := range plan.Viewers {
		viewer, ok := plan.Resolve(planned, planned.Arrival, isLive)
		channel := plan.Broadcasters[viewer.Channel]
		if !ok || !isLive(channel.ID) || viewer.Arrival < channel.Start || viewer.Departure > channel.End || viewer.Departure <= viewer.Arrival {
			t.Fatalf("resolved %+v to %+v on %+v", planned, viewer, channel)
		}
		if again, _ := plan.Resolve(planned, planned.Arrival, isLive); again != viewer || isLive(int(planned.Channel)) && viewer != planned {
			t.Fatalf("the resolution of %+v is not stable", planned)
		}
	}
	if _, ok := plan.Resolve(plan.Viewers[0], plan.Viewers[0].Arrival, func(int) bool { return false }); ok {
		t.Error("resolved a viewer with no channel on air")
	}
}

func TestLongTailWaitsForTheFirstChannel(t *testing.T) {
	s := loadScenario(t, "seller-surge")
	s.Broadcasters = scenario.Broadcasters{Count: scenario.Curve{{20, 0}, {20, 1}}}
	checkNear(t, "first arrival", NewPlan(s, 0, 1).Viewers[0].Arrival.Seconds(), 20, 0)
}

func BenchmarkFullScaleShare(b *testing.B) {
	s := loadScenario(b, "full-scale")
	for b.Loop() {
		b.ReportMetric(float64(len(NewPlan(s, 0, 32).Viewers)), "viewers")
	}
}

func TestPathClassesFollowTheirShares(t *testing.T) {
	s, err := scenario.Load("../../../../scenarios/phone-crowd.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Paths.Broadcasters = []scenario.PathClass{{Name: "named", Share: 0}, {Name: "other", Share: 1}}
	plan := NewPlan(s, 0, 1)
	shares := make([]float64, len(s.Paths.Viewers))
	for _, viewer := range plan.Viewers {
		shares[viewer.PathClass] += 1 / float64(len(plan.Viewers))
	}
	for index, class := range s.Paths.Viewers {
		if math.Abs(shares[index]-class.Share) > 0.02 {
			t.Errorf("class %s has a share of %.3f, expected %g", class.Name, shares[index], class.Share)
		}
	}
	for id, broadcaster := range plan.Broadcasters {
		if isNamed := id < len(s.Channels); isNamed != (broadcaster.PathClass == 0) {
			t.Errorf("broadcaster %s is in class %d", broadcaster.Name, broadcaster.PathClass)
		}
	}
}
