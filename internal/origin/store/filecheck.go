package store

import (
	"fmt"
	"time"
)

const (
	minFileCheckInterval = 250 * time.Millisecond
	// fileCheckIdleRatio times the duration of a check passes before the next, which bounds its cost in a large directory.
	fileCheckIdleRatio   = 50
	maxFileCheckInterval = 10 * time.Second
)

// runFileChecker detects what changes on the disk without a call of the store.
func (s *Store) runFileChecker() {
	for interval := minFileCheckInterval; s.Err() == nil; {
		select {
		case <-s.stopping:
			return
		case <-time.After(interval):
		}
		s.space.probeSpace()
		startedAt := time.Now()
		if err := s.checkFiles(); err != nil {
			s.logger.Warn("cannot check the log files", "error", err)
		}
		interval = min(max(fileCheckIdleRatio*time.Since(startedAt), minFileCheckInterval), maxFileCheckInterval)
	}
}

// checkFiles finds the log files that were deleted or truncated.
func (s *Store) checkFiles() error {
	expected := s.files.list() // before the listing, since files grow
	infos, err := s.fileSystem.ListFiles()
	if ignoreNotExist(err) != nil {
		return err
	}
	sizes := make(map[string]int64, len(infos))
	for _, info := range infos {
		sizes[info.Name] = info.Size
	}
	for _, file := range expected {
		if sizes[file.getName()] < file.size {
			if _, err := s.checkFile(file); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFile reports whether the name of file leads to all of its bytes. If not, the missing records become Damaged.
func (s *Store) checkFile(file logFile) (isIntact bool, err error) {
	size, err := s.fileSystem.GetFileSize(file.getName())
	if ignoreNotExist(err) != nil {
		return false, fmt.Errorf("get the size of %s: %w", file.getName(), err)
	} else if err == nil && size >= file.size {
		return true, nil
	}
	if s.files.shrinkFile(file.number, size) {
		s.logger.Error("a log file was deleted or truncated", "file", file.getName(), "size", size, "expected_size", file.size)
		if s.options.OnFileLoss != nil {
			s.options.OnFileLoss()
		}
	}
	return false, nil
}
