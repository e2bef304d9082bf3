package store

import (
	"log/slog"
	"time"
)

// Stepper is a Store without goroutines, for a simulator that decides when each commit starts and ends.
// It is not safe for concurrent use.
type Stepper struct {
	*Store
	memory     []byte
	batcher    *batcher
	writer     logWriter
	deferred   []appendRequest // taken from the queue, for the next batch
	writeError error
}

// OpenStepper is Open without the goroutines.
func OpenStepper(fileSystem FileSystem, options Options, logger *slog.Logger) (*Stepper, error) {
	s, nextFileNumber, err := recoverStore(fileSystem, options, logger)
	if err != nil {
		return nil, err
	}
	memory, err := allocateAligned(2 * batchBytes)
	if err != nil {
		return nil, err
	}
	writer := logWriter{store: s, nextNumber: nextFileNumber}
	stepper := &Stepper{Store: s, memory: memory, batcher: newBatcher(s, memory), writer: writer}
	s.startRead = func(read func()) { read() }
	s.commitQueue = func() {
		for stepper.StartCommit() {
			stepper.writer.finishBatch(stepper.batcher.writing, stepper.writeError)
		}
	}
	return stepper, nil
}

// GetCommitInterval returns Options.CommitInterval.
func (s *Stepper) GetCommitInterval() time.Duration { return s.options.CommitInterval }

// StartCommit writes the queued records without a sync. If it reports true, FinishCommit must precede the next call.
func (s *Stepper) StartCommit() bool {
	for len(s.queue) > 0 {
		s.deferred = append(s.deferred, <-s.queue)
	}
	for len(s.deferred) > 0 && s.batcher.filling.canHold(s.deferred[0]) {
		s.batcher.takeRequest(s.deferred[0])
		s.deferred = s.deferred[1:]
	}
	if s.batcher.filling.length == 0 {
		return false
	}
	s.batcher.swapBatches()
	s.writeError = s.writer.writeBatch(s.batcher.writing)
	return true
}

// FinishCommit syncs, completes the appends, and then maintains the index.
func (s *Stepper) FinishCommit() {
	s.writer.finishBatch(s.batcher.writing, s.writeError)
	if s.index.getOldestSealed() != nil {
		s.flushAndExpire()
		s.compactIndex()
	}
}

// Close drops the appends that are not complete, as the end of a process does.
func (s *Stepper) Close() {
	if s.memory != nil {
		freeAligned(s.memory)
		s.memory = nil
		s.index.close()
	}
}
