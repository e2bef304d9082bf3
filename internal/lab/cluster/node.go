package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// stopLatency is how long a snapshot waits for SIGSTOP to reach every thread.
const stopLatency = 20 * time.Millisecond

// State is what a node's process is doing.
type State string

// The states. A stopped node can be started again; a removed one cannot.
const (
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateStopped State = "stopped"
	StateRemoved State = "removed"
)

// ErrRemoved is returned by Node.Start for a removed node.
var ErrRemoved = errors.New("node is removed")

// Usage totals the resources of a node's exited processes.
type Usage struct {
	CPUTime          time.Duration
	MaxResidentBytes int64
}

// Add returns the usage with one more exited process counted.
func (u Usage) Add(state *os.ProcessState) Usage {
	if state == nil {
		return u
	}
	residentBytes := int64(state.SysUsage().(*syscall.Rusage).Maxrss)
	if runtime.GOOS != "darwin" {
		residentBytes *= 1024
	}
	return Usage{u.CPUTime + state.UserTime() + state.SystemTime(), max(u.MaxResidentBytes, residentBytes)}
}

// Node is one node of a cluster: a link, a disk, a log, and at times a process.
// Its methods are safe for concurrent use.
type Node struct {
	Spec
	Link network.Link

	dataDirectory string
	logPath       string
	// cgroup is nil if the node never has a CPU quota.
	cgroup      *cgroup
	newCommand  func() *exec.Cmd
	reportCrash func(error)

	// mutex is held for the whole of each operation.
	mutex     sync.Mutex
	process   *process // nil unless running or paused
	isRemoved bool
	usage     Usage
	// pauseCount is the number of overlapping pauses, which outlive a process.
	pauseCount int
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// GetDataDirectory returns the path of the node's disk.
func (n *Node) GetDataDirectory() string { return n.dataDirectory }

// GetConfigPath returns the path of the node's config file.
func (n *Node) GetConfigPath() string { return n.dataDirectory + ".yaml" }

// GetState returns the node's present state.
func (n *Node) GetState() State {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.isRemoved:
		return StateRemoved
	case n.process == nil:
		return StateStopped
	case n.pauseCount > 0:
		return StatePaused
	}
	return StateRunning
}

// GetUsage returns the resources that the node's exited processes used.
func (n *Node) GetUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.usage
}

// GetProcessID returns the ID of the node's running or paused process.
func (n *Node) GetProcessID() (processID int, hasProcess bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0, false
	}
	return n.process.command.Process.Pid, true
}

// Start starts the node's process, unless it has one. Output is appended to its log.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isRemoved {
		return ErrRemoved
	}
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	started := &process{command: n.newCommand(), exited: make(chan struct{})}
	started.command.Stdout, started.command.Stderr = log, log
	if err := n.Link.StartProcess(started.command); err != nil {
		return fmt.Errorf("start %s: %w", n.ID, err)
	}
	n.process = started
	if n.pauseCount > 0 {
		n.sendSignal(syscall.SIGSTOP)
	}
	go n.watchProcess(started)
	return nil
}

// watchProcess reports an exit that Kill did not cause.
func (n *Node) watchProcess(watched *process) {
	watched.command.Wait()
	close(watched.exited)
	n.mutex.Lock()
	isUnexpected := n.process == watched
	if isUnexpected {
		n.releaseProcess()
	}
	n.mutex.Unlock()
	if isUnexpected {
		n.reportCrash(fmt.Errorf("node %s exited by itself (%s); %s ends with:\n%s", n.ID, watched.command.ProcessState, n.logPath, readLogTail(n.logPath)))
	}
}

// releaseProcess accounts for the exited process. It requires n.mutex.
func (n *Node) releaseProcess() {
	n.usage = n.usage.Add(n.process.command.ProcessState)
	n.process = nil
}

// Kill sends SIGKILL and waits for the exit. It returns the time of the signal,
// after which the process runs no more code; closing its sockets takes longer.
func (n *Node) Kill() time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return time.Now()
	}
	n.process.command.Process.Kill()
	killedAt := time.Now()
	<-n.process.exited
	n.releaseProcess()
	return killedAt
}

// Stop sends SIGTERM and waits for the exit, which for a relay follows its drain. It returns an error unless the exit
// status is 0. When ctx ends first, it kills the process.
func (n *Node) Stop(ctx context.Context) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	stopped := n.process
	if stopped == nil {
		return nil
	}
	stopped.command.Process.Signal(syscall.SIGTERM)
	defer context.AfterFunc(ctx, func() { stopped.command.Process.Kill() })()
	<-stopped.exited
	n.releaseProcess()
	if state := stopped.command.ProcessState; !state.Success() {
		return fmt.Errorf("node %s stopped with %s; %s ends with:\n%s", n.ID, state, n.logPath, readLogTail(n.logPath))
	}
	return nil
}

// Remove kills the node for good.
func (n *Node) Remove() {
	n.mutex.Lock()
	n.isRemoved = true
	n.mutex.Unlock()
	n.Kill()
}

// Pause stops the node's process, and any that starts meanwhile, until resume is called. Pauses may overlap.
func (n *Node) Pause() (resume func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pauseCount++
	n.sendSignal(syscall.SIGSTOP)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.pauseCount--; n.pauseCount == 0 {
			n.sendSignal(syscall.SIGCONT)
		}
	}
}

// sendSignal does nothing if the node has no process. It requires n.mutex.
func (n *Node) sendSignal(signal syscall.Signal) {
	if n.process != nil {
		n.process.command.Process.Signal(signal)
	}
}

// SaveDisk returns the node's disk as a crash would leave it now. It pauses the
// node for the few milliseconds that this takes.
func (n *Node) SaveDisk() (*DiskSnapshot, error) {
	directory, err := os.MkdirTemp(filepath.Dir(n.dataDirectory), "snapshot-")
	if err != nil {
		return nil, err
	}
	defer n.Pause()()
	time.Sleep(stopLatency)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	snapshot, err := saveSnapshot(n.dataDirectory, directory, n.Tier == scenario.TierOrigin)
	if err != nil {
		return nil, fmt.Errorf("save the disk of %s: %w", n.ID, err)
	}
	return snapshot, nil
}

// ReplaceDisk gives a stopped node the disk of snapshot, or an empty one for nil.
func (n *Node) ReplaceDisk(snapshot *DiskSnapshot) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("replace the disk of %s: the node is running", n.ID)
	}
	err := errors.Join(os.RemoveAll(n.dataDirectory), os.Mkdir(n.dataDirectory, 0o700))
	if err == nil && snapshot != nil {
		err = snapshot.restore(n.dataDirectory)
	}
	if err != nil {
		return fmt.Errorf("replace the disk of %s: %w", n.ID, err)
	}
	return nil
}
