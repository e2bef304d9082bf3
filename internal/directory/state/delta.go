package state

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

// maxChangeCount bounds the history behind deltas. A node that is further behind gets the whole view.
const maxChangeCount = 4096

type changeKind uint8

const (
	changedNode changeKind = iota
	changedGroup
	changedHotStream
	changedTermination
	changedPolicy
	changedShardTable
)

// change names the item of the view that one revision modified.
type change struct {
	kind  changeKind
	name  string
	group int
}

func (s *State) recordChange(item change) {
	s.Revision++
	s.changes = appendToHistory(s.changes, item)
}

// appendToHistory keeps at least the latest maxChangeCount items.
func appendToHistory[Item any](history []Item, item Item) []Item {
	if len(history) == 2*maxChangeCount {
		history = slices.Delete(history, 0, maxChangeCount)
	}
	return append(history, item)
}

// ComputeDelta returns what turns the view at revision base into the current one. It returns the whole view if base is
// 0 or outside the retained history. The result shares no memory with s.
func (s *State) ComputeDelta(base uint64) *protocol.Delta {
	var changes []change
	if base > 0 && base <= s.Revision && s.Revision-base <= uint64(len(s.changes)) {
		changes = s.changes[len(s.changes)-int(s.Revision-base):]
	} else {
		base, changes = 0, s.listItems()
	}
	delta := protocol.NewDelta(base, s.Revision, s.ShardCount)
	delta.LastToken, delta.Policy, delta.ShardAdditions = s.LastToken, s.Policy, s.ShardAdditions
	delta.Trust = s.Trust
	for _, item := range changes {
		switch item.kind {
		case changedNode:
			delta.Nodes[item.name] = nil
			if node := s.Nodes[item.name]; node != nil && node.IsActivated() {
				delta.Nodes[item.name] = new(node.Node)
			}
		case changedGroup:
			delta.Groups[item.group] = slices.Clone(s.Groups[item.group][:])
		case changedHotStream:
			delta.HotStreams[item.name] = slices.Clone(s.HotStreams[item.name])
		case changedTermination:
			delta.Terminated[item.name] = s.Terminated[item.name].Epoch
		}
	}
	return delta
}

func (s *State) listItems() (items []change) {
	for id := range s.Nodes {
		items = append(items, change{kind: changedNode, name: id})
	}
	for group := range s.Groups {
		items = append(items, change{kind: changedGroup, group: group})
	}
	for name := range s.HotStreams {
		items = append(items, change{kind: changedHotStream, name: name})
	}
	for name := range s.Terminated {
		items = append(items, change{kind: changedTermination, name: name})
	}
	return items
}
