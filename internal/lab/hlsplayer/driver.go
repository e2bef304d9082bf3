// Package hlsplayer models the stock HLS players of a scenario, as docs/reference/scenarios.md defines them, as a state
// machine without I/O. It knows HLS, and of the product only the entry URL and the queue ticket.
//
// A player makes one request at a time for playlists and segments, and another for content steering. With a
// Low-Latency playlist it keeps a blocking reload open beside the request for media.
package hlsplayer

import (
	"net/url"
	"time"
)

// Request is one GET request.
type Request struct {
	URL *url.URL
	// Relay and Target are GetRelay(URL) and URL.RequestURI().
	Relay, Target string
	// Handle belongs to the driver.
	Handle any

	kind            requestKind
	redirectCount   int
	startedAt       time.Duration
	isHTTP2, isGzip bool
	// body collects a playlist or a steering manifest.
	body []byte
	// media is what a request of kindSegment or kindPart fetches.
	media download
}

// download is a segment or part, and how much of it has arrived.
type download struct {
	uri string
	// offset is the position of its first byte in the segment.
	offset, size int
	// receivedAt is the time of its last byte so far.
	requestedAt, firstByteAt, receivedAt time.Duration
	// isHinted is true for a part that was requested before a playlist listed it.
	isHinted bool
}

type requestKind uint8

const (
	kindMultivariant requestKind = iota
	kindMedia
	kindSegment
	kindPart
	kindSteering
)

// Response is the head of a response.
type Response struct {
	Status          int
	Location        string
	RetryAfter      time.Duration
	IsHTTP2, IsGzip bool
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

// Media is a part that has arrived, or with IsLast the segment that it completes.
type Media struct {
	Sequence uint64
	// CapturedAt is the capture time of the segment's first frame.
	CapturedAt time.Time
	// Start and End delimit a part within the segment.
	Start, End time.Duration
	// Size counts the segment's bytes so far.
	Size int
	// ReceivedAt is the time of the last byte. A hinted part is reported only once a playlist lists it.
	ReceivedAt time.Duration
	// IsFirst is true if the player has nothing else of the segment, or has discarded that.
	IsFirst, IsLast bool
	// IsAfterMark is true if a discontinuity or a gap tag has passed since the previous Media.
	IsAfterMark bool
	// Source is the URL that answered the latest download, after redirects.
	Source *url.URL
}

// Observer receives a Player's events. Relays are base URLs.
type Observer interface {
	// OnAccept reports the relay of the segments: at the first playlist that lists the stream's own, and when it changes.
	OnAccept(relay string)
	// OnDependencies reports the relays of the playlist and of the listed segments that are yet to be fetched.
	// During a download it adds the target of a redirect, if that relay has served the previous media too.
	OnDependencies(relays []string)
	// OnRefusal reports a refused join, or that no variant of an admitted player works and one was refused.
	OnRefusal(relay string, hasHint bool)
	// OnPayload delivers the bytes at offset of one of the stream's own segments. A failed download restarts at offset 0.
	OnPayload(sequence uint64, offset int, data []byte)
	// OnMedia completes a part of that segment, or all of it.
	OnMedia(Media)
	// OnError reports a request that failed, with its status or 0.
	OnError(address *url.URL, status int)
	// OnDisconnect reports that the player has left a variant after an error.
	OnDisconnect()
	// OnEnd is the last event: the playlist has ended, is gone, has moved past the player's position,
	// or is a Low-Latency one that came without HTTP/2.
	OnEnd(cause string)
}

// GetRelay returns the base URL of address.
func GetRelay(address *url.URL) string { return address.Scheme + "://" + address.Host }
