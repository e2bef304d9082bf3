package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	maxTrackedStreams = 8192

	dominantRequestCount = 10  // within about demandHorizon, at this relay
	dominantShare        = 0.2 // of this relay's requests
)

// streamCounter has a count for each stream, and decays them exponentially.
type streamCounter struct {
	counts  map[uint64]float64 // by stream hash
	total   float64
	pending time.Duration // decay not yet applied
}

func (s *streamCounter) add(streamHash uint64) {
	if s.counts == nil {
		s.counts = map[uint64]float64{}
	}
	if _, tracked := s.counts[streamHash]; tracked || len(s.counts) < maxTrackedStreams {
		s.counts[streamHash]++
	}
	s.total++
}

func (s *streamCounter) decay(elapsed, timeConstant time.Duration) {
	if s.pending += elapsed; s.pending < time.Second {
		return
	}
	kept := 1 - ledger.GetSmoothingWeight(s.pending, timeConstant)
	s.pending = 0
	s.total *= kept
	for hash, count := range s.counts {
		s.counts[hash] = count * kept
		if count < 0.3 {
			delete(s.counts, hash)
		}
	}
}

// popularity counts recent requests per stream at this relay alone, so it reacts within a burst's first requests.
type popularity struct {
	streamCounter
	dominantHash uint64 // of the latest stream that was dominant
}

func (p *popularity) record(streamHash uint64) {
	p.add(streamHash)
	if p.isDominant(streamHash) {
		p.dominantHash = streamHash
	}
}

// isDominant reports whether the stream could lock the others out.
func (p *popularity) isDominant(streamHash uint64) bool {
	return p.counts[streamHash] >= max(dominantRequestCount, dominantShare*p.total)
}

func (p *popularity) hasDominantStream() bool { return p.isDominant(p.dominantHash) }
