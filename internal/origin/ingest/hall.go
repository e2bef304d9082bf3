// Package ingest holds an origin's decisions about broadcasts. It fences and admits them, cuts their chunks into
// segments, shows each segment to relays at once, and reports it to the gateway once it is durable.
//
// It starts no goroutine and waits for nothing, the disk included, and its actions do not depend on the order of a map.
// It is safe for concurrent use. Package origin connects it to links, timers and the store.
package ingest

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// TickInterval is the period of Hall.Tick.
const TickInterval = 240 * time.Millisecond

// Index is the part of store.Store that may read the disk.
type Index = history.Index

// Store is a hall's access to its disk. No method but Read blocks, or calls its argument before it returns.
type Store interface {
	Append(record *store.Record, done func(error)) error
	// ReadIndex calls read later, where it may wait for the disk.
	ReadIndex(read func(Index))
	// Read waits for the disk, and may be called only by the argument of ReadIndex.
	Read(listed store.Entry) (*store.Record, error)
}

// Options configures a Hall. No function may block or call the Hall.
type Options struct {
	Node            topology.Node // Shard and IngressRate
	Keys            *auth.Keys
	Store           Store
	LiveTable       *live.Table
	Now             func() time.Time
	GetView         func() *topology.View
	GetEndedEpoch   func(stream string) uint32 // by the checkpoint, which keeps what the view has dropped
	IsPeerReachable func() bool                // the hall is copying from the other one
	HandleAttach    func(rate float64)         // a broadcast of rate wire bytes per second has attached
	HandleDurable   func(store.Key)            // a record from a gateway is durable
	// GetBannedEpoch returns the highest epoch of stream of which nothing more may be stored, whatever its show.
	// isConfirmed is false while the checkpoint may be outdated.
	GetBannedEpoch func(stream string) (epoch uint32, isConfirmed bool)
	// IsDeleted, if set, is store.Store.IsDeleted.
	IsDeleted func(store.Key) bool
	// ListWithArchived, if set, is archive.View.ListStored. It may wait for the disk, as the argument of Store.ReadIndex.
	ListWithArchived func(keys store.Range, limit int) ([]store.Entry, error)
	// ReadPeerRecent, which may be nil, passes the peer hall's history.ListRecentSegments to done while this hall may
	// lack them, and otherwise nil. It may call done before it returns.
	ReadPeerRecent func(stream store.StreamID, done func([]store.Range))
	Logger         *slog.Logger
	Registerer     prometheus.Registerer // may be nil
}

// Hall is the state of one origin's broadcasts.
type Hall struct {
	options     Options
	metrics     metrics
	startedAt   time.Time
	isSaturated atomic.Bool

	mutex        sync.Mutex
	table        table
	capacity     capacity
	gateways     []*Gateway
	backfills    []*attachment // of all streams, also those that wait for their answer
	ends         endLookups
	storedEnds   storedEnds
	recordings   recordingLog
	loadingCount int // streams whose index read is in progress
}

// New returns a hall that knows no broadcast. It learns what the disk holds of a stream when that is first opened.
func New(options Options) *Hall {
	h := &Hall{options: options, startedAt: options.Now(), metrics: newMetrics(options.Registerer), capacity: newCapacity(options.Node.IngressRate)}
	h.table = table{startedAt: h.startedAt, listener: h, capacity: &h.capacity, byName: map[string]*streamState{}}
	h.ends.isListed, h.recordings = map[string]bool{}, newRecordingLog()
	return h
}

// Observations are the measurements of one tick. A zero field sets no limit.
type Observations struct {
	Resources     resource.Sample
	Subscriptions int
	EgressRate    float64 // promised to subscriptions, in wire bytes per second
	Disk          store.Activity
	Audiences     map[string]int // viewers of the streams that await an upgrade
	// InputlessShows names the streams whose stored end the directory asks for. It is not modified.
	InputlessShows []string
}

