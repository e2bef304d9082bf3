package provider

import (
	"fmt"
	"slices"
	"time"
)

// Entry is the ledger's record of one instance. Times are measured from the
// start of the run; initial instances are launched at 0.
type Entry struct {
	ID         string        `json:"id"`
	State      State         `json:"state"`
	Initial    bool          `json:"initial,omitempty"`
	LaunchedAt time.Duration `json:"launched_ns"`
	// BootDelay is the injected delay, or NeverBoots.
	BootDelay    time.Duration `json:"boot_delay_ns"`
	Terminated   bool          `json:"terminated,omitempty"`
	TerminatedAt time.Duration `json:"terminated_ns,omitempty"`
}

// Ledger is the bookkeeping of a simulated cloud. It has no clock and does no
// I/O, so it serves both real and simulated time. It is not safe for concurrent use.
type Ledger struct {
	behavior    Behavior
	entries     []Entry
	indexByID   map[string]int
	retiredIDs  map[string]bool
	launchCount int
}

// NewLedger returns an empty ledger.
func NewLedger(behavior Behavior) *Ledger {
	return &Ledger{behavior: behavior, indexByID: map[string]int{}, retiredIDs: map[string]bool{}}
}

// AddInitial records an instance that is running before the run starts.
func (l *Ledger) AddInitial(id string) {
	l.appendEntry(Entry{ID: id, State: Running, Initial: true})
}

func (l *Ledger) appendEntry(entry Entry) {
	l.indexByID[entry.ID] = len(l.entries)
	l.entries = append(l.entries, entry)
}

// Launch records a launch at now. created is false when id already exists.
// A terminated id is refused, so a delayed request cannot revive an instance.
func (l *Ledger) Launch(id string, now time.Duration) (entry Entry, created bool, err error) {
	if err := ValidateID(id); err != nil {
		return Entry{}, false, err
	}
	if l.retiredIDs[id] {
		return Entry{}, false, fmt.Errorf("%w: instance %s was terminated", ErrRefused, id)
	}
	if index, ok := l.indexByID[id]; ok {
		return l.entries[index], false, nil
	}
	for _, interval := range l.behavior.Refusals {
		if now >= interval.From && now < interval.To {
			return Entry{}, false, fmt.Errorf("%w: no capacity available", ErrRefused)
		}
	}
	if len(l.ListInstances()) >= l.behavior.Quota {
		return Entry{}, false, fmt.Errorf("%w: quota of %d instances reached", ErrRefused, l.behavior.Quota)
	}
	entry = Entry{ID: id, State: Booting, LaunchedAt: now}
	if delays := l.behavior.BootDelays; len(delays) > 0 {
		entry.BootDelay = delays[l.launchCount%len(delays)]
	}
	l.launchCount++
	l.appendEntry(entry)
	return entry, true, nil
}

// SetState changes the state of id and reports whether it did. Dead and
// terminated instances never change.
func (l *Ledger) SetState(id string, state State) bool {
	index, ok := l.indexByID[id]
	if !ok || l.entries[index].Terminated || l.entries[index].State == Dead {
		return false
	}
	l.entries[index].State = state
	return true
}

// Terminate records that id ended at now. It also retires an unknown id.
func (l *Ledger) Terminate(id string, now time.Duration) {
	l.retiredIDs[id] = true
	if index, ok := l.indexByID[id]; ok && !l.entries[index].Terminated {
		l.entries[index].Terminated, l.entries[index].TerminatedAt = true, now
	}
}

// ListInstances returns the instances that are not terminated, in launch order.
func (l *Ledger) ListInstances() []Instance {
	var instances []Instance
	for _, entry := range l.entries {
		if !entry.Terminated {
			instances = append(instances, Instance{ID: entry.ID, State: entry.State})
		}
	}
	return instances
}

// Entries returns a copy of every record, in launch order.
func (l *Ledger) Entries() []Entry { return slices.Clone(l.entries) }
