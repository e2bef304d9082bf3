package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	maxTrackedStreams = 8192

	hotRequestCount      = 2.5 // within about demandHorizon, at this relay
	dominantRequestCount = 10
	dominantShare        = 0.2 // of this relay's requests
	// crowdRequestCount exceeds the retries of a few queued viewers. A move is not retried so, and counts moveRequestWeight times.
	crowdRequestCount = 40
	moveRequestWeight = 4
)

// popularity counts recent requests per stream at this relay alone, so it reacts within a burst's first requests.
type popularity struct {
	counts       map[uint64]float64 // by stream hash
	total        float64
	dominantHash uint64        // of the latest stream that was dominant
	pending      time.Duration // decay not yet applied
}

func (p *popularity) record(streamHash uint64) {
	if _, tracked := p.counts[streamHash]; tracked || len(p.counts) < maxTrackedStreams {
		p.counts[streamHash]++
	}
	p.total++
	if p.isDominant(streamHash) {
		p.dominantHash = streamHash
	}
}

// isHot reports whether the stream has enough viewers here to be worth its own upstream pull.
func (p *popularity) isHot(streamHash uint64) bool { return p.counts[streamHash] >= hotRequestCount }

// isDominant reports whether the stream could lock the others out.
func (p *popularity) isDominant(streamHash uint64) bool {
	return p.counts[streamHash] >= max(dominantRequestCount, dominantShare*p.total)
}

// hasCrowd reports whether the stream has enough viewers here to be worth a part of a full parent's reserve.
func (p *popularity) hasCrowd(streamHash uint64) bool {
	return p.isDominant(streamHash) && p.counts[streamHash] >= crowdRequestCount
}

func (p *popularity) hasDominantStream() bool { return p.isDominant(p.dominantHash) }

func (p *popularity) decay(elapsed time.Duration) {
	if p.pending += elapsed; p.pending < time.Second {
		return
	}
	kept := 1 - ledger.GetSmoothingWeight(p.pending, demandHorizon)
	p.pending = 0
	p.total *= kept
	for hash, count := range p.counts {
		p.counts[hash] = count * kept
		if count < 0.3 {
			delete(p.counts, hash)
		}
	}
}
