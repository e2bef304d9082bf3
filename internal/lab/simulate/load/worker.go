package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

// worker runs one process's share of the clients.
type worker struct {
	config   Config
	scenario *scenario.Scenario
	// localIndex counts the localCount workers of this host.
	localIndex, localCount int
	plan                   *demand.Plan
	recorder               *verify.Recorder
	viewerLoop             *loop
	// start is the instant of the first client, with a monotonic reading.
	start time.Time
	// startMicros is the same instant by the wall clock, in Unix microseconds.
	startMicros int64
	onAir       atomic.Pointer[ChannelSet]
	// plannedAudiences holds, by fault index, each channel's planned viewers in a sample.
	plannedAudiences map[int][]int
	// group counts every goroutine that feeds the recorder.
	group sync.WaitGroup

	mutex sync.Mutex
	// broadcasts holds the running sessions by broadcaster ID, the newest last.
	broadcasts map[int][]*broadcastSession
	newlyOnAir []int
	// err is the first failure of the generator itself.
	err error

	outputMutex sync.Mutex
	output      *json.Encoder
}

// RunWorker is the whole life of a worker process, whose standard input and output
// a Pool holds. It returns nil once the scenario has ended and the record is saved.
// The process must then exit, which closes the viewers' sockets.
// A shortage of descriptors or ports distorts the load; Pool.GetFailure reports it.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	commands := json.NewDecoder(input)
	var first command
	if err := commands.Decode(&first); err != nil || first.Setup == nil {
		return errors.Join(errors.New("the first command is not a setup; only `vokalo simulate` starts a load worker"), err)
	}
	w, err := newWorker(*first.Setup, output)
	if err != nil {
		return err
	}
	// With one processor nothing spins or wakes another thread; see ticker.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(200)
	reserveDescriptors()
	runtime.GC()
	return w.serveCommands(ctx, commands)
}

// reserveDescriptors grows the descriptor table now. Each later doubling would
// block the process for an RCU grace period, in the middle of a burst of joins.
func reserveDescriptors() {
	if descriptor, err := unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, 1<<14); err == nil {
		unix.Close(descriptor)
	}
}

// maxEventCount exceeds the sockets of a worker, so that it reads all ready input before it acts on timeouts.
const maxEventCount = 1 << 17

func newWorker(setup setup, output io.Writer) (*worker, error) {
	config := setup.Config
	w := &worker{
		config: config, scenario: config.Scenario, output: json.NewEncoder(output),
		localIndex: setup.LocalIndex, localCount: config.countHostWorkers(config.HostIndex),
		recorder:   verify.NewRecorder(config.Scenario, config.findFirstWorker(config.HostIndex)+setup.LocalIndex),
		broadcasts: map[int][]*broadcastSession{},
	}
	w.recorder.IsOnSeveralHosts = config.HostCount > 1
	w.onAir.Store(&ChannelSet{})
	w.plan = demand.NewHostPlan(w.scenario, w.localIndex, w.localCount, func(edge int) bool { return config.EdgeHosts[edge] == config.HostIndex })
	w.plannedAudiences = samplePlannedAudiences(w.scenario)
	poller, pollerErr := readiness.NewSet(maxEventCount)
	ticker, tickerErr := newTicker(len(w.listOwnBroadcasters()) > 0)
	if err := errors.Join(pollerErr, tickerErr); err != nil {
		return nil, fmt.Errorf("create the event loop: %w", err)
	}
	w.viewerLoop = newLoop(w, poller, ticker)
	return w, nil
}

// serveCommands reports readiness, runs the scenario from its Start, and saves the record.
func (w *worker) serveCommands(ctx context.Context, commands *json.Decoder) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The viewers' sockets stay open, and may take every other descriptor before the record is saved.
	spareFile, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	started := make(chan struct{})
	w.sendReply(reply{IsReady: true})
	go func() { cancel(w.readCommands(commands, started)) }()
	select {
	case <-started:
		w.runClients(ctx)
	case <-ctx.Done():
	}
	spareFile.Close()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w.mutex.Lock()
	failure := w.err
	w.mutex.Unlock()
	if failure != nil {
		w.sendReply(reply{Failure: failure.Error()})
	}
	return w.recorder.Save(w.config.OutputDirectory)
}

func (w *worker) readCommands(commands *json.Decoder, started chan<- struct{}) error {
	for {
		var message command
		if err := commands.Decode(&message); err != nil {
			return fmt.Errorf("read the pool's command: %w", err)
		}
		switch {
		case message.OnAir != nil:
			w.onAir.Store(&message.OnAir)
		case message.Query != nil:
			w.sendReply(reply{Status: w.getStatus(message.Query.Channel)})
		case !message.Start.IsZero() && w.start.IsZero():
			now := time.Now()
			w.start, w.startMicros = now.Add(message.Start.Sub(now)), message.Start.UnixMicro()
			close(started)
		}
	}
}

