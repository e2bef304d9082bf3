// Command latency measures the delay from capture to screen, read from the picture in Chromium. One encoder feeds
// a local cluster and any peers, and every player runs at the same time. See docs/performance.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/console"
	"github.com/vokalo-live/vokalo/internal/lab/camera"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	stream       = "latency"
	otherStream  = "swipe"
	edgeCount    = 6
	startTimeout = 45 * time.Second
	// onAirTime lets every server fill its playlist before the first player starts.
	onAirTime = 10 * time.Second
	// warmUpTime lets every player finish catching up after its join.
	warmUpTime = 15 * time.Second
	// faultInterval is longer than the player's window of arrival times, so each fault is a single failure.
	faultInterval = 12 * time.Second

	encoderArguments = "-f lavfi -i sine=frequency=440:sample_rate=48000 -map 0 -map 1 -c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p " +
		"-tune zerolatency -g 30 -sc_threshold 0 -c:a aac -flags +global_header -f tee"
)

type options struct {
	executable, srsPath, mediaMTXPath, moduleDirectory string
	joinCount                                          int
	duration                                           time.Duration
	path                                               scenario.PathClass
}

func main() {
	var o options
	flag.StringVar(&o.executable, "binary", "bin/vokalo", "the vokalo binary")
	flag.StringVar(&o.srsPath, "srs", "", "an SRS binary, to measure its HTTP-FLV too")
	flag.StringVar(&o.mediaMTXPath, "mediamtx", "", "a MediaMTX binary, to measure its Low-Latency HLS too")
	flag.StringVar(&o.moduleDirectory, "modules", "web/node_modules", "the directory with hls.js and mpegts.js")
	flag.DurationVar(&o.duration, "duration", 30*time.Second, "length of the measurement without faults")
	flag.IntVar(&o.joinCount, "joins", 0, "how often each player is first started in a new browser")
	flag.Float64Var(&o.path.RoundTripMs, "rtt-ms", 0, "the browsers' round trip; the relays then serve HTTPS")
	flag.Float64Var(&o.path.JitterMs, "jitter-ms", 0, "the range of each direction's delay, with -rtt-ms")
	flag.Float64Var(&o.path.LossPercent, "loss-percent", 0, "the loss in each direction, with -rtt-ms")
	flag.Parse()
	if o.path.RoundTripMs > 0 && !network.IsIsolated() {
		code, err := network.RunIsolated(os.Args[1:])
		exitOnError(err)
		os.Exit(code)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	exitOnError(runBenchmark(ctx, o))
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench-latency:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) error {
	directory, err := os.MkdirTemp("", "vokalo-latency-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	links, line, err := startNetwork(o)
	if err != nil {
		return err
	}
	if line != nil {
		defer stopDelayLine(line)
	}
	local, err := startCluster(ctx, o, links)
	if err != nil {
		return err
	}
	defer local.Close()
	if line != nil {
		if err := delayBrowsers(line, local); err != nil {
			return err
		}
	}
	var outputs []string
	for _, name := range []string{stream, otherStream} {
		token, err := local.SignToken(auth.ScopePublish, name)
		if err != nil {
			return err
		}
		address := local.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0]
		outputs = append(outputs, "rtmp://"+address+"/live/"+name+"?token="+token)
	}
	edgeURLs := strings.Join(local.ListAddresses(scenario.TierEdge, local.GetRelayURL), ",")
	contenders := []contender{
		{"vokalo smooth", "smooth", edgeURLs}, {"vokalo realtime", "realtime", edgeURLs},
		{"vokalo HLS, hls.js", "smooth-hls", edgeURLs}, {"vokalo LL-HLS, hls.js", "hls", edgeURLs},
	}
	for index, p := range listPeers(o) {
		publishURL, played, stop, err := p.start(directory, links, len(local.ListNodes())+index)
		if err != nil {
			return fmt.Errorf("start %s: %w", p.path, err)
		}
		defer stop()
		outputs, contenders = append(outputs, publishURL), append(contenders, played)
	}
	stopEncoder, err := startEncoder(ctx, outputs)
	if err != nil {
		return err
	}
	defer stopEncoder()

	time.Sleep(onAirTime)
	site := servePages(o.moduleDirectory)
	defer site.Close()
	if err := measureJoins(ctx, directory, site.URL, contenders, o.joinCount); err != nil {
		return err
	}
	var pages []*page
	for _, c := range contenders {
		p, err := openPage(ctx, directory, site.URL, c)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		defer p.close()
		pages = append(pages, p)
	}
	if _, err := measurePages(ctx, pages, warmUpTime, nil); err != nil {
		return err
	}
	idle, err := measurePages(ctx, pages, o.duration, nil)
	if err != nil {
		return err
	}
	fmt.Printf("%-30s %s\n", fmt.Sprintf("idle link, %v", o.duration), measurementHeader)
	for index, p := range pages {
		fmt.Printf("%-30s %s\n", p.name, idle[index])
	}
	for _, p := range pages[1:] {
		p.close()
	}
	if err := measureSwipes(ctx, pages[0]); err != nil {
		return err
	}
	if _, err := measurePages(ctx, pages[:1], warmUpTime, nil); err != nil {
		return err
	}
	faulty, err := measureFaults(ctx, local, pages[0])
	if err == nil {
		fmt.Printf("realtime_stalls=%d smooth_stalls=%d\n", idle[1].StallCount, idle[0].StallCount+faulty.StallCount)
		fmt.Printf("realtime_p50_s=%.3f smooth_p50_s=%.3f\n", getQuantile(idle[1].Delays, 0.5), getQuantile(faulty.Delays, 0.5))
	}
	return err
}

func startCluster(ctx context.Context, o options, links network.Network) (*cluster.Cluster, error) {
	description := cluster.NewLocalTopology(edgeCount, 1000)
	description.Topology.Cloud = nil
	if o.path.RoundTripMs > 0 {
		description.Topology.TLS = &scenario.TLS{Key: scenario.KeyECDSA}
	}
	layout, err := cluster.NewLayout(description, []cluster.Host{{}})
	if err != nil {
		return nil, err
	}
	local, err := cluster.New(cluster.Options{
		Scenario: description, Layout: layout, Network: links, Logger: slog.New(slog.DiscardHandler),
		Executable: o.executable, EnableRTMP: true,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err = local.Start(ctx); err == nil {
		err = local.WaitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the cluster: %w", err), local.Close())
	}
	return local, nil
}

// startEncoder sends the same frames to every RTMP URL in outputs.
func startEncoder(ctx context.Context, outputs []string) (stop func(), err error) {
	arguments := strings.Fields("-nostdin -loglevel error " + camera.FormatInput() + encoderArguments)
	command := exec.Command("ffmpeg", append(arguments, "[f=flv]"+strings.Join(outputs, "|[f=flv]"))...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	go camera.WritePictures(ctx, input)
	return newStopper(command), command.Start()
}

func newStopper(command *exec.Cmd) (stop func()) {
	return func() {
		command.Process.Kill()
		command.Wait()
	}
}

// measureFaults applies each fault to the relay that p plays from, and returns the measurement over all of them.
func measureFaults(ctx context.Context, local *cluster.Cluster, p *page) (total measurement, err error) {
	for _, fault := range []struct {
		name  string
		apply func(*cluster.Node) error
	}{
		{"drain", func(node *cluster.Node) error {
			record, err := local.Admin.DrainNode(ctx, node.ID)
			if err == nil {
				_, err = console.WaitUntilSealed(ctx, local.Admin, record, &strings.Builder{})
			}
			node.Kill()
			return err
		}},
		{"killed edge", func(node *cluster.Node) error { node.Kill(); return nil }},
		{"frozen edge", func(node *cluster.Node) error { time.AfterFunc(faultInterval, node.Pause()); return nil }},
		{"lost hall", func(*cluster.Node) error { local.FindNode("origin-a0").Kill(); return nil }},
	} {
		relay, err := evaluateScript[string](p, "player.relay")
		nodes := local.ListNodes()
		_, host, _ := strings.Cut(relay, "://")
		address, _ := netip.ParseAddrPort(host) // an invalid one matches no node
		index := slices.IndexFunc(nodes, func(node *cluster.Node) bool {
			public := node.Link.GetEndpoint().GetListenAddress(network.PublicPortOffset)
			return public == network.GetPublicAddress(address).String()
		})
		if index < 0 {
			return total, errors.Join(fmt.Errorf("no node has the player's relay URL %q", relay), err)
		}
		measured, err := measurePages(ctx, []*page{p}, faultInterval, func() error { return fault.apply(nodes[index]) })
		if err != nil {
			return total, fmt.Errorf("%s: %w", fault.name, err)
		}
		fmt.Printf("%-30s %s\n", p.name+", "+fault.name, measured[0])
		total.Delays, total.StallCount = append(total.Delays, measured[0].Delays...), total.StallCount+measured[0].StallCount
	}
	return total, nil
}
