package history

import (
	"fmt"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
)

const (
	// ChangeDelay is how long a change is withheld from the peer. Normally the peer receives the
	// same segment from the gateway in that time, and fetching it would double the traffic.
	ChangeDelay = time.Second

	changeLogCapacity = 1 << 16
)

// ChangeLog is a ring of the keys that ingest has made durable most recently. The zero value is empty.
type ChangeLog struct {
	mutex   sync.Mutex
	changes []change // change number n is at n % changeLogCapacity
	count   uint64
}

type change struct {
	key     store.Key
	addedAt time.Time
}

// Add records that key is durable.
func (l *ChangeLog) Add(key store.Key, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.changes) < changeLogCapacity {
		l.changes = append(l.changes, change{})
	}
	l.changes[l.count%changeLogCapacity] = change{key, now}
	l.count++
}

func (l *ChangeLog) getEnd() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

// readPage returns changes from cursor on, and the cursor that follows them.
func (l *ChangeLog) readPage(cursor uint64, now time.Time) (ranges []store.Range, nextCursor uint64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count-cursor > changeLogCapacity {
		return nil, cursor, fmt.Errorf("the reader is %d changes behind, limit %d; reconnect and compare inventories", l.count-cursor, changeLogCapacity)
	}
	for ; cursor < l.count && len(ranges) < MaxRangeCount; cursor++ {
		next := l.changes[cursor%changeLogCapacity]
		if now.Sub(next.addedAt) < ChangeDelay {
			break
		}
		ranges = store.AppendToRanges(ranges, next.key)
	}
	return ranges, cursor, nil
}
