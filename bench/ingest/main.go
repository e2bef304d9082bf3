//go:build linux

// Command ingest measures the CPU time that a seller costs a relay, by RTMP and by the native protocol, beside
// nginx's RTMP module pushing to two upstreams. The server under test has one core to itself.
//
// The relay encrypts and checksums what it forwards to both halls, and nginx pushes plaintext.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/resource"
)

const (
	videoBitrate, audioBitrate = 2_500_000, 128_000
	warmUpTime                 = 6 * time.Second
	// minCarriedShare of the sellers' media must reach both upstreams, or a run is an error.
	minCarriedShare = 0.95
)

type benchmark struct {
	executable, nginxModule string
	sellerCount, runCount   int
	duration                time.Duration
	directory, clipPath     string // on tmpfs
	serverCore              int
}

// server is a running relay or nginx, with its sellers.
type server struct {
	processID int
	originIDs []int // process IDs
	// getCarried returns the stream-seconds that have reached both upstreams.
	getCarried func() (float64, error)
}

// result is CPU microseconds per stream-second.
type result struct{ server, origin float64 }

func main() {
	var b benchmark
	flag.StringVar(&b.executable, "binary", "bin/vokalo", "the vokalo binary")
	flag.StringVar(&b.nginxModule, "nginx-module", "/usr/lib/nginx/modules/ngx_rtmp_module.so", "nginx's RTMP module")
	flag.IntVar(&b.sellerCount, "sellers", 100, "number of sellers")
	flag.IntVar(&b.runCount, "runs", 3, "runs of each case, which alternate")
	flag.DurationVar(&b.duration, "duration", 10*time.Second, "length of one measurement")
	cases := flag.String("cases", "rtmp,nginx,native", "the cases to run")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := b.run(ctx, strings.Split(*cases, ",")); err != nil {
		fmt.Fprintln(os.Stderr, "bench/ingest:", err)
		os.Exit(1)
	}
}

