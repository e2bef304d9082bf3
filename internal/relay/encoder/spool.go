package encoder

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const (
	// An epoch is spooled once a segment has waited minSpoolAge for a hall, so a healthy one causes no write.
	minSpoolAge   = time.Second
	spoolInterval = 100 * time.Millisecond
	maxSpoolSize  = 1 << 30
)

// backlogSource is the part of client.Publisher that a spool uses.
type backlogSource interface {
	ListBacklogs(minAge time.Duration) []client.Backlog
	Done() <-chan struct{}
}

// spool copies the segments that no hall has to files, so that they outlast the process. Each file has one segment, as a
// client.Backlog in encoding/gob, followed by its CRC-32. Files are not synced.
type spool struct {
	directory string
	logger    *slog.Logger
	wake      chan struct{}

	mutex   sync.Mutex
	sources []backlogSource

	// Owned by readBacklogs, and then by run.
	fileSizes map[string]int // by name; 0 if the write has failed
	hasWarned bool
}

func newSpool(directory string, logger *slog.Logger) *spool {
	return &spool{directory: directory, logger: logger, wake: make(chan struct{}, 1), fileSizes: map[string]int{}}
}

// addSource spools the backlogs of source until it is done. s may be nil.
func (s *spool) addSource(source backlogSource) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sources = append(s.sources, source)
		alarm.Signal(s.wake)
	}
}

// listSources forgets the sources that are done, and returns the others.
func (s *spool) listSources() []backlogSource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sources = slices.DeleteFunc(s.sources, func(source backlogSource) bool {
		select {
		case <-source.Done():
			return true
		default:
			return false
		}
	})
	return slices.Clone(s.sources)
}

// run keeps the files equal to the sources' backlogs until ctx ends.
func (s *spool) run(ctx context.Context) {
	for ctx.Err() == nil {
		sources := s.listSources()
		s.updateFiles(sources)
		if len(sources) > 0 {
			time.Sleep(spoolInterval)
			continue
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
		}
	}
}

func (s *spool) updateFiles(sources []backlogSource) {
	expected := map[string]client.Backlog{}
	for _, source := range sources {
		for _, backlog := range source.ListBacklogs(minSpoolAge) {
			for position, listed := range backlog.Segments {
				single := backlog
				single.Segments = backlog.Segments[position : position+1]
				// The name is hashed, since a file system may ignore the case of a stream's name.
				expected[fmt.Sprintf("%x-%010d-%010d", sha256.Sum224([]byte(backlog.Request.Stream)), backlog.Epoch, listed.Index)] = single
			}
		}
	}
	totalSize := 0
	for name, size := range s.fileSizes {
		if _, isExpected := expected[name]; isExpected {
			totalSize += size
		} else {
			os.Remove(filepath.Join(s.directory, name)) // a file that remains is acknowledged again after a restart
			delete(s.fileSizes, name)
		}
	}
	s.hasWarned = s.hasWarned && len(expected) > 0
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if _, isKnown := s.fileSizes[name]; isKnown {
			continue
		}
		size, err := s.writeFile(name, expected[name], maxSpoolSize-totalSize)
		s.fileSizes[name], totalSize = size, totalSize+size
		if err != nil && !s.hasWarned {
			s.hasWarned = true
			s.logger.Warn("a backlog is only in memory", "stream", expected[name].Request.Stream, "error", err)
		}
	}
}

func (s *spool) writeFile(name string, backlog client.Backlog, maxSize int) (size int, err error) {
	var buffer bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&buffer).Encode(backlog), os.MkdirAll(s.directory, 0o700)); err != nil {
		return 0, err
	}
	path, data := filepath.Join(s.directory, name), binary.BigEndian.AppendUint32(buffer.Bytes(), crc32.ChecksumIEEE(buffer.Bytes()))
	if len(data) > maxSize {
		return 0, fmt.Errorf("the files in %s have reached their limit of %d bytes", s.directory, maxSpoolSize)
	} else if err := os.WriteFile(path, data, 0o600); err != nil {
		os.Remove(path)
		return 0, err
	}
	return len(data), nil
}

func (s *spool) readFile(name string) (backlog client.Backlog, err error) {
	data, err := os.ReadFile(filepath.Join(s.directory, name))
	if err != nil {
		return backlog, err
	}
	size := len(data) - crc32.Size
	if size < 0 || binary.BigEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return backlog, fmt.Errorf("its %d bytes do not match their checksum", len(data))
	}
	s.fileSizes[name] = len(data)
	return backlog, gob.NewDecoder(bytes.NewReader(data[:size])).Decode(&backlog)
}

// readBacklogs returns what an earlier process has left, with the newest ticket of each epoch. It must precede run.
func (s *spool) readBacklogs() (backlogs []client.Backlog) {
	entries, err := os.ReadDir(s.directory) // sorted by stream, epoch and index
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.logger.Warn("cannot list the spooled backlogs", "error", err)
	}
	for _, entry := range entries {
		backlog, err := s.readFile(entry.Name())
		if err != nil {
			s.logger.Warn("a spooled segment is lost", "file", entry.Name(), "error", err)
			s.fileSizes[entry.Name()] = 0
		} else if last := len(backlogs) - 1; last >= 0 && isSameEpoch(&backlogs[last], &backlog) {
			backlog.Segments = append(backlogs[last].Segments, backlog.Segments...)
			backlogs[last] = backlog
		} else {
			backlogs = append(backlogs, backlog)
		}
	}
	return backlogs
}

func isSameEpoch(a, b *client.Backlog) bool {
	return a.Epoch == b.Epoch && a.Request.Grant == b.Request.Grant
}

// StartSpool stores the backlogs that an earlier process has left in directory, and keeps later ones there until ctx ends.
// It must precede the first encoder. countBacklog returns a function that is called once that backlog is stored or given up.
func (a *Adapter) StartSpool(ctx context.Context, directory string, countBacklog func(stream string) (release func())) {
	a.spool = newSpool(directory, a.Logger)
	for _, backlog := range a.spool.readBacklogs() {
		logger := a.Logger.With("stream", backlog.Request.Stream, "epoch", backlog.Epoch, "segment_count", len(backlog.Segments))
		publisher, err := client.NewBackfill(a.Publisher, backlog)
		if err != nil {
			logger.Warn("a spooled backlog is invalid", "error", err)
			continue
		}
		a.spool.addSource(publisher)
		a.inputCount.Add(1)
		release := countBacklog(backlog.Request.Stream)
		go func() {
			defer a.inputCount.Add(-1)
			defer release()
			if err := publisher.Suspend(context.Background()); err != nil {
				logger.Warn("the backlog of an earlier process is not stored", "error", err)
			} else {
				logger.Info("stored the backlog of an earlier process")
			}
		}()
	}
	go a.spool.run(ctx)
}
