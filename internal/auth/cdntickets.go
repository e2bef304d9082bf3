package auth

import (
	"encoding/base64"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// A CDN's URL lasts for its show, and is the same for all viewers, so it cannot have a voucher. After a revocation, a relay
// that is shown such a ticket of an unknown key asks the directory for those of the shows that were open at the time.

// ErrCDNTicketsPending is VerifyTicket's error until the directory has answered. The ticket may be valid.
var ErrCDNTicketsPending = errors.New("this relay has not received the CDN tickets of the replaced key from the directory")

// CDNTickets are the tickets of replaced keys that stay valid.
type CDNTickets struct {
	Generation uint64              `json:"generation"` // see topology.Trust
	ByStream   map[string][]string `json:"streams,omitempty"`
}

// cdnTicketStore holds a relay's CDNTickets.
type cdnTicketStore struct {
	latest   atomic.Pointer[CDNTickets]
	isNeeded atomic.Bool // a CDN may pull from this relay
}

// NewCDNTicket returns the ticket of show, which is the same at every relay.
func NewCDNTicket(show uint32) Ticket {
	return Ticket{Kind: TicketCDN, NotBefore: time.UnixMilli(0), Session: uint64(show)}
}

// AddCDNTickets adds to tickets those of generation for shows, which are IDs by stream. It needs a directory replica's keys.
func (k *Keys) AddCDNTickets(tickets *CDNTickets, generation uint64, shows map[string]uint32) {
	for _, key := range k.deriveTicketKeys(generation).appendTo(nil) {
		for stream, show := range shows {
			signed := key.appendMAC(k.encodeTicket(NewCDNTicket(show)), stream)
			tickets.ByStream[stream] = append(tickets.ByStream[stream], base64.RawURLEncoding.EncodeToString(signed))
		}
	}
}

// SetCDNTickets makes a relay accept tickets.
func (k *Keys) SetCDNTickets(tickets *CDNTickets) { k.cdnTickets.latest.Store(tickets) }

// NeedsCDNTickets reports whether this relay must ask the directory for them.
func (k *Keys) NeedsCDNTickets() bool {
	trust, latest := k.trust.getTrust(), k.cdnTickets.latest.Load()
	return k.cdnTickets.isNeeded.Load() && len(trust.RevokedIDs) > 0 && (latest == nil || latest.Generation < trust.Generation)
}

// findCDNTicket reports whether the directory has listed encoded for stream.
func (k *Keys) findCDNTicket(encoded, stream string) bool {
	k.cdnTickets.isNeeded.Store(true)
	latest := k.cdnTickets.latest.Load()
	return latest != nil && slices.Contains(latest.ByStream[stream], encoded)
}
