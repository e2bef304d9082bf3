package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// File names carry the format version, so that damage to a file's first block cannot hide it.
const (
	formatVersion   = 1
	logNameFormat   = "%010d-%08x.v%d.log"    // file number, salt, version
	runNameFormat   = "%010d-%010d.v%d.index" // first and last log file covered, version
	temporarySuffix = ".tmp"
)

// logFile describes one log file. Only its first size bytes are durable.
type logFile struct {
	number     uint32
	salt       uint32
	size       int64
	modifiedAt time.Time
}

func (f logFile) getName() string { return fmt.Sprintf(logNameFormat, f.number, f.salt, formatVersion) }

// logFiles decides whether an index entry points at readable bytes. Index entries outlive
// their records, so this is how retention, a truncated or missing file and a damaged record take effect.
type logFiles struct {
	mutex          sync.RWMutex
	byNumber       map[uint32]logFile
	totalBytes     int64
	retentionFloor uint32
	damaged        map[Key]location // found by reads; removed when the key is appended again
	lost           map[Key]location // damaged here and in the peer hall; likewise
	deletions      atomic.Pointer[deletionSet]
}

func newLogFiles() *logFiles {
	return &logFiles{byNumber: map[uint32]logFile{}, damaged: map[Key]location{}, lost: map[Key]location{}}
}

// update adds a file or records its new size.
func (l *logFiles) update(file logFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalBytes += file.size - l.byNumber[file.number].size
	l.byNumber[file.number] = file
}

// shrinkFile reports whether the file was larger than size.
func (l *logFiles) shrinkFile(number uint32, size int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.byNumber[number]
	if file.size <= size {
		return false
	}
	l.totalBytes, file.size = l.totalBytes+size-file.size, size
	l.byNumber[number] = file
	return true
}

// markLost takes an entry that is Damaged.
func (l *logFiles) markLost(indexed entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isObsoleteLocked(indexed.key, indexed.location) {
		l.lost[indexed.key] = indexed.location
	}
}

// isObsoleteLocked reports whether a record has expired, or belongs to a deleted epoch.
func (l *logFiles) isObsoleteLocked(key Key, stored location) bool {
	return stored.file < l.retentionFloor || l.getDeletions().contains(key.getBroadcast())
}

func (l *logFiles) isLost(indexed entry) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.isLostLocked(indexed)
}

func (l *logFiles) isLostLocked(indexed entry) bool { return l.lost[indexed.key].file == indexed.file }

func (l *logFiles) countLost() int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.lost)
}

func (l *logFiles) changeDeletions(change func(*deletionSet)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	deletions := l.getDeletions()
	change(&deletions)
	l.deletions.Store(&deletions)
	maps.DeleteFunc(l.lost, l.isObsoleteLocked)
}

// clearDamage forgets the damaged frames that appended entries have replaced.
func (l *logFiles) clearDamage(appended []entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range appended {
		delete(l.damaged, added.key)
		delete(l.lost, added.key)
	}
}

func (l *logFiles) locate(indexed entry) (logFile, State) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.locateLocked(indexed)
}

func (l *logFiles) locateLocked(indexed entry) (logFile, State) {
	if indexed.file < l.retentionFloor || l.getDeletions().contains(indexed.key) || indexed.isExpiredPlaceholder() {
		return logFile{}, Expired
	}
	file := l.byNumber[indexed.file]
	if indexed.isPlaceholder() || indexed.getEnd() > file.size || l.damaged[indexed.key] == indexed.location {
		return file, Damaged
	}
	return file, Present
}

func (l *logFiles) getDeletions() deletionSet {
	if deletions := l.deletions.Load(); deletions != nil {
		return *deletions
	}
	return deletionSet{}
}

// find returns the zero value if there is no such file.
func (l *logFiles) find(number uint32) logFile {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.byNumber[number]
}

func (l *logFiles) getState(indexed entry) State {
	_, state := l.locate(indexed)
	return state
}

func (l *logFiles) markDamaged(indexed entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.damaged[indexed.key] = indexed.location
}

// list returns the files, oldest first.
func (l *logFiles) list() []logFile {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(l.byNumber), func(a, b logFile) int { return cmp.Compare(a.number, b.number) })
}

func (l *logFiles) getTotalBytes() int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.totalBytes
}

func (l *logFiles) getRetentionFloor() uint32 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.retentionFloor
}

// raiseFloor expires the files below floor. It returns them and the previous floor.
func (l *logFiles) raiseFloor(floor uint32) (expired []logFile, previousFloor uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousFloor, l.retentionFloor = l.retentionFloor, max(l.retentionFloor, floor)
	for number, file := range l.byNumber {
		if number < floor {
			expired = append(expired, file)
			l.totalBytes -= file.size
			delete(l.byNumber, number)
		}
	}
	maps.DeleteFunc(l.lost, l.isObsoleteLocked)
	return expired, previousFloor
}
