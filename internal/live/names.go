package live

import (
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A subscription to an unknown name costs work at a parent and at both halls, and lingers. A relay that has many of them
// therefore checks new names against a list of the streams that are on air; see journal/unknown-names.md.
const (
	// Numbers of unconfirmed streams at which a relay stops subscribing to a name that its list lacks,
	// to any name while it has no list, and to any name at all.
	maxUnlistedCount    = 128
	maxUnscreenedCount  = 1024
	maxUnconfirmedCount = 8192

	// A list is requested again after nameRefreshInterval, for nameDemandTimeout after it was last needed.
	nameRefreshInterval = 400 * time.Millisecond
	nameDemandTimeout   = 3 * time.Second
	maxNameListAge      = 2 * time.Second

	// A source sends only the changes since one of its latest nameHistorySize lists.
	nameHistorySize = 32
	// Answers of more than smallNameCount hashes take at most nameRateShare of the rate that a source has reserved, or
	// minNameRate bytes per second. That is within the slack of its link.
	nameRateShare  = 0.001
	minNameRate    = 250_000
	smallNameCount = 256
	nameSize       = 4 // bytes of a hash, at most about
)

// Verdict is the result of Table.ScreenName.
type Verdict uint8

// The values of Verdict.
const (
	VerdictSubscribe Verdict = iota // ask upstream
	VerdictUnknown                  // no such stream was on air about a second ago
	VerdictOverLimit                // too many other names are unconfirmed
)

type nameLists struct {
	mutex     sync.Mutex
	table     topology.ShardTable
	shards    []nameList // by shard; an origin has one
	sentUntil time.Time  // when the budget has paid for the large answers so far
}

// nameSet is one version of a list.
type nameSet struct {
	hashes []uint32 // ascending, without repeats; never modified
	id     uint64   // a checksum of hashes, and never 0
}

func newNameSet(hashes []uint32) nameSet {
	const fnvOffset, fnvPrime = 14695981039346656037, 1099511628211
	id := uint64(fnvOffset)
	for _, hash := range hashes {
		id = (id ^ uint64(hash)) * fnvPrime
	}
	return nameSet{hashes, max(id, 1)}
}

// toggleNames returns the hashes that exactly one of a and b has.
func toggleNames(a, b []uint32) (toggled []uint32) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			toggled, a = append(toggled, a[0]), a[1:]
		case b[0] < a[0]:
			toggled, b = append(toggled, b[0]), b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
	return append(append(toggled, a...), b...)
}

type nameList struct {
	history              []nameSet // the last is the present one
	receivedAt, neededAt time.Time
	halls                [len(topology.Halls)]struct {
		nameSet
		receivedAt time.Time
	}
}

func (l *nameList) update(hashes []uint32, now time.Time) {
	l.receivedAt = now
	if count := len(l.history); count == 0 || !slices.Equal(l.history[count-1].hashes, hashes) {
		l.history = append(slices.Clone(l.history[max(count+1-nameHistorySize, 0):]), newNameSet(hashes))
	}
}

func hashName(name string) uint32 { return uint32(topology.HashString(name) >> 32) }

// ScreenName decides whether a newcomer may cause a subscription to name. It contacts no other node.
func (t *Table) ScreenName(name string) Verdict {
	count := t.unconfirmedCount.Load()
	if count < maxUnlistedCount || t.findStream(name) != nil {
		return VerdictSubscribe
	}
	t.names.mutex.Lock()
	table := t.names.table
	t.names.mutex.Unlock()
	hasList, isListed := true, false
	for _, assignment := range table.ListAssignments(name) {
		history := t.getNames(assignment.Shard)
		if history == nil {
			hasList = false
		} else if _, isListed = slices.BinarySearch(history[len(history)-1].hashes, hashName(name)); isListed {
			hasList = true
			break
		}
	}
	switch {
	case hasList && !isListed:
		return VerdictUnknown
	case count >= maxUnconfirmedCount || !hasList && count >= maxUnscreenedCount:
		return VerdictOverLimit
	}
	return VerdictSubscribe
}

