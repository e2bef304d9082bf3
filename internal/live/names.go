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
	mutex  sync.Mutex
	table  topology.ShardTable
	shards []nameList // by shard; an origin has one
}

type nameList struct {
	hashes               []uint32 // ascending; never modified
	receivedAt, neededAt time.Time
	halls                [len(topology.Halls)]struct {
		hashes     []uint32
		receivedAt time.Time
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
		hashes, isRecent := t.getNames(assignment.Shard)
		_, isFound := slices.BinarySearch(hashes, hashName(name))
		if hasList, isListed = hasList && isRecent, isFound && isRecent; isListed {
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

// getNames returns the hashes of shard's streams that are on air, if a recent list exists.
func (t *Table) getNames(shard int) (hashes []uint32, hasList bool) {
	now := t.Now()
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	if t.isOrigin {
		if len(t.names.shards) == 0 || now.Sub(t.names.shards[0].receivedAt) > nameRefreshInterval/2 {
			t.names.shards = []nameList{{hashes: t.hashOnAirNames(), receivedAt: now}}
		}
		return t.names.shards[0].hashes, true
	}
	if shard >= len(t.names.shards) {
		return nil, false
	}
	list := &t.names.shards[shard]
	list.neededAt = now
	return list.hashes, now.Sub(list.receivedAt) <= maxNameListAge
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
	return hashes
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

// SetNames records a list from the hall with index hall in topology.Halls, or with index 0 from a parent.
// The shard's list is the union of the recent ones, since one hall may lack a stream.
func (t *Table) SetNames(names wire.Names, hall int, now time.Time) {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	if names.Shard >= len(t.names.shards) {
		return
	}
	list := &t.names.shards[names.Shard]
	list.halls[hall].hashes, list.halls[hall].receivedAt = names.Hashes, now
	list.hashes, list.receivedAt = names.Hashes, now
	if other := list.halls[1-hall]; now.Sub(other.receivedAt) <= maxNameListAge && !slices.Equal(other.hashes, names.Hashes) {
		list.hashes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(names.Hashes, other.hashes))))
	}
}
