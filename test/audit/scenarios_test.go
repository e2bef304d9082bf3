package audit

import (
	"context"
	"fmt"
	"slices"
	"time"
)

var videoCoverage = "input replayed recording:rewind recording:clip" + formatVideoCoverage()

// scenarios each have a step in .ci/steps.py.
var scenarios = map[string]scenario{
	"faults":       {run: runFaults, coverage: "removable listing refused:queued accepted:resume"},
	"ladders":      {run: runLadders, coverage: "session backfill ended"},
	"growth":       {run: runGrowth, coverage: "session listing"},
	"deletion":     {run: runDeletion, coverage: "deleted on_disk listing"},
	"restore":      {run: runRestore, coverage: "deleted listing", extraChecks: restoreChecks},
	"queue":        {run: runQueue, coverage: "refused:queued"},
	"ladder-queue": {run: runLadderQueue, coverage: "refused:queued session"},
	"hls-queue":    {run: runHLSQueue, coverage: "refused:queued hls_error"},
	"churn":        {run: runChurn, coverage: "refused:queued removable"},
	"drains":       {run: runDrains, coverage: "removable accepted:drain"},
	"regions":      {run: runRegions, coverage: "refused:queued accepted:resume", hasRegions: true},
	"cloud":        {run: runCloud, coverage: "removable", hasCloud: true},
	"archive":      {run: runArchive, coverage: "deleted on_disk " + videoCoverage, hasEncoders: true, hasArchive: true},
	"cuts":         {run: runCuts, coverage: "accepted:upstream_lost backfill", hasNetfilter: true},
	"slow-link":    {run: runSlowLink, coverage: "gap", hasNetfilter: true},
	"mixed":        {run: runMixed, coverage: "raised session backfill", hasNetfilter: true},
	"everything":   {run: runEverything, coverage: videoCoverage, hasNetfilter: true, hasCloud: true, hasEncoders: true},
	"overlap":      {run: runOverlap, coverage: videoCoverage, hasNetfilter: true, hasEncoders: true},
}

func runFaults(s *scenarioRun) {
	s.startLoad()
	s.failNodes("kill edge-0", "pause edge-1", "kill central-0", "pause central-1", "pause origin-a0", "erase origin-b0",
		"erase directory-0", "drain edge-2", "drain central-2")
	s.runStep("mass reconnect", allowance{}, func() {
		for v := range s.activeViewers.Range {
			v.(*viewer).dropConnection()
		}
	})
	s.verifyRecordings()
	s.startSurge()
	s.failNodes("kill edge-0", "kill edge-1", "kill edge-2", "kill edge-3", "kill edge-4")
}

func runLadders(s *scenarioRun) {
	s.startSellerLoad()
	s.failNodes("kill central-0", "kill origin-a0", "pause central-1", "pause origin-b0", "kill edge-0", "pause edge-1",
		"kill central-2", "erase origin-a0", "pause central-0", "kill origin-b0", "pause origin-a0")
	s.verifyRecordings()
}

func runGrowth(s *scenarioRun) {
	s.startSellerLoad()
	s.saveOldDisk(s.findNode("origin-b0"))
	s.runStep("add shard 1 without origin-a0", allowance{}, func() {
		s.killNodes(s.findNode("origin-a0"))
		s.addShard(1)
		time.Sleep(3 * s.outage)
		s.startNode(s.findNode("origin-a0"))
	})
	s.saveOldDisk(s.findNode("origin-a1"))
	s.failNodes("revert origin-b0", "erase origin-b1")
	s.recordAllListings()
	s.runStep("add shard 2, erase origin-a2", allowance{}, func() {
		s.addShard(2)
		time.Sleep(time.Duration(s.random.Int64N(int64(3 * time.Second))))
		s.restartNodes(diskEmpty, s.random, s.findNode("origin-a2"))
	})
	s.failNodes("revert origin-a1", "kill central-0", "erase origin-a0", "kill origin-b2")
	s.verifyRecordings()
}

