package hls

import (
	"hash/maphash"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

const (
	// retryTimeout after its hint, a refused player is taken to have left.
	retryTimeout = 5 * time.Second
	// earlyRetryTolerance covers a timer that fires slightly before the hint.
	earlyRetryTolerance = 100 * time.Millisecond
	maxRetryCount       = 100_000
	// redirectTimeout covers the redirects that bring a player back to its entry relay.
	redirectTimeout = 10 * time.Second
	// targetTimeout covers the longest hint and retryTimeout.
	targetTimeout = 30 * time.Second
)

// retryTable keeps the queue positions of players that cannot carry a ticket. Players with one address and User-Agent
// cannot be told apart, so they share their positions: whichever returns takes the one that has been due the longest.
type retryTable struct {
	mutex      sync.Mutex
	byIdentity map[uint64][]retry // in ascending dueAt
	count      int
	// redirectedAt has, by ID, the redirects from which no player has come back yet.
	redirectedAt   map[uint64]instant
	lastRedirectID uint64
	// requestedAt has, by the hash of identity and target, the latest joins that named another relay as their entry.
	requestedAt map[uint64]instant
}

type retry struct {
	arrivedAt, dueAt instant
	ticketID         uint64 // which admits one viewer
}

var identitySeed = maphash.MakeSeed()

func computeIdentity(x *delivery.Exchange, stream string) uint64 {
	type identity struct {
		peer                            netip.Addr
		forwardedFor, userAgent, stream string
	}
	return maphash.Comparable(identitySeed, identity{x.GetPeer(), x.GetField("X-Forwarded-For"), x.GetField("User-Agent"), stream})
}

func (t *retryTable) add(identity uint64, added retry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count >= maxRetryCount {
		return
	}
	if t.byIdentity == nil {
		t.byIdentity = map[uint64][]retry{}
	}
	retries := t.byIdentity[identity]
	index := len(retries)
	for index > 0 && retries[index-1].dueAt > added.dueAt {
		index--
	}
	t.byIdentity[identity] = slices.Insert(retries, index, added)
	t.count++
}

// take returns and removes the player's position, if one is due.
func (t *retryTable) take(identity uint64, now instant) (position retry, isDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	retries := t.byIdentity[identity]
	if len(retries) == 0 || retries[0].dueAt > now+earlyRetryTolerance {
		return retry{}, false
	}
	t.dropFirst(identity, 1)
	return retries[0], true
}

// addRedirect returns the ID of a new redirect.
func (t *retryTable) addRedirect(now instant) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.redirectedAt == nil || len(t.redirectedAt) >= maxRetryCount {
		t.redirectedAt = map[uint64]instant{}
	}
	t.lastRedirectID++
	t.redirectedAt[t.lastRedirectID] = now
	return t.lastRedirectID
}

// takeRedirect reports whether this is the first return from the redirect with id.
func (t *retryTable) takeRedirect(id uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isFound := t.redirectedAt[id]
	delete(t.redirectedAt, id)
	return isFound
}

// recordTarget reports whether the player with identity has requested target before. Each redirect changes the target.
func (t *retryTable) recordTarget(identity uint64, target string, now instant) (isRepeat bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requestedAt == nil || len(t.requestedAt) >= maxRetryCount {
		t.requestedAt = map[uint64]instant{}
	}
	key := identity ^ maphash.String(identitySeed, target)
	_, isRepeat = t.requestedAt[key]
	t.requestedAt[key] = now
	return isRepeat
}

func (t *retryTable) dropFirst(identity uint64, count int) {
	t.count -= count
	if count == len(t.byIdentity[identity]) {
		delete(t.byIdentity, identity)
	} else {
		t.byIdentity[identity] = t.byIdentity[identity][count:]
	}
}

func (t *retryTable) expire(now instant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.redirectedAt, func(_ uint64, at instant) bool { return now-at > redirectTimeout })
	maps.DeleteFunc(t.requestedAt, func(_ uint64, at instant) bool { return now-at > targetTimeout })
	for identity, retries := range t.byIdentity {
		count := 0
		for count < len(retries) && now-retries[count].dueAt > retryTimeout {
			count++
		}
		t.dropFirst(identity, count)
	}
}
