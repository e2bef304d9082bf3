package hls

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// claim is what a session's ticket certifies.
type claim struct {
	id uint64 // 32 bits
	// granted and requested are variants: indexes of renditions in the epoch in which the session began.
	granted, requested int
	requestedHash      uint16 // see playlist.Anchor
	epoch              uint16 // the low bits of the epoch in which the session began, or 0 if that is not known
	canFailOver        bool   // the player is taken to switch to a redundant variant after an error
	quirk              playlist.Quirk
	hasParts           bool      // Low-Latency HLS
	acceptsGzip        bool      // when it joined
	acceptsLower       bool      // it may be lowered after a large loss
	isDistant          bool      // it joined over a long path
	isOverflow         bool      // it was sent to the CDN, and returns only as a newcomer would be admitted
	issuedAt           time.Time // may be after the join; see Server.scheduleStart
	clusterTime        time.Time // issuedAt on the ticket clock; see auth.Ticket.ClusterTime
}

// The layout of auth.Ticket.Session.
const (
	claimRenditionMask  = segment.MaxRenditions - 1
	claimLowerBit       = 1 << 3
	claimRequestedShift = 4
	claimDistantBit     = 1 << 7
	claimFailOverBit    = 1 << 8
	claimPartsBit       = 1 << 9
	claimOverflowBit    = 1 << 10
	claimGzipBit        = 1 << 11
	claimQuirkShift     = 12
	claimQuirkMask      = 0xf
	claimHashShift      = 16
	claimIDShift        = 32
)

func (c claim) signTicket(keys *auth.Keys, stream string) string {
	value := c.id<<claimIDShift | uint64(c.requestedHash)<<claimHashShift | uint64(c.quirk)<<claimQuirkShift | uint64(c.requested)<<claimRequestedShift | uint64(c.granted)
	setBit := func(bit uint64, isSet bool) {
		if isSet {
			value |= bit
		}
	}
	setBit(claimFailOverBit, c.canFailOver)
	setBit(claimLowerBit, c.acceptsLower)
	setBit(claimDistantBit, c.isDistant)
	setBit(claimPartsBit, c.hasParts)
	setBit(claimGzipBit, c.acceptsGzip)
	setBit(claimOverflowBit, c.isOverflow)
	ticket := auth.Ticket{Kind: auth.TicketHLS, NotBefore: c.issuedAt, ClusterTime: c.clusterTime, Session: value, Epoch: c.epoch}
	return keys.SignTicket(ticket, stream)
}

func verifyClaim(keys *auth.Keys, r *request, now time.Time) (claim, error) {
	ticket, err := keys.VerifyVouchedTicket(r.ticket, r.voucher, r.stream, now)
	if err == nil && ticket.Kind != auth.TicketHLS {
		err = errors.New("ticket is not an HLS session")
	}
	value := ticket.Session
	return claim{
		id: value >> claimIDShift, requestedHash: uint16(value >> claimHashShift),
		granted: int(value & claimRenditionMask), requested: int(value >> claimRequestedShift & claimRenditionMask),
		quirk:       playlist.Quirk(value >> claimQuirkShift & claimQuirkMask),
		canFailOver: value&claimFailOverBit != 0, hasParts: value&claimPartsBit != 0, isOverflow: value&claimOverflowBit != 0, issuedAt: ticket.NotBefore,
		acceptsGzip: value&claimGzipBit != 0, clusterTime: ticket.ClusterTime, epoch: ticket.Epoch,
		acceptsLower: value&claimLowerBit != 0, isDistant: value&claimDistantBit != 0,
	}, err
}

// getPortableTicket returns a ticket that other relays accept, also after a replacement of the ticket key.
func (s *Server) getPortableTicket(current *session) string {
	if _, err := s.Keys.VerifyTicket(current.ticket, current.feed.stream, s.Now()); err == nil {
		return current.ticket
	}
	return current.claim.signTicket(s.Keys, current.feed.stream)
}

func (c claim) getAnchor() playlist.Anchor {
	return playlist.Anchor{Variant: c.requested, Hash: c.requestedHash}
}

// getCeiling returns the variant that c has a right to if sessions have been upgraded that began before a reading of the
// ticket clock. The URLs of a session cannot change, so every relay must reach the same answer from its ticket alone.
func (c claim) getCeiling(upgradedBefore time.Time) int {
	if c.clusterTime.Before(upgradedBefore) {
		return c.requested
	}
	return c.granted
}

// refuseTicket answers a request whose ticket could not be verified.
func refuseTicket(err error) *response {
	if errors.Is(err, auth.ErrNoTicketKey) || errors.Is(err, auth.ErrCDNTicketsPending) || errors.Is(err, errUnfed) {
		return newUnavailableResponse("%v", err)
	}
	return newClientError(wire.CodeUnauthorized, err)
}
