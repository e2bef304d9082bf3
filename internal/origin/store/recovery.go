package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

type runFile struct {
	firstFile, lastFile uint32
	size                int64
}

// recoverState loads the directory and returns the number of the next log file. It tolerates any
// state that a crash, or a copy of a running store, can leave. Existing log files are never
// appended to again, so a torn tail needs no truncation.
func (s *Store) recoverState() (nextFileNumber uint32, err error) {
	// After a process crash, names and data may be visible without being durable.
	if err := s.fileSystem.SyncDirectory(); err != nil {
		return 0, err
	}
	runFiles, floors, entryFiles, err := s.loadFileNames()
	if err != nil {
		return 0, err
	}
	if err := s.clientWrites.loadFiles(); err != nil {
		return 0, err
	}
	runs, err := s.openRuns(runFiles)
	if err != nil {
		return 0, err
	}
	nextFileNumber = 1
	for _, floor := range floors {
		if err := s.removeExpiredFiles(floor); err != nil {
			return 0, err
		}
		nextFileNumber = max(nextFileNumber, floor)
	}
	if len(runs) > 0 {
		nextFileNumber = max(nextFileNumber, runs[len(runs)-1].lastFile+1)
	}
	isIndexed := func(number uint32) bool {
		return slices.ContainsFunc(runs, func(r *run) bool { return r.firstFile <= number && number <= r.lastFile })
	}
	for _, file := range entryFiles {
		isNeeded := !isIndexed(file.number) && file.number >= s.files.getRetentionFloor()
		if isNeeded && s.files.find(file.number).number == 0 {
			if isNeeded, err = s.restoreMissingFile(file); err != nil {
				return 0, err
			}
		}
		if !isNeeded {
			s.removeEntryFile(file.number)
		}
	}
	for _, file := range s.files.list() {
		nextFileNumber = max(nextFileNumber, file.number+1)
		if isIndexed(file.number) {
			continue
		}
		// Writing the previous file's index first bounds memory when a large run is rebuilt.
		if err := s.flushMemtables(); err != nil && !isOutOfSpace(err) {
			return 0, err
		}
		if err := s.scanLogFile(file); err != nil {
			return 0, fmt.Errorf("scan %s: %w", file.getName(), err)
		}
	}
	return nextFileNumber, nil
}

// loadFileNames registers the log files, removes temporary files and ignores unrelated ones.
func (s *Store) loadFileNames() (runFiles []runFile, floors []uint32, entryFiles []logFile, err error) {
	infos, err := s.fileSystem.ListFiles()
	if err != nil {
		return nil, nil, nil, err
	}
	var temporaryNames []string
	for _, info := range infos {
		var first, second uint32
		var version int
		matches := func(format string, fields ...any) bool { return parseFileName(info.Name, format, fields...) }
		switch {
		case info.Name == rollbackGuardName:
			continue
		case matches(logNameFormat, &first, &second, &version):
			if other := s.files.find(first); other.number != 0 {
				return nil, nil, nil, newMixedStoreError(other.getName(), info.Name)
			}
			s.files.update(logFile{number: first, salt: second, size: info.Size, modifiedAt: info.ModifiedAt})
		case matches(runNameFormat, &first, &second, &version):
			runFiles = append(runFiles, runFile{firstFile: first, lastFile: second, size: info.Size})
		case matches(floorNameFormat, &first, &version):
			floors = append(floors, first)
		case matches(entryFileNameFormat, &first, &version):
			entryFiles = append(entryFiles, logFile{number: first, modifiedAt: info.ModifiedAt})
		case matches(unverifiedNameFormat, &first, &version):
			s.unverifiedFrom.loadName(info.Name)
			s.unverifiedSince.Store(max(s.unverifiedSince.Load(), uint64(info.ModifiedAt.UnixMicro())))
		case strings.HasSuffix(info.Name, ".index"+temporarySuffix) || info.Name == probeName:
			temporaryNames = append(temporaryNames, info.Name)
			continue
		default:
			for _, markers := range []*markerSet{s.identities, s.orphanFiles, s.scrubCursor, s.clientWrites.files} {
				markers.loadName(info.Name)
			}
			continue
		}
		if version != formatVersion {
			return nil, nil, nil, fmt.Errorf("file %s has format version %d; this build reads version %d", info.Name, version, formatVersion)
		}
	}
	if identities := s.identities.listNumbers(); len(identities) > 1 {
		return nil, nil, nil, newMixedStoreError(s.identities.formatName(identities[0]), s.identities.formatName(identities[1]))
	}
	for _, name := range temporaryNames {
		err = errors.Join(err, s.fileSystem.RemoveFile(name))
	}
	return runFiles, floors, entryFiles, err
}

func parseFileName(name, format string, fields ...any) bool {
	_, err := fmt.Sscanf(name+"\n", format+"\n", fields...)
	return err == nil
}

// newMixedStoreError refuses a directory in which one store's index and retention floor would apply to another's log.
func newMixedStoreError(name, otherName string) error {
	return fmt.Errorf("data_directory has the files of two disks, such as %s and %s, as after a backup was copied over existing files; "+
		"move the directory away, and copy the backup into an empty one", name, otherName)
}

// openRuns installs and returns the intact runs, less those that a completed merge replaced.
func (s *Store) openRuns(runFiles []runFile) (runs []*run, err error) {
	slices.SortFunc(runFiles, func(a, b runFile) int {
		return cmp.Or(cmp.Compare(a.firstFile, b.firstFile), cmp.Compare(b.lastFile, a.lastFile))
	})
	for _, candidate := range runFiles {
		if len(runs) == 0 || candidate.firstFile > runs[len(runs)-1].lastFile {
			opened, err := openRun(s.fileSystem, candidate.firstFile, candidate.lastFile, candidate.size)
			if err == nil {
				runs = append(runs, opened)
				s.index.install(opened)
				continue
			}
			if _, isDamaged := errors.AsType[*damagedRunError](err); !isDamaged {
				return nil, err
			}
			s.logger.Warn("rebuilding an index file", "error", err)
		}
		if err := s.fileSystem.RemoveFile(formatRunName(candidate.firstFile, candidate.lastFile)); err != nil {
			return nil, err
		}
	}
	return runs, nil
}

// scanExistingFrames returns the zero value for a file of restoreMissingFile.
func (s *Store) scanExistingFrames(file logFile) (scanResult, error) {
	handle, err := s.fileSystem.OpenFile(file.getName())
	if err != nil && file.size == 0 {
		return scanResult{}, ignoreNotExist(err)
	} else if err != nil {
		return scanResult{}, err
	}
	defer handle.Close()
	if err := handle.Sync(); err != nil {
		return scanResult{}, err
	}
	source := io.NewSectionReader(tolerantReader{handle}, 0, file.size)
	scanned, err := scanFrames(source, file)
	if err == nil && scanned.hasDamage {
		err = salvageFrames(source, file, &scanned)
	}
	return scanned, err
}

func (s *Store) scanLogFile(file logFile) error {
	scanned, err := s.scanExistingFrames(file)
	if err == nil {
		err = s.addUnscannedEntries(file, &scanned)
	}
	if err != nil {
		return err
	}
	for _, corrupt := range scanned.corrupt {
		s.files.markDamaged(corrupt)
	}
	if scanned.hasDamage {
		s.logger.Warn("a log file has torn, erased or unreadable frames", "file", file.getName())
		if err := s.orphanFiles.addMarker(file.number); err != nil && !isOutOfSpace(err) {
			return err
		}
	}
	s.index.insert(file.number, scanned.entries)
	s.index.seal()
	return nil
}
