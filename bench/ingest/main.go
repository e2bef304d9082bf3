//go:build linux

// Command ingest measures the CPU time and the memory that a seller costs a relay: by RTMP and by the native protocol
// beside nginx's RTMP module pushing to two upstreams, and by WHIP and SRT beside MediaMTX. The server under test has
// one core to itself.
//
// The relay encrypts and checksums what it forwards to both halls. nginx pushes plaintext, and MediaMTX forwards nothing.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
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
	whipFFmpeg, mediaMTX    string
	opusClipPath            string
	chosenSellerCount       int
	sellerCount, runCount   int
	duration                time.Duration
	directory, clipPath     string // on tmpfs
	serverCore              int
}

// server is a running relay, nginx or MediaMTX, with its sellers.
type server struct {
	processID  int
	originIDs  []int // process IDs
	idleMemory int   // resident bytes before the first seller
	// getCarried returns the stream-seconds that have reached both upstreams.
	getCarried func() (float64, error)
}

type starter func(context.Context, *cleanups) (*server, error)

// result is CPU microseconds per stream-second, and the server's resident bytes per seller.
type result struct{ server, origin, memory float64 }

func main() {
	var b benchmark
	flag.StringVar(&b.executable, "binary", "bin/vokalo", "the vokalo binary")
	flag.StringVar(&b.nginxModule, "nginx-module", "/usr/lib/nginx/modules/ngx_rtmp_module.so", "nginx's RTMP module")
	flag.StringVar(&b.whipFFmpeg, "whip-ffmpeg", "ffmpeg", "ffmpeg 8 or later, for the WHIP sellers")
	flag.StringVar(&b.mediaMTX, "mediamtx", "mediamtx", "the MediaMTX binary")
	flag.IntVar(&b.chosenSellerCount, "sellers", 0, "number of sellers (default: 100, and 50 by WHIP or SRT)")
	flag.IntVar(&b.runCount, "runs", 3, "runs of each case, which alternate")
	flag.DurationVar(&b.duration, "duration", 10*time.Second, "length of one measurement")
	cases := flag.String("cases", "rtmp,nginx,native,whip,mediamtx-whip,srt,mediamtx-srt", "the cases to run")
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
	if err := cmp.Or(b.reserveCore(), b.encodeClips(ctx)); err != nil {
		return err
	}
	starters := map[string]starter{
		"rtmp": b.startRelay("rtmp"), "whip": b.startRelay("whip"), "srt": b.startRelay("srt"), "native": b.startNativeRelay,
		"nginx": b.startNginx, "mediamtx-whip": b.startMediaMTX("whip"), "mediamtx-srt": b.startMediaMTX("srt"),
	}
	costs := map[string][]float64{}
	for run := range b.runCount {
		for _, name := range cases {
			if starters[name] == nil {
				return fmt.Errorf("-cases has %q, expected one of %v", name, slices.Sorted(maps.Keys(starters)))
			}
			b.sellerCount = cmp.Or(b.chosenSellerCount, getDefaultSellerCount(name))
			measured, err := b.measure(ctx, starters[name])
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			costs[name] = append(costs[name], measured.server)
			fmt.Printf("run=%d case=%s us_per_stream_second=%.0f sellers_per_core=%.0f kb_per_seller=%.0f", run+1, name,
				measured.server, 1e6/measured.server, measured.memory/1000)
			fmt.Printf(" origin_us_per_stream_second=%.0f\n", measured.origin)
		}
	}
	for _, pair := range [][2]string{{"native", "nginx"}, {"rtmp", "nginx"}, {"whip", "mediamtx-whip"}, {"srt", "mediamtx-srt"}} {
		if own, peer := costs[pair[0]], costs[pair[1]]; own != nil && peer != nil {
			fmt.Printf("%s_sellers_per_core_vs_%s=%.2f\n", pair[0], pair[1], getMedian(peer)/getMedian(own))
		}
	}
	return nil
}

// getDefaultSellerCount returns a number that one core holds.
func getDefaultSellerCount(caseName string) int {
	if strings.HasSuffix(caseName, "whip") || strings.HasSuffix(caseName, "srt") {
		return 50
	}
	return 100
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

// findFreeAddresses returns count loopback addresses whose TCP ports are free.
func findFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func readResidentSize(processID int) (int, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.ResidentMemory(), err
}

func (b *benchmark) measure(ctx context.Context, start starter) (result, error) {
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
	memory, err := readResidentSize(s.processID)
	return result{
		server: float64((serverTimes[1] - serverTimes[0]).Microseconds()) / offered,
		origin: float64((originTimes[1] - originTimes[0]).Microseconds()) / offered,
		memory: float64(memory-s.idleMemory) / float64(b.sellerCount),
	}, err
}
