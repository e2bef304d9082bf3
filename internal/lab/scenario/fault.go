package scenario

// Action is what a fault does.
type Action string

// The fault actions.
const (
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionThrottle  Action = "throttle"
	ActionDrain     Action = "drain"
	ActionTakeover  Action = "takeover"
	ActionCPULimit  Action = "cpu_limit"
	ActionFlood     Action = "flood"
)

// UnknownStream is the Fault.Stream of a flood that asks for a new name each time.
const UnknownStream = "unknown"

// Tier is a kind of node or client.
type Tier string

// The tiers. TierRelay matches edge, central and cloud. FromOtherRegions and
// FromAll are valid only in Fault.From. TierSite, the link of Topology.SiteMbps, is valid only in Target.
const (
	TierEdge         Tier = "edge"
	TierCentral      Tier = "central"
	TierCloud        Tier = "cloud"
	TierRelay        Tier = "relay"
	TierOrigin       Tier = "origin"
	TierDirectory    Tier = "directory"
	TierBroadcaster  Tier = "broadcaster"
	TierViewer       Tier = "viewer"
	TierSite         Tier = "site"
	FromOtherRegions Tier = "other_regions"
	FromAll          Tier = "all"
)

// IsRelay reports whether the tier consists of relays.
func (t Tier) IsRelay() bool {
	return t == TierEdge || t == TierCentral || t == TierCloud || t == TierRelay
}

// IsInSite reports whether the tier's nodes are behind the link of Topology.SiteMbps.
func (t Tier) IsInSite() bool { return t == TierDirectory || t == TierOrigin || t == TierCentral }

// IsClient reports whether faults on the tier act in the load generator.
func (t Tier) IsClient() bool { return t == TierBroadcaster || t == TierViewer }

// Matches reports whether a node or client of tier actual belongs to t.
func (t Tier) Matches(actual Tier) bool {
	return t == actual || t == FromAll || t == TierRelay && actual.IsRelay()
}

// Selector chooses among the candidates that match a target. The empty
// selector chooses all of them.
type Selector string

// The selectors.
const (
	SelectMostViewers      Selector = "most_viewers"
	SelectMostBroadcasters Selector = "most_broadcasters"
	SelectMostSubscribers  Selector = "most_subscribers"
	SelectLeader           Selector = "leader"
	SelectRandom           Selector = "random"
)

// Disk is the state of a killed node's data directory when it restarts.
type Disk string

// The disk states.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// Direction is the traffic that a fault affects, as seen from the target.
type Direction string

// The directions.
const (
	DirectionBoth     Direction = "both"
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
)

// Fault is one scheduled fault. Parse sets Disk for a kill, and Direction for a
// partition or throttle of a node or client, when the file omits them.
type Fault struct {
	ID     string  `yaml:"id,omitempty"`
	AtS    float64 `yaml:"at_s" required:"true"`
	Action Action  `yaml:"action" required:"true"`
	Target Target  `yaml:"target,flow" required:"true"`

	// RestartAfterS is nil when a killed node never restarts.
	RestartAfterS *float64 `yaml:"restart_after_s,omitempty"`
	Disk          Disk     `yaml:"disk,omitempty"`
	SnapshotAtS   float64  `yaml:"snapshot_at_s,omitempty"`

	ForS      float64   `yaml:"for_s,omitempty"`
	From      []Tier    `yaml:"from,flow,omitempty"`
	Direction Direction `yaml:"direction,omitempty"`
	Factor    float64   `yaml:"factor,omitempty"`

	CPUCores float64 `yaml:"cpu_cores,omitempty"`

	// RequestsPerS is a flood's rate at each target. Stream is a named channel, or UnknownStream.
	RequestsPerS float64 `yaml:"requests_per_s,omitempty"`
	Stream       string  `yaml:"stream,omitempty"`

	WithinS float64 `yaml:"within_s,omitempty"`
	// RejoinAfterS is nil when a drained node never rejoins.
	RejoinAfterS   *float64 `yaml:"rejoin_after_s,omitempty"`
	KillAtDeadline bool     `yaml:"kill_at_deadline,omitempty"`

	// MaxMissed is the number of segments that each touched viewer may miss.
	MaxMissed int `yaml:"max_missed,omitempty"`
	// MaxMissedHLS replaces MaxMissed for HLS players, if it is set.
	MaxMissedHLS *int `yaml:"max_missed_hls,omitempty"`
	// MayShed allows touched viewers to be sent away with a retry hint.
	MayShed bool `yaml:"may_shed,omitempty"`
	// MayLower allows touched viewers that accept a lower rendition to resume at one.
	MayLower bool `yaml:"may_lower,omitempty"`
	// Repeat is nil for a fault that fires once.
	Repeat *Repeat `yaml:"repeat,flow,omitempty"`
}

// GetMaxMissed returns the number of segments that a touched viewer with the given player may miss.
func (f *Fault) GetMaxMissed(player Player) int {
	if player.IsHLS() && f.MaxMissedHLS != nil {
		return *f.MaxMissedHLS
	}
	return f.MaxMissed
}

// Target selects the nodes or clients of a fault. Either SameAs or Tier is set.
type Target struct {
	SameAs  string   `yaml:"same_as,omitempty"`
	Tier    Tier     `yaml:"tier,omitempty"`
	Region  string   `yaml:"region,omitempty"`
	Hall    string   `yaml:"hall,omitempty"`
	Channel string   `yaml:"channel,omitempty"`
	Select  Selector `yaml:"select,omitempty"`
	Count   int      `yaml:"count,omitempty"`
	Share   float64  `yaml:"share,omitempty"`
}

// CountSelected returns how many of candidateCount matching candidates the
// target selects. A share selects at least one.
func (t Target) CountSelected(candidateCount int) int {
	switch {
	case t.Share > 0:
		return min(candidateCount, max(1, int(t.Share*float64(candidateCount)+0.5)))
	case t.Count > 0:
		return min(candidateCount, t.Count)
	case t.Select != "":
		return min(candidateCount, 1)
	}
	return candidateCount
}

// FindFault returns the index of the fault with the given id, or -1.
func (s *Scenario) FindFault(id string) int {
	for index := range s.Faults {
		if id != "" && s.Faults[index].ID == id {
			return index
		}
	}
	return -1
}

// ResolveTarget returns the target of the fault, following same_as references.
// The scenario must be valid.
func (s *Scenario) ResolveTarget(faultIndex int) Target {
	target := s.Faults[faultIndex].Target
	for target.SameAs != "" {
		target = s.Faults[s.FindFault(target.SameAs)].Target
	}
	return target
}
