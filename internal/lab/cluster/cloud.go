package cluster

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/supply"
)

// startProvider starts this host's initial cloud relays and serves its provider.
func (c *Cluster) startProvider() (err error) {
	cloud := c.Layout.ShareCloud(c.Scenario.Topology.Cloud, c.HostIndex)
	if cloud == nil {
		return nil
	}
	settings := provider.ProcessConfig{
		Behavior:   supply.NewBehavior(cloud),
		StartRelay: c.startCloudRelay,
		StopRelay:  func(id string) error { c.FindNode(id).Remove(); return nil },
	}
	for index := range cloud.Initial {
		settings.InitialIDs = append(settings.InitialIDs, fmt.Sprintf("cloud-%d-%d", c.HostIndex, index+1))
	}
	if c.provider, err = provider.NewProcess(settings); err != nil {
		return err
	}
	c.Mux.Handle("/", provider.NewHandler(c.provider, c.Secret))
	return nil
}

// startCloudRelay reports a failure as a crash, since the scenario did not ask for it.
func (c *Cluster) startCloudRelay(id string) (err error) {
	defer func() {
		if err != nil {
			c.recordCrash(fmt.Errorf("start cloud relay %s: %w", id, err))
		}
	}()
	c.mutex.Lock()
	linkIndex := c.nextLinkIndex
	c.nextLinkIndex++
	c.mutex.Unlock()
	spec := NewCloudSpec(c.Scenario, id)
	link, err := c.Network.Attach(linkIndex, spec.GetRates())
	if err != nil {
		return err
	}
	node, err := c.addNode(spec, link)
	if err == nil && c.BeforeCloudStart != nil {
		err = c.BeforeCloudStart(node)
	}
	if err != nil {
		return err
	}
	return node.Start()
}

// StartClock sets the instant from which the provider's times count.
func (c *Cluster) StartClock(start time.Time) {
	if c.provider != nil {
		c.provider.StartClock(start)
	}
}

// ListInstances returns the ledger of this host's provider.
func (c *Cluster) ListInstances() []provider.Entry {
	if c.provider == nil {
		return nil
	}
	return c.provider.Entries()
}

// RemoveNode kills a node for good. The provider then reports a cloud relay as
// dead, and bills it until the system terminates it.
func (c *Cluster) RemoveNode(node *Node) {
	node.Remove()
	if node.Tier == scenario.TierCloud {
		c.provider.MarkDead(node.ID)
	}
}
