package directory_test

import (
	"context"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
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
	profileDirectory = flag.String("replica-profiles", "", "directory that receives the CPU profile of each replica")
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
	// MutexHolds has the benchmark metrics of mutex_hold_seconds, by unit.
	MutexHolds map[string]float64
}

// startReplicaProcess runs replica, which must be stopped, behind its proxies.
func startReplicaProcess(b *testing.B, replica *testReplica) *replicaProcess {
	settings := replica.settings
	settings.Listen, settings.Directory.AdminListen = reserveAddresses(b)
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

func (p *replicaProcess) readUsage() replicaUsage { return p.exchange(false) }

// kill ends the process as a crash does, and returns its last usage.
func (p *replicaProcess) kill() replicaUsage {
	usage := p.exchange(true)
	requireNoError(p.b, p.command.Process.Kill())
	_ = p.command.Wait() // it reports the signal
	return usage
}

func (p *replicaProcess) exchange(endsProfile bool) (usage replicaUsage) {
	requireNoError(p.b, p.requests.Encode(endsProfile))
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
	if *profileDirectory != "" {
		profile, err := os.Create(fmt.Sprintf("%s/%s.pprof", *profileDirectory, settings.ID))
		requireNoError(t, errors.Join(err, pprof.StartCPUProfile(profile)))
	}
	registry := prometheus.NewRegistry()
	startTask(t, func(ctx context.Context) { requireNoError(t, directory.Run(ctx, settings, discardLogger, registry)) })
	for endsProfile := false; requests.Decode(&endsProfile) == nil; {
		if endsProfile {
			pprof.StopCPUProfile()
		}
		var usage syscall.Rusage
		requireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		requireNoError(t, answers.Encode(replicaUsage{
			ReadAt: time.Now(), CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
			MaxResidentSize: usage.Maxrss << 10, MutexHolds: readMutexHolds(t, registry),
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
