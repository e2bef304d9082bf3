package verify

import (
	"cmp"
	"slices"
	"time"
)

// plotDelayUnit is the resolution of the per-second delivery delay histograms.
const plotDelayUnit = 20 * time.Millisecond

// tally is the mergeable record of a set of clients. It is also the content of a
// worker's file, so its size must not grow with the number of healthy viewers.
// Its exported fields are the disk format.
type tally struct {
	Findings findings
	Counters Counters

	// Latencies of viewers that are not exempt, in milliseconds.
	JoinAnswer, Wait, FirstSegment, Delivery, PartDelay, HLSPartDelay, FirstPart, FirstPicture histogram
	// Windows counts on-time segments by rendition, for each of Recorder.windows.
	Windows [][]int64
	Seconds []secondTally
	// SitePayloadSize is the size of the on-time segments that arrived in Recorder.siteWindow.
	SitePayloadSize int64

	Relays        map[string]*relayUsage
	Sightings     []sighting
	Interruptions map[interruptionKey]int64
	// Anomalies holds the viewers that only Judge can decide on.
	Anomalies    []*anomaly
	Broadcasters []*broadcasterRecord
	// ClientFaults maps a fault's index to the first time that it hit a client.
	ClientFaults map[int]time.Duration

	// Classes counts the due segments of viewers that are not exempt. Judge adds the misses of Anomalies.
	Classes map[pathPair]classCounts

	LongestStall, LongestStallAt time.Duration
	// Stalls lists those above MaxGeneratorStall.
	Stalls []interval
}

// Counters are totals over all clients. They explain a run but decide nothing.
type Counters struct {
	ViewerSessions   int64 `json:"viewer_sessions"`
	ViewersAdmitted  int64 `json:"viewers_admitted"`
	ViewerRefusals   int64 `json:"viewer_refusals"`
	SegmentsOnTime   int64 `json:"segments_on_time"`
	SegmentsLate     int64 `json:"segments_late"`
	GapRecords       int64 `json:"gap_records"`
	Handoffs         int64 `json:"handoffs"`
	HandoffsDeclined int64 `json:"handoffs_declined"`
	ConnectionsLost  int64 `json:"connections_lost"`
	// RenditionChoices counts the times that a viewer changed its own rendition.
	RenditionChoices int64 `json:"rendition_choices"`
	// UnansweredJoins counts the connections that a relay closed before the TLS handshake.
	UnansweredJoins int64 `json:"unanswered_joins"`
	// EarlyHandoffs and NativeViewersAdmitted are the terms of early_handoff_share.
	EarlyHandoffs         int64 `json:"early_handoffs"`
	NativeViewersAdmitted int64 `json:"native_viewers_admitted"`
	// EstimatedWaits and AccurateEstimateWeight are the terms of accurate_estimate_share.
	EstimatedWaits         int64 `json:"estimated_waits"`
	AccurateEstimateWeight int64 `json:"accurate_estimate_weight"`
}

func (c *Counters) merge(other Counters) {
	c.ViewerSessions += other.ViewerSessions
	c.ViewersAdmitted += other.ViewersAdmitted
	c.ViewerRefusals += other.ViewerRefusals
	c.SegmentsOnTime += other.SegmentsOnTime
	c.SegmentsLate += other.SegmentsLate
	c.GapRecords += other.GapRecords
	c.Handoffs += other.Handoffs
	c.HandoffsDeclined += other.HandoffsDeclined
	c.ConnectionsLost += other.ConnectionsLost
	c.RenditionChoices += other.RenditionChoices
	c.UnansweredJoins += other.UnansweredJoins
	c.EstimatedWaits += other.EstimatedWaits
	c.AccurateEstimateWeight += other.AccurateEstimateWeight
	c.EarlyHandoffs += other.EarlyHandoffs
	c.NativeViewersAdmitted += other.NativeViewersAdmitted
}

// secondTally aggregates the viewers' events of one second of the run.
type secondTally struct {
	// AdmittedChange and QueuedChange are net changes during the second.
	AdmittedChange, QueuedChange int64
	// Receiving counts the viewers that completed a segment in this second.
	Receiving int64
	// OnTime counts by rendition the on-time segments whose capture ended in this second.
	OnTime []int64
	// Delivery is in units of plotDelayUnit, by the second in which capture ended.
	Delivery histogram
	// Arrivals and PromptAdmissions count this second's arrivals by group: the
	// regions, then the named channels, then the long tail.
	Arrivals, PromptAdmissions []int64
}

// relayUsage is the union of the attachments of clients to one relay.
type relayUsage struct {
	Occupied []occupancy
	// ViewerTime is the sum of the lengths of the viewers' attachments.
	ViewerTime time.Duration
}