// Tick applies timeouts and measurements, and returns how far live work leaves resources to other work.
func (h *Hall) Tick(observations Observations) history.Utilization {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.options.Now()
	h.table.expire(now)
	h.applySavedTerminationsLocked()
	h.reviewBackfillsLocked()
	h.startEndReadsLocked(now)
	h.refreshRecordingsLocked(now)
	for _, stream := range h.table.streams {
		stream.dismissEnds()
	}
	h.requestStoredEndsLocked(observations.InputlessShows)
	h.offerUpgradesLocked(now, observations.Audiences)
	lateCount := 0
	for _, gateway := range h.gateways {
		if gateway.conn.GetStaleness() > lateLinkStaleness {
			lateCount++
		}
	}
	utilization := h.capacity.observe(now, observations, h.table.attached, 2*lateCount > len(h.gateways))
	h.isSaturated.Store(now.Sub(h.capacity.saturatedAt) < saturationHoldTime)
	return utilization
}

// LimitSpareRate returns the spare ingress to report to gateways, given that of the link. A hall without spare CPU reports
// next to none, so that gateways neither resend nor move their broadcasters: both would add to its load. It does not block.
func (h *Hall) LimitSpareRate(linkSpareRate float64) uint64 {
	if h.isSaturated.Load() {
		return 1
	}
	return uint64(linkSpareRate)
}

// ApplyView ends the broadcasts that an operator has terminated.
func (h *Hall) ApplyView(view *topology.View) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(view.Terminated)) {
		if stream := h.table.byName[name]; stream != nil {
			h.terminateLocked(stream, view.Terminated[name])
		}
	}
	h.reviewBackfillsLocked()
}

// applySavedTerminationsLocked ends the broadcasts whose termination has left the bounded view before this hall saw it.
func (h *Hall) applySavedTerminationsLocked() {
	for _, stream := range h.table.streams {
		if epoch := h.options.GetEndedEpoch(stream.name); stream.State.IsOnAir() && epoch >= stream.Broadcast.Epoch {
			h.terminateLocked(stream, epoch)
		}
	}
}

func (h *Hall) terminateLocked(stream *streamState, highestEpoch uint32) {
	if h.table.fenceBelow(stream, highestEpoch+1, wire.StateEnded, h.options.Now()) {
		h.appendLocked(stream, history.EncodeMarker(stream.name, stream.Broadcast.Epoch, history.TerminationIndex), func(error) {})
	}
}

// ApplyRepairedRecord applies a takeover, an end or a segment that only the peer hall was told of, once it is durable here.
func (h *Hall) ApplyRepairedRecord(record *store.Record) {
	payloadHash := segment.HashPayloads(record.Parts)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	name, isTimeline := history.ParseTimelineName(record.Stream)
	stream, sequence, now := h.table.byName[name], segment.Sequence(record.Sequence), h.options.Now()
	if stream != nil && stream.live != nil && isTimeline {
		stream.live.MergeTimeline(decodeEntries(record))
	}
	if stream == nil || isTimeline {
		return
	}
	h.table.fenceBelow(stream, sequence.Epoch(), wire.StateInterrupted, now)
	switch index := sequence.Index(); {
	case index == history.LastUnackedIndex:
		h.announceLocked(stream, segment.Sequence(record.Digest))
		h.options.Store.ReadIndex(func(index Index) { h.loadRecording(index, stream.name, sequence.Epoch()) })
	case index == history.EndIndex:
		h.table.endBroadcast(stream, sequence.Epoch(), now)
	case index == history.TerminationIndex:
		h.table.fenceBelow(stream, sequence.Epoch()+1, wire.StateEnded, now)
	case index <= history.MaxSegmentIndex:
		stream.recordStored(sequence, record.Digest)
		stream.hashes.add(sequence, payloadHash)
		h.compareRepairedLocked(stream, record)
	}
}

// compareRepairedLocked ends a broadcast that gave the peer hall a segment which does not begin with the parts
// that this hall was given. The fence keeps the segment from being acknowledged.
func (h *Hall) compareRepairedLocked(stream *streamState, record *store.Record) {
	sequence := segment.Sequence(record.Sequence)
	if stream.filter.findOpen(sequence) < 0 {
		return
	}
	set, err := history.DecodeSegment(record)
	if err != nil {
		return
	}
	if _, isConflict := stream.filter.completeParts(segment.NewSingleParts(set)); isConflict {
		for _, attached := range slices.Concat(stream.attachments, stream.backfills) {
			if attached.broadcast.Epoch == sequence.Epoch() {
				h.refuseConflictLocked(attached, sequence)
			}
		}
		stream.lowestEpoch = max(stream.lowestEpoch, sequence.Epoch()+1)
		h.table.refuseBackfills(stream, sequence.Epoch())
	}
}

