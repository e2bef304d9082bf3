package deterministic

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/ingest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// storedRecord is a store.Record without its Parts, which are compared with the broadcaster's bytes once. It is immutable.
type storedRecord struct {
	store.Record
	key       store.Key
	size      int
	partCount int
	isCorrect bool
}

// restoreParts returns the record with the broadcaster's bytes. The read-back reports one that had other bytes.
func (r *storedRecord) restoreParts(s *scenario.Scenario) *store.Record {
	record, sequence := r.Record, segment.Sequence(r.Sequence)
	for index := range r.partCount {
		record.Parts = append(record.Parts, make([]byte, s.GetSegmentBytes(index)))
		synthetic.NewKey(topology.HashString(record.Stream), sequence, uint8(index)).Fill(record.Parts[index], 0)
	}
	return &record
}

// segmentStore is the durable content of an origin's disk. It implements ingest.Index.
type segmentStore struct {
	byStream map[store.StreamID][]*storedRecord // by ascending sequence
	// log is in the order of writing, with the time at which each record became durable.
	log       []*storedRecord
	durableAt []time.Duration
}

func newSegmentStore() *segmentStore {
	return &segmentStore{byStream: map[store.StreamID][]*storedRecord{}}
}

func (d disk) clone() disk {
	if s := d.segments; s != nil {
		d.segments = &segmentStore{byStream: maps.Clone(s.byStream), log: slices.Clone(s.log), durableAt: slices.Clone(s.durableAt)}
		for stream, records := range s.byStream {
			d.segments.byStream[stream] = slices.Clone(records)
		}
	}
	return d
}

// listRecords returns a slice of the store, which the caller must not modify.
func (s *segmentStore) listRecords(keys store.Range) []*storedRecord {
	records := s.byStream[keys.Stream]
	records = records[sort.Search(len(records), func(index int) bool { return records[index].Sequence >= keys.First }):]
	return records[:sort.Search(len(records), func(index int) bool { return records[index].Sequence > keys.Last })]
}

// add returns store.ErrConflict if the key has other content.
func (s *segmentStore) add(record *storedRecord, now time.Duration) error {
	records := s.byStream[record.key.Stream]
	index, isFound := slices.BinarySearchFunc(records, record.Sequence, func(r *storedRecord, sequence uint64) int { return cmp.Compare(r.Sequence, sequence) })
	switch {
	case !isFound:
		s.byStream[record.key.Stream], s.log, s.durableAt = slices.Insert(records, index, record), append(s.log, record), append(s.durableAt, now)
	case records[index].Digest != record.Digest || !bytes.Equal(records[index].Header, record.Header):
		return store.ErrConflict
	}
	return nil
}

func (s *segmentStore) List(keys store.Range, limit int) (entries []store.Entry, err error) {
	records := s.listRecords(keys)
	for _, record := range records[:min(len(records), limit)] {
		entries = append(entries, store.Entry{Key: record.key, Digest: record.Digest, Size: record.size})
	}
	return entries, nil
}

func (s *segmentStore) FindFloor(limit store.Key) (sequence uint64, isFound bool, err error) {
	if records := s.listRecords(store.Range{Stream: limit.Stream, Last: limit.Sequence}); len(records) > 0 {
		return records[len(records)-1].Sequence, true, nil
	}
	return 0, false, nil
}

// diskWriter commits one process's appends in groups, one sync at a time. It implements ingest.Store.
type diskWriter struct {
	origin *originProcess
	// syncing has been written, and is in the page cache. queued is only in the process.
	syncing, queued []pendingAppend
}

type pendingAppend struct {
	record *storedRecord
	done   func(error)
}

func newDiskWriter(o *originProcess) *diskWriter { return &diskWriter{origin: o} }

func (w *diskWriter) Append(record *store.Record, done func(error)) error {
	s, sequence := w.origin.sim.scenario, segment.Sequence(record.Sequence)
	stored := &storedRecord{Record: *record, key: record.Key(), size: record.Size(), partCount: len(record.Parts), isCorrect: len(record.Parts) <= len(s.Renditions)}
	if sequence.Index() <= history.MaxSegmentIndex {
		for index, part := range record.Parts {
			key := synthetic.NewKey(topology.HashString(record.Stream), sequence, uint8(index))
			stored.isCorrect = stored.isCorrect && len(part) == s.GetSegmentBytes(index) && key.Matches(part, 0)
		}
	}
	stored.Parts = nil
	w.appendStored(stored, done)
	return nil
}

func (w *diskWriter) appendStored(record *storedRecord, done func(error)) {
	w.origin.process.Charge(getTransferCost(record.size))
	w.queued = append(w.queued, pendingAppend{record, done})
	if w.syncing == nil {
		w.startSync()
	}
}

func (w *diskWriter) startSync() {
	o := w.origin
	w.syncing, w.queued = w.queued, nil
	o.process.After(o.sim.drawSyncTime(), func() {
		for _, pending := range w.syncing {
			err := o.disk.segments.add(pending.record, o.sim.Now())
			o.sim.invariants.recordSync(o.node, pending.record.key)
			pending.done(err)
		}
		w.syncing = nil
		if len(w.queued) > 0 {
			w.startSync()
		}
	})
}

// interrupt leaves on the disk what survives the process: all that was written, or after a power loss a random prefix of it.
func (w *diskWriter) interrupt(isPowerLoss bool) {
	o, written := w.origin, w.syncing
	if isPowerLoss {
		written = written[:o.sim.Random.IntN(len(written)+1)]
	}
	for _, pending := range written {
		if o.disk.segments.add(pending.record, o.sim.Now()) == nil {
			o.sim.invariants.recordSync(o.node, pending.record.key)
		}
	}
}

func (w *diskWriter) ReadIndex(read func(ingest.Index)) {
	o := w.origin
	o.process.After(o.sim.drawSyncTime()/4, func() { read(o.disk.segments) })
}
