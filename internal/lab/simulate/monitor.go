package simulate

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// sampleTimeout lets the admin client pass over one silent replica.
	sampleTimeout = 2 * time.Second
	// observeTimeout bounds how long a fault waits for the directory's fresh answer.
	observeTimeout = 300 * time.Millisecond
	// leaderTimeout is how long `select: leader` waits out an election.
	leaderTimeout = 4 * time.Second
)

// sample is one line of the sample file: the admin API's view at one instant.
type sample struct {
	Second float64       `json:"second"`
	Status *admin.Status `json:"status,omitempty"`
	Nodes  []admin.Node  `json:"nodes,omitempty"`
	Error  string        `json:"error,omitempty"`
}

// monitor polls the directory. Its answers serve debugging and the choice of a
// fault's target, never the verdict.
type monitor struct {
	cluster *cluster.Cluster
	clock   runClock
	logger  *slog.Logger

	// mutex guards the latest answers, which stand in while the directory is down.
	mutex   sync.Mutex
	leader  string
	nodes   []admin.Node
	holders map[string][]admin.Holder
}

func newMonitor(c *cluster.Cluster, clock runClock, logger *slog.Logger) *monitor {
	return &monitor{cluster: c, clock: clock, logger: logger, holders: map[string][]admin.Holder{}}
}

// recordSamples writes the directory's answers to path until ctx ends.
func (m *monitor) recordSamples(ctx context.Context, path string) error {
	return writeSamples(ctx, m.clock, path, func() sample { return m.takeSample(ctx) })
}

func (m *monitor) takeSample(ctx context.Context) sample {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	taken := sample{Second: m.clock.getElapsed().Round(time.Millisecond).Seconds()}
	var err error
	if taken.Status, err = m.refreshStatus(ctx); err == nil {
		taken.Nodes, err = m.refreshNodes(ctx)
	}
	if err != nil {
		taken.Error = err.Error()
		return taken
	}
	for _, fault := range m.cluster.Scenario.Faults {
		m.refreshHolders(ctx, fault.Target)
	}
	return taken
}

func (m *monitor) refreshStatus(ctx context.Context) (*admin.Status, error) {
	status, err := m.cluster.Admin.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leader = status.Leader
	return &status, nil
}

func (m *monitor) refreshNodes(ctx context.Context) ([]admin.Node, error) {
	nodes, err := m.cluster.Admin.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nodes = nodes
	return nodes, nil
}

// refreshHolders does nothing unless the target filters relays by channel.
func (m *monitor) refreshHolders(ctx context.Context, target scenario.Target) {
	if target.Channel == "" || !target.Tier.IsRelay() {
		return
	}
	if stream, err := m.cluster.Admin.GetStream(ctx, target.Channel); err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.holders[target.Channel] = stream.Holders
	}
}

// observeDirectory refreshes what target needs, and returns the latest answers.
func (m *monitor) observeDirectory(ctx context.Context, target scenario.Target) *directoryObservation {
	timeout := observeTimeout
	if target.Select == scenario.SelectLeader {
		timeout = leaderTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	switch target.Select {
	case scenario.SelectLeader:
		_, err = m.refreshStatus(ctx)
	case scenario.SelectMostSubscribers:
		_, err = m.refreshNodes(ctx)
	}
	if err != nil {
		m.logger.Warn("the directory does not answer; selecting by its last answer", "select", target.Select)
	}
	m.refreshHolders(ctx, target)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	observed := &directoryObservation{Leader: m.leader, Subscriptions: map[string]int{}}
	for _, node := range m.nodes {
		if node.LastReport != nil && node.LastReport.SubscriptionCount > 0 {
			observed.Subscriptions[node.ID] = node.LastReport.SubscriptionCount
		}
	}
	for _, holder := range m.holders[target.Channel] {
		observed.ChannelHolders = append(observed.ChannelHolders, holder.Node)
	}
	return observed
}
