//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	upstreamMbps = 20_000
	startTimeout = 30 * time.Second
)

// server is a running relay or nginx.
type server struct {
	setup
	address   netip.AddrPort
	processID int
	cluster   *cluster.Cluster // nil for another server
	// With hasPeer, these are the other edge and the public address of the central relay.
	peer           *cluster.Node
	centralAddress string
	// watch plays one stream as one viewer until it fails or is closed.
	watch func(*viewer) error
	stop  func()
}

// clusterNetwork gives one cluster links from the testbed, and pins its edge.
type clusterNetwork struct {
	network.Network
	testbed   *testbed
	server    *server
	edgeIndex int
	mutex     sync.Mutex
}

func (n *clusterNetwork) Close() error { return nil } // the links end with the namespace

func (n *clusterNetwork) Attach(index int, rates network.Rates) (network.Link, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	link, err := n.testbed.attachLink(n.server.setup, rates)
	if index == n.edgeIndex {
		link = edgeLink{link, n}
	}
	return link, err
}

type edgeLink struct {
	network.Link
	owner *clusterNetwork
}

func (l edgeLink) StartProcess(command *exec.Cmd) error {
	err := l.owner.testbed.pinCommand(command, l.owner.server.coreCount)
	if err == nil {
		err = l.Link.StartProcess(command)
	}
	if err == nil {
		l.owner.server.processID = command.Process.Pid
	}
	return err
}

// startRelay starts a directory, two origins, two central relays, the edge under test, and a publisher per stream.
func (t *testbed) startRelay(ctx context.Context, s setup) (_ *server, err error) {
	description := &scenario.Scenario{ByteDivisor: 1, Topology: scenario.Topology{
		Edges:     scenario.Edges{PerRegion: scenario.Regions{{Name: "local", EdgeCount: 1}}, Mbps: []float64{s.linkMbps}},
		Central:   scenario.Central{Count: 2, Mbps: upstreamMbps},
		Origins:   scenario.Origins{Shards: 1, IngressMbps: upstreamMbps, EgressMbps: upstreamMbps},
		Directory: scenario.Directory{Replicas: 1},
	}}
	if s.hasPeer {
		// The central relay is small, so that nearly every first fallback is an edge.
		description.Topology.Edges.PerRegion[0].EdgeCount, description.Topology.Central = 2, scenario.Central{Count: 1, Mbps: s.linkMbps / 20}
	}
	layout, err := cluster.NewLayout(description, []cluster.Host{{}})
	if err != nil {
		return nil, err
	}
	edge := &server{setup: s, watch: watchPush}
	firstSegmentDelay := 1200 * time.Millisecond
	if s.usesHLS {
		edge.watch, firstSegmentDelay = watchRelayLikeHLSJS, firstSegmentDelay+firstPlaylistDelay
	} else if s.hasParts {
		edge.watch = watchParts
	} else if t.hls {
		edge.watch, firstSegmentDelay = watchHLS, firstSegmentDelay+firstPlaylistDelay
	}
	local, err := cluster.New(cluster.Options{
		Scenario: description, Layout: layout, Logger: slog.Default(), Executable: t.executable, DataParent: t.directory, KeepDefaultResumePort: true,
		Network: &clusterNetwork{Network: t.getNetwork(s), testbed: t, server: edge, edgeIndex: len(layout.Nodes) - 1},
		Configure: func(node *config.Node) {
			if s.secure && node.Relay.Tier == topology.TierEdge {
				node.Relay.TLS = cmp.Or(s.certificate, config.TLS{CertificateFile: t.certificatePath, KeyFile: t.certificatePath})
				node.Relay.PublicURL = strings.Replace(node.Relay.PublicURL, "http:", "https:", 1)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	edge.cluster = local
	publishers := make([]*client.Publisher, len(s.segmentSizes))
	edge.address = netip.MustParseAddrPort(cluster.GetPublicAddress(local.GetEndpoint(len(layout.Nodes) - 1)))
	if s.hasPeer {
		edge.peer, edge.centralAddress = local.ListNodes()[len(layout.Nodes)-2], local.ListAddresses(scenario.TierCentral, cluster.GetPublicAddress)[0]
	}
	edge.stop = func() {
		for _, publisher := range slices.DeleteFunc(publishers, func(p *client.Publisher) bool { return p == nil }) {
			publisher.Abort()
		}
		local.Close()
	}
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err = local.Start(startContext); err == nil {
		err = local.WaitUntilReady(startContext)
	}
	if err == nil {
		err = t.startPublishers(startContext, local, s, publishers)
	}
	if err == nil {
		err = sleep(ctx, firstSegmentDelay)
	}
	if err != nil {
		edge.stop()
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	return edge, nil
}

func (t *testbed) startPublishers(ctx context.Context, local *cluster.Cluster, s setup, publishers []*client.Publisher) error {
	format := client.FormatSynthetic
	if t.hls {
		format = segment.FormatFMP4
	}
	var group errgroup.Group
	for index, size := range s.segmentSizes {
		group.Go(func() error {
			time.Sleep(getPhase(index, len(s.segmentSizes)))
			token, err := local.SignToken(auth.ScopePublish, formatStream(index))
			if err != nil {
				return err
			}
			publishers[index], err = client.OpenPublisher(ctx, client.PublisherOptions{
				Entries: local.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), Stream: formatStream(index), Token: token,
				Format: format, Renditions: []client.Rendition{{Name: "main", Bitrate: uint64(8 * size)}}, Pinned: true,
			})
			if err == nil && t.hls {
				go writeFragmentedMP4(publishers[index], index, size)
			} else if err == nil {
				go publishers[index].WriteSyntheticShape(context.Background(), client.SyntheticShape{ChunkDuration: t.partDuration}, nil) // until Abort
			}
			return err
		})
	}
	return group.Wait()
}

// getPhase spreads count events evenly over a second.
func getPhase(index, count int) time.Duration {
	return time.Second * time.Duration(index) / time.Duration(count)
}