func runDeletion(s *scenarioRun) {
	s.startSellerLoad()
	for _, origin := range s.origins {
		s.saveOldDisk(origin)
	}
	s.runStep("add shard 1", allowance{}, func() { s.addShard(1) })
	for index, streamIndexes := range [][]int{{1, 12}, {9, 13}, {14, 15}} {
		origin := s.origins[index]
		s.runStep("delete without "+origin.id, allowance{}, func() {
			s.killNodes(origin)
			for _, streamIndex := range streamIndexes {
				time.Sleep(2 * time.Second)
				s.deleteRecordings(formatStreamName(streamIndex))
			}
			s.startNode(origin)
			for range 5 {
				s.recordAllListings()
			}
		})
	}
	for _, fault := range []string{"revert origin-a0", "revert origin-b0", "erase origin-b1"} {
		s.failNodes(fault)
		s.recordAllListings()
	}
	s.verifyRecordings()
}

var restoreChecks = map[string]check{"hls_end": checkHLSEnds}

func runRestore(s *scenarioRun) {
	s.startSellerLoad()
	s.saveCheckpoint("old.json")
	s.runStep("add shard 1, delete", allowance{}, func() {
		s.addShard(1)
		s.deleteRecordings(formatStreamName(12))
		time.Sleep(2 * s.outage)
	})
	for _, fileName := range []string{"first.json", "old.json", "second.json"} {
		s.openWindow("restore "+fileName, allowance{})
		s.restoreDirectory(fileName)
		for range 15 {
			time.Sleep(time.Second)
			s.recordAllListings()
		}
	}
	s.failNodes("kill central-0")
	s.verifyRecordings()
}

// runQueue fails one random node at a time, while a queue competes for the capacity of each node that returns.
func runQueue(s *scenarioRun) {
	s.startLoad()
	s.startSurge()
	for range 25 {
		s.failRandomNode("kill pause", slices.Concat(s.nodes, s.listRelays()))
	}
}

// runLadderQueue changes the ladder of the hot stream during and after a surge, at first with no fault.
func runLadderQueue(s *scenarioRun) {
	s.sellers.ladderCount = 1
	s.startLoad()
	s.startSurge()
	s.runStep("full cluster", allowance{}, func() { time.Sleep(45 * time.Second) })
	s.failNodes("kill edge-0", "pause central-0")
}

// runHLSQueue fails single relays of a full cluster in which many HLS viewers were admitted at a lower rendition.
func runHLSQueue(s *scenarioRun) {
	s.audience.hlsShare, s.audience.lowerShare = 0.5, 1
	s.startLoad()
	s.startSurge()
	s.runStep("full cluster", allowance{}, func() { time.Sleep(10 * time.Second) })
	s.failNodes("kill edge-0", "kill edge-1", "kill edge-2")
}

// runChurn serves a standing queue from departures, through single faults and a loss above the reserve.
func runChurn(s *scenarioRun) {
	s.audience.lowerShare = 0.2
	s.startLoad()
	s.runStep("overload", allowance{}, func() {
		s.startChurn(1000, 0.9, 30*time.Second)
		time.Sleep(50 * time.Second)
	})
	s.failNodes("kill edge-0", "pause central-0", "pause edge-1", "kill central-1", "drain edge-2", "kill directory-0",
		"pause directory-1")
	s.runStep("kill three edges", allowance{IsExempt: true}, func() {
		s.restartNodes(diskKept, s.random, s.edges[:3]...)
	})
	s.runStep("after the loss", allowance{}, func() { time.Sleep(10 * time.Second) })
}

func runDrains(s *scenarioRun) {
	s.startSellerLoad()
	relays := s.listRelays()
	for _, index := range s.random.Perm(len(relays)) {
		s.failNodes("drain " + relays[index].id)
	}
}

