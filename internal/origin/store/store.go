// Package store is an origin's durable storage: one append-only, checksummed log shared by all
// streams, with group commit, and an on-disk index derived from it.
//
// A record is immutable and is written once. Append reports success only after fdatasync, and
// every read method sees durable records only. The log is the only source of truth: a missing or
// damaged index file is rebuilt from it. Memory use and the time that Open takes are bounded by
// the size of one log file, not by the stored history. docs/internals/storage.md describes the formats.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// Errors that a caller acts on.
var (
	// ErrConflict means that the key already names different bytes.
	ErrConflict = errors.New("different bytes are stored under the same key")
	// ErrFull means that the disk has no free space. Appends succeed again once it has.
	ErrFull = errors.New("disk is full")
	// ErrBusy means that the write queue is at its limit: the disk is slower than the ingest.
	ErrBusy = errors.New("write queue is full")
	// ErrClosed means that the store was closed or has failed.
	ErrClosed = errors.New("store is closed")
	// ErrDamaged means that a record is indexed but unreadable. It can be appended again.
	ErrDamaged = errors.New("record is damaged")
	// ErrExpired means that retention or an operator deleted the record.
	ErrExpired = errors.New("record was deleted")
)

// Options configures a Store. The zero value is the production default and deletes nothing.
type Options struct {
	// RetainFor deletes log files last written longer ago than this. Zero disables the limit.
	RetainFor time.Duration
	// RetainBytes deletes the oldest log files while the log is larger. Zero disables the limit.
	RetainBytes int64
	// ReserveBytes is the free space below which segments are refused with ErrFull; IsSpaceLow
	// reports true below twice as much. The default is 2% of the disk, at most 2 GiB.
	ReserveBytes int64
	// FileBytes and FileRecords seal a log file when either is reached. They bound the log that
	// Open scans. The defaults are 256 MiB and 32,768.
	FileBytes   int64
	FileRecords int
	// FileTime, unless 0, also seals a log file that long after its first record.
	FileTime time.Duration
	// CommitInterval is the period in which at most one small commit starts. It bounds the
	// fdatasync rate and the block padding. The default is 60 ms.
	CommitInterval time.Duration
	// QueueBytes bounds the records that wait to be written. It is at least 512 MiB.
	QueueBytes int64
	// GetClockLead, if set, returns how far the local wall clock is ahead. That time does not count towards RetainFor,
	// and retention waits until it is known. It must not block.
	GetClockLead func(now time.Time) (lead time.Duration, isKnown bool)
	// KnowsOrders, if set, reports whether Store.SetOrders is up to date since the start. Retention waits for that.
	KnowsOrders func() bool
	// GetLastArchivedFile, if set, returns the number of the last log file that retention may delete. Such files are
	// also deleted when the disk needs their space. It must not block.
	GetLastArchivedFile func() uint32
	// ReplacesRecords makes Append replace other bytes under its key, where it would fail with ErrConflict.
	ReplacesRecords bool
	// OnDamage is called when a read finds a damaged record. It must not block.
	OnDamage func(Key)
	// OnFileLoss is called when a log file turns out to be deleted or truncated. It must not block.
	OnFileLoss func()
	// OnChange is called when a lost placeholder, or a record that retention has copied, is durable. It must not block.
	OnChange func(Key)
}

// Store is safe for concurrent use.
type Store struct {
	retentionMutex sync.Mutex // orders SetOrders and the deletion of log files

	fileSystem FileSystem
	options    Options
	logger     *slog.Logger
	files      *logFiles
	index      *index
	space      spaceMonitor

	queueMutex  sync.RWMutex // held for writing to close queue
	queueClosed bool
	queue       chan appendRequest
	queuedBytes atomic.Int64  // accepted by Append and not yet completed
	writeTime   atomic.Int64  // see Activity
	batchCount  atomic.Uint64 // of completed commits

	identities, orphanFiles, unverifiedFrom, scrubCursor *markerSet
	verificationMutex                                    sync.Mutex // orders changes of unverifiedFrom and isVerified
	isVerified                                           atomic.Bool
	unverifiedSince                                      atomic.Uint64 // see Record
	clientWrites                                         *clientWrites

	// Owned by Erase.
	erased     *deletionSet // nil until it has succeeded
	sweptFiles map[uint32]sweptFile

	// uncopiedMetadata, which retention owns, did not fit on the disk before its log file was deleted.
	uncopiedMetadata []*Record

	// A Stepper replaces these. startRead calls read where it may wait for the disk, and commitQueue starts the commits
	// of the queued appends.
	startRead   func(read func())
	commitQueue func()

	backlogSignal chan struct{} // the queue should not wait for the end of Options.CommitInterval
	flushSignal   chan struct{}
	mergeSignal   chan struct{}
	stopping      chan struct{}
	writers       sync.WaitGroup // the batcher and the log writer
	maintainers   sync.WaitGroup // the index flusher, the merger and the file checker
	closeOnce     sync.Once

	failOnce sync.Once
	failed   chan struct{}
	failure  error // written before failed is closed
}

