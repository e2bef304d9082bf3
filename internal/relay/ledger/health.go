package ledger

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/healthscore"
)

// SetHealthFactor scales the limits of the priorities that add load to the cluster by factor, from 0 to 1. It moves no
// session, and a client that has lost its relay may still use the whole capacity.
func (l *Ledger) SetHealthFactor(factor float64) { l.penaltyShare = 1 - factor }

// ScaleFree returns the part of freeRate that is within the health factor of the capacity.
func (l *Ledger) ScaleFree(freeRate float64) float64 {
	if l.penaltyShare == 0 || freeRate <= 0 || math.IsInf(freeRate, 1) {
		return freeRate
	}
	return max(freeRate-l.penaltyShare*(l.GetReserved()+freeRate), 0)
}

// IsThrottled reports whether a health penalty or a busy host, and not only its own load, limits the relay at priority.
func (l *Ledger) IsThrottled(priority Priority) bool {
	return l.penaltyShare > 0 || l.GetFree(priority) < l.GetOwnFree(priority)
}

// scaleHeadroom applies the health factor to count further units of rate.
func (l *Ledger) scaleHeadroom(priority Priority, count, rate float64) float64 {
	if l.penaltyShare == 0 || priority >= PriorityKeep || rate <= 0 {
		return count
	}
	return l.ScaleFree(count*rate) / rate
}

// GetHealthEvidence returns the ledger's part of the evidence, as of the latest Observe.
func (l *Ledger) GetHealthEvidence() healthscore.Evidence {
	evidence := healthscore.Evidence{
		Cores: l.resources.GetCores(), NeededCores: l.resources.GetNeededCores(l.getLoad()),
		IsShortOfCPU: l.isShortOfCPU, HasCollapsed: l.hasCollapsed(), HasLoad: l.GetReserved() > 0,
		ClientCount: l.GetTotal(KindViewer, KindHLS, KindSeller).Count,
	}
	if l.link.cutAt.Equal(l.observedAt) {
		evidence.CutLinkRate = l.link.rate
	}
	return evidence
}

// GetStream returns the name of the stream for which e was opened.
func (e *Entry) GetStream() string { return e.stream.name }
