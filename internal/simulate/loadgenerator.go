package simulate

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/cluster"
	"github.com/vokalo-live/vokalo/internal/scenario"
	"github.com/vokalo-live/vokalo/internal/simulate/load"
)

// remoteExitDelay is how long after the scenario's end another host's clients may still run.
const remoteExitDelay = 6 * time.Second

// loadGenerator is this host's load workers.
type loadGenerator struct {
	*load.Pool
	config   load.Config
	commands []*exec.Cmd
}

func startLoad(ctx context.Context, c *cluster.Cluster, outputDirectory string) (*loadGenerator, error) {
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
		Scenario: c.Scenario, EdgeURLs: c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL),
		PublishToken: token, OutputDirectory: outputDirectory,
		HostIndex: c.HostIndex, HostCount: len(c.Layout.Hosts),
		EdgeHosts: c.Layout.ViewerHosts, BroadcasterHosts: c.Layout.ListHosts(scenario.TierBroadcaster),
	}}
	generator.Pool, err = load.StartPool(ctx, generator.config, func() *exec.Cmd {
		command := c.NewCommand(executable, load.WorkerCommand)
		command.Stderr = log
		generator.commands = append(generator.commands, command)
		return command
	})
	return generator, err
}

// getRemoteExitDelay returns how long after the scenario's end clients that this
// host cannot wait for may still run.
func (g *loadGenerator) getRemoteExitDelay() time.Duration {
	if g.config.HostCount == 1 {
		return 0
	}
	return remoteExitDelay
}
