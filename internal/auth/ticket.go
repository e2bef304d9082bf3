package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// TicketKind says what a ticket entitles its bearer to. It is the ticket's first byte, and versions the format.
type TicketKind uint8

// A ticket is bound to one stream.
const (
	TicketQueue           TicketKind = 1 // a position in the queue
	TicketResume          TicketKind = 2 // an admitted viewer's right to the failover reserve
	TicketBroadcastResume TicketKind = 3 // the same for an admitted broadcaster; package forwarding defines Session
	TicketDisplaced       TicketKind = 5 // as TicketResume, for a viewer whose stream outgrew its relay; valid for only part of the reserve
	TicketCDN             TicketKind = 6 // a CDN's URLs of the show that Session names
	TicketHLS             TicketKind = 7 // an HLS session; package hls defines Session. Kind 4 was its layout in the first release
)

// TicketLifetime is how long a ticket stays valid after Ticket.NotBefore.
const TicketLifetime = 10 * time.Minute

// viewerTicketLifetime replaces TicketLifetime for an admitted viewer, whose ticket may be half that old when it disconnects.
const viewerTicketLifetime = TicketLifetime * 3 / 2

// hlsTicketLifetime replaces TicketLifetime for TicketHLS: a stock player cannot renew the URLs of its redundant variants.
const hlsTicketLifetime = 24 * time.Hour

// EarlyTolerance absorbs clock differences between the relay that issued a ticket and the one that reads it.
const EarlyTolerance = 100 * time.Millisecond

const (
	// A queue ticket has its ID above queueWaitedBits of milliseconds.
	queueWaitedBits = 24
	queueIDBits     = 64 - queueWaitedBits

	// Ticket.Epoch is above timeBits of milliseconds.
	timeBits = 48

	ticketBodySize = 17
	ticketMACSize  = 13 // the total of 30 bytes needs no base64 padding
)

// Ticket is state that a client carries so that relays need keep none.
type Ticket struct {
	Kind      TicketKind
	NotBefore time.Time     // a queue ticket's earliest retry, or a resume ticket's time of issue; milliseconds
	Waited    time.Duration // queue only: from the first arrival until NotBefore; milliseconds
	Session   uint64        // for a queue ticket, an ID of which the low queueIDBits are kept
	// Epoch is the low bits of the epoch whose renditions a viewer's session record listed, or 0 if that is not known.
	// A queue ticket has its estimated wait here, and a broadcaster's resume ticket the tag of its issuer.
	Epoch uint16
	// ClusterTime is NotBefore as a TicketHLS states it, which no adjustment of the TicketClock changes.
	// SignTicket reads that clock if it is zero.
	ClusterTime time.Time
}

// NewQueueTicket returns the ticket of a client that has waited until now, and may retry after retryAfter.
func NewQueueTicket(now time.Time, waited, retryAfter time.Duration) Ticket {
	return Ticket{Kind: TicketQueue, NotBefore: now.Add(retryAfter), Waited: waited + retryAfter}
}

// GetQueueTimes returns the time since the first arrival of a queue ticket's bearer, and the time until its
// earliest retry, which is 0 if that is within EarlyTolerance.
func (t Ticket) GetQueueTimes(now time.Time) (waited, early time.Duration) {
	late := now.Sub(t.NotBefore)
	if -late > EarlyTolerance {
		early = -late
	}
	return max(t.Waited+late, 0), early
}

// SignTicket encodes ticket for stream. It needs a relay's keys.
func (k *Keys) SignTicket(ticket Ticket, stream string) string {
	encoded := base64.RawURLEncoding.EncodeToString(k.ticketKeys.getSigningKey().appendMAC(k.encodeTicket(ticket), stream))
	if ticket.Kind == TicketCDN {
		k.knownCDNTickets.add(encoded+stream, struct{}{})
	}
	return encoded
}