// occupancy is an interval throughout which some client was attached.
type occupancy struct {
	Span interval
	// LastClient is the client that left last; Lost is true if its connection failed.
	LastClient clientName
	Lost       bool
	// LastAttachedAt is the latest start of a connection. An HLS player can connect again, and counts with its end.
	LastAttachedAt time.Duration
}

// sighting is a broadcast as viewers saw it. Judge compares it with the
// broadcaster's record, so that a wrong capture time cannot hide a delay.
type sighting struct {
	Stream string
	Epoch  uint32
	// AnchorMs is the capture time of index 0, derived from the segments' own.
	AnchorMs  int64
	LastIndex uint32
}

func (t *tally) getRelay(relay string) *relayUsage {
	if t.Relays == nil {
		t.Relays = map[string]*relayUsage{}
	}
	if t.Relays[relay] == nil {
		t.Relays[relay] = new(relayUsage)
	}
	return t.Relays[relay]
}

// addOccupancy merges entry with the overlapping intervals at the end of the
// list. Entries arrive nearly in the order of their end, so the list stays short.
func (u *relayUsage) addOccupancy(entry occupancy) {
	for last := len(u.Occupied) - 1; last >= 0 && u.Occupied[last].Span.overlaps(entry.Span); last-- {
		previous := u.Occupied[last]
		entry.Span.From = min(entry.Span.From, previous.Span.From)
		entry.LastAttachedAt = max(entry.LastAttachedAt, previous.LastAttachedAt)
		if previous.Span.To > entry.Span.To {
			entry.Span.To, entry.LastClient, entry.Lost = previous.Span.To, previous.LastClient, previous.Lost
		}
		u.Occupied = u.Occupied[:last]
	}
	u.Occupied = append(u.Occupied, entry)
}

func (t *tally) markClientFault(faultIndex int, now time.Duration) {
	if t.ClientFaults == nil {
		t.ClientFaults = map[int]time.Duration{}
	}
	if start, found := t.ClientFaults[faultIndex]; !found || now < start {
		t.ClientFaults[faultIndex] = now
	}
}

func (t *tally) merge(other *tally) {
	t.Findings.merge(other.Findings)
	t.Counters.merge(other.Counters)
	t.JoinAnswer.merge(other.JoinAnswer)
	t.Wait.merge(other.Wait)
	t.FirstSegment.merge(other.FirstSegment)
	t.Delivery.merge(other.Delivery)
	t.PartDelay.merge(other.PartDelay)
	t.HLSPartDelay.merge(other.HLSPartDelay)
	t.FirstPart.merge(other.FirstPart)
	t.FirstPicture.merge(other.FirstPicture)
	t.SitePayloadSize += other.SitePayloadSize
	for index, counts := range other.Windows {
		addCounts(growToIndex(&t.Windows, index), counts)
	}
	for index, added := range other.Seconds {
		second := growToIndex(&t.Seconds, index)
		second.AdmittedChange += added.AdmittedChange
		second.QueuedChange += added.QueuedChange
		second.Receiving += added.Receiving
		second.Delivery.merge(added.Delivery)
		addCounts(&second.OnTime, added.OnTime)
		addCounts(&second.Arrivals, added.Arrivals)
		addCounts(&second.PromptAdmissions, added.PromptAdmissions)
	}
	for relay, added := range other.Relays {
		usage := t.getRelay(relay)
		usage.ViewerTime += added.ViewerTime
		entries := slices.Concat(usage.Occupied, added.Occupied)
		slices.SortStableFunc(entries, func(a, b occupancy) int { return cmp.Compare(a.Span.To, b.Span.To) })
		usage.Occupied = nil
		for _, entry := range entries {
			usage.addOccupancy(entry)
		}
	}
	for key, count := range other.Interruptions {
		t.addInterruption(key, count)
	}
	t.Sightings = append(t.Sightings, other.Sightings...)
	t.Anomalies = append(t.Anomalies, other.Anomalies...)
	t.Broadcasters = append(t.Broadcasters, other.Broadcasters...)
	for faultIndex, start := range other.ClientFaults {
		t.markClientFault(faultIndex, start)
	}
	for pair, counts := range other.Classes {
		t.addClassCounts(pair, counts)
	}
	t.updateLongestStall(other.LongestStallAt, other.LongestStall)
	t.Stalls = append(t.Stalls, other.Stalls...)
}

// compactSightings sorts the sightings and keeps one for each broadcast and anchor.
func (t *tally) compactSightings() {
	compareKeys := func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.AnchorMs, b.AnchorMs))
	}
	slices.SortFunc(t.Sightings, func(a, b sighting) int { return cmp.Or(compareKeys(a, b), cmp.Compare(b.LastIndex, a.LastIndex)) })
	t.Sightings = slices.CompactFunc(t.Sightings, func(a, b sighting) bool { return compareKeys(a, b) == 0 })
}
