package repair

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// A request is paced at one rate throughout, and new changes wait for it to end, so it must be short.
const (
	fetchDuration   = 250 * time.Millisecond
	maxFetchRecords = 48
)

// getFetchRecordCount returns how many records of recordSize take fetchDuration at rate. A
// recordSize of 0 means unknown.
func getFetchRecordCount(rate float64, recordSize int) int {
	if recordSize == 0 {
		return 1
	}
	return int(min(max(rate*fetchDuration.Seconds()/float64(recordSize), 1), maxFetchRecords))
}

// session is the repair over one connection.
type session struct {
	*Repairer
	conn       *link.Conn
	peer       *history.Client
	isCompared atomic.Bool
	hasBacklog atomic.Bool // changes are being copied
}

// getRate returns the bytes per second that live work leaves of the link, the CPU and the disk.
func (s *session) getRate() float64 {
	now := time.Now()
	return min(s.Budget.GetSpareRate(now), s.Pacer.GetRate(now, history.ClassRepair))
}

func (s *session) compareInventory(ctx context.Context) error {
	startedAt, countBefore := time.Now(), s.GetRepairedCount()
	for {
		ranges, err := s.peer.GetInventory(ctx)
		if err != nil {
			return err
		}
		if len(ranges) == 0 {
			break
		}
		if err := s.copyMissing(ctx, ranges, func() {}); err != nil {
			return err
		}
	}
	s.isCompared.Store(true)
	s.hasCaughtUp.Store(true)
	s.Logger.Info("caught up with the peer hall", "peer", s.conn.PeerID, "records", s.GetRepairedCount()-countBefore, "duration", time.Since(startedAt))
	return nil
}

func (s *session) followChanges(ctx context.Context) error {
	for !s.Damage.overflowed.Load() {
		if err := s.FollowPeer(ctx, s.peer); err != nil {
			return err
		}
		ranges, err := s.peer.GetChanges(ctx)
		if err != nil {
			return err
		}
		isLastPage := len(ranges) < history.MaxRangeCount
		for range len(s.Damage.keys) {
			s.hasBacklog.Store(true)
			ranges = append(ranges, (<-s.Damage.keys).Range())
		}
		if err := s.copyMissing(ctx, ranges, func() { s.hasBacklog.Store(true) }); err != nil {
			return err
		}
		if isLastPage {
			s.hasBacklog.Store(false)
			if err := sleepContext(ctx, pollInterval); err != nil {
				return err
			}
		}
	}
	return errors.New("more records are damaged than the queue holds")
}

// copyMissing returns once the records of ranges that this hall lacked and the peer could read are durable.
func (s *session) copyMissing(ctx context.Context, ranges []store.Range, onMissing func()) error {
	appends := appendGroup{Repairer: s.Repairer}
	var request []store.Range
	recordCount, recordLimit, largestSize := 0, 1, 0
	fetch := func() error {
		if recordCount == 0 {
			return nil
		}
		onMissing()
		err := s.peer.FetchRecords(ctx, request, s.getRate(), func(record *store.Record) error {
			s.Pacer.Charge(time.Now(), history.ClassRepair, record.Size())
			largestSize = max(largestSize, record.Size())
			return appends.add(ctx, record)
		})
		request, recordCount = request[:0], 0
		// Requests grow gradually, since the first records may be metadata and so understate the size.
		recordLimit = min(2*recordLimit, getFetchRecordCount(s.getRate(), largestSize))
		largestSize = largestSize * 7 / 8
		return err
	}
	for _, keys := range ranges {
		err := visitMissing(s.Store, keys, func(key store.Key) error {
			request = store.AppendToRanges(request, key)
			if recordCount++; recordCount < recordLimit {
				return nil
			}
			return fetch()
		})
		if err != nil {
			return err
		}
	}
	if err := fetch(); err != nil {
		return err
	}
	return appends.wait()
}

// visitMissing calls visit for each key of keys that local has never stored or has found damaged.
// An expired record is not missing: copying it again would undo retention.
func visitMissing(local *store.Store, keys store.Range, visit func(store.Key) error) error {
	var visitedCount uint64
	visitUpTo := func(count uint64) error {
		for ; visitedCount < count; visitedCount++ {
			key := store.Key{Stream: keys.Stream, Sequence: keys.First + visitedCount}
			if local.IsDeleted(key) {
				continue
			}
			if err := visit(key); err != nil {
				return err
			}
		}
		return nil
	}
	for listed, err := range local.IterateEntries(keys) {
		if err != nil {
			return err
		}
		if listed.State == store.Damaged {
			continue
		}
		if err := visitUpTo(listed.Key.Sequence - keys.First); err != nil {
			return err
		}
		visitedCount++
	}
	return visitUpTo(keys.Last - keys.First + 1)
}

// appendGroup pipelines appends and keeps their first error.
type appendGroup struct {
	*Repairer
	pending sync.WaitGroup
	failure atomic.Pointer[error]
}

func (g *appendGroup) add(ctx context.Context, record *store.Record) error {
	// The floor bounds the number of small records, which share the store's queue with live ingest.
	weight := int64(min(max(record.Size(), 8<<10), maxUnsyncedBytes))
	if err := g.unsyncedBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	g.pending.Add(1)
	complete := func(err error) {
		defer g.pending.Done()
		g.unsyncedBytes.Release(weight)
		switch {
		case err == nil:
			g.repairedCount.Add(1)
			g.OnRepaired(record)
		case errors.Is(err, store.ErrExpired): // deleted since it was requested
		case errors.Is(err, store.ErrConflict):
			// A broadcaster sent the halls different bytes. Neither copy was acknowledged.
			g.Logger.Warn("the halls differ", "stream", record.Stream, "sequence", record.Sequence)
		default:
			g.failure.CompareAndSwap(nil, &err)
		}
	}
	if err := g.Store.Append(record, complete); err != nil {
		complete(err)
	}
	return g.getError()
}

func (g *appendGroup) wait() error {
	g.pending.Wait()
	return g.getError()
}

func (g *appendGroup) getError() error {
	if failure := g.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
