package client

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// With sufficientEntryCount configured entries, discovery is used only when none of them answers.
	sufficientEntryCount = 3
	maxDiscoveredCount   = 8
	maxEntriesSize       = 256 << 10
	// discoveryInterval follows a success, and discoveryRetryInterval any other attempt.
	discoveryInterval      = time.Minute
	discoveryRetryInterval = 5 * time.Second
)

// discoverer learns further entry relays while a client has to wait. A client that is admitted at once
// makes no request: its session record has fallbacks. It is safe for concurrent use.
type discoverer struct {
	dialer viewerDialer
	// These are as configured.
	entries, backupEntries []string

	mutex      sync.Mutex
	discovered []string // replaced, never modified
	nextAt     time.Time
}

func (d *discoverer) getDiscovered() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Concat(d.backupEntries, d.discovered)
}

// takeTurn reports whether the caller should call fetchEntries now. isAnswered says that a relay has refused the client.
func (d *discoverer) takeTurn(isAnswered bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isAnswered && len(d.entries) >= sufficientEntryCount || time.Now().Before(d.nextAt) {
		return false
	}
	d.nextAt = time.Now().Add(discoveryRetryInterval)
	return true
}

// fetchEntries asks relay, or a configured entry if that is "", on socket unless that is nil. It returns the socket
// if it can take another request, and otherwise closes it. After a failure the previous list stays.
func (d *discoverer) fetchEntries(ctx context.Context, relay string, socket *viewerSocket) *viewerSocket {
	if relay == "" {
		relay = d.entries[rand.IntN(len(d.entries))]
	}
	ctx, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
	defer cancel() // closes the socket, unless it is detached
	socket, response, err := d.dialer.sendRequest(ctx, relay, wire.EntriesPath, socket)
	if err != nil {
		return nil
	}
	var entries wire.Entries
	body, err := io.ReadAll(io.LimitReader(response.Body, maxEntriesSize))
	if err == nil && response.StatusCode == http.StatusOK && json.Unmarshal(body, &entries) == nil {
		d.mutex.Lock()
		d.discovered, d.nextAt = selectEntries(entries, d.entries[0]), time.Now().Add(discoveryInterval)
		d.mutex.Unlock()
	}
	if err != nil || len(body) == maxEntriesSize || response.Close || !socket.detach() {
		return nil
	}
	return socket
}

// selectEntries returns relays in random order. Those of the answering relay's region come first, and leave half of
// the list to other regions, since a crowd can silence a whole one. firstEntry is as for race.IsAllowedURL.
func selectEntries(entries wire.Entries, firstEntry string) (selected []string) {
	random := rand.NewPCG(rand.Uint64(), 0)
	own, all := entries.Regions[entries.Region], slices.Concat(slices.Collect(maps.Values(entries.Regions))...)
	others := slices.DeleteFunc(race.ShuffleRelays(random, all), func(url string) bool { return slices.Contains(own, url) })
	for _, url := range slices.Insert(race.ShuffleRelays(random, own), min(len(own), maxDiscoveredCount/2), others...) {
		if url = strings.TrimSuffix(url, "/"); len(selected) < maxDiscoveredCount && race.IsAllowedURL(url, firstEntry) && !slices.Contains(selected, url) {
			selected = append(selected, url)
		}
	}
	return selected
}
