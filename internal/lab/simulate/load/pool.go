package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"sync"
	"time"
)

// WorkerCommand is the hidden subcommand of vokalo that calls RunWorker.
const WorkerCommand = "load-worker"

// onAirInterval batches changes of the on-air set, in workers and in the pool.
const onAirInterval = 100 * time.Millisecond

// Pool controls the workers of one host. Its methods are safe for concurrent use.
type Pool struct {
	workers []*workerProcess
	// queryMutex allows one outstanding query per worker.
	queryMutex sync.Mutex

	mutex          sync.Mutex
	onAir          ChannelSet
	isFlushPending bool
	failure        error
}

type workerProcess struct {
	process *exec.Cmd
	// inputMutex guards input.
	inputMutex sync.Mutex
	input      io.WriteCloser
	// replies carries IsReady and Status, each of which answers one command.
	replies chan reply
	// exited is closed once err is set.
	exited chan struct{}
	err    error
}

// StartPool starts this host's workers and returns when all have planned their
// clients. newCommand returns an unstarted command that runs RunWorker, usually
// `vokalo load-worker`; the pool sets its Stdin and Stdout. Workers log to Stderr,
// and exit if the caller dies. Call Close when done.
func StartPool(ctx context.Context, config Config, newCommand func() *exec.Cmd) (*Pool, error) {
	config = config.fillDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	pool := &Pool{}
	for index := range config.countHostWorkers(config.HostIndex) {
		worker, err := pool.startWorker(newCommand())
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("start load worker %d: %w", index, err)
		}
		pool.workers = append(pool.workers, worker)
		worker.sendCommand(command{Setup: &setup{config, index}})
	}
	stop := context.AfterFunc(ctx, pool.Close)
	defer stop()
	for index, worker := range pool.workers {
		if _, isOpen := <-worker.replies; !isOpen {
			pool.Close()
			return nil, fmt.Errorf("load worker %d exited before it was ready: %w", index, errors.Join(ctx.Err(), worker.err))
		}
	}
	return pool, nil
}

func (p *Pool) startWorker(process *exec.Cmd) (*workerProcess, error) {
	input, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	worker := &workerProcess{process: process, input: input, replies: make(chan reply, 1), exited: make(chan struct{})}
	go p.readReplies(worker, json.NewDecoder(output))
	return worker, nil
}

func (p *Pool) readReplies(worker *workerProcess, decoder *json.Decoder) {
	for {
		var message reply
		if err := decoder.Decode(&message); err != nil {
			if err != io.EOF {
				worker.process.Process.Kill()
			}
			break
		}
		if message.Failure != "" {
			p.mutex.Lock()
			p.failure = cmp.Or(p.failure, errors.New(message.Failure))
			p.mutex.Unlock()
			continue
		}
		if message.OnAir == nil {
			worker.replies <- message
			continue
		}
		var added ChannelSet
		for _, id := range message.OnAir {
			added.add(id)
		}
		p.MergeOnAir(added)
	}
	worker.err = worker.process.Wait()
	close(worker.exited)
	close(worker.replies)
}

// sendCommand ignores errors: a worker that has exited is reported by Wait.
func (w *workerProcess) sendCommand(message command) {
	w.inputMutex.Lock()
	defer w.inputMutex.Unlock()
	json.NewEncoder(w.input).Encode(message)
}

func (p *Pool) sendToAll(message command) {
	for _, worker := range p.workers {
		worker.sendCommand(message)
	}
}

// Start sets the instant of the first client, which should be 100 ms or more ahead.
func (p *Pool) Start(firstClient time.Time) { p.sendToAll(command{Start: firstClient}) }

// GetStatus asks every running worker for its state. channel may be empty.
func (p *Pool) GetStatus(channel string) Status {
	p.queryMutex.Lock()
	defer p.queryMutex.Unlock()
	p.sendToAll(command{Query: &query{channel}})
	total := newStatus()
	for _, worker := range p.workers {
		if message := <-worker.replies; message.Status != nil {
			total.merge(message.Status)
		}
	}
	return *total
}

// GetOnAir returns the broadcasters known to have produced a segment. The set only
// grows. On several hosts, pass it to the others' MergeOnAir a few times a second.
func (p *Pool) GetOnAir() ChannelSet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.onAir)
}

// MergeOnAir adds channels to the set that long-tail viewers choose from.
func (p *Pool) MergeOnAir(channels ChannelSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.onAir = append(p.onAir, make([]byte, max(0, len(channels)-len(p.onAir)))...)
	for index, bits := range channels {
		if bits&^p.onAir[index] != 0 && !p.isFlushPending {
			p.isFlushPending = true
			time.AfterFunc(onAirInterval, p.flushOnAir)
		}
		p.onAir[index] |= bits
	}
}

func (p *Pool) flushOnAir() {
	p.mutex.Lock()
	p.isFlushPending = false
	p.mutex.Unlock()
	p.sendToAll(command{OnAir: p.GetOnAir()})
}

// Wait returns nil when every worker has saved its record, a few seconds after the
// scenario's end. It returns early if a worker fails or ctx ends.
func (p *Pool) Wait(ctx context.Context) error {
	results := make(chan error, len(p.workers))
	for index, worker := range p.workers {
		go func() {
			<-worker.exited
			if worker.err != nil {
				results <- fmt.Errorf("load worker %d: %w", index, worker.err)
				return
			}
			results <- nil
		}()
	}
	for range p.workers {
		select {
		case err := <-results:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// GetFailure returns, after Wait, the first error that distorted a worker's load, or nil.
func (p *Pool) GetFailure() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failure
}

// Close kills the workers that are still running and waits for them.
func (p *Pool) Close() {
	for _, worker := range p.workers {
		worker.process.Process.Kill()
	}
	for _, worker := range p.workers {
		<-worker.exited
	}
}
