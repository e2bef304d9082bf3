package publishing

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// newRangeModel returns a show of two renditions on air, whose grants have rangeSize epochs.
func newRangeModel(t *testing.T, seed uint64, rangeSize uint32) *showModel {
	m := &showModel{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), laterEpochCount: rangeSize - 1,
		written: map[segment.Sequence]bool{}, settled: map[segment.Sequence]bool{},
		unacked: map[*Connection]wire.IndexRanges{},
	}
	config := Config{Entries: []string{"http://a", "http://b"}, ResendBuffer: time.Minute, Seed: seed}
	config.Request.Broadcast.Renditions = []segment.Rendition{{Bitrate: 1}, {Bitrate: 2}}
	m.Show = NewShow(config, m, m)
	m.run(time.Second, false)
	return m
}

func (m *showModel) forceLadder() {
	if err := m.RequestLadder(LadderRequest{Renditions: m.GetRenditions()}); err != nil {
		m.t.Fatalf("seed %d: %v", m.seed, err)
	} else if err := m.SwitchLadder(m.now); err != nil {
		m.t.Fatalf("seed %d: %v", m.seed, err)
	}
}

func TestForcedChangesLoseNothingUnderFaults(t *testing.T) {
	for seed := range uint64(300) {
		m := newRangeModel(t, seed, 256)
		m.isFaulty = true
		for range 12 {
			if m.GetStatus(m.now).CanSwitch && m.random.IntN(3) > 0 {
				m.forceLadder()
			}
			m.run(2*time.Second, true)
		}
		m.isFaulty = false
		m.run(70*time.Second, false) // outlasts the model's hint
		if len(m.settled) != len(m.written) || m.lossCount > 0 || len(m.open) != 1 || m.lastEpoch != 256 {
			t.Fatalf("seed %d: %d of %d settled, %d losses, %d connections, last epoch %d; expected all, 0, 1 and 256",
				seed, len(m.settled), len(m.written), m.lossCount, len(m.open), m.lastEpoch)
		}
	}
}

func TestNodeOfThePreviousReleaseCausesAnotherGrant(t *testing.T) {
	for _, code := range []string{wire.CodeUnauthorized, wire.CodeBadRequest} {
		m := newRangeModel(t, 0, 256)
		m.run(2*time.Second, true)
		m.forceLadder()
		m.Advance(m.now)
		m.respond(m.open[len(m.open)-1], http.StatusUnauthorized, wire.Refusal{Code: code})
		request := m.open[len(m.open)-1].Request
		if request.Grant != "" || request.PreviousGrant == "" || request.Ladder.Continues != 1 {
			t.Errorf("%s: the next request is %+v, expected one for a grant that continues epoch 1", code, request)
		}
		m.run(time.Second, false)
		m.run(2*time.Second, true)
		m.run(time.Second, false)
		if m.GetEpoch() != 257 || len(m.settled) != len(m.written) || m.lossCount > 0 {
			t.Errorf("%s: epoch %d has settled %d of %d segments, expected 257 and all",
				code, m.GetEpoch(), len(m.settled), len(m.written))
		}
	}
}
