// Package hlsplayer models the stock HLS players of a scenario, as docs/scenarios.md defines them, as a state
// machine without I/O. It knows HLS, and of the product only the entry URL and the queue ticket.
//
// A player makes one request at a time for playlists and segments, and another for content steering.
package hlsplayer

import (
	"net/url"
	"time"
)

// Request is one GET request.
type Request struct {
	URL *url.URL
	// Handle belongs to the driver.
	Handle any

	kind          requestKind
	redirectCount int
	// body collects a playlist or a steering manifest. size counts a segment's bytes.
	body []byte
	size int
}

type requestKind uint8

const (
	kindMultivariant requestKind = iota
	kindMedia
	kindSegment
	kindSteering
)

// Response is the head of a response.
type Response struct {
	Status     int
	Location   string
	RetryAfter time.Duration
	// Body is the whole body, unless Status is 200.
	Body []byte
}

// Driver performs a Player's I/O. Its methods must not call the Player.
type Driver interface {
	// Open starts the request. The driver later calls HandleResponse, then for a 200 HandleBody, or HandleFailure.
	Open(*Request)
	// Close is called exactly once for each Open. Later input is ignored.
	Close(*Request)
	// GetLastInput returns when the request was opened, or last received a byte.
	GetLastInput(*Request) time.Duration
}

// Observer receives a Player's events. Relays are base URLs.
type Observer interface {
	// OnAccept reports the relay of the segments: at the first playlist that lists the stream's own, and when it changes.
	OnAccept(relay string)
	// OnDependencies reports the relays of the playlist and of the listed segments that are yet to be fetched.
	OnDependencies(relays []string)
	// OnRefusal reports a refused join, or that no variant of an admitted player works and one was refused.
	OnRefusal(relay string, hasHint bool)
	// OnPayload delivers the bytes at offset of one of the stream's own segments. A failed download restarts at offset 0.
	OnPayload(sequence uint64, offset int, data []byte)
	// OnSegment completes that segment. isAfterMark is true if a discontinuity or a gap tag has passed since the previous one.
	OnSegment(sequence uint64, size int, capturedAt time.Time, isAfterMark bool)
	// OnDisconnect reports a failed download.
	OnDisconnect()
	// OnEnd is the last event: the playlist has ended, is gone, or has moved past the player's position.
	OnEnd()
}

// GetRelay returns the base URL of address.
func GetRelay(address *url.URL) string { return address.Scheme + "://" + address.Host }
