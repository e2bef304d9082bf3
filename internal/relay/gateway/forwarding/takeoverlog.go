package forwarding

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// A stream is contested if contestedTakeoverCount of its broadcasters were superseded while they sent, within
	// takeoverWindow. Two encoders that share a key may be at two gateways, each of which sees half of that.
	contestedTakeoverCount = 3
	takeoverWindow         = time.Minute
	maxLoggedTakeoverCount = 4096
	maxListedStreamCount   = 5
)

// takeoverLog has the recent closings of broadcasters that were superseded while they sent. Its zero value is ready.
type takeoverLog struct {
	mutex   sync.Mutex
	entries []loggedTakeover // oldest first
}

type loggedTakeover struct {
	stream string
	at     time.Time
}

func (l *takeoverLog) add(stream string, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries[max(len(l.entries)+1-maxLoggedTakeoverCount, 0):], loggedTakeover{stream, now})
}

// listContested returns the contested streams, in order of name.
func (l *takeoverLog) listContested(now time.Time) (streams []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = slices.DeleteFunc(l.entries, func(entry loggedTakeover) bool { return now.Sub(entry.at) > takeoverWindow })
	counts := map[string]int{}
	for _, entry := range l.entries {
		if counts[entry.stream]++; counts[entry.stream] == contestedTakeoverCount {
			streams = append(streams, entry.stream)
		}
	}
	slices.Sort(streams)
	return streams
}

// ListFaults returns a topology.FaultStreamContested, if any stream is.
func (g *Gateway) ListFaults(now time.Time) []topology.Fault {
	streams := g.takeovers.listContested(now)
	if len(streams) == 0 {
		return nil
	}
	detail := "has encoders that keep replacing each other on "
	detail += strings.Join(streams[:min(len(streams), maxListedStreamCount)], ", ")
	if unlistedCount := len(streams) - maxListedStreamCount; unlistedCount > 0 {
		detail += fmt.Sprintf(" and %d more", unlistedCount)
	}
	return []topology.Fault{{Kind: topology.FaultStreamContested, Detail: detail}}
}