// runRegions kills one region of a full cluster, and later pauses another. Their viewers fit only once they are
// lowered.
func runRegions(s *scenarioRun) {
	s.audience.viewerCount, s.audience.hotShare, s.audience.lowerShare, s.audience.hlsShare = 480, 0.9, 0.9, 0.1
	s.startLoad()
	crowdContext, stopCrowd := context.WithCancel(s.loadContext)
	defer stopCrowd()
	s.runStep("overload", allowance{}, func() {
		time.Sleep(10 * time.Second) // for the upgrades
		s.startAudience(crowdContext, audience{viewerCount: 400, hotShare: 1})
		time.Sleep(rampDuration)
	})
	loseRegion := func(action string, region, missCount int, fail func(relays ...*node)) {
		relays := []*node{s.edges[region], s.edges[region+s.regionCount]}
		allowed := allowance{ExemptsHLS: true, LostRelays: []string{relays[0].id, relays[1].id}, MissCount: missCount}
		s.runStep(fmt.Sprint(action, " region-", region), allowed, func() { fail(relays...) })
		s.runStep("after the loss", allowance{}, func() { time.Sleep(10 * time.Second) })
	}
	loseRegion("kill", 0, 0, func(relays ...*node) { s.restartNodes(diskKept, s.random, relays...) })
	if wasLowered, _ := countLoweredViewers(s.getEvents()); wasLowered == 0 {
		s.t.Error("the loss of a region lowered nobody, so the cluster was not full")
	}
	loseRegion("pause", 1, 1, func(relays ...*node) {
		for _, relay := range relays {
			defer s.stopProcess(relay)()
		}
		time.Sleep(s.outage)
	})
	s.runStep("the crowd leaves", allowance{}, stopCrowd)
	s.waitUntil("every lowered viewer is restored", func() bool {
		time.Sleep(time.Second)
		_, isLowered := countLoweredViewers(s.getEvents())
		return isLowered == 0
	})
}

// countLoweredViewers counts the native viewers that have been below their highest rendition so far, and that still
// are.
func countLoweredViewers(history []event) (everCount, presentCount int) {
	highest, wasLowered, isLowered := map[string]int{}, map[string]bool{}, map[string]bool{}
	for _, e := range history {
		switch {
		case e.Kind == kindSegment && e.Rendition < highest[e.Client]:
			wasLowered[e.Client], isLowered[e.Client] = true, true
		case e.Kind == kindSegment || e.Kind == kindEnded:
			highest[e.Client] = e.Rendition
			delete(isLowered, e.Client)
		}
	}
	return len(wasLowered), len(isLowered)
}

// runCloud rents cloud relays for a surge, fails single ones, and pauses each replica during the scale-in.
func runCloud(s *scenarioRun) {
	s.startLoad()
	surgeContext, stopSurge := context.WithCancel(s.loadContext)
	defer stopSurge()
	s.runStep("overload", allowance{}, func() {
		surge := s.audience
		surge.viewerCount, surge.hotShare, surge.lowerShare = 450, 1, 0.1
		s.startAudience(surgeContext, surge)
		time.Sleep(6 * time.Second)
		surge.viewerCount = 100 // these reach the cloud relays, and stay for the scale-in
		s.startAudience(s.loadContext, surge)
		time.Sleep(2 * cloudBootDuration)
	})
	s.runStep("pause a cloud relay", allowance{ExemptsHLS: true}, func() {
		var resume func()
		if !s.provider.applyToRunningInstance(func(instance *cloudInstance) { resume = s.stopProcess(instance.relay) }) {
			s.requireNoError(fmt.Errorf("no cloud relay runs %v after the surge", 2*cloudBootDuration))
		}
		time.Sleep(s.outage)
		resume()
	})
	s.runStep("kill a cloud relay", allowance{ExemptsHLS: true}, func() {
		s.provider.applyToRunningInstance(s.provider.killInstance)
		time.Sleep(s.outage)
	})
	s.failNodes("kill edge-0", "pause central-0")
	s.runStep("scale-in", allowance{}, func() {
		stopSurge()
		time.Sleep(18 * time.Second)
	})
	s.failNodes("pause directory-0", "pause directory-1", "pause directory-2")
	s.waitUntil("every cloud relay is returned", func() bool {
		return !s.provider.applyToRunningInstance(func(*cloudInstance) {})
	})
	time.Sleep(settleDuration)
}

func runCuts(s *scenarioRun) {
	s.startSellerLoad()
	s.failNodes("cut edge-0", "cut central-0", "cut edge-1")
	s.cutSite(5)
	s.verifyRecordings()
}

