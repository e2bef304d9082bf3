//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
)

const (
	linkMbps     = 20_000
	startTimeout = 30 * time.Second
	// nativeChunkDuration is that of the packager.
	nativeChunkDuration = 200 * time.Millisecond
)

// observedNetwork pins the central relay, and records the process IDs of the nodes under test.
type observedNetwork struct {
	network.Network
	benchmark *benchmark
	layout    *cluster.Layout
	server    *server
	mutex     sync.Mutex // guards server while the nodes start
}

type observedLink struct {
	network.Link
	owner *observedNetwork
	tier  scenario.Tier
}

func (n *observedNetwork) Attach(index int, rates network.Rates) (network.Link, error) {
	link, err := n.Network.Attach(index, rates)
	return observedLink{link, n, n.layout.Nodes[index].Tier}, err
}

func (l observedLink) StartProcess(command *exec.Cmd) (err error) {
	if l.tier == scenario.TierCentral {
		err = l.owner.benchmark.pinCommand(command)
	}
	if err == nil {
		err = l.Link.StartProcess(command)
	}
	if err != nil {
		return err
	}
	l.owner.mutex.Lock()
	defer l.owner.mutex.Unlock()
	if s := l.owner.server; l.tier == scenario.TierCentral {
		s.processID = command.Process.Pid
	} else if l.tier == scenario.TierOrigin {
		s.originIDs = append(s.originIDs, command.Process.Pid)
	}
	return nil
}

// startCluster starts a directory, both halls, one central relay and an idle edge. It returns a token for any stream.
func (b *benchmark) startCluster(ctx context.Context, c *cleanups) (local *cluster.Cluster, s *server, token string, err error) {
	description := &scenario.Scenario{ByteDivisor: 1, Topology: scenario.Topology{
		Edges:     scenario.Edges{PerRegion: scenario.Regions{{Name: "local", EdgeCount: 1}}, Mbps: []float64{1}},
		Central:   scenario.Central{Count: 1, Mbps: linkMbps},
		Origins:   scenario.Origins{Shards: 1, IngressMbps: linkMbps, EgressMbps: linkMbps},
		Directory: scenario.Directory{Replicas: 1},
	}}
	layout, err := cluster.NewLayout(description, []cluster.Host{{}})
	if err != nil {
		return nil, nil, "", err
	}
	s = new(server)
	local, err = cluster.New(cluster.Options{
		Scenario: description, Layout: layout, Logger: slog.New(slog.DiscardHandler), Executable: b.executable, DataParent: b.directory, EnableRTMP: true,
		Network: &observedNetwork{Network: network.NewLoopback(), benchmark: b, layout: layout, server: s}, KeepDefaultResumePort: true,
	})
	if err != nil {
		return nil, nil, "", err
	}
	*c = append(*c, func() { local.Close() })
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err = local.Start(ctx); err == nil {
		err = local.WaitUntilReady(ctx)
	}
	if err == nil {
		token, err = local.SignToken(auth.ScopePublish, auth.AnyStream)
	}
	// Every segment of the clip and of the synthetic source lasts a second.
	metricsURL := local.ListAddresses(scenario.TierCentral, cluster.GetMonitorURL)[0] + "/metrics"
	s.getCarried = func() (float64, error) { return fetchNumber(metricsURL, ackedPattern) }
	return local, s, token, err
}

var ackedPattern = regexp.MustCompile(`(?m)^vokalo_gateway_acked_segments_total\S* (\S+)$`)

// fetchNumber returns the first group of pattern's first match in the body of url.
func fetchNumber(url string, pattern *regexp.Regexp) (float64, error) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	match := pattern.FindSubmatch(body)
	if match == nil {
		return 0, fmt.Errorf("%s has no match of %s (error: %v)", url, pattern, err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// startRelay takes the sellers by protocol, which is "rtmp", "srt" or "whip".
func (b *benchmark) startRelay(protocol string) starter {
	return func(ctx context.Context, c *cleanups) (*server, error) {
		local, s, token, err := b.startCluster(ctx, c)
		if err != nil {
			return nil, err
		}
		address := local.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0]
		publicURL := local.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[0]
		return s, b.startEncoders(c, s, func(stream string) []string {
			switch protocol {
			case "whip":
				return b.listWHIPArguments(publicURL + whip.FormatPath(stream) + "?token=" + token)
			case "srt":
				return b.listSRTArguments(address, stream+"?token="+token)
			}
			return b.listRTMPArguments(fmt.Sprintf("rtmp://%s/live/%s?token=%s", address, stream, token))
		})
	}
}

func (b *benchmark) startNativeRelay(ctx context.Context, c *cleanups) (*server, error) {
	local, s, token, err := b.startCluster(ctx, c)
	if err == nil {
		s.idleMemory, err = readResidentSize(s.processID)
	}
	for index := 0; index < b.sellerCount && err == nil; index++ {
		var publisher *client.Publisher
		publisher, err = client.OpenPublisher(ctx, client.PublisherOptions{
			Entries: local.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), Stream: formatStream(index), Token: token,
			Format: client.FormatSynthetic, Renditions: []client.Rendition{{Name: "source", Bitrate: videoBitrate + audioBitrate}},
		})
		if err == nil {
			*c = append(*c, publisher.Abort)
			go publisher.WriteSyntheticShape(ctx, client.SyntheticShape{ChunkDuration: nativeChunkDuration}, nil) // a failure shows in getCarried
		}
		time.Sleep(time.Second / time.Duration(b.sellerCount)) // as for encoders, so that segments do not end together
	}
	return s, err
}