// sendReply ignores errors: if the pool is gone, readCommands fails too.
func (w *worker) sendReply(message reply) {
	w.outputMutex.Lock()
	defer w.outputMutex.Unlock()
	w.output.Encode(message)
}

func (w *worker) runClients(ctx context.Context) {
	w.group.Go(func() { w.viewerLoop.run(ctx) })
	w.group.Go(func() { w.runFaults(ctx) })
	if owned := w.listOwnBroadcasters(); len(owned) > 0 {
		w.group.Go(func() { w.startBroadcasters(ctx, owned) })
		w.group.Go(func() { w.reportOnAir(ctx) })
	}
	w.group.Wait()
}

func (w *worker) reportOnAir(ctx context.Context) {
	for w.getNow() < w.scenario.Duration() && w.waitUntil(ctx, w.getNow()+onAirInterval) {
		w.mutex.Lock()
		added := w.newlyOnAir
		w.newlyOnAir = nil
		w.mutex.Unlock()
		if len(added) > 0 {
			w.sendReply(reply{OnAir: added})
		}
	}
}

func (w *worker) getStatus(channel string) *Status {
	status := newStatus()
	if w.start.IsZero() {
		return status
	}
	progress := w.recorder.GetProgress(max(0, w.getNow()))
	status.AdmittedViewers, status.QueuedViewers, status.DeliveryP99 = progress.AdmittedViewers, progress.QueuedViewers, progress.DeliveryP99
	addClient := func(relayURL string, id int, counts ClientCounts) {
		if relayURL != "" {
			addCounts(status.Relays, getAddress(relayURL), counts)
		}
		if relayURL != "" && w.plan.Broadcasters[id].Name == channel {
			addCounts(status.ChannelRelays, getAddress(relayURL), counts)
		}
	}
	w.visitViewers(func(v *viewer) { addClient(v.player.GetRelay(), int(v.channel), ClientCounts{Viewers: 1}) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, sessions := range w.broadcasts {
		for _, session := range sessions {
			addClient(session.relay, id, ClientCounts{Broadcasters: 1})
			if session.isAdmitted {
				status.AdmittedBroadcasters++
			} else {
				status.QueuedBroadcasters++
			}
		}
	}
	return status
}

// visitViewers calls visit, on the loop's goroutine, for each viewer with a session.
func (w *worker) visitViewers(visit func(*viewer)) {
	w.viewerLoop.call(func() {
		for _, v := range w.viewerLoop.viewers {
			if v.player != nil {
				visit(v)
			}
		}
	})
}

// getNow returns the run time, which is negative before the first client.
func (w *worker) getNow() time.Duration { return time.Since(w.start) }

// convertWallTime returns the run time of a capture time.
func (w *worker) convertWallTime(instant time.Time) time.Duration {
	return time.Duration(instant.UnixMicro()-w.startMicros) * time.Microsecond
}

// waitUntil returns true at the given run time, or false if ctx ends first.
func (w *worker) waitUntil(ctx context.Context, instant time.Duration) bool {
	select {
	case <-time.After(instant - w.getNow()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// recordDelay records that work which was due at one instant was done at another.
// Nothing is judged after the scenario's end, so that part does not count.
func (w *worker) recordDelay(due, done time.Duration) {
	minDelay := 2 * w.config.getPollInterval() // keeps the ordinary polling delay off the recorder's lock
	if done = min(done, w.scenario.Duration()); done-due >= minDelay {
		w.recorder.RecordStall(due, done-due)
	}
}

// recordError keeps the generator's first failure, and returns err.
func (w *worker) recordError(err error) error {
	if err != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.err == nil {
			w.err = fmt.Errorf("load generator failed at %.1f s: %w", w.getNow().Seconds(), err)
		}
	}
	return err
}

func (w *worker) isOnAir(broadcasterID int) bool {
	return w.onAir.Load().contains(broadcasterID) && w.getNow() < w.plan.Broadcasters[broadcasterID].End
}

// listEntries returns the distinct URLs of a client's entry edges.
func (w *worker) listEntries(edges [demand.EntryCount]int32) []string {
	entries := make([]string, 0, len(edges))
	for _, edge := range edges {
		if url := w.config.EdgeURLs[edge]; !slices.Contains(entries, url) {
			entries = append(entries, url)
		}
	}
	return entries
}

// listBackupEntries returns the URLs that a client with the given entry edges tries when none of those answers.
func (w *worker) listBackupEntries(edges [demand.EntryCount]int32) []string {
	if edge, isFound := demand.SelectBackupEdge(w.scenario, edges); isFound {
		return []string{w.config.EdgeURLs[edge]}
	}
	return nil
}