// runSlowLink slows the site's egress to about 70%, 50% and 30% of its load.
func runSlowLink(s *scenarioRun) {
	s.runTool("ip link set lo mtu 1500")
	s.sellers = sellers{streamCount: 40}
	s.audience.viewerCount, s.audience.hotShare = 400, 0.55
	s.startLoad()
	time.Sleep(10 * time.Second)
	for _, mbps := range []int{18, 13, 8} {
		allowed := allowance{IsExempt: true, ProtectedStream: formatStreamName(0)}
		s.runStep(fmt.Sprintf("site egress of %d Mbit/s", mbps), allowed, func() {
			s.limitSiteEgress(mbps, 30*time.Second)
		})
		time.Sleep(14*time.Second - settleDuration) // the recovery may take 14 s
		s.runStep("after the shortage", allowance{}, nil)
	}
}

// runMixed injects random single faults and site cuts while ladders change, broadcasts are taken over and viewers join.
func runMixed(s *scenarioRun) {
	s.sellers = sellers{streamCount: 20, ladderCount: 6, takeoverCount: 8, restartingCount: 2}
	s.audience.viewerCount, s.audience.hotShare = 160, 0.05
	s.startLoad()
	s.startChurn(60, 0.05, 8*time.Second)
	for range 3 {
		s.failRandomNodes(6)
		s.cutSite(1 + s.random.IntN(10))
	}
	s.verifyRecordings()
}

// runEverything is runMixed with real video by every protocol, Low-Latency HLS, recordings and the cloud relays of a
// surge.
func runEverything(s *scenarioRun) {
	s.sellers = sellers{streamCount: 10, ladderCount: 3, takeoverCount: 3, restartingCount: 1}
	s.audience.viewerCount, s.audience.hotShare = 100, 0.05
	s.startVideoLoad(80)
	s.startLoad()
	s.startChurn(30, 0.05, 8*time.Second)
	s.failRandomNodes(5)
	s.cutSite(1 + s.random.IntN(10))
	surgeContext, stopSurge := context.WithCancel(s.loadContext)
	defer stopSurge()
	s.runStep("overload", allowance{}, func() {
		surge := s.audience
		surge.viewerCount, surge.hotShare, surge.lowerShare = 500, 1, 0.1
		surge.hotStream = s.sellers.ladderCount + s.sellers.takeoverCount
		s.startAudience(surgeContext, surge)
		time.Sleep(2 * cloudBootDuration)
	})
	s.failRandomNodes(5)
	s.runStep("scale-in", allowance{}, stopSurge)
	s.failRandomNodes(5)
	s.finishVideoLoad()
}

// runOverlap keeps up to four nodes faulty at a time for 150 s, and requires a full recovery within 14 s.
func runOverlap(s *scenarioRun) {
	type activeFault struct {
		endTime time.Time
		end     func()
	}
	s.sellers = sellers{streamCount: 12, ladderCount: 4, takeoverCount: 3, restartingCount: 3}
	s.audience.viewerCount, s.audience.hotShare = 100, 0.05
	s.startVideoLoad(60)
	s.startLoad()
	s.startChurn(20, 0.05, 8*time.Second)
	targets, faults := slices.Concat(s.nodes, s.origins, s.origins, s.centrals), map[*node]activeFault{}
	for deadline := time.Now().Add(150 * time.Second); len(faults) > 0 || time.Now().Before(deadline); {
		for n, fault := range faults {
			if time.Now().After(fault.endTime) {
				fault.end()
				delete(faults, n)
			}
		}
		n := targets[s.random.IntN(len(targets))]
		if faults[n].end == nil && len(faults) < 4 && s.random.IntN(14) == 0 && time.Now().Before(deadline) {
			duration := time.Duration(200+s.random.IntN(8000)) * time.Millisecond
			s.openWindow("fail "+n.id, allowance{IsExempt: true})
			name, end := s.startRandomFault(n, s.random)
			s.addEvent(event{Kind: kindFault, Node: n.id, Detail: name, Duration: duration})
			faults[n] = activeFault{time.Now().Add(duration), end}
		}
		time.Sleep(100 * time.Millisecond)
	}
	s.runStep("recovery", allowance{IsExempt: true}, func() { time.Sleep(14*time.Second - settleDuration) })
	s.runStep("14 s after the last fault", allowance{}, func() { time.Sleep(10 * time.Second) })
	s.finishVideoLoad()
}
