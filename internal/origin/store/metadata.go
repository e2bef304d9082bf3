package store

import (
	"errors"
	"slices"
	"sync"
)

// copyMetadata appends again the metadata records of the expiring files that a segment may still need, so that a
// broadcast's description outlives its last segment. It reports whether the files may be deleted.
func (s *Store) copyMetadata(expiring []logFile) (mayDelete bool, err error) {
	records := s.uncopiedMetadata
	for _, file := range expiring {
		needed, err := s.readNeededMetadata(file)
		if err != nil { // as without a free file descriptor; an error of the index has failed the store
			s.logger.Warn("retention cannot read a log file", "file", file.getName(), "error", err)
			return false, nil
		}
		records = append(records, needed...)
	}
	isListed := map[Key]bool{}
	s.uncopiedMetadata, mayDelete = nil, true
	for group := range slices.Chunk(records, backlogRecords) {
		for index, err := range s.rewriteRecords(group) {
			switch key := group[index].Key(); {
			case err == nil:
				s.announceChange(key)
			case errors.Is(err, ErrFull) || errors.Is(err, ErrBusy):
				if !isListed[key] {
					s.uncopiedMetadata, isListed[key] = append(s.uncopiedMetadata, group[index]), true
				}
				mayDelete = mayDelete && errors.Is(err, ErrFull) // only the deletion makes room
			case !errors.Is(err, ErrExpired) && !errors.Is(err, ErrConflict):
				return false, err
			}
		}
	}
	return mayDelete, nil
}

// readNeededMetadata counts the segments of file itself as retained, since their broadcast may be about to continue.
func (s *Store) readNeededMetadata(file logFile) (records []*Record, err error) {
	frames, _, err := s.listFrames(file, func() error { return nil })
	if err != nil {
		return nil, err
	}
	for _, frame := range frames {
		if !frame.key.isMetadata() || frame.isPlaceholder() {
			continue
		}
		newest, err := s.findNewestEntry(frame.key)
		isNeeded := err == nil && newest.location == frame.location
		if isNeeded {
			isNeeded, err = s.HasRetainedSegment(frame.key)
		}
		if isNeeded {
			var record *Record
			if record, err = s.Read(s.describeEntry(frame)); err == nil {
				records = append(records, record)
			}
		}
		if err != nil && err != ErrDamaged { // repair copies a damaged one
			return nil, err
		}
	}
	return records, nil
}

// rewriteRecords appends records although they are present, and returns the result of each.
func (s *Store) rewriteRecords(records []*Record) []error {
	results := make([]error, len(records))
	var completions sync.WaitGroup
	completions.Add(len(records))
	for index, record := range records {
		done := func(err error) {
			results[index] = err
			completions.Done()
		}
		if err := s.enqueueRequest(appendRequest{record: record, isRewrite: true, size: record.Size(), done: done}); err != nil {
			done(err)
		}
	}
	s.commitQueue()
	completions.Wait()
	return results
}
