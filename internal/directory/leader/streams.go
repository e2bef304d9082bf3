package leader

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The shares of the relays' capacity that one stream's higher bitrates may take.
const (
	takeoverFreeShare    = 0.5 // the reports are up to a second old
	takeoverReserveShare = 0.2 // the reserve's slack beyond the largest relay
	takeoverHolderShare  = 0.95
)

// FillGrant sets the fields of grant that follow from the cluster's state.
func (t *Tracker) FillGrant(replicated *state.State, grant *auth.Grant, now time.Duration) {
	total := t.streams.Get(grant.Stream)
	t.headroomClaims.expire(now)
	grant.AddedShard = replicated.FindAddedShard(grant.Stream, grant.Epoch)
	grant.Headroom, grant.ReservedBitrate = t.ComputeHeadroom(replicated, grant.Stream), 0
	if total.OriginCount > 0 {
		grant.ReservedBitrate = total.totalBitrate
	}
	if t.IsAudienceUnknown(replicated, now) {
		grant.ViewerBitrate = 1 // a takeover at higher bitrates retries with a renewed grant
	}
}

// IsAudienceUnknown reports whether a new leader still awaits some relay's report of its streams.
func (t *Tracker) IsAudienceUnknown(replicated *state.State, now time.Duration) bool {
	if now >= FirstLeaseDuration {
		return false
	}
	for _, node := range replicated.Nodes {
		if node.Role == topology.RoleRelay && node.Alive && !t.GetSession(node).HasStreams() {
			return true
		}
	}
	return false
}

// ClaimHeadroom deducts the headroom of a renewed grant from that of other streams. A gateway renews a grant when its
// broadcaster is about to use the headroom.
func (t *Tracker) ClaimHeadroom(grant auth.Grant, now time.Duration) {
	if viewerCount := t.streams.Get(grant.Stream).ViewerCount; viewerCount > 0 {
		t.headroomClaims.add(grant.Stream, float64(viewerCount)*float64(min(grant.ViewerBitrate, segment.MaxBitrate))/8, now)
	}
}

// ComputeHeadroom returns the limits for a grant of stream. There are none for a stream without an audience.
func (t *Tracker) ComputeHeadroom(replicated *state.State, stream string) (headroom auth.Headroom) {
	total := t.streams.Get(stream)
	if total.ViewerCount > 0 {
		rate := takeoverFreeShare*t.loads.free + takeoverReserveShare*t.loads.reserve
		rate -= takeoverFreeShare * t.headroomClaims.sumOthers(stream)
		headroom.ViewerBitrate = uint64(max(8*rate/float64(total.ViewerCount), 1))
	}
	if total.ParentRate > 0 {
		rate := 0.0
		for _, slot := range slices.Concat(replicated.Groups[topology.GetGroup(stream)][:], replicated.HotStreams[stream]) {
			if session := t.sessions[slot.Holder]; session != nil {
				reserved := session.Report.ViewerRate + session.Report.GatewayRate + session.Report.ParentRate
				rate += max(takeoverHolderShare*session.node.EgressRate-reserved, 0)
			}
		}
		headroom.FanOutPercent = uint64(max(100*rate/float64(total.ParentRate), 1))
	}
	return headroom
}

// countViewers returns protocol.HeartbeatReply.Audiences for a relay.
func (t *Tracker) countViewers(streams []string) map[string]int {
	if len(streams) == 0 {
		return nil
	}
	audiences := map[string]int{}
	for _, stream := range streams {
		if count := t.streams.Get(stream).ViewerCount; count > 0 {
			audiences[stream] = int(count)
		}
	}
	return audiences
}

// countAudiences returns protocol.HeartbeatReply.Audiences for an origin.
func (t *Tracker) countAudiences(streams []topology.StreamReport) map[string]int {
	audiences := map[string]int{}
	for _, report := range streams {
		if report.AwaitsUpgrade && t.streams.Get(report.Stream).ViewerCount > 0 {
			audiences[report.Stream] = int(t.streams.Get(report.Stream).ViewerCount)
		}
	}
	return audiences
}

// FindStream returns the node's latest report about stream.
func (s *Session) FindStream(stream string) (topology.StreamReport, bool) {
	return findReport(s.streams, stream)
}

func findReport(reports []topology.StreamReport, stream string) (topology.StreamReport, bool) {
	target := topology.StreamReport{Stream: stream}
	index, isFound := slices.BinarySearchFunc(reports, target, topology.CompareStreamReports)
	if !isFound {
		return topology.StreamReport{}, false
	}
	return reports[index], true
}

// The limits of one PlanMaintenance. The scan starts at a random record.
const (
	idleStreamLimit = 200
	streamScanLimit = 500
)

// listIdleStreams returns records to forget while there are too many. Only the origins know which streams are on air,
// so it waits until all of them have reported.
func (t *Tracker) listIdleStreams(replicated *state.State, now time.Duration) (names []string) {
	limit := min(len(replicated.Streams)-state.MaxStreamCount, idleStreamLimit)
	if limit <= 0 || now < warmUpDuration || t.CheckReadiness(replicated, now) != nil {
		return nil
	}
	scannedCount := 0
	for name := range replicated.Streams {
		if replicated.CanForgetStream(name) && t.streams.Get(name).reportCount == 0 {
			names = append(names, name)
		}
		if scannedCount++; len(names) == limit || scannedCount == streamScanLimit {
			break
		}
	}
	return names
}
