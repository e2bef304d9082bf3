package verify

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// shardCount spreads a worker's clients over several locks.
const shardCount = 16

// Recorder judges the clients of one load worker as they run. All methods of
// Recorder, Viewer and Broadcaster are safe for concurrent use and do no I/O,
// except Save.
type Recorder struct {
	// IsOnSeveralHosts keeps the detail that Judge needs to excuse stalls. Set it before the first client.
	IsOnSeveralHosts bool

	scenario    *scenario.Scenario
	workerIndex int
	duration    time.Duration
	// siteWindow is that of site_bits_ratio, and is empty if the scenario has none.
	siteWindow interval
	// windows holds the goodput windows, then the reach windows.
	windows     []metricWindow
	hasMayLower bool
	shards      [shardCount]shard
}

// metricWindow selects the on-time segments of a goodput or reach figure.
type metricWindow struct {
	span interval
	// stream is empty if every stream counts.
	stream string
}

func (w metricWindow) contains(stream string, captureEnd time.Duration) bool {
	return w.span.contains(captureEnd) && (w.stream == "" || w.stream == stream)
}

func convertWindow(window scenario.Window) interval {
	return interval{scenario.Seconds(window.FromS), scenario.Seconds(window.ToS) - 1}
}

// shard holds the state of the clients that share one lock.
type shard struct {
	recorder *Recorder

	mutex sync.Mutex
	tally tally
	// unfinished holds the clients that Save must finish.
	unfinished map[finisher]struct{}
	// lastIndexes maps a sighting, without its LastIndex, to that value.
	lastIndexes map[sighting]uint32
	// anomalies deduplicates tally.Anomalies.
	anomalies map[string]*anomaly
}

type finisher interface{ Finish(now time.Duration) }

// NewRecorder returns the recorder of the worker with the given index. Indexes
// count from 0 over all hosts, up to Manifest.WorkerCount.
func NewRecorder(s *scenario.Scenario, workerIndex int) *Recorder {
	recorder := &Recorder{scenario: s, workerIndex: workerIndex, duration: s.Duration(), hasMayLower: hasMayLower(s)}
	siteWindow, _ := s.GetSiteWindow()
	recorder.siteWindow = convertWindow(siteWindow)
	for _, window := range slices.Concat(s.Expect.Goodput, s.Expect.Reach) {
		recorder.windows = append(recorder.windows, metricWindow{convertWindow(window), window.Channel})
	}
	for index := range recorder.shards {
		recorder.shards[index] = shard{
			recorder:    recorder,
			unfinished:  map[finisher]struct{}{},
			lastIndexes: map[sighting]uint32{},
			anomalies:   map[string]*anomaly{},
		}
	}
	return recorder
}

// RecordStall records that the load generator ran late by length, starting at
// the given instant. A stall above MaxGeneratorStall makes a run on one host void, and on
// several hosts excuses this worker's clients.
func (r *Recorder) RecordStall(at, length time.Duration) {
	shard := &r.shards[0]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if at < r.duration {
		shard.tally.addStall(at, length)
	}
}

// Progress is the state of one worker's clients so far, for live output.
type Progress struct {
	// AdmittedViewers and QueuedViewers are current counts.
	AdmittedViewers, QueuedViewers int64
	// DeliveryP99 covers the segments whose capture ended in one recent second.
	DeliveryP99 time.Duration
	Counters    Counters
}

// GetProgress returns the progress at now. Call it about once a second at most.
func (r *Recorder) GetProgress(now time.Duration) Progress {
	var progress Progress
	var delivery histogram
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		for second := range min(len(shard.tally.Seconds), int(now/time.Second)+1) {
			progress.AdmittedViewers += shard.tally.Seconds[second].AdmittedChange
			progress.QueuedViewers += shard.tally.Seconds[second].QueuedChange
		}
		delivery.merge(shard.getSecond(now - 2*time.Second).Delivery)
		progress.Counters.merge(shard.tally.Counters)
		shard.mutex.Unlock()
	}
	progress.DeliveryP99 = time.Duration(delivery.getPercentile(99)) * plotDelayUnit
	return progress
}

// Save finishes every unfinished client at the end of the scenario and writes
// the worker's file into the run directory. Call it once, after the load stops.
func (r *Recorder) Save(directory string) error {
	var total tally
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		unfinished := slices.Collect(maps.Keys(shard.unfinished))
		shard.mutex.Unlock()
		for _, client := range unfinished {
			client.Finish(r.duration)
		}
		shard.mutex.Lock()
		total.merge(&shard.tally)
		for entry, lastIndex := range shard.lastIndexes {
			entry.LastIndex = lastIndex
			total.Sightings = append(total.Sightings, entry)
		}
		shard.mutex.Unlock()
	}
	total.compactSightings()
	return writeRecord(joinIndexed(directory, workerPattern, r.workerIndex), &total)
}

// getSecond returns the tally of the second that contains instant. Instants
// after the run share the last entry.
func (s *shard) getSecond(instant time.Duration) *secondTally {
	return growToIndex(&s.tally.Seconds, int(min(max(0, instant), s.recorder.duration)/time.Second))
}
