package simulate

import (
	"cmp"
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
)

// remoteExitDelay is how long after the scenario's end another host's clients may still run.
const remoteExitDelay = 6 * time.Second

// loadGenerator is this host's load workers.
type loadGenerator struct {
	*load.Pool
	config   load.Config
	commands []*exec.Cmd
}

func startLoad(ctx context.Context, c *cluster.Cluster, options Options) (*loadGenerator, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	token, err := c.SignToken(auth.ScopePublish, auth.AnyStream)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(filepath.Join(c.LogDirectory, "load.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	generator := &loadGenerator{config: load.Config{
		Scenario: c.Scenario, EdgeURLs: c.ListAddresses(scenario.TierEdge, c.GetRelayURL),
		PublishToken: token, OutputDirectory: options.OutputDirectory,
		HostIndex: c.HostIndex, HostCount: len(c.Layout.Hosts), BatchInterval: options.BatchInterval,
		EdgeHosts: c.Layout.ViewerHosts, BroadcasterHosts: c.Layout.ListHosts(scenario.TierBroadcaster),
	}}
	// Binding a source address takes a port for each connection, so it is done only when needed.
	if len(options.Hosts) == 1 && !options.UseLoopback && slices.ContainsFunc(c.Scenario.Faults, separatesClientTiers) {
		generator.config.BroadcasterAddress = network.GetSecondClientAddress()
	}
	generator.Pool, err = load.StartPool(ctx, generator.config, func() *exec.Cmd {
		command := c.NewClientCommand(executable, load.WorkerCommand)
		command.Stderr = log
		generator.commands = append(generator.commands, command)
		return command
	})
	return generator, err
}

func separatesClientTiers(fault scenario.Fault) bool {
	return slices.Contains(fault.From, scenario.TierViewer) != slices.Contains(fault.From, scenario.TierBroadcaster)
}

// listClientEndpoints returns the sources of all hosts' clients. On several hosts,
// viewers and broadcasters have the same ones.
func (g *loadGenerator) listClientEndpoints(c *cluster.Cluster) clientEndpoints {
	if c.Scenario.Paths != nil {
		return clientEndpoints{
			scenario.TierViewer:      {network.GetClientEndpoint(network.ClientViewer)},
			scenario.TierBroadcaster: {network.GetClientEndpoint(network.ClientBroadcaster)},
		}
	}
	endpoints := clientEndpoints{}
	for _, host := range c.Layout.Hosts {
		viewers := network.Endpoint{Address: host.Address, FirstPort: network.FirstSharedClientPort, LastPort: math.MaxUint16}
		if len(c.Layout.Hosts) == 1 {
			viewers.Address, viewers.FirstPort = c.Network.GetLauncherAddress(), 0
		}
		broadcasters := viewers
		broadcasters.Address = cmp.Or(g.config.BroadcasterAddress, viewers.Address)
		endpoints[scenario.TierViewer] = append(endpoints[scenario.TierViewer], viewers)
		endpoints[scenario.TierBroadcaster] = append(endpoints[scenario.TierBroadcaster], broadcasters)
	}
	return endpoints
}

// getRemoteExitDelay returns how long after the scenario's end clients that this
// host cannot wait for may still run.
func (g *loadGenerator) getRemoteExitDelay() time.Duration {
	if g.config.HostCount == 1 {
		return 0
	}
	return remoteExitDelay
}
