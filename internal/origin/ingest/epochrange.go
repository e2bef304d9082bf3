package ingest

// epochRange is the epochs of one grant. They all belong to one broadcaster, and any successor's are higher.
type epochRange struct{ first, last uint32 }

// isLaterEpoch reports whether a is not the first epoch of its grant.
func (a *attachment) isLaterEpoch() bool {
	return a.grant.first != 0 && a.broadcast.Epoch > a.grant.first
}

// followsEndOfGrant reports whether an earlier epoch of a's grant has ended, which fences the later ones.
func (a *attachment) followsEndOfGrant() bool {
	return a.isLaterEpoch() && a.grant.first <= a.stream.endedEpoch && a.stream.endedEpoch < a.broadcast.Epoch
}

// undoesTakeover reports whether another broadcaster has followed the epoch that a continues. None can come between
// two epochs of one grant.
func (a *attachment) undoesTakeover() bool {
	return a.isEarly() && !a.isLaterEpoch() && a.ladder.Continues < a.stream.lowestEpoch
}

// canSkipAir reports whether a, a backfill, may store an epoch that has not been on air: its grant has been admitted.
func (a *attachment) canSkipAir() bool {
	return a.isLaterEpoch() && a.grant.first <= a.stream.lowestEpoch
}
