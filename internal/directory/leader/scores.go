package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/placement"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxEvictionLoad is the share of their links that the healthy central relays may need for all parents' and gateways'
// duties. Above it a slow parent is better than none.
const maxEvictionLoad = 0.7

func (s *Session) getScoredRelay() healthscore.Relay {
	return healthscore.Relay{Node: &s.node, Report: &s.Report}
}

// assessHealth compares the active relays. One that is paused right now still counts, by its latest report.
func (t *Tracker) assessHealth(nodes []*state.Node, now time.Duration) {
	var relays []healthscore.Relay
	for _, node := range nodes {
		session := t.sessions[node.ID]
		if node.Role == topology.RoleRelay && node.State == topology.StateActive && session.IsLive(now) {
			relays = append(relays, session.getScoredRelay())
		}
	}
	t.assessment = healthscore.Assess(relays)
}

// addPenalties sets the fields of input that follow from the health scores.
func (t *Tracker) addPenalties(input *placement.Input) {
	healthyRate, dutyRate := 0.0, 0.0
	for index := range input.Relays {
		relay := &input.Relays[index]
		session := t.sessions[relay.ID]
		if health := session.Report.Health; health != nil {
			relay.FaultLevel = health.Level
			relay.IsPenalized = t.assessment.GetFactor(session.getScoredRelay()) < healthscore.DemotionFactor
		}
		if relay.Preference != placement.Central || relay.Condition < placement.Unconfirmed {
			continue
		}
		dutyRate += session.Report.ParentRate + session.Report.GatewayRate
		if !relay.IsPenalized {
			healthyRate += relay.LinkRate
		}
	}
	input.MayEvict = dutyRate <= maxEvictionLoad*healthyRate
}

// ShouldReplace reports whether the relay of session keeps failing its clients, while its tier can do without it.
func (t *Tracker) ShouldReplace(session *Session) bool {
	health := session.Report.Health
	hasRelapses := health != nil && health.Level >= healthscore.ReplacementLevel
	isDemoted := t.assessment.GetFactor(session.getScoredRelay()) < healthscore.DemotionFactor
	return session.node.Tier == topology.TierCloud && hasRelapses && isDemoted
}
