package store

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

type spaceLevel string

const (
	spaceAvailable spaceLevel = "available"
	spaceLow       spaceLevel = "low"       // new broadcasts should be refused
	spaceExhausted spaceLevel = "exhausted" // only metadata and the index are written

	spaceCheckInterval = 100 * time.Millisecond

	probeName = "space-probe" + temporarySuffix
	probeSize = 1 << 20
)

// spaceMonitor caches the disk's free space for spaceCheckInterval.
type spaceMonitor struct {
	fileSystem   FileSystem
	reserveBytes int64
	logger       *slog.Logger
	// hasFailedWrite is set by a write that fails for space, as under a quota that GetSpace does not show.
	hasFailedWrite atomic.Bool

	mutex     sync.Mutex
	level     spaceLevel
	freeBytes int64
	checkedAt time.Time
}

func (m *spaceMonitor) getLevel() spaceLevel {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.checkedAt) < spaceCheckInterval {
		return m.level
	}
	m.checkedAt = time.Now()
	level := spaceAvailable
	// Without a usable measurement, a failed write is what detects a full disk.
	freeBytes, totalBytes, err := m.fileSystem.GetSpace()
	if reserveBytes := cmp.Or(m.reserveBytes, min(totalBytes/50, 2<<30)); err == nil && freeBytes < reserveBytes {
		level = spaceExhausted
	} else if err == nil && freeBytes < 2*reserveBytes {
		level = spaceLow
	}
	if level != cmp.Or(m.level, spaceAvailable) {
		m.logger.Warn("disk space level changed", "level", level, "free_bytes", freeBytes)
	}
	m.level, m.freeBytes = level, freeBytes
	return level
}

func (m *spaceMonitor) getFreeBytes() int64 {
	m.getLevel()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.freeBytes
}

// recordFailure reports whether err is a lack of space, and then sets hasFailedWrite.
func (m *spaceMonitor) recordFailure(err error) bool {
	if !isOutOfSpace(err) {
		return false
	}
	if !m.hasFailedWrite.Swap(true) {
		m.logger.Warn("a write failed for lack of space", "error", err)
	}
	return true
}

// probeSpace clears hasFailedWrite once probeSize bytes can be written. An origin that admits no broadcast has no other writes.
func (m *spaceMonitor) probeSpace() {
	if !m.hasFailedWrite.Load() {
		return
	}
	probe, err := m.fileSystem.CreateFile(probeName, false)
	if err != nil {
		return
	}
	_, err = probe.WriteAt(make([]byte, probeSize), 0)
	if errors.Join(err, probe.Sync(), probe.Close(), m.fileSystem.RemoveFile(probeName)) == nil {
		m.hasFailedWrite.Store(false)
	}
}
