package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// The turnover is averaged over about turnoverSampleCount departures, within these times.
	turnoverSampleCount  = 150
	minTurnoverSmoothing = 8 * time.Second
	maxTurnoverSmoothing = time.Minute
	// A crowd that has just arrived leaves ever faster. So a rise beyond turnoverNoiseShare is continued,
	// by trendFactor.
	turnoverNoiseShare = 0.05
	trendFactor        = 1.5
)

// turnoverMeter follows the share of the cluster's viewer rate that departures free for the queue in a second.
type turnoverMeter struct {
	// turnover and viewers are decaying integrals of the hints' rates.
	turnover, viewers float64
	// earlierShare is getShare, smoothed once more.
	earlierShare float64
}

// observe must be called at each tick. typicalRate is that of one viewer.
func (m *turnoverMeter) observe(elapsed time.Duration, hint *topology.QueueHint, typicalRate float64) {
	seconds := maxTurnoverSmoothing.Seconds()
	if turnoverRate := m.getShare() * float64(hint.ViewerRate); turnoverRate > 0 {
		seconds = min(turnoverSampleCount*typicalRate/turnoverRate, seconds)
	}
	weight := ledger.GetSmoothingWeight(elapsed, max(scaleDuration(time.Second, seconds), minTurnoverSmoothing))
	m.earlierShare += weight * (m.getShare() - m.earlierShare)
	m.turnover = (1-weight)*m.turnover + float64(hint.TurnoverRate)*elapsed.Seconds()
	m.viewers = (1-weight)*m.viewers + float64(hint.ViewerRate)*elapsed.Seconds()
}

func (m *turnoverMeter) getShare() float64 {
	if m.viewers <= 0 {
		return 0
	}
	return max(m.turnover/m.viewers, 0)
}

// predictShare returns the share that is expected over a wait.
func (m *turnoverMeter) predictShare() float64 {
	share := m.getShare()
	return share + trendFactor*max((1-turnoverNoiseShare)*share-m.earlierShare, 0)
}
