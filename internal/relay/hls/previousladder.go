package hls

import "github.com/vokalo-live/vokalo/internal/media/playlist"

// pullPreviousRendition gets the previous epoch's last segments for a feed that has yet to list them, in the rendition
// that variant carried there. A player that fails over just after a change of ladder is still owed them, and the present
// rendition's index may not exist in that epoch. The store expires soon unless the player fetches from it.
func (s *Server) pullPreviousRendition(e *exchange, variant int, now instant) {
	f, status, items := e.session.feed, &e.waitsFor.status, e.waitsFor.items
	if status.PreviousLast == 0 || len(items) > 0 && items[len(items)-1].Name.Sequence >= status.PreviousLast {
		return
	}
	index := e.session.claim.getAnchor().FindRendition(playlist.NewLadder(status.Previous.Renditions), variant)
	if f.stores[index].Load() == nil && !s.isNewcomer(e) {
		s.getStore(f, index, now).activeAt.Store(int64(now + mediaTimeout - storeTimeout))
	}
}
