package directory

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The methods in this file that do not serve a request need server.mutex.

// maxExcessAge bounds the use of one findViewerExcess in a scan, between whose batches reports arrive.
const maxExcessAge = 20 * time.Millisecond

// shardSet has an element for each shard.
type shardSet [topology.MaxShardCount]bool

// findOriginlessShards returns the shards that have no live origin, and so no report of their broadcasts.
func (t *term) findOriginlessShards(now time.Duration) (shards shardSet) {
	for shard := range t.state.ShardCount {
		shards[shard] = true
	}
	for _, node := range t.state.Nodes {
		if node.Role == topology.RoleOrigin && t.isLive(node, now) {
			shards[node.Shard] = false
		}
	}
	return shards
}

// classifyStream returns admin.Stream.State. Without the origins, the relays' reports show that a stream has not ended.
func (t *term) classifyStream(name string, total leader.StreamTotal, originless *shardSet) string {
	show, hasOpenShow := t.state.Shows[name]
	switch {
	case (total != leader.StreamTotal{} || hasOpenShow) && originless[t.state.FindStreamShard(name)]:
		return admin.StreamNoOrigin
	case total.OriginCount > total.InterruptedCount:
		return admin.StreamLive
	case total.OriginCount > 0:
		return admin.StreamInterrupted
	case total.QueuedCount > 0:
		return admin.StreamQueued
	case show.IsInterrupted:
		return admin.StreamInterrupted
	}
	return admin.StreamEnded
}

// waitForStreamReports waits until a new leader knows the streams of every alive node of roles, or isKnown, which is
// called with server.mutex, returns true. It takes server.mutex itself.
func (t *term) waitForStreamReports(ctx context.Context, isKnown func() bool, roles ...topology.Role) error {
	return t.pollState(ctx, t.startedAt, func(elapsed time.Duration) bool {
		for _, node := range t.state.Nodes {
			if slices.Contains(roles, node.Role) && t.awaitsStreamReport(node, elapsed) {
				return isKnown()
			}
		}
		return true
	})
}

func (t *term) awaitsStreamReport(node *state.Node, now time.Duration) bool {
	return now < leader.FirstLeaseDuration && node.Alive && !t.tracker.GetSession(node).HasStreams()
}

// scanStreamTotals includes the open shows that no node reports. It takes server.mutex itself.
func (t *term) scanStreamTotals() iter.Seq2[string, leader.StreamTotal] {
	return func(yield func(string, leader.StreamTotal) bool) {
		t.mutex.Lock()
		totals, shows, count := t.tracker.GetStreamTotals(), t.state.Shows, t.tracker.GetStreamTotals().Len()
		t.mutex.Unlock()
		listed := make(map[string]bool, count)
		for name, total := range scan.Locking(&t.mutex, totals.All()) {
			if listed[name] = true; !yield(name, *total) {
				return
			}
		}
		for name := range scan.Locking(&t.mutex, maps.All(shows)) {
			if !listed[name] && !yield(name, totals.Get(name)) {
				return
			}
		}
	}
}

func (t *term) serveStreamList(request *http.Request) (any, error) {
	query := request.URL.Query()
	after, byViewers, search := query.Get("after"), query.Get("order") == "viewers", strings.ToLower(query.Get("search"))
	pageSize, err := parsePageSize(query.Get("limit"))
	if err != nil {
		return nil, err
	}
	if order := query.Get("order"); byViewers && after != "" || !byViewers && order != "" && order != "name" {
		return nil, fmt.Errorf("%w: order is %q, expected name, or viewers without after", state.ErrInvalid, order)
	}
	holders := cmp.Or(query.Get("holders"), "true")
	if holders != "true" && holders != "false" {
		return nil, fmt.Errorf("%w: holders is %.40q, expected true or false", state.ErrInvalid, holders)
	}
	if err := checkStreamRecords(t); err != nil {
		return nil, err
	}
	if err := t.waitForStreamReports(request.Context(), func() bool { return len(t.state.Streams) == 0 }, topology.RoleOrigin); err != nil {
		return nil, err
	}
	type row struct {
		name        string
		viewerCount int // 0 unless the order needs it
	}
	var rows []row
	t.mutex.Lock()
	originless := t.findOriginlessShards(t.getElapsed())
	t.mutex.Unlock()
	for name, total := range t.scanStreamTotals() {
		if t.classifyStream(name, total, &originless) != admin.StreamEnded {
			if !byViewers {
				total.ViewerCount = 0
			}
			rows = append(rows, row{name, total.ViewerCount})
		}
	}
	rows = slices.DeleteFunc(rows, func(r row) bool { return !strings.Contains(strings.ToLower(r.name), search) })
	matchCount := len(rows)
	rows = slices.DeleteFunc(rows, func(r row) bool { return r.name <= after })
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(b.viewerCount, a.viewerCount), cmp.Compare(a.name, b.name))
	})
	page := admin.StreamPage{Streams: make([]admin.Stream, min(len(rows), pageSize)), MatchCount: matchCount}
	if len(rows) > pageSize && !byViewers {
		page.Next = rows[pageSize-1].name
	}
	var excess leader.ViewerExcess
	var excessAt time.Duration
	for index := range scan.Locking(&t.mutex, slices.All(page.Streams)) {
		if now := t.getElapsed(); index == 0 || now-excessAt > maxExcessAge {
			excess, excessAt = t.findViewerExcess(now), now
		}
		page.Streams[index] = t.describeStream(rows[index].name, &originless, excess)
		if holders == "true" {
			page.Streams[index].Holders = t.listHolders(rows[index].name)
		}
	}
	return page, nil
}

