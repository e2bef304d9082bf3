// Package topology is the vocabulary that the directory shares with relays and
// origins: who is in the cluster, who holds which slot, and how loaded they are.
// Rates are bytes per second on the wire, headers included.
package topology

import "hash/fnv"

// Role is a kind of process, and the identity in its certificate.
type Role string

// RoleAdmin identifies operators' tools; no node has it.
const (
	RoleDirectory Role = "directory"
	RoleOrigin    Role = "origin"
	RoleRelay     Role = "relay"
	RoleAdmin     Role = "admin"
)

// Tier says where a relay runs, which decides the duties that it prefers.
type Tier string

// Only TierCloud relays are launched and terminated by the autoscaler.
const (
	TierCentral Tier = "central"
	TierCloud   Tier = "cloud"
	TierEdge    Tier = "edge"
)

// Halls names the two copies of every origin shard.
var Halls = [2]string{"a", "b"}

// Limits of the placement table.
const (
	GroupCount    = 256
	MaxShardCount = 64
)

// NodeState is a node's committed position in its life cycle.
type NodeState string

// A draining node can return to active. A sealed one is empty and can be removed.
const (
	StateActive   NodeState = "active"
	StateDraining NodeState = "draining"
	StateSealed   NodeState = "sealed"
)

// Node is a relay or an origin. A cloud relay's ID is its instance ID.
type Node struct {
	ID          string    `json:"id"`
	Role        Role      `json:"role"`
	Tier        Tier      `json:"tier,omitempty"`
	Region      string    `json:"region,omitempty"`
	Hall        string    `json:"hall,omitempty"`
	Rack        string    `json:"rack,omitempty"` // or host: what fails together within the failure domain
	Shard       int       `json:"shard,omitempty"`
	Address     string    `json:"address"`              // host:port of the link listener
	PublicURL   string    `json:"public_url,omitempty"` // base URL for clients
	ResumeURL   string    `json:"resume_url,omitempty"` // base URL for admitted clients, if it has its own port
	EgressRate  float64   `json:"egress_rate"`
	IngressRate float64   `json:"ingress_rate"`
	Incarnation uint64    `json:"incarnation"` // assigned by the directory; rises at each process start
	State       NodeState `json:"state"`
	Alive       bool      `json:"alive"` // false while its heartbeats are overdue; it may still have clients

	// HasInvalidCertificate follows the relay's FaultCertificateInvalid. It keeps its clients and slots, but no client can connect.
	HasInvalidCertificate bool `json:"invalid_certificate,omitempty"`
	// RequiresPlaybackToken is the relay's own setting. Its activation sets the cluster's policy to PlaybackToken.
	RequiresPlaybackToken bool `json:"requires_playback_token,omitempty"`
	// HasFFmpeg is set for a relay with the setting relay.ffmpeg, which the others ask for thumbnails.
	HasFFmpeg bool `json:"ffmpeg,omitempty"`
}

// GetResumeURL returns the base URL at which admitted clients reach n ahead of newcomers.
func (n *Node) GetResumeURL() string {
	if n.ResumeURL == "" {
		return n.PublicURL
	}
	return n.ResumeURL
}

// IsUsable reports whether clients may be sent to n.
func (n *Node) IsUsable() bool { return n.Alive && n.State == StateActive && !n.HasInvalidCertificate }

// Slot is one parent position of a group or a hot stream, held by lease.
type Slot struct {
	ID     string `json:"id"`     // short, never empty, and stable across holders, such as "17.0"
	Holder string `json:"holder"` // node ID; empty while unassigned
	Token  uint64 `json:"token"`  // rises with every grant of this slot
}

// View is an immutable snapshot of the directory's placement table.
type View struct {
	Revision       uint64
	ShardCount     int
	ShardAdditions []ShardAddition // see ShardTable
	LastToken      uint64          // the highest issued; a slot that the view lacks has no valid token below it
	Policy         Policy
	Trust          Trust
	Nodes          map[string]*Node
	Groups         [GroupCount][]Slot
	HotStreams     map[string][]Slot // slots in addition to those of the stream's group
	Terminated     map[string]uint32 // streams recently ended by an operator, with the highest ended epoch
}

// HashString is the stable 64-bit hash behind groups and rendezvous choices.
func HashString(value string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(value))
	return MixHash(hash.Sum64())
}

// MixHash spreads every input bit over the result (the SplitMix64 finaliser).
func MixHash(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// GetGroup returns the group that stream hashes into.
func GetGroup(stream string) int { return int(HashString(stream) % GroupCount) }

// GetShard returns the origin shard of stream in a cluster that was created with shardCount and has added none; see ShardTable.
func GetShard(stream string, shardCount int) int { return GetGroup(stream) % shardCount }

// GetSlots returns every slot that may serve stream. The caller must not modify the result.
func (v *View) GetSlots(stream string) []Slot {
	slots := v.Groups[GetGroup(stream)]
	if extra := v.HotStreams[stream]; len(extra) > 0 {
		return append(slots[:len(slots):len(slots)], extra...)
	}
	return slots
}

// FindOrigins returns shard's origin in each of Halls, or nil where none has
// registered. It scans every node, so callers cache the result per view.
func (v *View) FindOrigins(shard int) (origins [2]*Node) {
	for _, node := range v.Nodes {
		for index, hall := range Halls {
			if node.Role == RoleOrigin && node.Shard == shard && node.Hall == hall &&
				(origins[index] == nil || isPreferredOrigin(node, origins[index])) {
				origins[index] = node
			}
		}
	}
	return origins
}

// isPreferredOrigin orders origins with the same hall and shard alike on every node. Only an old directory holds such a pair.
func isPreferredOrigin(node, other *Node) bool {
	if node.Alive != other.Alive {
		return node.Alive
	}
	return node.ID < other.ID
}