// getNames returns the latest lists of shard's streams that are on air, or nil unless the last is recent.
func (t *Table) getNames(shard int) []nameSet {
	now := t.Now()
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	if t.isOrigin {
		if len(t.names.shards) == 0 {
			t.names.shards = make([]nameList, 1)
		}
		list := &t.names.shards[0]
		if now.Sub(list.receivedAt) > nameRefreshInterval/2 {
			list.update(t.hashOnAirNames(), now)
		}
		return list.history
	}
	if shard >= len(t.names.shards) {
		return nil
	}
	list := &t.names.shards[shard]
	if list.neededAt = now; now.Sub(list.receivedAt) > maxNameListAge {
		return nil
	}
	return list.history
}

// answerNames returns false if there is no recent list, or no budget for it.
func (s *Server) answerNames(request wire.NamesRequest) (answer wire.Names, isAnswered bool) {
	history := s.table.getNames(request.Shard)
	if history == nil {
		return answer, false
	}
	answer = wire.Names{Shard: request.Shard, Hashes: history[len(history)-1].hashes}
	if index := slices.IndexFunc(history, func(set nameSet) bool { return set.id == request.Base }); index >= 0 {
		answer.Hashes, answer.Base = toggleNames(history[index].hashes, answer.Hashes), request.Base
	}
	if len(answer.Hashes) <= smallNameCount {
		return answer, true
	}
	now, lists := s.table.Now(), &s.table.names
	rate := max(nameRateShare*float64(s.leasedRate.Load()), minNameRate)
	lists.mutex.Lock()
	defer lists.mutex.Unlock()
	// Subscribers ask once in nameRefreshInterval, so the budget may run that far ahead.
	backlog := max(lists.sentUntil.Sub(now), 0)
	if backlog > nameRefreshInterval {
		return answer, false
	}
	lists.sentUntil = now.Add(backlog + time.Duration(float64(nameSize*len(answer.Hashes))/rate*float64(time.Second)))
	return answer, true
}

func (t *Table) hashOnAirNames() (hashes []uint32) {
	t.mutex.Lock()
	for name, stream := range t.streams {
		if stream.isOnAir.Load() {
			hashes = append(hashes, hashName(name))
		}
	}
	t.mutex.Unlock()
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// SetShardTable makes a relay keep a list for each shard of table.
func (t *Table) SetShardTable(table topology.ShardTable) {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	t.names.table = table
	if table.Count != len(t.names.shards) {
		t.names.shards = make([]nameList, table.Count)
	}
}

// ListStaleNameShards returns the shards whose lists a relay needs from upstream now.
func (t *Table) ListStaleNameShards(now time.Time) (shards []int) {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	for shard := range t.names.shards {
		if list := &t.names.shards[shard]; now.Sub(list.neededAt) < nameDemandTimeout && now.Sub(list.receivedAt) >= nameRefreshInterval {
			shards = append(shards, shard)
		}
	}
	return shards
}

// MakeNamesRequest returns the request for the source of SetNames with the same hall.
func (t *Table) MakeNamesRequest(shard, hall int) wire.NamesRequest {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	request := wire.NamesRequest{Shard: shard}
	if shard < len(t.names.shards) {
		request.Base = t.names.shards[shard].halls[hall].id
	}
	return request
}

// SetNames records a list from the hall with index hall in topology.Halls, or with index 0 from a parent.
// The shard's list is the union of the recent ones, since one hall may lack a stream.
func (t *Table) SetNames(names wire.Names, hall int, now time.Time) {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	if names.Shard >= len(t.names.shards) {
		return
	}
	list := &t.names.shards[names.Shard]
	held, other := &list.halls[hall], &list.halls[1-hall]
	switch {
	case names.Base == 0:
		held.nameSet = newNameSet(slices.Compact(names.Hashes))
	case names.Base != held.id: // it answers an earlier request
		return
	case len(names.Hashes) > 0:
		held.nameSet = newNameSet(toggleNames(held.hashes, names.Hashes))
	}
	held.receivedAt = now
	hashes := held.hashes
	if now.Sub(other.receivedAt) <= maxNameListAge && other.id != held.id {
		hashes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(hashes, other.hashes))))
	}
	list.update(hashes, now)
}