func (t *term) serveStream(request *http.Request) (any, error) {
	name := request.PathValue("name")
	isKnown := func() bool {
		total := t.tracker.GetStreamTotals().Get(name)
		return total.OriginCount > total.InterruptedCount || t.state.Streams[name].Epoch <= t.state.Terminated[name].Epoch
	}
	if err := t.waitForStreamReports(request.Context(), isKnown, topology.RoleOrigin, topology.RoleRelay); err != nil {
		return nil, err
	}
	incidents, events := t.journal.ListStreamIncidents(name), t.journal.ListEvents(name)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getElapsed()
	if _, found := t.state.Streams[name]; !found {
		return nil, fmt.Errorf("%w: stream %q", state.ErrNotFound, name)
	}
	stream := t.describeStream(name, new(t.findOriginlessShards(now)), t.findViewerExcess(now))
	stream.Holders = t.listHolders(name)
	stream.Ingest, stream.Events = t.describeIngest(name, now), events
	stream.Incidents = incidents[:min(len(incidents), maxStreamIncidentCount)]
	return stream, nil
}

func (t *term) findViewerExcess(now time.Duration) leader.ViewerExcess {
	var current, stale []*leader.Session
	for _, node := range t.state.Nodes {
		switch session := t.tracker.GetSession(node); {
		case session == nil || node.Role != topology.RoleRelay:
		case t.isReportCurrent(node, now):
			current = append(current, session)
		default:
			stale = append(stale, session)
		}
	}
	return leader.NewViewerExcess(current, stale)
}

func (t *term) describeStream(name string, originless *shardSet, excess leader.ViewerExcess) admin.Stream {
	record, total, group := t.state.Streams[name], t.tracker.GetStreamTotals().Get(name), topology.GetGroup(name)
	stream := admin.Stream{
		Name: name, Epoch: t.state.GetUsedEpoch(name, record.Epoch), State: t.classifyStream(name, total, originless),
		Group: group, Shard: t.state.FindStreamShard(name), Holders: []admin.Holder{},
		ViewerCount: max(total.ViewerCount-excess.CountViewers(name), 0),
	}
	stream.Interrupted = stream.State == admin.StreamInterrupted || stream.State == admin.StreamNoOrigin
	stream.Open = stream.Interrupted || stream.State == admin.StreamLive
	if record.RevokedAt != 0 {
		stream.RevokedAt = time.Unix(record.RevokedAt, 0).UTC()
	}
	return stream
}

func (t *term) listHolders(name string) []admin.Holder {
	slots := slices.Concat(t.state.Groups[topology.GetGroup(name)][:], t.state.HotStreams[name])
	holders := make([]admin.Holder, 0, len(slots))
	for _, slot := range slots {
		if slot.Holder != "" {
			holders = append(holders, admin.Holder{Slot: slot.ID, Node: slot.Holder, Token: slot.Token})
		}
	}
	return holders
}

// visitStreamReports calls visit for each relay whose current report names the stream.
func (t *term) visitStreamReports(name string, now time.Duration, visit func(*state.Node, topology.StreamReport)) {
	for _, node := range t.state.Nodes {
		if node.Role == topology.RoleRelay && t.isReportCurrent(node, now) {
			if report, found := t.tracker.GetSession(node).FindStream(name); found {
				visit(node, report)
			}
		}
	}
}

// describeIngest returns nil if no gateway reports the stream. Of several, it takes the highest epoch and then the least silent.
func (t *term) describeIngest(name string, now time.Duration) (ingest *admin.Ingest) {
	var best *topology.IngestReport
	t.visitStreamReports(name, now, func(node *state.Node, stream topology.StreamReport) {
		report := stream.Ingest
		if report == nil || best != nil && cmp.Or(cmp.Compare(report.Epoch, best.Epoch), cmp.Compare(best.SilenceMillis, report.SilenceMillis)) <= 0 {
			return
		}
		best, ingest = report, &admin.Ingest{
			Gateway: node.ID, QueueReason: report.QueueReason, Bitrate: uint64(report.Kbps) * 1000, FrameRate: report.FrameRate,
			SlowSpeed:               report.SlowSpeed,
			KeyframeIntervalSeconds: float64(report.KeyframeIntervalMillis) / 1000, SilenceSeconds: float64(report.SilenceMillis) / 1000, AckBacklog: report.AckBacklog,
		}
	})
	return ingest
}

func (t *term) serveStreamRelays(request *http.Request) (any, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, relays := request.PathValue("name"), []admin.StreamRelay{}
	if _, found := t.state.Streams[name]; !found {
		return nil, fmt.Errorf("%w: stream %q", state.ErrNotFound, name)
	}
	t.visitStreamReports(name, t.getElapsed(), func(node *state.Node, report topology.StreamReport) {
		if report.Viewers > 0 || report.ParentRate > 0 {
			relays = append(relays, admin.StreamRelay{
				Node: node.ID, Tier: string(node.Tier), Region: node.Region, ViewerCount: report.Viewers, ParentRate: report.ParentRate,
			})
		}
	})
	slices.SortFunc(relays, func(a, b admin.StreamRelay) int {
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Node, b.Node))
	})
	return relays, nil
}

// recordEvents keeps the events of streams that have a record, so that made-up names displace nothing.
func (t *term) recordEvents(heartbeat *protocol.Heartbeat) {
	for _, event := range heartbeat.Report.Events {
		if _, found := t.state.Streams[event.Stream]; found {
			t.journal.AddEvent(event.Stream, admin.Event{Time: event.Time, Node: heartbeat.NodeID, Warning: event.Warning, Message: event.Message, Detail: event.Detail})
		}
	}
}
