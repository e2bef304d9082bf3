// Package memorystate is an unreplicated autoscale.State for tests.
package memorystate

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
)

// State holds relays in the order of their creation. The zero value is empty
// and ready. It is safe for concurrent use.
type State struct {
	mutex  sync.Mutex
	relays []*autoscale.Relay
	byID   map[string]*autoscale.Relay
	sales  []autoscale.Sale
}

// noRecord is the phase of a relay that has no record.
const noRecord autoscale.Phase = ""

// changePhase moves id to phase if its present phase is one of allowed. It requires s.mutex.
func (s *State) changePhase(id string, phase autoscale.Phase, allowed ...autoscale.Phase) (*autoscale.Relay, error) {
	relay := s.byID[id]
	if relay == nil {
		relay = &autoscale.Relay{ID: id, Cloud: true}
	}
	if !slices.Contains(allowed, relay.Phase) {
		return nil, fmt.Errorf("relay %s cannot change from phase %q to %q", id, relay.Phase, phase)
	}
	if relay.Phase == noRecord {
		if s.byID == nil {
			s.byID = map[string]*autoscale.Relay{}
		}
		s.byID[id], s.relays = relay, append(s.relays, relay)
	}
	relay.Phase = phase
	return relay, nil
}

func (s *State) commitPhase(id string, phase autoscale.Phase, allowed ...autoscale.Phase) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.changePhase(id, phase, allowed...)
	return err
}

// Activate is a relay's first registration.
func (s *State) Activate(id string, cloud bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	allowed := []autoscale.Phase{autoscale.Ordered}
	if !autoscale.IsLaunchedID(id) {
		allowed = append(allowed, noRecord)
	}
	relay, err := s.changePhase(id, autoscale.Active, allowed...)
	if err == nil {
		relay.Cloud = cloud
	}
	return err
}

// Seal is a draining relay's declaration that it is empty.
func (s *State) Seal(id string) error { return s.commitPhase(id, autoscale.Sealed, autoscale.Draining) }

// UpdateRelay calls update on the record of id, if there is one.
func (s *State) UpdateRelay(id string, update func(*autoscale.Relay)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if relay := s.byID[id]; relay != nil {
		update(relay)
	}
}

// GetPhase returns the phase of id, or "" if it has no record.
func (s *State) GetPhase(id string) (phase autoscale.Phase) {
	s.UpdateRelay(id, func(relay *autoscale.Relay) { phase = relay.Phase })
	return phase
}

// SetSales replaces the calendar.
func (s *State) SetSales(sales []autoscale.Sale) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sales = slices.Clone(sales)
}

// Observe implements autoscale.State.
func (s *State) Observe() autoscale.Observation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	observation := autoscale.Observation{Relays: make([]autoscale.Relay, len(s.relays)), Sales: s.sales}
	for index, relay := range s.relays {
		observation.Relays[index] = *relay
	}
	return observation
}

// RecordInstance implements autoscale.State.
func (s *State) RecordInstance(_ context.Context, id string) error {
	return s.commitPhase(id, autoscale.Ordered, noRecord, autoscale.Ordered)
}

// BarInstance implements autoscale.State.
func (s *State) BarInstance(_ context.Context, id string) error {
	return s.commitPhase(id, autoscale.Barred, noRecord, autoscale.Ordered, autoscale.Barred)
}

// StartDrain implements autoscale.State.
func (s *State) StartDrain(_ context.Context, id string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if relay := s.byID[id]; relay != nil && relay.Phase == autoscale.Draining {
		return nil
	}
	relay, err := s.changePhase(id, autoscale.Draining, autoscale.Active)
	if err == nil {
		relay.AutomaticDrain = true
	}
	return err
}

// CancelDrain implements autoscale.State.
func (s *State) CancelDrain(_ context.Context, id string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	allowed := []autoscale.Phase{autoscale.Active}
	if relay := s.byID[id]; relay != nil && relay.AutomaticDrain {
		allowed = append(allowed, autoscale.Draining)
	}
	relay, err := s.changePhase(id, autoscale.Active, allowed...)
	if err == nil {
		relay.AutomaticDrain = false
	}
	return err
}

// RemoveInstance implements autoscale.State.
func (s *State) RemoveInstance(_ context.Context, id string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byID, id)
	s.relays = slices.DeleteFunc(s.relays, func(relay *autoscale.Relay) bool { return relay.ID == id })
	return nil
}
