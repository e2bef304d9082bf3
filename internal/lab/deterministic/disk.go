package deterministic

import (
	"encoding/binary"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/origin/ingest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// logFileSeconds of all broadcasters fill a log file, so that every run flushes and merges index files.
const logFileSeconds = 8

func (d disk) clone() disk {
	if d.segments != nil {
		d.segments = d.segments.CopyAfterPowerLoss(nil)
	}
	return d
}

// makeStandIn returns what the store holds in place of a payload that was compared with the broadcaster's bytes.
// A run thus needs no memory for its media.
func makeStandIn(stream string, epoch uint32, isCorrect bool) []byte {
	verdict := "<correct>"
	if !isCorrect {
		verdict = "<mismatch>"
	}
	return binary.BigEndian.AppendUint32([]byte(verdict+stream), epoch)
}

func makePayloadKey(record *store.Record, rendition int) synthetic.Key {
	return synthetic.NewKey(topology.HashString(record.Stream), segment.Sequence(record.Sequence), uint8(rendition))
}

// replacePayloads returns record with stand-ins.
func (sim *simulation) replacePayloads(record *store.Record) *store.Record {
	replaced, s := *record, sim.scenario
	replaced.Parts = nil
	for index, part := range record.Parts {
		hasSize := index < len(s.Renditions) && len(part) == s.GetSegmentBytes(index)
		isCorrect := hasSize && makePayloadKey(record, index).Matches(part, 0)
		replaced.Parts = append(replaced.Parts, makeStandIn(record.Stream, uint32(record.Sequence>>32), isCorrect))
	}
	return &replaced
}

// restorePayloads gives a stored record the broadcaster's bytes. The read-back reports one that had other bytes.
func (sim *simulation) restorePayloads(record *store.Record) {
	for index := range record.Parts {
		record.Parts[index] = make([]byte, sim.scenario.GetSegmentBytes(index))
		makePayloadKey(record, index).Fill(record.Parts[index], 0)
	}
}

// originStore drives one process's store.Stepper. It implements ingest.Store and repair.Store.
type originStore struct {
	*store.Stepper
	origin       *originProcess
	timer        *model.Timer
	isSyncing    bool
	nextCommitAt time.Duration
}

func openStore(o *originProcess) (*originStore, error) {
	options := store.Options{FileRecords: logFileSeconds * len(o.sim.demand.Broadcasters)}
	stepper, err := store.OpenStepper(o.disk.segments, options, o.logger)
	if err != nil {
		return nil, err
	}
	s := &originStore{Stepper: stepper, origin: o}
	s.timer = o.process.NewTimer(s.advanceCommit)
	// Recovery has synced what an earlier process had only written.
	for keys, err := range s.IterateInventory() {
		if err != nil {
			return nil, err
		}
		for sequence := keys.First; sequence <= keys.Last; sequence++ {
			o.sim.invariants.recordSync(o.node, store.Key{Stream: keys.Stream, Sequence: sequence})
		}
	}
	return s, nil
}

func (s *originStore) Append(record *store.Record, done func(error)) error {
	o := s.origin
	o.process.Charge(getTransferCost(record.Size()))
	s.scheduleCommit()
	return s.Stepper.Append(o.sim.replacePayloads(record), func(err error) {
		if err == nil {
			o.sim.invariants.recordSync(o.node, record.Key())
		}
		done(err)
	})
}

func (s *originStore) AppendPlaceholder(placeholder store.Placeholder, done func(error)) error {
	s.scheduleCommit()
	return s.Stepper.AppendPlaceholder(placeholder, done)
}

func (s *originStore) scheduleCommit() {
	if !s.isSyncing {
		s.timer.Set(max(s.nextCommitAt, s.origin.sim.Now()))
	}
}

func (s *originStore) advanceCommit() {
	o := s.origin
	if s.isSyncing {
		s.FinishCommit()
		s.isSyncing = false
	} else if s.StartCommit() {
		s.isSyncing, s.nextCommitAt = true, o.sim.Now()+s.GetCommitInterval()
		s.timer.Set(o.sim.Now() + o.sim.drawSyncTime())
		return
	}
	if err := s.Err(); err != nil {
		o.sim.addError(o.getName(), err)
	} else if s.GetQueuedBytes() > 0 {
		s.timer.Set(max(s.nextCommitAt, o.sim.Now()))
	} else {
		o.eraseDeletions()
	}
}

func (s *originStore) ReadIndex(read func(ingest.Index)) {
	s.origin.process.After(s.origin.sim.drawSyncTime()/4, func() { read(s.Store) })
}

// Read returns the record with the broadcaster's bytes, which a hall hashes.
func (s *originStore) Read(listed store.Entry) (*store.Record, error) {
	record, err := s.Store.Read(listed)
	if err == nil {
		s.origin.sim.restorePayloads(record)
	}
	return record, err
}

// readRecords returns the readable records of keys, with their stand-ins.
func (s *originStore) readRecords(keys store.Range) (records []*store.Record) {
	for listed, err := range s.IterateEntries(keys) {
		if err != nil {
			s.origin.sim.addError(s.origin.getName(), err)
			break
		}
		if record, err := s.Store.Read(listed); err == nil {
			records = append(records, record)
		}
	}
	return records
}
