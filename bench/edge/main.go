//go:build linux

// Command edge measures a real relay, fed through a real origin and publisher, beside nginx serving HLS.
// It runs in a private network namespace and verifies every byte. See docs/performance.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
)

// options are the command's flags.
type options struct {
	executable               string
	segmentSize              int
	viewerCount, streamCount int
	runCount, mtu            int
	firstCore, coreCount     int
	cores                    []int // the allowed ones from firstCore on
	duration, partDuration   time.Duration
	srsWriteInterval         time.Duration
	joinRates, srsPath       string
	caseNames                string
	transport, server        string
	staticFiles, hls         bool
}

var modes = map[string]func(context.Context, *testbed) error{
	"cpu": compareCPU, "parts": compareParts, "memory": measureMemory, "joins": measureJoins, "delay": measureDelay, "overload": compareOverload, "storm": measureStorm,
	"browser": compareBrowsers, "clips": compareClips, "rewind": measureRewind,
}

func main() {
	var o options
	allowedCores := listAllowedCores()
	mode := flag.String("mode", "cpu", "cpu, parts, memory, joins, delay, overload, storm, browser, clips or rewind")
	flag.StringVar(&o.executable, "binary", "bin/vokalo", "the vokalo binary")
	flag.IntVar(&o.segmentSize, "size", 0, "bytes per one-second segment (default: by mode)")
	flag.IntVar(&o.viewerCount, "viewers", 0, "number of viewers (default: by mode)")
	flag.DurationVar(&o.duration, "duration", 0, "length of one measurement (default: by mode)")
	flag.DurationVar(&o.partDuration, "part", 200*time.Millisecond, "length of the broadcasters' chunks; it must divide a second")
	flag.IntVar(&o.streamCount, "streams", 1, "cpu and parts: number of streams, with Zipf-distributed audiences")
	flag.IntVar(&o.runCount, "runs", 3, "runs of each case")
	flag.IntVar(&o.mtu, "mtu", 65536, "MTU of the loopback device")
	flag.IntVar(&o.coreCount, "cores", 8, "cores to use: 2 for the server and the rest for clients and upstream nodes")
	flag.IntVar(&o.firstCore, "first-core", max(slices.Index(allowedCores, true), 0), "index of the first of those cores (default: the first in this process's affinity)")
	flag.StringVar(&o.transport, "transport", "both", "cpu, parts and memory: plain, tls or both")
	flag.StringVar(&o.server, "server", "both", "cpu: vokalo, nginx or both")
	flag.BoolVar(&o.staticFiles, "static", false, "cpu: nginx serves files that are written for it, and does not proxy")
	flag.BoolVar(&o.hls, "hls", false, "cpu and overload: the relay's viewers use HLS too")
	flag.StringVar(&o.joinRates, "rates", "5000", "storm: joins per second, separated by commas")
	flag.StringVar(&o.srsPath, "srs", "", "parts: an SRS binary, to measure its plain HTTP-FLV too, with one stream")
	flag.DurationVar(&o.srsWriteInterval, "srs-interval", 0, "parts: SRS's mw_latency; 0 is its lowest delay")
	flag.StringVar(&o.caseNames, "cases", "", "browser: the cases to run, as printed, or joins; separated by commas (default: all)")
	flag.Parse()
	for core, isAllowed := range allowedCores {
		if isAllowed && core >= o.firstCore {
			o.cores = append(o.cores, core)
		}
	}

	var err error
	switch {
	case modes[*mode] == nil:
		err = fmt.Errorf("-mode is %q, expected cpu, parts, memory, joins, delay, overload, storm, browser, clips or rewind", *mode)
	case o.coreCount <= serverCoreCount || len(o.cores) < o.coreCount:
		const format = "-cores is %d from %d, expected at least %d of the %d in this process's affinity"
		err = fmt.Errorf(format, o.coreCount, o.firstCore, serverCoreCount+1, runtime.NumCPU())
	case o.runCount < 1 || o.streamCount < 1 || len(o.listTransports()) == 0:
		err = errors.New("-runs and -streams must be positive, and -transport must be plain, tls or both")
	case *mode == "browser" && (o.streamCount > 1 || o.hls):
		err = errors.New("-streams and -hls do not apply to -mode browser")
	case o.partDuration <= 0 || time.Second%o.partDuration != 0:
		err = fmt.Errorf("-part is %v, expected a divisor of 1s", o.partDuration)
	case o.srsPath != "" && (o.streamCount > 1 || srsFrameRate*o.partDuration%time.Second != 0):
		err = fmt.Errorf("-srs needs -streams 1, and a -part of whole frames at %d frames/s", srsFrameRate)
	case network.IsIsolated():
		err = runMode(modes[*mode], o)
	default:
		var exitCode int
		if exitCode, err = network.RunIsolated(os.Args[1:]); err == nil {
			os.Exit(exitCode)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench-edge:", err)
		os.Exit(1)
	}
}

// listAllowedCores reports for each core index whether this process may run there.
func listAllowedCores() []bool {
	var set unix.CPUSet
	unix.SchedGetaffinity(0, &set) // after a failure no core is allowed, which main reports
	allowed := make([]bool, 64*len(set))
	for index := range allowed {
		allowed[index] = set.IsSet(index)
	}
	return allowed
}

func runMode(run func(context.Context, *testbed) error, o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	t, err := newTestbed(o)
	if err != nil {
		return err
	}
	defer os.RemoveAll(t.directory)
	return run(ctx, t)
}

// listTransports returns whether each transport to measure uses TLS.
func (o *options) listTransports() []bool {
	return map[string][]bool{"plain": {false}, "tls": {true}, "both": {false, true}}[o.transport]
}

func formatTransport(secure bool) string {
	if secure {
		return "tls"
	}
	return "plain"
}

// sleep waits for duration, or returns why ctx ended.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
