// Package health derives the cluster's list of active problems, which the status, the dashboard and the alerts all show.
// It is pure: it performs no I/O and reads no clock.
package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The values of admin.Problem.Kind, besides those of topology.FaultKind.
const (
	KindUnreachable        = "directory_unreachable"
	KindNoLeader           = "directory_no_leader"
	KindRestoring          = "directory_restoring"
	KindReplicaDown        = "replica_down"
	KindReplicaCatchingUp  = "replica_catching_up"
	KindShardDown          = "shard_down"
	KindOriginDown         = "origin_down"
	KindOutOfSync          = "origin_out_of_sync"
	KindNoHolder           = "no_holder"
	KindParentsInOneDomain = "parents_in_one_domain"
	KindQuorumInOneDomain  = "quorum_in_one_domain"
	KindRelayDown          = "relay_down"
	KindNoRelay            = "no_relay"
	KindRelayStopped       = "relay_stopped"
	KindDrainWaiting       = "drain_waiting"
	KindNodePaused         = "node_paused" // only of incidents: a node reports a pause when it is over
	KindDeliveryLate       = "delivery_late"
	KindViewersLate        = "viewers_late"
	KindAcksWaiting        = "acks_waiting"
	KindClockSkew          = "clock_skew"
	KindProviderFailing    = "provider_failing"
	KindQuotaReached       = "quota_reached"
	KindViewersQueued      = "viewers_queued"
	KindSellersQueued      = "broadcasters_queued"
)

// Kind is what all problems of one kind share.
type Kind struct {
	Name     string
	Severity admin.Severity
	// HoldTime is how long a condition must last to be listed. It hides transients, and the symptoms at other nodes
	// of a failure that is not detected yet.
	HoldTime time.Duration
	Effect   string
	Runbook  string
}

// blocksMaintenance reports whether operators wait for the absence of k before they stop another node. Such a problem
// is active from its first moment, and HoldTime only delays its incident.
func (k Kind) blocksMaintenance() bool {
	return k.Name == KindOutOfSync || k.Name == KindReplicaCatchingUp
}

const critical, warning = admin.SeverityCritical, admin.SeverityWarning

