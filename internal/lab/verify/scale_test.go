package verify

import (
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
)

// BenchmarkFullScaleRecords records a healthy run of the full-scale plan, with no
// sockets, and reports the size of the records and the time that judging takes.
func BenchmarkFullScaleRecords(b *testing.B) {
	const workerCount = 64
	s, err := scenario.Load("../../../scenarios/full-scale.yaml")
	requireNoError(b, err)
	s.Faults, s.Expect.Limits = nil, nil
	plan := demand.NewPlan(s, 0, 1)
	host := HostRecord{}
	for _, edge := range s.ListEdges() {
		host.Nodes = append(host.Nodes, Node{Name: edge.Region + "-" + string(rune('A'+edge.IndexInRegion)), Tier: scenario.TierEdge, Mbps: edge.Mbps})
	}
	for b.Loop() {
		directory := b.TempDir()
		requireNoError(b, WriteManifest(directory, s, Manifest{HostCount: 1, WorkerCount: workerCount}))
		var group sync.WaitGroup
		workerIndexes := make([]int, workerCount)
		for worker := range workerCount {
			workerIndexes[worker] = worker
			group.Go(func() {
				recorder := NewRecorder(s, worker)
				recordHealthyShare(recorder, plan, host.Nodes, workerCount)
				if err := recorder.Save(directory); err != nil {
					b.Error(err)
				}
			})
		}
		group.Wait()
		requests, err := PlanReadBack(directory, workerIndexes)
		requireNoError(b, err)
		host.ReadBack = nil
		for _, request := range requests {
			for _, hall := range halls {
				host.ReadBack = append(host.ReadBack, ReadBackResult{Stream: request.Stream, Hall: hall, Correct: request.Ranges})
			}
		}
		requireNoError(b, WriteHostRecord(directory, host))
		start := time.Now()
		report, err := Judge(directory)
		requireNoError(b, err)
		b.ReportMetric(time.Since(start).Seconds(), "judge-s")
		if !report.Passed {
			b.Fatalf("violations %v, limits %+v, problems %q", report.Violations, report.Limits, report.Problems)
		}
		entries, err := os.ReadDir(directory)
		requireNoError(b, err)
		var size int64
		for _, entry := range entries {
			info, err := entry.Info()
			requireNoError(b, err)
			size += info.Size()
		}
		b.ReportMetric(float64(size)/(1<<20), "MiB")
		b.ReportMetric(float64(report.Details.ViewerSessions), "viewers")
		b.ReportMetric(float64(report.Details.SegmentsOnTime), "segments")
		b.ReportMetric(float64(report.Details.SegmentsReadBack), "read-back")
		b.ReportMetric(report.Metrics.Reach[0], "reach")
	}
}

func recordHealthyShare(recorder *Recorder, plan *demand.Plan, edges []Node, workerCount int) {
	random := rand.New(rand.NewPCG(uint64(recorder.workerIndex), 0))
	drawDelay := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for id := recorder.workerIndex; id < len(plan.Broadcasters); id += workerCount {
		planned := plan.Broadcasters[id]
		broadcaster := recorder.NewBroadcaster(planned.Start, int64(id), planned.Name)
		broadcaster.RecordAccept(planned.Start, edges[planned.Entries[0]].Name)
		for sequence, capturedAt := makeSequence(1, 0), planned.Start; capturedAt+SegmentDuration <= planned.End; sequence, capturedAt = sequence+1, capturedAt+SegmentDuration {
			broadcaster.RecordCapture(sequence, capturedAt)
			broadcaster.RecordAck(capturedAt+SegmentDuration+drawDelay(300*time.Millisecond), sequence, sequence)
		}
		broadcaster.Finish(planned.End)
	}
	for id := recorder.workerIndex; id < len(plan.Viewers); id += workerCount {
		planned := plan.Viewers[id]
		channel, rendition := plan.Broadcasters[planned.Channel], int(planned.Rendition)
		viewer := recorder.NewViewer(planned.Arrival, ViewerInfo{ID: planned.ID, Stream: channel.Name, Region: int(planned.Region), Rendition: rendition})
		viewer.RecordAccept(planned.Arrival, edges[planned.Entries[0]].Name, rendition)
		for index := (planned.Arrival - channel.Start) / SegmentDuration; ; index++ {
			capturedAt := channel.Start + index*SegmentDuration
			receivedAt := capturedAt + SegmentDuration + drawDelay(time.Second)
			if receivedAt > planned.Departure {
				break
			}
			viewer.RecordSegment(receivedAt, Segment{makeSequence(1, uint32(index)), rendition, capturedAt, true})
		}
		viewer.Finish(planned.Departure)
	}
}

// BenchmarkRecordSegment interleaves 100,000 viewers, as a load worker does.
func BenchmarkRecordSegment(b *testing.B) {
	s, err := scenario.Load("../../../scenarios/full-scale.yaml")
	requireNoError(b, err)
	recorder, viewers := NewRecorder(s, 0), make([]*Viewer, 100_000)
	for id := range viewers {
		viewers[id] = recorder.NewViewer(0, ViewerInfo{ID: int64(id), Stream: "star", Rendition: 1})
		viewers[id].RecordAccept(0, "edge", 1)
	}
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(viewers), func(i, j int) { viewers[i], viewers[j] = viewers[j], viewers[i] })
	for count := 0; b.Loop(); count++ {
		segment := newSegment(count / len(viewers))
		viewers[count%len(viewers)].RecordSegment(segment.CapturedAt+1200*time.Millisecond, segment)
	}
}
