package agent

import "github.com/vokalo-live/vokalo/internal/topology"

// GetPlayback returns who may watch at this node, or "" while that is not known. The policy of a cached view may have
// been tightened since, so it applies only once the first heartbeat has been answered or has failed.
func (s *Session) GetPlayback() topology.Playback {
	if s.description.RequiresPlaybackToken {
		return topology.PlaybackToken
	}
	if s.isViewSettled.Load() {
		if view := s.GetView(); view != nil {
			return view.Policy.Playback
		}
	}
	return ""
}
