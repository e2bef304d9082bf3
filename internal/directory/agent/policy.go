package agent

import (
	"maps"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// GetPlayback returns who may watch at this node, or "" while that is not known. The policy of a cached view may have
// been tightened since, so it applies only once the first heartbeat has been answered or has failed.
func (s *Session) GetPlayback() topology.Playback {
	switch view := s.GetView(); {
	case s.description.RequiresPlaybackToken, view != nil && s.tokenRevision.Load() > view.Revision:
		return topology.PlaybackToken
	case s.isViewSettled.Load() && view != nil:
		return s.GetView().Policy.Playback // the reply that settled the view may have replaced it
	}
	return ""
}

// HandleNotice applies the restrictions of a view that is newer than this node's. It is safe for concurrent use.
func (s *Session) HandleNotice(notice wire.AccessNotice) {
	for known := s.tokenRevision.Load(); notice.RequiresToken && notice.Revision > known; known = s.tokenRevision.Load() {
		s.tokenRevision.CompareAndSwap(known, notice.Revision)
	}
	// An activated process seals itself. Any other has the view of a disk from before the seal.
	if view := s.GetView(); notice.IsSealed && !s.IsActivated() && view != nil && notice.Revision > view.Revision {
		s.view.CompareAndSwap(view, markSealed(view, s.description.ID))
	}
}

// markSealed returns view with node nodeID sealed.
func markSealed(view *topology.View, nodeID string) *topology.View {
	node := view.Nodes[nodeID]
	if node == nil || node.State == topology.StateSealed {
		return view
	}
	marked, sealed := *view, *node
	sealed.State, marked.Nodes = topology.StateSealed, maps.Clone(view.Nodes)
	marked.Nodes[nodeID] = &sealed
	return &marked
}
