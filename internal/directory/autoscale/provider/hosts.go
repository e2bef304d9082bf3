package provider

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

const defaultSlowListTime = time.Second

// hostTable is what a Client remembers of its hosts, so that a launch needs no request but its own.
// Its methods are safe for concurrent use.
type hostTable struct {
	// slowListTime is the duration of a list from which its host gets launches only after the other hosts.
	slowListTime time.Duration

	mutex sync.Mutex
	hosts []hostState
}

type hostState struct {
	// listed is the result of the latest list that succeeded.
	listed []Instance
	// launches has the IDs that were sent to the host and that it has not listed since.
	launches map[string]bool
	// listStartedAt is zero unless a list is in progress.
	listStartedAt time.Time
	// These describe the latest list that has ended.
	isDown, wasSlow bool
}

func newHostTable(hostCount int) *hostTable {
	table := &hostTable{slowListTime: defaultSlowListTime, hosts: make([]hostState, hostCount)}
	for hostIndex := range table.hosts {
		table.hosts[hostIndex].launches = map[string]bool{}
	}
	return table
}

func (h *hostState) hasInstance(id string) bool {
	return h.launches[id] || slices.ContainsFunc(h.listed, func(instance Instance) bool { return instance.ID == id })
}

// getRank orders the hosts for a launch at now: the prompt ones first, and then by their number of instances.
func (h *hostState) getRank(now time.Time, slowListTime time.Duration) []int {
	isListLate := !h.listStartedAt.IsZero() && now.Sub(h.listStartedAt) >= slowListTime
	slowness := 0
	if h.wasSlow || isListLate {
		slowness = 1
	}
	return []int{slowness, len(h.listed) + len(h.launches)}
}

func (t *hostTable) startList(hostIndex int, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hosts[hostIndex].listStartedAt = cmp.Or(t.hosts[hostIndex].listStartedAt, now)
}

// finishList records the outcome of a list, and returns the host's latest known instances.
func (t *hostTable) finishList(hostIndex int, instances []Instance, err error, duration time.Duration) []Instance {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	host := &t.hosts[hostIndex]
	host.listStartedAt = time.Time{}
	host.isDown = err != nil && !errors.Is(err, context.Canceled) // the end of a term says nothing about the host
	host.wasSlow = duration >= t.slowListTime
	if err == nil {
		host.listed = instances
		maps.DeleteFunc(host.launches, func(id string, _ bool) bool {
			return slices.ContainsFunc(instances, func(instance Instance) bool { return instance.ID == id })
		})
	}
	return host.listed
}

// findOwners returns the indexes of the hosts that are known to have id.
func (t *hostTable) findOwners(id string) (hostIndexes []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hostIndex := range t.hosts {
		if t.hosts[hostIndex].hasInstance(id) {
			hostIndexes = append(hostIndexes, hostIndex)
		}
	}
	return hostIndexes
}

// assignHost returns the host that has id. Otherwise it assigns id to the best host that is neither down nor in
// refusedHosts, and returns -1 if there is none.
func (t *hostTable) assignHost(id string, refusedHosts map[int]bool, now time.Time) (hostIndex int, isRepeat bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	best, bestRank := -1, []int(nil)
	for hostIndex := range t.hosts {
		host := &t.hosts[hostIndex]
		if host.hasInstance(id) {
			return hostIndex, true
		}
		isCandidate := !host.isDown && !refusedHosts[hostIndex]
		rank := host.getRank(now, t.slowListTime)
		if isCandidate && (best < 0 || slices.Compare(rank, bestRank) < 0) {
			best, bestRank = hostIndex, rank
		}
	}
	if best >= 0 {
		t.hosts[best].launches[id] = true
	}
	return best, false
}

// releaseLaunch forgets a launch that the host has refused or terminated.
func (t *hostTable) releaseLaunch(hostIndex int, id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.hosts[hostIndex].launches, id)
}
