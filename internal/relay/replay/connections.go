package replay

import (
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// connectionsPerPlayer allows for those of players that are paused or have lately left.
const connectionsPerPlayer = 2

// newcomerTimeout is how long a playlist waits for capacity. While a crowd connects and fills its buffers, the ledger
// overestimates the cost of a player, and most stock players do not retry.
const newcomerTimeout = 3 * time.Second

// ServePlayer answers x if its connection has an admitted player, and reports whether it does. Such a request is
// limited by that admission, and not by the budget for newcomers. It needs the lock of x's worker, and does not block.
func (s *Server) ServePlayer(x *delivery.Exchange) bool {
	p, _ := x.GetConnectionState().(*player)
	if p == nil || !p.isAdmitted.Load() || !x.IsRead() || !strings.Contains(x.Target, p.token) {
		return false
	}
	path, _, _ := strings.Cut(x.Target, "?")
	isMedia := strings.HasSuffix(path, segmentSuffix) || strings.HasSuffix(path, "/"+EventName)
	if isMedia {
		x.ServeHandler(&s.playerHandler)
	}
	return isMedia
}

// CountPlayers returns the number of admitted players.
func (s *Server) CountPlayers() int { return s.players.countPlayers() }

// getPlayer returns the player of the request's connection, which is new unless that has presented the same token.
func (e *exchange) getPlayer() *player {
	if e.player == nil {
		e.player, _ = delivery.GetConnectionState(e.output.response).(*player)
	}
	if e.player == nil || e.player.token != e.token {
		e.player = &player{token: e.token}
	}
	return e.player
}

// admitPlayer calls admit, and keeps the connection of a player that it admits for the first time.
func (e *exchange) admitPlayer(admit func(*playerTable, *player) error) error {
	s, p := e.output.server, e.getPlayer()
	if err := admit(&s.players, p); err != nil {
		return err
	}
	if delivery.GetConnectionState(e.output.response) != p {
		maxCount := s.CountKeptConnections() + connectionsPerPlayer*s.players.countPlayers()
		delivery.KeepConnection(e.output.response, p, maxCount)
	}
	return nil
}

func (e *exchange) checkPlayer() error { return e.output.server.players.checkCapacity(e.getPlayer()) }

// admitPlaylist admits the player of a playlist whose rendition has bitrate. It is a newcomer unless its connection has
// been admitted before.
func (e *exchange) admitPlaylist(bitrate uint64) error {
	share := newcomerShare
	if delivery.GetConnectionState(e.output.response) == e.getPlayer() {
		share = 1
	}
	rate := float64(budget.GetWireSize(int(bitrate / 8)))
	admit := func(players *playerTable, p *player) error { return players.admitPlaylist(p, rate, share) }
	for deadline := time.Now().Add(newcomerTimeout); ; time.Sleep(ledger.TickInterval) {
		if err := e.admitPlayer(admit); err == nil || e.Context().Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (e *exchange) admitSegment(stored *segment.Segment) error {
	return e.admitPlayer(func(players *playerTable, p *player) error {
		return players.admitSegment(p, budget.GetWireSize(len(stored.Payload)), stored.Duration)
	})
}
