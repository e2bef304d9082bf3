package store

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// This file has what an archive needs to copy whole log files, and to have them freed afterwards.

// minArchivedFreeShare of the disk is kept free by deleting archived log files before Options.RetainFor has passed.
const minArchivedFreeShare = 0.15

// SealedFile describes a log file that takes no more records.
type SealedFile struct {
	Number     uint32
	ModifiedAt time.Time
	// IsUnverified is true while the peer hall's copies may still replace its records.
	IsUnverified bool
}

// ListSealedFiles returns those above the number after, oldest first.
func (s *Store) ListSealedFiles(after uint32) (sealed []SealedFile, err error) {
	runs, flushedCount, err := s.acquireFlushedRuns()
	defer releaseRuns(runs)
	if flushedCount == 0 {
		return nil, err
	}
	for _, file := range s.files.list() {
		if after < file.number && file.number <= runs[flushedCount-1].lastFile {
			sealed = append(sealed, SealedFile{file.number, file.modifiedAt, s.isFileUnverified(file.number)})
		}
	}
	return sealed, nil
}

// ListFileRanges returns a range for each epoch that has a retained entry in the log files first to last, in the order
// of keys. A range covers those entries, and may cover others.
func (s *Store) ListFileRanges(first, last uint32, pace func() error) ([]Range, error) {
	byFile, err := s.listFileEntries(max(first, s.files.getRetentionFloor()), last, pace)
	byBroadcast := map[Key]Range{}
	for _, entries := range byFile {
		for _, indexed := range entries {
			keys, isFound := byBroadcast[indexed.key.getBroadcast()]
			if !isFound {
				keys = indexed.key.Range()
			}
			keys.First = min(keys.First, indexed.key.Sequence)
			keys.Last = max(keys.Last, indexed.key.Sequence)
			byBroadcast[indexed.key.getBroadcast()] = keys
		}
	}
	return slices.SortedFunc(maps.Values(byBroadcast), func(a, b Range) int {
		return compareKeys(Key{a.Stream, a.First}, Key{b.Stream, b.First})
	}), err
}

// GetFile returns the number of the entry's log file.
func (e *Entry) GetFile() uint32 { return e.indexed.file }

// GetChecksum returns the CRC-32C of the encoded record.
func (e *Entry) GetChecksum() uint32 { return e.indexed.checksum }

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// RequestRetention applies retention without waiting for its interval.
func (s *Store) RequestRetention() { alarm.Signal(s.flushSignal) }

// limitToArchived returns the leading files that are archived, and the options by which they expire.
func (s *Store) limitToArchived(files []logFile) ([]logFile, Options) {
	options := s.options
	if options.GetLastArchivedFile == nil {
		return files, options
	}
	lastArchived := options.GetLastArchivedFile()
	freeBytes, totalBytes, err := s.fileSystem.GetSpace()
	if shortage := int64(minArchivedFreeShare*float64(totalBytes)) - freeBytes; err == nil && shortage > 0 {
		options.RetainBytes = max(s.files.getTotalBytes()-shortage, 1)
	}
	return slices.DeleteFunc(files, func(file logFile) bool { return file.number > lastArchived }), options
}
