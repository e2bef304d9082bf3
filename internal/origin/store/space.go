package store

import (
	"cmp"
	"log/slog"
	"sync"
	"time"
)

type spaceLevel string

const (
	spaceAvailable spaceLevel = "available"
	spaceLow       spaceLevel = "low"       // new broadcasts should be refused
	spaceExhausted spaceLevel = "exhausted" // only metadata and the index are written

	spaceCheckInterval = 100 * time.Millisecond
)

// spaceMonitor caches the disk's free space for spaceCheckInterval.
type spaceMonitor struct {
	fileSystem   FileSystem
	reserveBytes int64
	logger       *slog.Logger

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