// Kinds is in the order of the list: by severity, and causes before their symptoms.
var Kinds = []Kind{
	{KindUnreachable, critical, 0, "The cluster's state is unknown. Running streams and viewers do not depend on the directory.", "The directory has no leader"},
	{KindNoLeader, critical, 0, "Running streams continue. No broadcast can start, no slot moves and nothing is scaled.", "The directory has no leader"},
	{KindRestoring, critical, 0, "Running streams continue. No broadcast can start.", "The directory is being restored"},
	{KindShardDown, critical, 0, "The shard's streams have no video, and none can start. Broadcasters keep what is not acknowledged.", "Both halls are down"},
	{KindOriginDown, critical, 0, "Video flows from the other hall. The shard's segments have one copy and are not acknowledged.", "A hall is down"},
	{string(topology.FaultDiskFull), critical, 0, "The shard stores and acknowledges nothing, and admits no new broadcast. Live video continues.", "The disk is filling"},
	{string(topology.FaultDiskLow), critical, 0, "The shard admits no new broadcast. Running ones are still stored.", "The disk is filling"},
	{string(topology.FaultCertificateInvalid), critical, 0, "New TLS connections to the node fail. No client is redirected to it.", "A certificate expires"},
	{KindNoRelay, critical, time.Second, "Every new viewer and broadcaster is refused.", "A relay is out of service"},
	{KindNoHolder, critical, 2 * time.Second, "Edges pull these groups' streams from the origins, which serve only a few edges each.", "A relay is down"},
	{KindDeliveryLate, critical, 2500 * time.Millisecond, "Some of its viewers are over 4 s behind live, or skip segments.", "Delivery is late"},
	{KindAcksWaiting, critical, 2 * time.Second, "Its broadcasters' segments are not confirmed as stored in both halls.", "Acks are waiting"},
	{string(topology.FaultDuplicateNode), critical, 4 * time.Second,
		"Only one of them serves as the node. Either may be a stolen copy.", "A node was stolen"},
	{KindRelayDown, warning, 0, "Its capacity is lost. Its clients resume at other relays; RTMP encoders must reconnect.", "A relay is down"},
	{string(topology.FaultIsolated), warning, 3 * time.Second, "It admits no viewer, and hands its own to other relays.", "A relay is down"},
	{string(topology.FaultUpstreamShort), warning, 0, "Viewers of the least watched streams are queued. The most watched stay on time.", "A shared link is full"},
	{string(topology.FaultPenalized), warning, 3 * time.Second,
		"It gets new clients and slots only as fast as it proves itself.", "A relay is slow"},
	{KindViewersLate, warning, 10 * time.Second, "They miss segments, or are about to.", "Viewers are late"},
	{KindRelayStopped, warning, 45 * time.Second,
		"Its capacity is lost until it is restarted or removed.", "A relay is out of service"},
	{KindDrainWaiting, warning, 2 * time.Second,
		"The drain lasts until they leave. Stopping the relay would interrupt them.", "A relay is out of service"},
	{KindNodePaused, warning, 0, "Its clients stalled or moved. The silence was not theirs.", "A relay is down"},
	{KindReplicaDown, warning, 0, "The directory has less redundancy. Without a majority, no broadcast can start.", "A replica is down"},
	{KindReplicaCatchingUp, warning, 2 * time.Second, "It does not count as a voter yet. Restart no other replica.", "A replica is down"},
	{string(topology.FaultPeerUnreachable), warning, 3 * time.Second, "The halls cannot repair each other. Video and acks continue.", "A hall is out of sync"},
	{KindOutOfSync, warning, 3 * time.Second, "Some recordings have only the other hall's copy. Do not restart that hall.", "A hall is out of sync"},
	{string(topology.FaultRecordsLost), warning, 0, "Replay fails for the ranges that contain them.", "A hall is out of sync"},
	{string(topology.FaultArchiveFailing), warning, 3 * time.Second,
		"The halls free no space, and old recordings may not replay. Acks continue.", "The archive fails"},
	{string(topology.FaultDiskSlow), warning, 2 * time.Second, "Acks are late, and the shard admits no new broadcast.", "Acks are waiting"},
	{KindProviderFailing, warning, 0, "No cloud relay can be launched. Admitted viewers are not affected.", "The cloud refuses"},
	{KindQuotaReached, warning, time.Second, "Newcomers start at a lower rendition or queue. Admitted viewers are not affected.", "Clients are queued"},
	{KindViewersQueued, warning, time.Second, "They have no video until capacity arrives. Admitted viewers are not affected.", "Clients are queued"},
	{KindSellersQueued, warning, time.Second, "They are not on air, although their encoders may be connected.", "Clients are queued"},
	{string(topology.FaultLadderMissing), warning, 0, "Viewers of these streams cannot start at a lower rendition, so fewer of them fit.", "A stream has no ladder"},
	{string(topology.FaultStreamContested), warning, 0,
		"Their viewers see the encoders in turn, with an interruption each time.", "A seller dropped"},
	{KindParentsInOneDomain, warning, 20 * time.Second,
		"None yet. Its loss would leave these streams to stand-ins.", "A duty depends on one domain"},
	{KindQuorumInOneDomain, warning, 20 * time.Second,
		"None yet. Its loss would stop new broadcasts and scaling.", "A duty depends on one domain"},
	{KindClockSkew, warning, 0, "Delays are misjudged. Above 60 s, valid tokens are refused or expired ones accepted.", "A clock is wrong"},
	{string(topology.FaultCertificateExpiring), warning, 0, "None yet. After that time, new TLS connections to the node fail.", "A certificate expires"},
}

// findKind returns the index of name in Kinds, or -1 for a fault of a newer release.
func findKind(name string) int {
	return slices.IndexFunc(Kinds, func(kind Kind) bool { return kind.Name == name })
}

// NewProblem returns a problem of one of Kinds.
func NewProblem(kindName, node, format string, arguments ...any) admin.Problem {
	kind := Kinds[findKind(kindName)]
	return admin.Problem{Kind: kind.Name, Severity: kind.Severity, Node: node, Summary: fmt.Sprintf(format, arguments...), Effect: kind.Effect, Runbook: kind.Runbook}
}
