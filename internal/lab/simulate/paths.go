package simulate

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// checkPathSupport refuses a run that cannot emulate the scenario's paths.
func (o Options) checkPathSupport() error {
	switch {
	case o.Scenario.Paths == nil:
		return nil
	case len(o.Hosts) > 1:
		return fmt.Errorf("paths: needs a run on one host, got %d hosts", len(o.Hosts))
	case o.UseLoopback:
		return errors.New("paths: needs shaped links, which a run on loopback lacks")
	}
	return nil
}

func convertPaths(s *scenario.Scenario) network.Paths {
	convertClasses := func(tier scenario.Tier) (paths []network.Path) {
		for _, class := range s.ListPathClasses(tier) {
			minDelay, jitter := class.GetOneWayDelays()
			paths = append(paths, network.Path{
				MinDelay: minDelay, Jitter: jitter, LossRate: class.LossPercent / 100,
				Rate: config.ConvertMbps(s.ScaleMbps(class.Mbps)), QueueTime: scenario.PathQueueTime,
			})
		}
		return paths
	}
	site := s.Paths.Site
	paths := network.Paths{
		Site:        network.Path{MinDelay: site.GetOneWayDelay(), LossRate: site.LossPercent / 100},
		MaxLateness: verify.MaxPathLateness,
	}
	paths.Clients[network.ClientViewer] = convertClasses(scenario.TierViewer)
	paths.Clients[network.ClientBroadcaster] = convertClasses(scenario.TierBroadcaster)
	return paths
}

// startDelayLine does nothing for a scenario without paths.
func (r *run) startDelayLine(links network.Network) error {
	if r.Scenario.Paths == nil {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	r.delayWorker = exec.Command(executable, network.DelayWorkerCommand) // it ends with its input
	r.delayLine, err = network.StartDelayLine(links, convertPaths(r.Scenario), uint64(r.Scenario.Seed), r.delayWorker)
	return err
}

// stopDelayLine records the statistics of the delay line, if one is running.
func (r *run) stopDelayLine() {
	if r.delayLine == nil {
		return
	}
	total, err := r.delayLine.Stop()
	r.addError(err)
	r.delayLine = nil
	r.record.DelayLine = verify.DelayLineRecord{PacketCount: total.PacketCount, LatePacketCount: total.LateCount}
	r.logger.Info("delay line stopped", "frames", total.FrameCount, "packets", total.PacketCount,
		"bytes", total.ByteCount, "lost", total.LostCount, "overflowed", total.OverflowCount,
		"late", total.LateCount, "cpu", total.CPUTime.Round(time.Millisecond))
}