// encodeTicket returns ticket without its MAC.
func (k *Keys) encodeTicket(ticket Ticket) []byte {
	value := ticket.Session
	if ticket.Kind == TicketQueue {
		value = value<<(64-queueIDBits) | min(uint64(ticket.Waited.Milliseconds()), 1<<queueWaitedBits-1)
	}
	if !ticket.ClusterTime.IsZero() {
		ticket.NotBefore = ticket.ClusterTime
	} else if ticket.Kind != TicketCDN { // all relays must sign the same string for a CDN
		ticket.NotBefore, _ = k.TicketClock.Read(ticket.NotBefore)
	}
	data := append(make([]byte, 0, ticketBodySize+sha256.Size), byte(ticket.Kind))
	data = binary.BigEndian.AppendUint64(data, uint64(ticket.Epoch)<<timeBits|uint64(ticket.NotBefore.UnixMilli())&(1<<timeBits-1))
	return binary.BigEndian.AppendUint64(data, value)
}

// VerifyTicket decodes a ticket that a relay of this cluster issued for stream.
func (k *Keys) VerifyTicket(encoded, stream string, now time.Time) (Ticket, error) {
	return k.VerifyVouchedTicket(encoded, "", stream, now)
}

// VerifyVouchedTicket is VerifyTicket, but also accepts a ticket of a replaced key if voucher is valid at this relay.
func (k *Keys) VerifyVouchedTicket(encoded, voucher, stream string, now time.Time) (Ticket, error) {
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(data) != ticketBodySize+ticketMACSize {
		return Ticket{}, errors.New("ticket is malformed")
	}
	if err := k.authenticateTicket(data, encoded, stream); err != nil && !k.isVouched(voucher, encoded, stream) {
		return Ticket{}, err
	}
	timeField := binary.BigEndian.Uint64(data[1:])
	ticket := Ticket{Kind: TicketKind(data[0]), NotBefore: time.UnixMilli(int64(timeField & (1<<timeBits - 1))), Epoch: uint16(timeField >> timeBits)}
	if value := binary.BigEndian.Uint64(data[9:]); ticket.Kind == TicketQueue {
		ticket.Session, ticket.Waited = value>>queueWaitedBits, time.Duration(value&(1<<queueWaitedBits-1))*time.Millisecond
	} else {
		ticket.Session = value
	}
	lifetime := TicketLifetime
	if ticket.Kind == TicketHLS {
		lifetime = hlsTicketLifetime
		ticket.ClusterTime = ticket.NotBefore
	} else if ticket.Kind == TicketResume || ticket.Kind == TicketDisplaced {
		lifetime = viewerTicketLifetime
	}
	clusterTime, isTrusted := k.TicketClock.Read(now)
	if ticket.Kind != TicketCDN {
		ticket.NotBefore = now.Add(ticket.NotBefore.Sub(clusterTime))
	}
	lastsForShow := ticket.Kind == TicketCDN && ticket.Session != 0
	if now.Sub(ticket.NotBefore) > lifetime && isTrusted && !lastsForShow {
		return Ticket{}, errors.New("ticket has expired")
	}
	if ticket.Kind == TicketHLS && ticket.NotBefore.Sub(now) > lifetime && isTrusted {
		return Ticket{}, errors.New("ticket is dated in the future")
	}
	return ticket, nil
}

// authenticateTicket checks the MAC of data, which is the decoding of encoded.
func (k *Keys) authenticateTicket(data []byte, encoded, stream string) error {
	isCDN := TicketKind(data[0]) == TicketCDN
	if isCDN {
		if _, isKnown := k.knownCDNTickets.find(encoded + stream); isKnown {
			return nil
		}
	}
	keys := k.ticketKeys.listKeys()
	isSigner := func(key *ticketKey) bool {
		return hmac.Equal(data, key.appendMAC(data[:ticketBodySize:ticketBodySize], stream))
	}
	switch {
	case len(keys) == 0:
		return ErrNoTicketKey
	case !slices.ContainsFunc(keys, isSigner) && !(isCDN && k.findCDNTicket(encoded, stream)):
		if isCDN && k.NeedsCDNTickets() {
			return ErrCDNTicketsPending
		}
		return errors.New("ticket was not issued by this cluster for this stream, or its key was replaced")
	case isCDN:
		k.knownCDNTickets.add(encoded+stream, struct{}{})
	}
	return nil
}
