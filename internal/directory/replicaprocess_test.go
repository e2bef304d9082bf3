package directory_test

import (
	"context"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
)

const replicaVariable = "VOKALO_TEST_REPLICA"

var (
	// On shared cores the agents preempt a replica while it holds the mutex.
	replicaCores     = flag.String("replica-cores", "", "cores of the benchmarks' replicas, as for taskset")
	profileDirectory = flag.String("replica-profiles", "", "directory for each replica's log and CPU profiles")
)

// replicaProcess is a replica with a scheduler and a garbage collector of its own, as in production.
type replicaProcess struct {
	b        *testing.B
	command  *exec.Cmd
	requests *gob.Encoder
	answers  *gob.Decoder
}

// replicaUsage is what a replicaProcess has used since its start.
type replicaUsage struct {
	ReadAt          time.Time
	CPUTime         time.Duration
	MaxResidentSize int64
	GoroutineCount  int
	// MutexHolds has the benchmark metrics of mutex_hold_seconds, by unit.
	MutexHolds map[string]float64
}

// startReplicaProcesses replaces the cluster's replicas by processes. Nodes and peers reach those without the proxies,
// whose goroutines would wait behind every agent of the benchmark.
func (c *testCluster) startReplicaProcesses(b *testing.B) (processes []*replicaProcess) {
	c.addresses = nil
	for _, replica := range c.replicas {
		replica.stop()
		settings := &replica.settings
		settings.Listen, settings.Directory.AdminListen = reserveAddresses(b)
		settings.Advertise, c.addresses = settings.Listen, append(c.addresses, settings.Listen)
	}
	for _, replica := range c.replicas {
		replica.settings.Replicas = c.addresses
		processes = append(processes, startReplicaProcess(b, replica))
	}
	return processes
}

// startReplicaProcess runs replica, which must be stopped, behind its proxies.
func startReplicaProcess(b *testing.B, replica *testReplica) *replicaProcess {
	settings := replica.settings
	if settings.Listen == "" {
		settings.Listen, settings.Directory.AdminListen = reserveAddresses(b)
	}
	replica.nodeProxy.target.Store(&settings.Listen)
	replica.adminProxy.target.Store(&settings.Directory.AdminListen)
	arguments := []string{os.Args[0], "-test.run", "TestReplicaProcess", "-replica-profiles", *profileDirectory}
	if *replicaCores != "" {
		arguments = append([]string{"taskset", "-c", *replicaCores}, arguments...)
	}
	command := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...)
	command.Env, command.Stderr = append(os.Environ(), replicaVariable+"=1"), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(b, errors.Join(inputErr, outputErr, command.Start()))
	p := &replicaProcess{b: b, command: command, requests: gob.NewEncoder(input), answers: gob.NewDecoder(output)}
	requireNoError(b, p.requests.Encode(settings))
	return p
}

// replicaRequest asks a replicaProcess for its usage, after it has ended its profile or started that of ProfileName.
type replicaRequest struct {
	EndsProfile bool
	ProfileName string
}

func (p *replicaProcess) readUsage() replicaUsage { return p.exchange(replicaRequest{}) }

// startProfile ends the previous profile, and starts one in -replica-profiles.
func (p *replicaProcess) startProfile(name string) replicaUsage {
	return p.exchange(replicaRequest{EndsProfile: true, ProfileName: name})
}

func (p *replicaProcess) endProfile() replicaUsage {
	return p.exchange(replicaRequest{EndsProfile: true})
}

// kill ends the process as a crash does, and returns its last usage.
func (p *replicaProcess) kill() replicaUsage {
	usage := p.endProfile()
	requireNoError(p.b, p.command.Process.Kill())
	_ = p.command.Wait() // it reports the signal
	return usage
}

func (p *replicaProcess) exchange(request replicaRequest) (usage replicaUsage) {
	requireNoError(p.b, p.requests.Encode(request))
	requireNoError(p.b, p.answers.Decode(&usage))
	return usage
}

// TestReplicaProcess is the program of startReplicaProcess.
func TestReplicaProcess(t *testing.T) {
	if os.Getenv(replicaVariable) == "" {
		t.Skip("only the benchmarks run it")
	}
	requests, answers := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var settings config.Node
	requireNoError(t, requests.Decode(&settings))
	logger := discardLogger
	if *profileDirectory != "" {
		log, err := os.Create(fmt.Sprintf("%s/%s.log", *profileDirectory, settings.ID))
		requireNoError(t, err)
		logger = slog.New(slog.NewTextHandler(log, nil))
	}
	registry := prometheus.NewRegistry()
	startTask(t, func(ctx context.Context) { requireNoError(t, directory.Run(ctx, settings, logger, registry)) })
	for {
		var request replicaRequest
		if requests.Decode(&request) != nil {
			return
		}
		if request.EndsProfile {
			pprof.StopCPUProfile()
		}
		if request.ProfileName != "" && *profileDirectory != "" {
			path := fmt.Sprintf("%s/%s-%s.pprof", *profileDirectory, request.ProfileName, settings.ID)
			profile, err := os.Create(path)
			requireNoError(t, errors.Join(err, pprof.StartCPUProfile(profile)))
		}
		var usage syscall.Rusage
		requireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		requireNoError(t, answers.Encode(replicaUsage{
			ReadAt: time.Now(), CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
			MaxResidentSize: usage.Maxrss << 10, MutexHolds: readMutexHolds(t, registry),
			GoroutineCount: runtime.NumGoroutine(),
		}))
	}
}

func readMutexHolds(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	holds := map[string]float64{}
	families, err := registry.Gather()
	requireNoError(t, err)
	for _, family := range families {
		if family.GetName() != "vokalo_directory_mutex_hold_seconds" {
			continue
		}
		histogram := family.Metric[0].Histogram
		holds["holds"], holds["held-s"] = float64(histogram.GetSampleCount()), histogram.GetSampleSum()
		for _, bucket := range histogram.Bucket {
			if milliseconds := 1000 * bucket.GetUpperBound(); milliseconds >= 2 && milliseconds <= 10 {
				holds[fmt.Sprintf("over-%.0fms", milliseconds)] = holds["holds"] - float64(bucket.GetCumulativeCount())
			}
		}
	}
	return holds
}