// setStatus implements tableListener.
func (h *Hall) setStatus(stream *streamState) {
	status := stream.Status
	h.options.Logger.Debug("broadcast changed state", "stream", stream.name, "epoch", status.Broadcast.Epoch, "state", status.State)
	// The last segments may have come too late to be shown, or may come in a backfill.
	if !status.State.IsOnAir() {
		extendLastSequence(&status, max(stream.lastStored, stream.lastAnnounced))
		recordShowEnd(stream.live, &status)
	}
	stream.live.SetStatus(status)
}

// release implements tableListener.
func (h *Hall) release(stream *streamState) {
	if stream.live != nil {
		stream.live.Release()
	}
}

// fence implements tableListener.
func (h *Hall) fence(fenced *attachment, reason string) {
	h.options.Logger.Info("broadcast fenced", "stream", fenced.stream.name, "epoch", fenced.broadcast.Epoch, "gateway", fenced.gateway.peerID)
	h.stopAttachmentLocked(fenced, h.classifyFence(fenced), reason)
}

// classifyFence tells an operator's order from a takeover. The gateway cannot: its view may be older than this one.
func (h *Hall) classifyFence(fenced *attachment) wire.OpenOutcome {
	if fenced.broadcast.Epoch <= h.findEndedEpoch(fenced.stream.name) {
		return wire.OpenTerminated
	}
	return wire.OpenSuperseded
}

// findEndedEpoch returns the highest epoch of stream that an operator has ended, or 0.
func (h *Hall) findEndedEpoch(stream string) uint32 {
	epoch := h.options.GetEndedEpoch(stream)
	if view := h.options.GetView(); view != nil {
		epoch = max(epoch, view.Terminated[stream])
	}
	return epoch
}

// FillReport sets the fields of report that concern broadcasts.
func (h *Hall) FillReport(report *topology.Report, includeStreams bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	reserved := h.table.reserved
	report.Limit, report.GatewayRate, report.Broadcasters = ingestShare*h.capacity.ingressRate, reserved.rate, reserved.count
	report.AckBacklog, report.ReserveFree = h.capacity.disk.unsyncedCount, max(h.capacity.ingressRate-reserved.rate, 0)
	freeRate, _ := h.capacity.getFreeRate(h.options.Now(), reserved, broadcastLoad{reserved.count + 1, max(reserved.rate, 1)}, ingestShare)
	report.Free, report.AcceptsEpochRanges = max(freeRate, 0), true
	if h.capacity.disk.isBehind(h.options.Now()) {
		report.Faults = append(report.Faults, topology.Fault{Kind: topology.FaultDiskSlow, Detail: "has a disk that does not keep up with its writes"})
	}
	if !includeStreams {
		return
	}
	report.EndedEpochs, report.StoredEnds = map[string]uint32{}, h.listStoredEndsLocked()
	report.Recordings = h.recordings.listReports(h.options.Now())
	for _, stream := range h.table.streams {
		if stream.endedEpoch != 0 && !stream.isEndUnsynced() {
			report.EndedEpochs[stream.name] = stream.endedEpoch
		}
		if stream.State.IsOnAir() || stream.isEndUnsynced() {
			renditions := stream.Broadcast.Renditions
			report.Streams = append(report.Streams, topology.StreamReport{
				Stream: stream.name, Epoch: stream.Broadcast.Epoch, Show: stream.show,
				Interrupted: stream.isReportedInterrupted(), AwaitsUpgrade: stream.awaitsUpgrade(),
				Bitrates:     topology.BitrateRange{Lowest: renditions[0].Bitrate, Highest: renditions[len(renditions)-1].Bitrate},
				TotalBitrate: stream.Broadcast.SumBitrates(), CutGateway: stream.cutGateway,
			})
		}
	}
}
