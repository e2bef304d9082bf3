package replay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// newcomerShare of the limit is open to players that have yet to start. The rest fills their buffers, and takes
	// players that have changed their connection or rendition.
	newcomerShare = 0.8
	// playlistCredit is how long a playlist reserves for its player's first segment.
	playlistCredit = 3 * time.Second
	// A connection with over maxCredit of media ahead of real time counts as several players, as a CDN's does.
	maxCredit = 30 * time.Second
	// rateWeight is that of one segment in its player's rate.
	rateWeight = 1.0 / 8
	// A response is refused if it would wait for over maxTurnDelay. Unused time counts for up to maxBurstTime: a busy
	// link is free for replay only between its passes of live segments.
	maxTurnDelay = 2 * time.Second
	maxBurstTime = time.Second
	// initialResponseSize is about a segment of 2 Mbit/s.
	initialResponseSize = 256 << 10
	// Players are removed once they have exceeded the limit for evictionDelay. Their buffers bridge a shorter time.
	evictionDelay = time.Second
)

// Ledger limits all responses together. admission.Controller implements it.
type Ledger interface {
	RecordReplay(wireSize int)
	RecordHallRead(wireSize int)
	GetReplayLimit(responseSize float64) float64
	GetChildReplayRate() float64
}

var errNoCapacity = errors.New("this relay's capacity for replay is in use")

// player is the requests of one connection with one token. Its URLs name no session, so that caches can share them.
type player struct {
	token      string
	isAdmitted atomic.Bool

	// Guarded by playerTable.mutex.
	rate   float64       // wire bytes per second of its media
	credit time.Duration // the media that it has been sent, less the time since
}

// getDemand returns the rate at which p downloads.
func (p *player) getDemand() float64 { return p.rate * max(p.credit.Seconds()/maxCredit.Seconds(), 1) }

// playerTable admits players to what live traffic leaves of the relay, and paces their responses to that. An overload
// falls on newcomers, and then on the players that were admitted last.
type playerTable struct {
	ledger Ledger

	mutex     sync.Mutex
	players   []*player // in the order of admission
	demand    float64   // of players
	limit     float64
	busyUntil time.Time

	isTicking bool
	// of the latest tick, and of the latest at which the players' rates were within the limit
	tickedAt, fittedAt time.Time
}

// lock starts the ticks of a table that was idle.
func (t *playerTable) lock() (now time.Time) {
	t.mutex.Lock()
	now = time.Now()
	if !t.isTicking {
		t.isTicking, t.tickedAt, t.fittedAt = true, now, now
		t.limit = t.ledger.GetReplayLimit(initialResponseSize)
		time.AfterFunc(ledger.TickInterval, t.runTick)
	}
	return now
}

func (t *playerTable) runTick() {
	now := t.lock()
	defer t.mutex.Unlock()
	elapsed, totalRate := now.Sub(t.tickedAt), 0.0
	t.tickedAt = now
	t.removePlayers(func(p *player) bool {
		if p.credit -= time.Duration(float64(elapsed) * p.getDemand() / p.rate); p.credit > 0 {
			totalRate += p.rate
		}
		return p.credit <= 0
	})
	if t.isTicking = len(t.players) > 0; !t.isTicking {
		return
	}
	time.AfterFunc(ledger.TickInterval, t.runTick)
	if t.limit = t.ledger.GetReplayLimit(totalRate / float64(len(t.players))); totalRate <= t.limit {
		t.fittedAt = now
	} else if now.Sub(t.fittedAt) >= evictionDelay {
		keptRate, first := 0.0, t.players[0]
		t.removePlayers(func(p *player) bool {
			keptRate += p.rate
			return p != first && keptRate > t.limit
		})
	}
}

// removePlayers calls isRemoved once for each player, in order.
func (t *playerTable) removePlayers(isRemoved func(*player) bool) {
	t.demand = 0
	t.players = slices.DeleteFunc(t.players, func(p *player) bool {
		if !isRemoved(p) {
			t.demand += p.getDemand()
			return false
		}
		p.credit = 0
		p.isAdmitted.Store(false)
		return true
	})
}

// admitLocked takes a first player at any rate, which then gets what there is.
func (t *playerTable) admitLocked(p *player, rate, share float64) error {
	if p.isAdmitted.Load() {
		return nil
	}
	if t.limit < minRate || len(t.players) > 0 && t.demand+rate > share*t.limit {
		return errNoCapacity
	}
	p.rate = max(rate, minRate)
	p.isAdmitted.Store(true)
	t.players, t.demand = append(t.players, p), t.demand+p.rate
	return nil
}

// admitPlaylist admits the player of a playlist of rate.
func (t *playerTable) admitPlaylist(p *player, rate, share float64) error {
	t.lock()
	defer t.mutex.Unlock()
	err := t.admitLocked(p, rate, share)
	if err == nil {
		p.credit = max(p.credit, playlistCredit)
	}
	return err
}

// checkCapacity refuses early, before a segment is read, a player that cannot be admitted at any rate.
func (t *playerTable) checkCapacity(p *player) error {
	if p.isAdmitted.Load() {
		return nil
	}
	t.lock()
	defer t.mutex.Unlock()
	if t.demand >= t.limit {
		return errNoCapacity
	}
	return nil
}

// admitSegment admits the player of a segment of wireSize and duration, and extends its admission by duration.
func (t *playerTable) admitSegment(p *player, wireSize int, duration time.Duration) error {
	t.lock()
	defer t.mutex.Unlock()
	rate := float64(wireSize) / max(duration, time.Second).Seconds()
	err := t.admitLocked(p, rate, 1)
	if err == nil {
		p.rate = max(p.rate+rateWeight*(rate-p.rate), minRate)
		p.credit += duration
	}
	return err
}

// awaitTurn returns when a response of wireSize may be sent. It fails at once if that is over maxDelay from now.
func (t *playerTable) awaitTurn(ctx context.Context, wireSize int, maxDelay time.Duration) error {
	now := t.lock()
	delay := t.busyUntil.Sub(now)
	isRefused := t.limit < minRate || delay > maxDelay
	if !isRefused {
		t.chargeLocked(now, wireSize)
	}
	t.mutex.Unlock()
	if isRefused {
		return errNoCapacity
	} else if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.ledger.RecordReplay(wireSize)
	return nil
}

// chargeDownload counts wireSize bytes that have been paced otherwise.
func (t *playerTable) chargeDownload(wireSize int) {
	t.chargeLocked(t.lock(), wireSize)
	t.mutex.Unlock()
	t.ledger.RecordReplay(wireSize)
}

// chargeLocked charges at most maxTurnDelay at once, so that a moment with a low limit does not outlast itself.
func (t *playerTable) chargeLocked(now time.Time, wireSize int) {
	cost := time.Duration(float64(wireSize) / max(t.limit, minRate) * float64(time.Second))
	backlog := min(max(t.busyUntil.Sub(now), -maxBurstTime), maxTurnDelay)
	t.busyUntil = now.Add(backlog + min(cost, maxTurnDelay))
}

// countPlayers returns the number of admitted players.
func (t *playerTable) countPlayers() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.players)
}
