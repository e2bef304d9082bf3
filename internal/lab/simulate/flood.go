package simulate

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/flood"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// floodNode runs a flood against one of this host's relays, and returns when its processes have exited.
func (i *injector) floodNode(ctx context.Context, node *cluster.Node, event *verify.FaultEvent) error {
	fault := i.scenario.Faults[event.FaultIndex]
	sources, err := i.cluster.Network.AddFloodAddresses()
	if err != nil {
		return err
	}
	processCount := math.Ceil(fault.RequestsPerS / flood.MaxRate)
	config := flood.Config{
		Target: netip.MustParseAddrPort(cluster.GetPublicAddress(node.Link.GetEndpoint())), UseTLS: i.scenario.Topology.TLS != nil,
		Sources: sources, Stream: fault.Stream, RequestsPerS: fault.RequestsPerS / processCount,
		Duration: min(scenario.Seconds(fault.ForS), i.scenario.Duration()-i.clock.getElapsed()),
	}
	var group errgroup.Group
	for range int(processCount) {
		group.Go(func() error { return i.runFloodProcess(node, config) })
	}
	i.holdFault(ctx, event)
	return group.Wait()
}

func (i *injector) runFloodProcess(node *cluster.Node, config flood.Config) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	input, err := json.Marshal(config)
	if err != nil {
		return err
	}
	command := i.cluster.NewCommand(executable, flood.WorkerCommand)
	command.Stdin, command.Env = bytes.NewReader(input), append(os.Environ(), "GOMAXPROCS=2")
	output, err := command.CombinedOutput()
	var result flood.Result
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		return fmt.Errorf("flood process: %w: %s", err, output)
	}
	i.logger.Info("flood ended", "node", node.ID, "sent", result.SentCount, "answered", result.AnsweredCount)
	return nil
}
