// Package ledger accounts for a relay's capacity. It has one entry for each session, one estimate for each resource,
// and the free capacity at each priority. It is pure: callers pass the time and the measurements. Rates are wire bytes
// per second. A Ledger is not safe for concurrent use; admission.Controller guards it.
package ledger

import (
	"cmp"
	"container/list"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Kind is the kind of a session.
type Kind uint8

// The kinds before KindSeller are the viewer duty.
const (
	KindViewer        Kind = iota // of the native protocol
	KindHLS                       // an HLS or Low-Latency HLS viewer whose segments this relay serves
	KindPlaylist                  // an HLS session whose segments this relay does not serve at present
	KindCDN                       // a CDN's pulls of one rendition
	KindSeller                    // a broadcaster at this gateway
	KindEncoder                   // a stock encoder, which this relay packages and publishes
	KindSubscriptions             // those of all downstream relays; see Ledger.SetSubscriptions
	KindTranscode                 // one ladder's encoder process
	kindCount
)

// Cost is what one session uses.
type Cost struct {
	Kind      Kind
	Rate      float64
	Deficit   float64 // the further Rate that it has requested
	WriteRate float64 // writes per second beyond one; for HLS, requests per second
	Cores     float64 // of a child process
	// IsLowered says that a loss of relays has taken Deficit from the viewer, which is therefore owed to it.
	IsLowered bool
}

// Reprice returns c for a viewer that is sent rendition and has requested another, both indexes into rates.
func (c Cost) Reprice(rates []float64, rendition, requested int) Cost {
	c.Rate = rates[rendition]
	c.Deficit = max(rates[requested]-c.Rate, 0)
	c.IsLowered = c.IsLowered && c.Deficit > 0
	return c
}

// Upgrade returns c for the requested rendition.
func (c Cost) Upgrade() Cost {
	c.Rate, c.Deficit = c.Rate+c.Deficit, 0
	c.IsLowered = false
	return c
}

// Session is how an entry's client is moved to another relay.
type Session interface {
	// CanMove reports whether a handoff for reason would free the entry. It must take no lock.
	CanMove(reason wire.HandoffReason) bool
	// Move asks the client to move. It does not wait for the client.
	Move(wire.Handoff)
}

// Entry is one session in a Ledger. Its owner may read Cost, which only Ledger.Change sets.
type Entry struct {
	Cost
	Session Session // nil until the session can be moved

	OpenedAt time.Time
	AskedAt  time.Time // of the latest handoff; see Ledger.RecordHandoff

	stream  *stream
	element *list.Element // in stream.viewers or Ledger.sellers; nil for an entry that is in neither
	isOpen  bool
}

// IsOpen reports whether the entry has not been closed.
func (e *Entry) IsOpen() bool { return e.isOpen }

// HasEncoder reports whether a stock encoder of the entry's stream is attached to this relay.
func (e *Entry) HasEncoder() bool { return len(e.stream.encoders) > 0 }

// stream holds the entries of one stream.
type stream struct {
	name        string
	entryCount  int
	viewers     [KindHLS + 1]list.List // of *Entry by kind, by the time of the latest admission or handoff
	sellerCount int
	sellerRate  float64 // of the latest seller
	encoders    []*Entry
}

func (s *stream) countViewers() int { return s.viewers[KindViewer].Len() + s.viewers[KindHLS].Len() }

// Total is the sum of the entries of one or more kinds.
type Total struct {
	Count                           int
	Rate, Deficit, WriteRate, Cores float64
	// LoweredCount entries have IsLowered, and LoweredRate is their Deficit.
	LoweredCount int
	LoweredRate  float64
}

// Ledger is one relay's sessions and estimates.
type Ledger struct {
	penaltyShare float64 // see SetHealthFactor
	isShortOfCPU bool    // at the latest Observe

	tier   topology.Tier
	shares Shares

	totals  [kindCount]Total
	streams map[string]*stream
	sellers list.List // of *Entry, ordered as stream.viewers
	holds   holdTable
	replay  replayMeter

	link      *linkEstimator
	resources *resource.Model
	intake    intakeMeter
	egress    egressMeter
	// coreLimit is that of the process and its children together.
	coreLimit float64
	// typical is the moving average of what recent viewers requested. typicalRate is 0 until one has.
	typical     resource.Load
	typicalRate float64
	// acceptedRate is the reserved rate after the latest newcomer, or the lowest at any Observe since.
	acceptedRate float64
	// isLate says that admitted sessions are behind schedule.
	isLate bool
	// mayBeCut says that viewers are late and the link queues, and the estimate has too few samples to follow yet.
	// Viewers that leave such a link free no capacity.
	mayBeCut   bool
	observedAt time.Time
}

// New returns the empty ledger of relay self. Until the first Observe, only the link limits it.
func New(self topology.Node) *Ledger {
	return &Ledger{
		tier: self.Tier, shares: GetShares(self.Tier, Fleet{}), streams: map[string]*stream{},
		link: newLinkEstimator(self.EgressRate), resources: resource.NewModel(initialCosts[:], TickInterval),
	}
}

// SetFleet sizes the failover reserve.
func (l *Ledger) SetFleet(fleet Fleet) { l.shares = GetShares(l.tier, fleet) }

// Open adds an entry, whether or not it fits. The caller must Close it.
func (l *Ledger) Open(now time.Time, streamName string, cost Cost) *Entry {
	owner := l.streams[streamName]
	if owner == nil {
		owner = &stream{name: strings.Clone(streamName)}
		l.streams[owner.name] = owner
	}
	owner.entryCount++
	entry := &Entry{Cost: cost, OpenedAt: now, stream: owner, isOpen: true}
	l.indexEntry(entry)
	return entry
}

// Change replaces an open entry's cost, whether or not that fits. A new kind counts as a new admission.
func (l *Ledger) Change(now time.Time, entry *Entry, cost Cost) {
	if cost.Kind != entry.Kind {
		l.unindexEntry(entry)
		entry.Cost, entry.OpenedAt, entry.AskedAt = cost, now, time.Time{}
		l.indexEntry(entry)
		return
	}
	l.replaceCost(entry, cost)
}

// Close removes an open entry.
func (l *Ledger) Close(entry *Entry) {
	l.unindexEntry(entry)
	entry.isOpen = false
	if entry.stream.entryCount--; entry.stream.entryCount == 0 {
		delete(l.streams, entry.stream.name)
	}
}

// SetSubscriptions sets the number and the rate of the subscriptions that downstream relays hold.
func (l *Ledger) SetSubscriptions(count int, rate float64) {
	l.totals[KindSubscriptions] = Total{Count: count, Rate: rate}
}

func (l *Ledger) replaceCost(entry *Entry, cost Cost) {
	l.addToTotal(entry.Cost, -1)
	entry.Cost = cost
	l.addToTotal(entry.Cost, 1)
}

func (l *Ledger) addToTotal(cost Cost, sign int) {
	total := &l.totals[cost.Kind]
	total.Count += sign
	total.Rate += float64(sign) * cost.Rate
	total.Deficit += float64(sign) * cost.Deficit
	total.WriteRate += float64(sign) * cost.WriteRate
	total.Cores += float64(sign) * cost.Cores
	if cost.IsLowered {
		total.LoweredCount += sign
		total.LoweredRate += float64(sign) * cost.Deficit
	}
	if total.LoweredCount == 0 {
		total.LoweredRate = 0 // discard rounding errors
	}
	if total.Count == 0 {
		*total = Total{} // discard rounding errors
	}
}

// getList returns the list that holds the entries of entry's kind, or nil if they are never moved.
func (l *Ledger) getList(entry *Entry) *list.List {
	switch entry.Kind {
	case KindViewer, KindHLS:
		return &entry.stream.viewers[entry.Kind]
	case KindSeller:
		return &l.sellers
	}
	return nil
}

func (l *Ledger) indexEntry(entry *Entry) {
	l.addToTotal(entry.Cost, 1)
	if entries := l.getList(entry); entries != nil {
		entry.element = entries.PushBack(entry)
	}
	switch owner := entry.stream; entry.Kind {
	case KindSeller:
		owner.sellerCount++
		owner.sellerRate = entry.Rate
	case KindEncoder:
		owner.encoders = append(owner.encoders, entry)
	}
	l.repriceEncoder(entry.stream)
}

func (l *Ledger) unindexEntry(entry *Entry) {
	l.addToTotal(entry.Cost, -1)
	if entries := l.getList(entry); entries != nil {
		entries.Remove(entry.element)
	}
	switch owner := entry.stream; entry.Kind {
	case KindSeller:
		owner.sellerCount--
	case KindEncoder:
		owner.encoders = slices.DeleteFunc(owner.encoders, func(other *Entry) bool { return other == entry })
	}
	l.repriceEncoder(entry.stream)
}

// repriceEncoder makes an encoder hold its seller's rate while that seller is at another gateway. The bytes still leave
// by this relay's link, and the seller can always return.
func (l *Ledger) repriceEncoder(owner *stream) {
	if len(owner.encoders) == 0 {
		return
	}
	cost := Cost{Kind: KindEncoder}
	if owner.sellerCount == 0 {
		cost.Rate = owner.sellerRate
	}
	l.replaceCost(owner.encoders[0], cost)
}

// GetEncoderRate returns the rate that a seller of streamName would take over from an encoder.
func (l *Ledger) GetEncoderRate(streamName string) float64 {
	if owner := l.streams[streamName]; owner != nil && len(owner.encoders) > 0 {
		return owner.encoders[0].Rate
	}
	return 0
}

// GetEncoderStreams returns the set of streams that have an entry of KindEncoder.
func (l *Ledger) GetEncoderStreams() map[string]bool {
	streams := map[string]bool{}
	for name, owner := range l.streams {
		if len(owner.encoders) > 0 {
			streams[name] = true
		}
	}
	return streams
}

// CountEncoders returns the number of entries of KindEncoder for streamName.
func (l *Ledger) CountEncoders(streamName string) int {
	if owner := l.streams[streamName]; owner != nil {
		return len(owner.encoders)
	}
	return 0
}

// GetTotal returns the sum of the entries of kinds.
func (l *Ledger) GetTotal(kinds ...Kind) (sum Total) {
	for _, kind := range kinds {
		total := &l.totals[kind]
		sum.Count += total.Count
		sum.Rate += total.Rate
		sum.Deficit += total.Deficit
		sum.WriteRate += total.WriteRate
		sum.Cores += total.Cores
		sum.LoweredCount += total.LoweredCount
		sum.LoweredRate += total.LoweredRate
	}
	return sum
}

// GetViewerTotal returns the sum of the viewer duty.
func (l *Ledger) GetViewerTotal() Total {
	return l.GetTotal(KindViewer, KindHLS, KindPlaylist, KindCDN)
}

// GetReserved returns the rate of all entries.
func (l *Ledger) GetReserved() (rate float64) {
	for kind := range l.totals {
		rate += l.totals[kind].Rate
	}
	return rate
}

// CountViewers returns the number of viewers of each stream that has any.
func (l *Ledger) CountViewers() map[string]int {
	counts := map[string]int{}
	for name, owner := range l.streams {
		if count := owner.countViewers(); count > 0 {
			counts[name] = count
		}
	}
	return counts
}

// CountStreamViewers returns the number of viewers of stream.
func (l *Ledger) CountStreamViewers(stream string) int {
	if owner := l.streams[stream]; owner != nil {
		return owner.countViewers()
	}
	return 0
}

// ListViewers yields the viewers in the order in which to move them. Native ones come first: they stay if their target
// declines, and leave no playlist behind. Then the largest audience does, since a target already carries its stream,
// and within it the viewer that was admitted or asked longest ago.
func (l *Ledger) ListViewers() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		streams := slices.SortedFunc(maps.Values(l.streams), func(a, b *stream) int {
			return cmp.Or(cmp.Compare(b.countViewers(), a.countViewers()), cmp.Compare(a.name, b.name))
		})
		for _, kind := range [...]Kind{KindViewer, KindHLS} {
			for _, owner := range streams {
				if !yieldEntries(&owner.viewers[kind], yield) {
					return
				}
			}
		}
	}
}

// ListSellers is ListViewers for sellers.
func (l *Ledger) ListSellers() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) { yieldEntries(&l.sellers, yield) }
}

// yieldEntries yields each entry once, even if yield calls RecordHandoff. It reports whether it reached the end.
func yieldEntries(entries *list.List, yield func(*Entry) bool) bool {
	element := entries.Front()
	for range entries.Len() {
		entry := element.Value.(*Entry)
		element = element.Next()
		if !yield(entry) {
			return false
		}
	}
	return true
}

// RecordHandoff notes that an open entry's client is being asked to move, and makes it the last to be asked again.
func (l *Ledger) RecordHandoff(now time.Time, entry *Entry) {
	entry.AskedAt = now
	if entries := l.getList(entry); entries != nil {
		entries.MoveToBack(entry.element)
	}
}
