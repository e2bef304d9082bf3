package protocol

import (
	"fmt"
	"maps"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Delta holds the items of a view that changed after revision Base. With Base 0 it is a whole view. A nil node, an
// empty slot list and epoch 0 each delete their item.
type Delta struct {
	Base           uint64                     `json:"base"`
	Revision       uint64                     `json:"revision"`
	ShardCount     int                        `json:"shard_count"`
	ShardAdditions []topology.ShardAddition   `json:"shard_additions,omitempty"` // whole in every delta
	LastToken      uint64                     `json:"last_token,omitempty"`
	Policy         topology.Policy            `json:"policy"`         // whole in every delta
	Trust          topology.Trust             `json:"trust,omitzero"` // whole in every delta
	Nodes          map[string]*topology.Node  `json:"nodes,omitempty"`
	Groups         map[int][]topology.Slot    `json:"groups,omitempty"`
	HotStreams     map[string][]topology.Slot `json:"hot_streams,omitempty"`
	Terminated     map[string]uint32          `json:"terminated,omitempty"`
}

// NewDelta returns a delta with empty maps.
func NewDelta(base, revision uint64, shardCount int) *Delta {
	return &Delta{
		Base: base, Revision: revision, ShardCount: shardCount, Nodes: map[string]*topology.Node{},
		Groups: map[int][]topology.Slot{}, HotStreams: map[string][]topology.Slot{}, Terminated: map[string]uint32{},
	}
}

// DescribeView returns the delta that creates view. It shares view's memory.
func DescribeView(view *topology.View) *Delta {
	delta := NewDelta(0, view.Revision, view.ShardCount)
	delta.LastToken, delta.Nodes, delta.HotStreams, delta.Terminated = view.LastToken, view.Nodes, view.HotStreams, view.Terminated
	delta.Policy, delta.ShardAdditions = view.Policy, view.ShardAdditions
	delta.Trust = view.Trust
	for group, slots := range view.Groups {
		delta.Groups[group] = slots
	}
	return delta
}

// ApplyTo returns the view after d. base may be nil and is not modified; the result shares its unchanged items.
func (d *Delta) ApplyTo(base *topology.View) (*topology.View, error) {
	var view topology.View
	if d.Base != 0 {
		if base == nil || base.Revision != d.Base {
			return nil, fmt.Errorf("delta needs the view of revision %d", d.Base)
		}
		view = *base
	}
	view.Revision, view.ShardCount, view.LastToken, view.Policy = d.Revision, d.ShardCount, d.LastToken, d.Policy
	view.ShardAdditions, view.Trust = d.ShardAdditions, d.Trust
	if err := view.GetShardTable().Validate(); err != nil {
		return nil, err
	}
	for group, slots := range d.Groups {
		if group < 0 || group >= topology.GroupCount {
			return nil, fmt.Errorf("group %d is outside 0 to %d", group, topology.GroupCount-1)
		}
		view.Groups[group] = slots
	}
	view.Nodes = mergeItems(view.Nodes, d.Nodes, func(node *topology.Node) bool { return node == nil })
	view.HotStreams = mergeItems(view.HotStreams, d.HotStreams, func(slots []topology.Slot) bool { return len(slots) == 0 })
	view.Terminated = mergeItems(view.Terminated, d.Terminated, func(epoch uint32) bool { return epoch == 0 })
	return &view, nil
}

func mergeItems[Item any](base, changes map[string]Item, isDeletion func(Item) bool) map[string]Item {
	if base != nil && len(changes) == 0 {
		return base
	}
	merged := make(map[string]Item, max(len(base), len(changes)))
	maps.Copy(merged, base)
	for name, item := range changes {
		if isDeletion(item) {
			delete(merged, name)
		} else {
			merged[name] = item
		}
	}
	return merged
}
