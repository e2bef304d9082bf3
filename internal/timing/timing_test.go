package timing

import (
	"testing"
	"time"
)

// Allowances that no timer enforces.
const (
	treeDelay    = 200 * time.Millisecond // from the broadcaster to an edge
	connectDelay = 240 * time.Millisecond // TCP, TLS and the request, at an 80 ms round trip
	// fourthRetransmission follows those at 0.2, 0.6 and 1.4 s, with the backoff limited to 1 s.
	fourthRetransmission = 2400 * time.Millisecond
	// Time that a full edge needs to reach its last viewer with a nominal segment, and with a keyframe's part.
	segmentPassDuration = NominalSegmentDuration
	partPassDuration    = 350 * time.Millisecond
	defaultPartDuration = 200 * time.Millisecond
)

func TestInequalities(t *testing.T) {
	parentFailover := LinkStalenessLimit + RouteTickInterval
	for _, test := range []struct {
		reason       string
		lower, upper time.Duration
	}{
		{"one retransmission leaves a link healthy", LinkHeartbeatInterval + RetransmissionDelay, LinkStalenessLimit},
		{"the three links from a gateway to an edge leave time for the path", 4 * LinkWriteSpacing, treeDelay},
		{"a link is unhealthy long before it is closed", 2 * parentFailover, LinkTimeout},
		{"a subscription survives a lost renewal", 2*LeaseRenewalInterval + RetransmissionDelay, SubscriberTimeout},
		{"a subscription survives a cut of 1 s and a further loss", LeaseRenewalInterval + fourthRetransmission, SubscriberTimeout},
		{"one retransmission does not time out a subscription", RetransmissionDelay + treeDelay, SubscribeTimeout},
		{"a join outlasts an unanswered subscription", SubscribeTimeout + RouteTickInterval + treeDelay, StatusTimeout},
		{"a request finds its reservation", ReservationGrantTime + 2*treeDelay + RetransmissionDelay, ReservationHoldTime},
		{"a viewer outwaits a status and a reservation", 2*StatusTimeout + 2*connectDelay, AttemptTimeout},
		{"a punctual parent causes no dial", LinkHeartbeatInterval + RouteTickInterval, StandbyDialLag},
		{"a standby link is open when its route leaves a silent parent", StandbyDialLag + connectDelay, LinkStalenessLimit},
		{"a join outlasts the dial of a silent parent", StandbyDialLag + RouteTickInterval + connectDelay + treeDelay, StatusTimeout},
		{"a join outlasts a parent's failover", parentFailover + treeDelay, StatusTimeout},
		{"a relay can connect to an origin before it hands viewers off", connectDelay + RouteTickInterval, UpstreamLostTimeout},
		{"links that are cut together return within SteadyTime", LinkTimeout - 7*200*time.Millisecond + connectDelay + treeDelay, SteadyTime},
		{"a segment that leaves a backlog is not skipped", MaxBacklogAge + treeDelay, MaxSegmentAge},
		{"one retransmission moves no route of parts", RetransmissionDelay, PartStallMargin},
		{"the longest segment after a nominal one is not behind", MaxSegmentDuration, NominalSegmentDuration + SegmentStallMargin},
		{"a viewer that retries a join finds its subscription", StatusTimeout + ViewerSilenceTimeout, SubscriptionLinger},

		{"a parent's failover fills a hole before it becomes a gap", parentFailover, HoleTimeout},
		{"a segment that is not skipped can be on time", NominalSegmentDuration + MaxSegmentAge, DeliveryDeadline},
		{"a segment is cached until it is skipped", MaxSegmentAge + HoleTimeout, Retention},
		{"a newcomer always finds a first segment", MaxSegmentDuration + treeDelay, MaxFirstSegmentAge},
		{"a newcomer's first segment is on time", MaxSegmentDuration + MaxFirstSegmentAge, DeliveryDeadline},
		{"a segment that a broadcaster sends live is cached", IngestLiveWindow + treeDelay, Retention},

		{"one retransmission does not end a session", ViewerHeartbeatInterval + RetransmissionDelay, ViewerSilenceTimeout},
		{"one retransmission does not end a session of parts", PartHeartbeatInterval + RetransmissionDelay + RouteTickInterval, PartSilenceTimeout},
		{"two retransmissions do not end a record", 2 * RetransmissionDelay, RecordSilenceTimeout},
		{"nominal segments need no heartbeat", NominalSegmentDuration, ViewerHeartbeatInterval},
		{"default parts need no heartbeat", defaultPartDuration, PartHeartbeatInterval},
		{"a handoff survives one retransmission", connectDelay + RetransmissionDelay, HandoffTimeout},
		{"a relay signs only for a viewer that still waits", IntakeTimeout + 2*connectDelay + RetransmissionDelay, AttemptTimeout},
		{"a resume is not hedged on an intact path", connectDelay, ResumeHedgeDelay},

		{"one retransmission does not end a broadcaster's connection", IngestStatusInterval + RetransmissionDelay, IngestSilenceTimeout},
		{"a broadcaster's connection survives lost keepalives", 3 * IngestKeepaliveInterval, IngestIdleTimeout},
		{"a broadcaster that resumes sends the longest segment live", IngestSilenceTimeout + connectDelay + MaxSegmentDuration, IngestLiveWindow},
		{"a broadcaster that was closed as idle can resume", IngestIdleTimeout + connectDelay, BroadcastGrace},

		// Promise 3. A silent edge is detected from the viewer's previous segment, whose capture ended as the late one's began.
		{"the longest segment survives a silent edge", treeDelay + segmentPassDuration + ViewerSilenceTimeout + connectDelay + segmentPassDuration, DeliveryDeadline},
		{"the longest segment survives a silent parent", MaxSegmentDuration + treeDelay + parentFailover + segmentPassDuration, DeliveryDeadline},
		{"the longest segment survives a silent gateway", MaxSegmentDuration + IngestSilenceTimeout + connectDelay + treeDelay + segmentPassDuration, DeliveryDeadline},
		{"the longest segment survives an edge without upstream", MaxSegmentDuration + parentFailover + UpstreamLostTimeout + connectDelay + treeDelay + segmentPassDuration, DeliveryDeadline},
		{"a part is at most 2 s late after a silent edge", defaultPartDuration + treeDelay + partPassDuration + PartSilenceTimeout + connectDelay, 2 * time.Second},
	} {
		if test.lower > test.upper {
			t.Errorf("%s: %v exceeds %v", test.reason, test.lower, test.upper)
		}
	}
}
