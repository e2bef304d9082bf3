package verify

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

const baseScenario = `name: fixture
duration_s: 60
renditions: [{name: low, kbps: 400, share: 0}, {name: high, kbps: 1600, share: 1}]
topology:
  edges: {per_region: {west: 1, east: 1}, mbps: [100]}
  origins: {shards: 2, ingress_mbps: 100, egress_mbps: 100}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[10, 0], [10, 1], [50, 1], [50, 0]]}]
viewers: {classes: [{name: healthy, share: 1}, {name: slow, share: 0, exempt: true}]}
`

var toDuration = scenario.Seconds

// fixture builds the records of a run. Its healthy form has the stream "star",
// with epoch 1 and anchor 0 on shard 0, and one viewer on edge-0 from 10.5 s to 50 s.
type fixture struct {
	t        *testing.T
	scenario *scenario.Scenario
	recorder *Recorder
	host     HostRecord
	// editReadBack corrupts one hall's answer.
	editReadBack func(result *ReadBackResult)
	nextID       int64
}

func newFixture(t *testing.T, extraKeys string) *fixture {
	t.Helper()
	s, err := scenario.Parse("fixture.yaml", []byte(baseScenario+extraKeys))
	if err != nil {
		t.Fatal(err)
	}
	return &fixture{t: t, scenario: s, recorder: NewRecorder(s, 0), editReadBack: func(*ReadBackResult) {}, host: HostRecord{Nodes: []Node{
		{Name: "edge-0", Tier: scenario.TierEdge, Addresses: []string{"127.0.0.1:1000"}, Mbps: 100},
		{Name: "edge-1", Tier: scenario.TierEdge, Mbps: 100},
		{Name: "central-0", Tier: scenario.TierCentral},
		{Name: "origin-a0", Tier: scenario.TierOrigin, Hall: "a"},
		{Name: "origin-a1", Tier: scenario.TierOrigin, Hall: "a", Shard: 1},
	}}}
}

// startBroadcast captures segmentCount segments of "star". getAckS returns the
// second of a segment's ack, or 0 for none; nil acks after 0.1 s.
func (f *fixture) startBroadcast(epoch uint32, anchorS float64, segmentCount int, getAckS func(captureEndS float64) float64) *Broadcaster {
	broadcaster := f.recorder.NewBroadcaster(toDuration(anchorS), int64(epoch), "star")
	broadcaster.RecordAccept(toDuration(anchorS), "central-0")
	for index := range segmentCount {
		sequence, captureEndS := makeSequence(epoch, uint32(index)), anchorS+float64(index+1)
		broadcaster.RecordCapture(sequence, toDuration(captureEndS-1))
		ackS := captureEndS + 0.1
		if getAckS != nil {
			ackS = getAckS(captureEndS)
		}
		if ackS > 0 {
			broadcaster.RecordAck(toDuration(ackS), sequence, sequence)
		}
	}
	return broadcaster
}

func (f *fixture) newViewer(arrivalS float64, info ViewerInfo) *Viewer {
	f.nextID++
	info.ID, info.Stream, info.Rendition = f.nextID, "star", 1
	return f.recorder.NewViewer(toDuration(arrivalS), info)
}

func (f *fixture) admitViewer(info ViewerInfo) *Viewer {
	viewer := f.newViewer(10.4, info)
	viewer.RecordAccept(toDuration(10.5), "127.0.0.1:1000", 1)
	return viewer
}

func newSegment(index int) Segment {
	return Segment{Sequence: makeSequence(1, uint32(index)), Rendition: 1, CapturedAt: time.Duration(index) * time.Second, Correct: true}
}

// deliverSegments delivers the indexes from first to last, 0.2 s after their capture.
func deliverSegments(viewer *Viewer, first, last int) {
	for index := first; index <= last; index++ {
		viewer.RecordSegment(toDuration(float64(index)+1.2), newSegment(index))
	}
}

// watchWithEdit runs the healthy viewer, except that edit replaces the indexes
// from 20 to 19+replacedCount.
func (f *fixture) watchWithEdit(info ViewerInfo, replacedCount int, edit func(*Viewer)) {
	viewer := f.admitViewer(info)
	deliverSegments(viewer, 10, 19)
	edit(viewer)
	deliverSegments(viewer, 20+replacedCount, 48)
	viewer.Finish(toDuration(50))
}

// watchWithGap runs the healthy viewer, except for a marked gap from index 20.
func (f *fixture) watchWithGap(info ViewerInfo, missedCount int) {
	f.watchWithEdit(info, missedCount, func(viewer *Viewer) {
		viewer.RecordGap(toDuration(24), makeSequence(1, 20), makeSequence(1, uint32(19+missedCount)))
	})
}

func (f *fixture) addFault(index int, node string, startS, endS float64) *FaultEvent {
	f.host.Faults = append(f.host.Faults, FaultEvent{FaultIndex: index, Node: node, Start: toDuration(startS), End: toDuration(endS)})
	return &f.host.Faults[len(f.host.Faults)-1]
}

var requireNoError = testutil.RequireNoError

// saveHost writes one host's directory, in which the recorder is the only worker.
func (f *fixture) saveHost(hostCount int) string {
	directory := f.t.TempDir()
	requireNoError(f.t, WriteManifest(directory, f.scenario, Manifest{HostCount: hostCount, WorkerCount: hostCount}))
	requireNoError(f.t, f.recorder.Save(directory))
	requests, err := PlanReadBack(directory, []int{f.recorder.workerIndex})
	requireNoError(f.t, err)
	for _, request := range requests {
		for _, hall := range halls {
			result := ReadBackResult{Stream: request.Stream, Hall: hall, Correct: request.Ranges}
			f.editReadBack(&result)
			f.host.ReadBack = append(f.host.ReadBack, result)
		}
	}
	requireNoError(f.t, WriteHostRecord(directory, f.host))
	return directory
}

// judgeRun adds the healthy broadcaster and viewer if the test has none.
func (f *fixture) judgeRun() *Report {
	f.t.Helper()
	if f.nextID == 0 {
		f.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
	}
	if shard := &f.recorder.shards[hashValues(1)%shardCount]; !hasBroadcaster(shard) {
		f.startBroadcast(1, 0, 59, nil)
	}
	report, err := Judge(f.saveHost(1))
	requireNoError(f.t, err)
	return report
}

func hasBroadcaster(s *shard) bool {
	for client := range s.unfinished {
		if _, isBroadcaster := client.(*Broadcaster); isBroadcaster {
			return true
		}
	}
	return len(s.tally.Broadcasters) > 0
}