// Open recovers the store in fileSystem, which may be empty, and starts its goroutines.
func Open(fileSystem FileSystem, options Options, logger *slog.Logger) (*Store, error) {
	s, nextFileNumber, err := recoverStore(fileSystem, options, logger)
	if err != nil {
		return nil, err
	}
	if err := s.startWriters(nextFileNumber); err != nil {
		s.index.close()
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.maintainers.Go(s.runFlusher)
	s.maintainers.Go(s.runMerger)
	s.maintainers.Go(s.runFileChecker)
	alarm.Signal(s.flushSignal)
	return s, nil
}

// recoverStore also returns the number of the next log file.
func recoverStore(fileSystem FileSystem, options Options, logger *slog.Logger) (*Store, uint32, error) {
	options.FileBytes = min(cmp.Or(options.FileBytes, 256<<20), 1<<30)
	options.QueueBytes = max(options.QueueBytes, 512<<20)
	options.FileRecords = cmp.Or(options.FileRecords, 32768)
	options.CommitInterval = cmp.Or(options.CommitInterval, 60*time.Millisecond)
	s := &Store{
		fileSystem:     fileSystem,
		options:        options,
		logger:         logger,
		files:          newLogFiles(),
		index:          &index{},
		space:          spaceMonitor{fileSystem: fileSystem, reserveBytes: options.ReserveBytes, logger: logger},
		queue:          make(chan appendRequest, maxQueuedRecords),
		backlogSignal:  make(chan struct{}, 1),
		flushSignal:    make(chan struct{}, 1),
		mergeSignal:    make(chan struct{}, 1),
		stopping:       make(chan struct{}),
		failed:         make(chan struct{}),
		identities:     newMarkerSet(fileSystem, identityNameFormat),
		orphanFiles:    newMarkerSet(fileSystem, orphanNameFormat),
		unverifiedFrom: newMarkerSet(fileSystem, unverifiedNameFormat),
		scrubCursor:    newMarkerSet(fileSystem, scrubNameFormat),
		clientWrites:   newClientWrites(fileSystem),
		sweptFiles:     map[uint32]sweptFile{},
	}
	readSlots := make(chan struct{}, maxRepeatReadCount)
	s.commitQueue = func() { alarm.Signal(s.backlogSignal) }
	s.startRead = func(read func()) {
		s.writers.Go(func() {
			readSlots <- struct{}{}
			defer func() { <-readSlots }()
			read()
		})
	}
	nextFileNumber, err := s.recoverState()
	if err != nil {
		s.index.close()
		return nil, 0, fmt.Errorf("open store: %w", err)
	}
	return s, nextFileNumber, nil
}

// Close completes the queued appends and stops the store. It returns the failure, if any.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.queueMutex.Lock()
		s.queueClosed = true
		close(s.queue)
		s.queueMutex.Unlock()
		s.writers.Wait()
		close(s.stopping)
		s.maintainers.Wait()
		s.verificationMutex.Lock()
		s.clientWrites.closeFile()
		s.verificationMutex.Unlock()
		s.index.close()
	})
	return s.Err()
}

// Failed is closed after an unrecoverable error, such as a failed fdatasync. The store then
// confirms no further append, and the process must exit: a retried sync can report success for
// data that the kernel has dropped.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns the unrecoverable error, or nil.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

// IsSpaceLow reports whether the disk is nearly full, so that new broadcasts should be refused.
func (s *Store) IsSpaceLow() bool {
	return s.space.getLevel() != spaceAvailable || s.space.hasFailedWrite.Load()
}

// IsSpaceExhausted reports whether segments are refused with ErrFull.
func (s *Store) IsSpaceExhausted() bool {
	return s.space.getLevel() == spaceExhausted || s.space.hasFailedWrite.Load()
}

// GetFreeBytes returns the free space of the disk.
func (s *Store) GetFreeBytes() int64 { return s.space.getFreeBytes() }

// GetQueuedBytes returns the size of the appends that are not yet complete.
func (s *Store) GetQueuedBytes() int64 { return s.queuedBytes.Load() }

// Activity shows how near a store is to its disk's limits.
type Activity struct {
	WriteTime  time.Duration // total time in writes to the log of at least minTimedWriteSize, without syncs
	QueueShare float64       // of the write queue's limit, in bytes or records, that is in use
	IsSpaceLow bool
}

// GetActivity returns the current values.
func (s *Store) GetActivity() Activity {
	return Activity{
		WriteTime:  time.Duration(s.writeTime.Load()),
		QueueShare: max(float64(s.queuedBytes.Load())/float64(s.options.QueueBytes), float64(len(s.queue))/maxQueuedRecords), IsSpaceLow: s.IsSpaceLow(),
	}
}

// GetLogBytes returns the total size of the log files.
func (s *Store) GetLogBytes() int64 { return s.files.getTotalBytes() }

func (s *Store) announceChange(key Key) {
	if s.options.OnChange != nil {
		s.options.OnChange(key)
	}
}

func (s *Store) fail(err error) {
	s.failOnce.Do(func() {
		s.logger.Error("store failed", "error", err)
		s.failure = err
		close(s.failed)
	})
}
