package audit

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// settleDuration follows each fault's recovery, so that the deadlines of the affected segments are in its window.
const settleDuration = 6 * time.Second

// scenario is a sequence of steps under a load of its own. Every check applies, within the steps' allowances.
type scenario struct {
	run func(*scenarioRun)
	// coverage names the events, beside those of every scenario, without which the run proves nothing.
	coverage                                        string
	hasNetfilter, hasCloud, hasEncoders, hasArchive bool
	hasRegions                                      bool // six edges in three regions, in place of five in one
	extraChecks                                     map[string]check
}

// scenarioRun is the state of one scenario. Only the scenario's goroutine calls its steps.
type scenarioRun struct {
	*workload
	random        *rand.Rand
	sellers       sellers
	audience      audience // the base load
	loadContext   context.Context
	loadClients   sync.WaitGroup
	activeViewers sync.Map // of *viewer

	encoderRelay *node
	videoContext context.Context
	stopVideo    context.CancelFunc
	encoders     sync.WaitGroup // and the other clients that end with videoContext
	clips        []clip
}

// TestScenario runs the scenario that -scenario names.
func TestScenario(t *testing.T) {
	selected, isKnown := scenarios[*scenarioFlag]
	switch {
	case *scenarioFlag == "":
		t.Skip("-scenario is not set")
	case !isKnown:
		t.Fatalf("-scenario %q is not one of %v", *scenarioFlag, slices.Sorted(maps.Keys(scenarios)))
	case selected.hasNetfilter && *historyFlag == "" && os.Getenv(namespaceVariable) == "":
		runInNamespace(t)
		return
	}
	checks := maps.Clone(safetyChecks)
	maps.Copy(checks, singleFaultChecks)
	maps.Copy(checks, selected.extraChecks)
	checks["coverage"] = requireEvents("acked stored segment part hls_segment " + selected.coverage)
	for _, issue := range knownIssues {
		if slices.Contains(issue.scenarioNames, *scenarioFlag) {
			checks[issue.checkName] = issue.excuse(checks[issue.checkName], t.Logf)
		}
	}
	l := layout{
		edgeCount: 5, regionCount: 1, edgeMbps: 50, centralMbps: 50, originMbps: 500, outage: 5 * time.Second,
		hasNodeKeys: true, entersAtCentrals: true, usesTLS: *tlsFlag, hasCostlyHandshakes: true,
		hasNetfilter: selected.hasNetfilter, hasCloud: selected.hasCloud, hasEncoders: selected.hasEncoders,
		hasArchive: selected.hasArchive,
	}
	if selected.hasRegions {
		l.edgeCount, l.regionCount = 6, 3
	}
	runAudit(t, buildExecutable(t), l, checks, func(w *workload) bool { return runScenario(w, selected) })
}

func runScenario(w *workload, selected scenario) bool {
	s := &scenarioRun{
		workload: w, random: w.newRandom("scenario"), encoderRelay: w.findNode(encoderRelayID),
		sellers:  sellers{streamCount: 8, restartingCount: 1},
		audience: audience{viewerCount: 280, hotShare: 0.7, lowerShare: 0.5, hlsShare: 0.2},
	}
	var stopLoad context.CancelFunc
	s.loadContext, stopLoad = context.WithCancel(w.clientContext)
	s.videoContext, s.stopVideo = context.WithCancel(s.loadContext)
	defer s.encoders.Wait()
	defer s.loadClients.Wait()
	defer w.stopClients()
	defer stopLoad()
	selected.run(s)
	stopLoad()
	s.loadClients.Wait()
	if w.hallReadCount == 0 {
		epochs := w.listEpochs()
		w.killNodes(w.origins...)
		w.readEachHallAlone(epochs)
	}
	return true
}

// startLoad starts the sellers and the base audience, and returns when all have had time to start.
func (s *scenarioRun) startLoad() {
	for index := range s.sellers.streamCount {
		s.loadClients.Go(func() { s.broadcastInSuccession(index) })
	}
	s.startAudience(s.loadContext, s.audience)
	time.Sleep(12 * time.Second)
}

// startSellerLoad spreads fewer viewers over more streams, most of which keep opening epochs.
func (s *scenarioRun) startSellerLoad() {
	s.sellers = sellers{streamCount: 20, ladderCount: 8, restartingCount: 8}
	s.audience.viewerCount, s.audience.hotShare = 160, 0.05
	s.startLoad()
}

// startSurge adds more viewers than the relays can carry. They never leave, so a queue stands from then on.
func (s *scenarioRun) startSurge() {
	s.runStep("overload", allowance{}, func() {
		surge := s.audience
		surge.viewerCount, surge.hotShare = 1500, 1
		s.startAudience(s.loadContext, surge)
		time.Sleep(9 * time.Second)
	})
}

