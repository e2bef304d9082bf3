package directory

import (
	"errors"
	"fmt"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/observe"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

// newProvider returns nil if the autoscaler is off.
func newProvider(cloud config.Cloud, signToken provider.TokenSigner) (provider.Provider, error) {
	switch {
	case cloud.Quota == 0:
		return nil, nil
	case cloud.Quota < 0 || !(cloud.NodeMbps > 0):
		return nil, fmt.Errorf("quota %d and node_mbps %v must be positive", cloud.Quota, cloud.NodeMbps)
	case (len(cloud.URLs) > 0) == (len(cloud.Command) > 0):
		return nil, errors.New("set exactly one of urls and command")
	case len(cloud.URLs) > 0:
		return provider.NewClient(cloud.URLs, cloud.Secret, signToken)
	}
	command, err := provider.NewCommand(cloud.Command, signToken)
	if err != nil {
		return nil, err
	}
	if cloud.BatchSize > 0 {
		command.EnableBatches(cloud.BatchSize)
	}
	return command, nil
}

func (t *term) observeCluster() autoscale.Observation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return observe.BuildObservation(t.state, t.tracker, t.getElapsed())
}

func newScalingSettings(cloud config.Cloud) autoscale.Settings {
	return autoscale.Settings{
		InstanceRate: config.ConvertMbps(cloud.NodeMbps), Quota: cloud.Quota,
		DisableForecast: cloud.DisableForecast, DisableCalendar: cloud.DisableCalendar,
	}
}