func (b *benchmark) run(ctx context.Context, cases []string) (err error) {
	if b.directory, err = os.MkdirTemp("/dev/shm", "vokalo-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	if err := cmp.Or(b.reserveCore(), b.encodeClip(ctx)); err != nil {
		return err
	}
	starters := map[string]func(context.Context, *cleanups) (*server, error){"rtmp": b.startRTMPRelay, "native": b.startNativeRelay, "nginx": b.startNginx}
	costs := map[string][]float64{}
	for run := range b.runCount {
		for _, name := range cases {
			if starters[name] == nil {
				return fmt.Errorf("-cases has %q, expected rtmp, nginx or native", name)
			}
			measured, err := b.measure(ctx, starters[name])
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			costs[name] = append(costs[name], measured.server)
			fmt.Printf("run=%d case=%s us_per_stream_second=%.0f sellers_per_core=%.0f origin_us_per_stream_second=%.0f\n", run+1, name, measured.server, 1e6/measured.server, measured.origin)
		}
	}
	for _, name := range []string{"native", "rtmp"} {
		if costs[name] != nil && costs["nginx"] != nil {
			fmt.Printf("%s_sellers_per_core_vs_nginx=%.2f\n", name, getMedian(costs["nginx"])/getMedian(costs[name]))
		}
	}
	return nil
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// reserveCore keeps the first permitted core for the server, and moves this process, and so its other children, to the rest.
func (b *benchmark) reserveCore() error {
	var permitted unix.CPUSet
	if err := unix.SchedGetaffinity(0, &permitted); err != nil || permitted.Count() < 3 {
		return fmt.Errorf("%d cores are permitted, expected at least 3 (error: %v)", permitted.Count(), err)
	}
	var cores []string
	for core := 0; len(cores) < permitted.Count(); core++ {
		if permitted.IsSet(core) {
			if cores = append(cores, strconv.Itoa(core)); len(cores) == 1 {
				b.serverCore = core
			}
		}
	}
	return exec.Command("taskset", "-a", "-c", "-p", strings.Join(cores[1:], ","), strconv.Itoa(os.Getpid())).Run()
}

// pinCommand moves command to the server's core, from which Go then takes its number of processors.
func (b *benchmark) pinCommand(command *exec.Cmd) (err error) {
	command.Args = append([]string{"taskset", "-c", strconv.Itoa(b.serverCore), command.Path}, command.Args[1:]...)
	command.Env = slices.DeleteFunc(command.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") })
	command.Path, err = exec.LookPath("taskset")
	return err
}

func (b *benchmark) encodeClip(ctx context.Context) error {
	b.clipPath = filepath.Join(b.directory, "clip.flv")
	arguments := fmt.Sprintf("-v error -f lavfi -i testsrc2=s=1280x720:r=30:d=10 -f lavfi -i anoisesrc=r=48000:d=10 -c:v libx264 -preset veryfast "+
		"-b:v %[1]d -minrate %[1]d -maxrate %[1]d -bufsize %[1]d -x264-params nal-hrd=cbr -bf 0 -g 60 -sc_threshold 0 -pix_fmt yuv420p -c:a aac -b:a %d", videoBitrate, audioBitrate)
	if output, err := exec.CommandContext(ctx, "ffmpeg", append(strings.Fields(arguments), b.clipPath)...).CombinedOutput(); err != nil {
		return fmt.Errorf("encode the clip: %w: %s", err, output)
	}
	return nil
}

// cleanups holds what ends a run, in the order of starting.
type cleanups []func()

func (c *cleanups) run() {
	for _, cleanup := range slices.Backward(*c) {
		cleanup()
	}
}

func (c *cleanups) startProcess(command *exec.Cmd) error {
	if err := command.Start(); err != nil {
		return err
	}
	*c = append(*c, func() {
		command.Process.Kill()
		command.Wait()
	})
	return nil
}

// startEncoders starts one ffmpeg for each seller, spread over a second. getURL takes a stream's name.
func (b *benchmark) startEncoders(c *cleanups, getURL func(stream string) string) error {
	for index := range b.sellerCount {
		command := exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", b.clipPath, "-c", "copy", "-f", "flv", getURL(formatStream(index)))
		command.Stderr = os.Stderr
		if err := c.startProcess(command); err != nil {
			return err
		}
		time.Sleep(time.Second / time.Duration(b.sellerCount))
	}
	return nil
}

func formatStream(index int) string { return "seller-" + strconv.Itoa(index) }

func (b *benchmark) measure(ctx context.Context, start func(context.Context, *cleanups) (*server, error)) (result, error) {
	var c cleanups
	defer c.run()
	s, err := start(ctx, &c)
	if err != nil {
		return result{}, err
	}
	var carried [2]float64
	var serverTimes, originTimes [2]time.Duration
	for index, wait := range []time.Duration{warmUpTime, b.duration} {
		select {
		case <-ctx.Done():
			return result{}, ctx.Err()
		case <-time.After(wait):
		}
		serverTimes[index], _ = resource.GetProcessCPUTime(s.processID)
		for _, processID := range s.originIDs {
			cpuTime, _ := resource.GetProcessCPUTime(processID)
			originTimes[index] += cpuTime / time.Duration(len(s.originIDs))
		}
		if carried[index], err = s.getCarried(); err != nil {
			return result{}, err
		}
	}
	offered := float64(b.sellerCount) * b.duration.Seconds()
	if share := (carried[1] - carried[0]) / offered; share < minCarriedShare {
		return result{}, fmt.Errorf("%.2f of the sellers' media reached both upstreams, expected at least %.2f", share, minCarriedShare)
	}
	return result{float64((serverTimes[1] - serverTimes[0]).Microseconds()) / offered, float64((originTimes[1] - originTimes[0]).Microseconds()) / offered}, nil
}