// startChurn adds viewers, each of which a newcomer replaces about meanStay after its admission.
func (s *scenarioRun) startChurn(viewerCount int, hotShare float64, meanStay time.Duration) {
	churn := s.audience
	churn.viewerCount, churn.hotShare, churn.meanStay = viewerCount, hotShare, meanStay
	s.startAudience(s.loadContext, churn)
}

// startVideoLoad starts the encoders, viewers of their streams, rewinds and clips.
func (s *scenarioRun) startVideoLoad(viewerCount int) {
	s.startEncoders()
	s.startAudience(s.videoContext,
		audience{viewerCount: viewerCount, isVideo: true, hotShare: 0.1, lowerShare: 0.5, hlsShare: 0.6})
	for index := range encoderSettings {
		s.encoders.Go(func() { s.rewindContinuously(formatVideoStreamName(index)) })
	}
	s.encoders.Go(s.makeClipsContinuously)
}

// finishVideoLoad lets the inputs end, and plays every clip after both halls have restarted.
func (s *scenarioRun) finishVideoLoad() {
	s.runStep("end of the inputs", allowance{}, func() {
		s.stopVideo()
		s.encoders.Wait()
	})
	s.verifyRecordings()
	for _, made := range s.clips {
		s.playClip(made, s.random)
	}
}

func (s *scenarioRun) openWindow(name string, allowed allowance) {
	s.addEvent(event{Kind: kindWindow, Detail: name, Allowance: &allowed})
}

// runStep opens a window, calls action unless it is nil, and waits for the recovery.
func (s *scenarioRun) runStep(name string, allowed allowance, action func()) {
	if s.openWindow(name, allowed); action != nil {
		action()
	}
	s.waitUntilReady()
	time.Sleep(settleDuration)
}

// failNodes runs a step for each of faults, such as "kill edge-0".
func (s *scenarioRun) failNodes(faults ...string) {
	for _, name := range faults {
		action, id, _ := strings.Cut(name, " ")
		n := s.findNode(id)
		time.Sleep(time.Duration(s.random.Int64N(int64(time.Second))))
		allowed := allowance{ExemptsHLS: n.role == "relay" && action == "pause", ExemptsVideo: id == encoderRelayID}
		s.runStep(name, allowed, map[string]func(){
			"kill":   func() { s.restartNodes(diskKept, s.random, n) },
			"erase":  func() { s.restartNodes(diskEmpty, s.random, n) },
			"revert": func() { s.restartNodes(diskOld, s.random, n) },
			"pause":  func() { s.pauseNode(n, s.random) },
			"cut":    func() { s.cutUpstreams(s.outage, n) },
			"drain":  func() { s.startDrain(n); s.restartWhenSealed(n) },
		}[action])
	}
}

// failRandomNode applies one of the space-separated actions to one of nodes.
func (s *scenarioRun) failRandomNode(actions string, nodes []*node) {
	choices := strings.Fields(actions)
	action, n := choices[s.random.IntN(len(choices))], nodes[s.random.IntN(len(nodes))]
	if action == "drain" && s.hasEncoders && n == s.encoderRelay {
		action = "kill"
	}
	s.failNodes(action + " " + n.id)
}

// failRandomNodes fails relayCount relays, an origin and a replica, one after another.
func (s *scenarioRun) failRandomNodes(relayCount int) {
	for range relayCount {
		s.failRandomNode("kill pause drain cut", s.listRelays())
	}
	s.failRandomNode("kill pause erase", s.origins)
	s.failRandomNode("kill pause erase", s.replicas)
}

// cutSite allows misses for 10 s after the cut, and a native viewer the cut's seconds and 6 more.
func (s *scenarioRun) cutSite(seconds int) {
	duration := time.Duration(seconds) * time.Second
	s.runStep(fmt.Sprint("cut the site for ", duration), allowance{IsExempt: true, MissCount: seconds + 6}, func() {
		s.cutUpstreams(duration, s.edges...)
	})
	time.Sleep(4 * time.Second)
	s.runStep("after the cut", allowance{}, nil)
}

func (s *scenarioRun) recordAllListings() { s.recordListings(s.sellers.streamCount, s.random) }

// verifyRecordings kills both halls under load, and reads each alone.
func (s *scenarioRun) verifyRecordings() {
	s.recordAllListings()
	videoEpochs := s.listVideoEpochs()
	s.runStep("kill both halls", allowance{IsExempt: true}, func() {
		s.killNodes(s.origins...)
		epochs := s.listEpochs()
		maps.Copy(epochs, videoEpochs)
		s.readEachHallAlone(epochs)
		for _, origin := range s.origins {
			s.startNode(origin)
		}
	})
	s.recordAllListings()
}
