package verify

// mayFollowBroadcaster reports whether entry comes with a new epoch of a broadcaster that may drop renditions.
func (v *Viewer) mayFollowBroadcaster(entry fall) bool {
	s := v.shard.recorder.scenario
	mayDrop := s.MayDropRenditions(v.paths.Broadcaster, s.Broadcasters.AcceptLowerShare > 0)
	return mayDrop && entry.PreviousEpoch < getEpoch(entry.Sequence)
}

// followsBroadcaster reports whether entry leads to the highest rendition of an epoch since the viewer's previous
// segment. The viewer may have missed that epoch, and then keeps the rendition until it is upgraded.
func (r *run) followsBroadcaster(viewer *anomaly, entry fall) bool {
	if !r.scenario.MayDropRenditions(viewer.Paths.Broadcaster, r.scenario.Broadcasters.AcceptLowerShare > 0) {
		return false
	}
	for _, record := range r.broadcasters[viewer.History.Name.Stream] {
		for _, b := range record.Broadcasts {
			isBetween := entry.PreviousEpoch < b.Epoch && b.Epoch <= getEpoch(entry.Sequence)
			highest := len(r.scenario.Renditions) - 1 - b.OmittedRenditions
			if isBetween && highest <= entry.ToRendition {
				return true
			}
		}
	}
	return false
}
