package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"
)

// erasureMarkSize bytes start every record: its sequence, which is never 0. They are zeroed after the rest of the file's
// deleted records is durably zero, so they record the progress of an erasure, also in a copy of the disk.
const erasureMarkSize = 8

// Deletions has the highest deleted epoch of each stream. Metadata records are kept, because they fence epochs.
type Deletions map[StreamID]uint32

func (d Deletions) contains(key Key) bool {
	epoch, found := d[key.Stream]
	return found && !key.isMetadata() && key.getEpoch() <= epoch
}

// SetDeletions makes the segments of deletions Expired at once, and Append refuse them. The store does not persist
// deletions. The caller must not modify it afterwards.
func (s *Store) SetDeletions(deletions Deletions) { s.files.deletions.Store(&deletions) }

// IsDeleted reports whether key is part of the latest SetDeletions.
func (s *Store) IsDeleted(key Key) bool { return s.files.getDeletions().contains(key) }

// Erase zeroes every copy of the deleted segments in the log, and frees their blocks if the file system can. It calls
// pace before each access to the disk. Calls must not overlap, and must return before Close.
func (s *Store) Erase(ctx context.Context, pace func() error) error {
	deletions := s.files.getDeletions()
	if len(deletions) == 0 {
		return nil
	}
	// Two batches may hold records that were accepted before SetDeletions.
	for first := s.batchCount.Load(); s.queuedBytes.Load() > 0 && s.batchCount.Load() < first+2; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	// The scan at Open has left half-erased records out of the index.
	pending := map[uint32][]entry{}
	for _, number := range s.scannedFiles {
		pending[number] = nil
	}
	for stream, epoch := range deletions {
		if s.erased[stream] < epoch {
			if err := s.findUnerased(Range{Stream: stream, Last: uint64(epoch)<<32 | math.MaxUint32}, pending, pace); err != nil {
				return err
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(pending)) {
		file := s.files.find(number)
		if err := s.eraseFile(file, pending[number], deletions, pace); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("erase in %s: %w", file.getName(), err)
		}
	}
	s.erased, s.scannedFiles = deletions, nil
	return nil
}

// findUnerased adds the entries of keys to pending, by log file, unless that file's erasure is complete.
func (s *Store) findUnerased(keys Range, pending map[uint32][]entry, pace func() error) error {
	byFile := map[uint32][]entry{}
	for listed, err := range s.IterateEntries(keys) {
		if err != nil {
			return err
		}
		if !listed.Key.isMetadata() {
			byFile[listed.indexed.file] = append(byFile[listed.indexed.file], listed.indexed)
		}
	}
	for number, entries := range byFile {
		if err := pace(); err != nil {
			return err
		}
		// The highest sequence belongs to the latest deletion.
		mark, err := s.readBytes(s.files.find(number), entries[len(entries)-1], 0, erasureMarkSize)
		if err != nil || !bytes.Equal(mark, make([]byte, erasureMarkSize)) {
			// A record that was written twice has its earlier frame in this file or the previous one.
			pending[number], pending[number-1] = append(pending[number], entries...), append(pending[number-1], []entry{}...)
		}
	}
	return nil
}

// eraseFile erases indexed, and the other deleted frames of file, to which the index does not point.
func (s *Store) eraseFile(file logFile, indexed []entry, deletions Deletions, pace func() error) error {
	if file.size == 0 {
		return nil
	}
	found, err := s.walkFrameHeaders(file, pace)
	if err != nil {
		return err
	}
	var bodies, marks []Extent
	isListed := map[uint32]bool{}
	for _, frame := range slices.Concat(indexed, found) {
		start := int64(frame.offset) + frameHeaderSize
		end := min(start+int64(frame.length), file.size)
		if deletions.contains(frame.key) && !isListed[frame.offset] && end > start+erasureMarkSize {
			isListed[frame.offset] = true
			bodies, marks = append(bodies, Extent{start + erasureMarkSize, end - start - erasureMarkSize}), append(marks, Extent{start, erasureMarkSize})
		}
	}
	if len(bodies) == 0 {
		return nil
	}
	if err := s.fileSystem.ZeroExtents(file.getName(), bodies); err != nil {
		return err
	}
	return s.fileSystem.ZeroExtents(file.getName(), marks)
}

// walkFrameHeaders reads only the headers of file. After padding or damage it continues at the next block.
func (s *Store) walkFrameHeaders(file logFile, pace func() error) (frames []entry, err error) {
	handle, err := s.fileSystem.OpenFile(file.getName())
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	header := make([]byte, frameHeaderSize)
	for offset := int64(0); offset+frameHeaderSize <= file.size; {
		if err := pace(); err != nil {
			return nil, err
		}
		if _, err := handle.ReadAt(header, offset); errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, syscall.EIO) {
			clear(header)
		} else if err != nil {
			return nil, err
		}
		if frame, isValid := parseFrameHeader(header, file.salt); isValid {
			frame.location = location{file: file.number, offset: uint32(offset)}
			frames, offset = append(frames, frame), offset+frameHeaderSize+int64(frame.length)
		} else {
			offset = (offset/BlockSize + 1) * BlockSize
		}
	}
	return frames, nil
}
