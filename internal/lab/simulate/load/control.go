package load

import (
	"time"
)

// A pool and a worker exchange JSON values over the worker's standard input and
// output. The pool sends Setup, waits for IsReady, and sends Start. The worker
// exits with status 0 once it has saved its record, and at once if its input ends.

// command is a message to a worker. One field is set.
type command struct {
	Setup *setup `json:",omitempty"`
	// Start is the instant of the first client.
	Start time.Time `json:",omitzero"`
	// OnAir replaces the worker's set with a superset.
	OnAir ChannelSet `json:",omitempty"`
	Query *query     `json:",omitempty"`
}

type setup struct {
	Config Config
	// LocalIndex counts the workers of Config.HostIndex.
	LocalIndex int
}

// query asks for a Status.
type query struct{ Channel string }

// reply is a message from a worker. One field is set.
type reply struct {
	IsReady bool `json:",omitempty"`
	// OnAir lists the broadcasters that have just produced their first segment.
	OnAir  []int   `json:",omitempty"`
	Status *Status `json:",omitempty"`
	// Failure is the generator's first error, such as a shortage of descriptors. The worker still saves its record.
	Failure string `json:",omitempty"`
}

// ClientCounts are the clients that are attached to one relay.
type ClientCounts struct{ Viewers, Broadcasters int }

// Status is the present state of one host's clients.
type Status struct {
	// Demand for viewing is AdmittedViewers + QueuedViewers.
	AdmittedViewers, QueuedViewers int64
	// Demand for broadcasting is AdmittedBroadcasters + QueuedBroadcasters.
	AdmittedBroadcasters, QueuedBroadcasters int
	// DeliveryP99 is the worst worker's figure for one recent second.
	DeliveryP99 time.Duration
	// Relays is keyed by IP:PORT. ChannelRelays counts only the clients of the
	// channel given to GetStatus.
	Relays, ChannelRelays map[string]ClientCounts
}

func newStatus() *Status {
	return &Status{Relays: map[string]ClientCounts{}, ChannelRelays: map[string]ClientCounts{}}
}

func (s *Status) merge(part *Status) {
	s.AdmittedViewers += part.AdmittedViewers
	s.QueuedViewers += part.QueuedViewers
	s.AdmittedBroadcasters += part.AdmittedBroadcasters
	s.QueuedBroadcasters += part.QueuedBroadcasters
	s.DeliveryP99 = max(s.DeliveryP99, part.DeliveryP99)
	for relay, counts := range part.Relays {
		addCounts(s.Relays, relay, counts)
	}
	for relay, counts := range part.ChannelRelays {
		addCounts(s.ChannelRelays, relay, counts)
	}
}

func addCounts(totals map[string]ClientCounts, relay string, counts ClientCounts) {
	total := totals[relay]
	totals[relay] = ClientCounts{total.Viewers + counts.Viewers, total.Broadcasters + counts.Broadcasters}
}

// ChannelSet is a bit set of the IDs of planned broadcasters.
type ChannelSet []byte

func (s ChannelSet) contains(id int) bool { return id/8 < len(s) && s[id/8]&(1<<(id%8)) != 0 }

func (s *ChannelSet) add(id int) {
	for id/8 >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[id/8] |= 1 << (id % 8)
}
