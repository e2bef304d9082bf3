package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// scrubGroupSize log files share one read of the index.
const scrubGroupSize = 64

// ScrubResult counts the records that Scrub has read.
type ScrubResult struct{ RecordCount, DamagedCount int }

// Scrub reads the log, newest file first, from where an interrupted pass stopped, also one of an earlier process. It
// reports damage as Read does. It calls pace with the size of each access to the disk, and stops at its error. A file that
// cannot be read does not stop the pass: the first such error is returned at its end.
func (s *Store) Scrub(pace func(size int) error) (result ScrubResult, err error) {
	cursor := append(s.scrubCursor.listNumbers(), math.MaxUint32)[0]
	files := slices.DeleteFunc(s.files.list(), func(file logFile) bool { return file.number >= cursor })
	slices.Reverse(files)
	var paceErr, fileErr error
	paceAccess := func(size int) error {
		paceErr = cmp.Or(paceErr, pace(size))
		return paceErr
	}
	paceBlock := func() error { return paceAccess(BlockSize) }
	for group := range slices.Chunk(files, scrubGroupSize) {
		byFile, err := s.listFileEntries(group[len(group)-1].number, group[0].number, paceBlock)
		if err != nil {
			return result, err
		}
		for _, file := range group {
			err := s.scrubRecords(sortFrames(byFile[file.number]), paceAccess, &result)
			if err == nil {
				err = s.findOrphans(file, paceBlock)
			}
			if paceErr != nil {
				return result, paceErr
			} else if !isOutOfSpace(err) {
				fileErr = cmp.Or(fileErr, err)
			}
			if err = s.scrubCursor.addMarker(file.number); err == nil {
				err = s.scrubCursor.removeMarkers(file.number+1, math.MaxUint32)
			}
			if err != nil && !isOutOfSpace(err) {
				return result, err
			}
		}
	}
	return result, errors.Join(fileErr, s.scrubCursor.removeMarkers(0, math.MaxUint32))
}

func (s *Store) scrubRecords(entries []entry, pace func(size int) error, result *ScrubResult) error {
	for _, indexed := range entries {
		if s.files.getState(indexed) != Present {
			continue
		}
		if err := pace(int(indexed.length)); err != nil {
			return err
		}
		newest, err := s.findNewestEntry(indexed.key)
		if err == nil && newest.location == indexed.location {
			result.RecordCount++
			_, err = s.Read(s.describeEntry(indexed))
		}
		if err == ErrDamaged {
			result.DamagedCount++
		} else if err != nil && err != ErrExpired {
			return err
		}
	}
	return nil
}

// findOrphans marks file if it has a payload that Erase would not find by the index. Release 547cd82 writes no markers.
func (s *Store) findOrphans(file logFile, pace func() error) error {
	frames, gaps, err := s.walkFrameHeaders(file, pace)
	hasOrphans := len(gaps) > 0
	for _, frame := range frames {
		if err == nil && !hasOrphans && !frame.key.isMetadata() && !frame.isPlaceholder() {
			var newest entry
			newest, err = s.findNewestEntry(frame.key)
			hasOrphans = newest.file != file.number && newest.file != file.number+1 && !s.hasErasureMark(frame)
		}
	}
	if err != nil || !hasOrphans {
		return err
	}
	return s.orphanFiles.addMarker(file.number)
}
