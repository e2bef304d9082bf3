package audit

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

type eventKind string

const (
	// Both kinds of client.
	kindAccepted     eventKind = "accepted"      // the client uses a connection to Node from now on
	kindRefused      eventKind = "refused"       // Detail is the code, Duration the hint
	kindAbandoned    eventKind = "abandoned"     // the client closed an attempt that Node may accept, or has accepted
	kindLeft         eventKind = "left"          // the client is about to close its connection; Detail is the reason
	kindClosedByNode eventKind = "closed"        // Node closed the connection without an end or error record
	kindMalformed    eventKind = "malformed"     // Node sent something that the protocol does not allow
	kindGranted      eventKind = "granted"       // Sequence is the epoch, Since the start of the request
	kindExpectation  eventKind = "expectation"   // a probe got Detail, and the documents say Expected
	kindStall        eventKind = "audit_stalled" // this process was not scheduled for Duration

	// Publishers and halls. There is one event per rendition of a sent or stored segment.
	kindSent      eventKind = "sent"       // recorded before the last chunk is written; Since is the start of the capture
	kindChunkSent eventKind = "chunk_sent" // Digest covers the segment up to the end of the chunk
	kindAcked     eventKind = "acked"
	kindEndSent   eventKind = "end_sent" // the publisher or an operator ends the epoch of Sequence; Detail is empty for an end record
	kindStored    eventKind = "stored"
	kindSilent    eventKind = "silent" // the publisher stops writing and reading; Since is its last write
	kindRaised    eventKind = "raised" // recorded before the epoch of Sequence is attached with higher bitrates

	// Viewers.
	kindJoined  eventKind = "joined" // the first session record; Sequence is the first of its epoch
	kindSegment eventKind = "segment"
	kindPart    eventKind = "part" // Digest covers the segment so far; a segment event with Detail "parts" follows the last
	kindGap     eventKind = "gap"  // from Sequence to Last; Detail is the reason
	kindEnded   eventKind = "ended"
	kindStopped eventKind = "stopped" // the audit stops the viewer, which need not have a connection

	// HLS players. Client names one session.
	kindPlaylist   eventKind = "playlist"    // Node listed the numbers Index to Last
	kindHLSSegment eventKind = "hls_segment" // Index is its number; Detail is "marked" after a gap, a discontinuity or a skip
	kindHLSError   eventKind = "hls_error"   // Detail is the status of an answer within a session
	kindHLSLost    eventKind = "hls_lost"    // a player with redundant variants lost a segment or its session
	kindRecordLost eventKind = "record_lost" // both halls have restarted within the segment Sequence, and its broadcaster reconnects

	// Nodes.
	kindFault      eventKind = "fault"       // a scheduled fault begins; for the reader of the history
	kindKilling    eventKind = "killing"     // recorded before SIGKILL
	kindHallDown   eventKind = "hall_down"   // recorded after the origin has stopped running
	kindHallUp     eventKind = "hall_up"     // recorded before it runs again
	kindStarted    eventKind = "started"     // recorded before a process starts
	kindRemovable  eventKind = "removable"   // the relay was seen sealed, or has exited after SIGTERM
	kindNodeFailed eventKind = "node_failed" // an unrequested exit, a panic or a data race
)

// event is one observation. At is monotonic time since the start of the run, and orders the history.
type event struct {
	At            time.Duration `json:"at"`
	Kind          eventKind     `json:"kind"`
	Client        string        `json:"client,omitempty"`
	Class         viewerClass   `json:"class,omitempty"`
	Node          string        `json:"node,omitempty"`
	Stream        string        `json:"stream,omitempty"`
	Sequence      uint64        `json:"sequence,omitempty"`
	Last          uint64        `json:"last,omitempty"`
	Rendition     int           `json:"rendition,omitempty"`
	Digest        uint64        `json:"digest,omitempty"`
	Index         uint64        `json:"index,omitempty"` // of a part, or in a playlist
	PayloadDigest uint64        `json:"payload_digest,omitempty"`
	PrefixDigests []uint64      `json:"prefix_digests,omitempty"` // of a sent segment, up to the end of each chunk
	Since         time.Duration `json:"since,omitempty"`
	Duration      time.Duration `json:"duration,omitempty"`
	IsResume      bool          `json:"resume,omitempty"`
	Detail        string        `json:"detail,omitempty"`
	// Message is the text of a refusal. No check reads it.
	Message  string `json:"message,omitempty"`
	Expected string `json:"expected,omitempty"`
}

func (e event) String() string {
	text, _ := json.Marshal(e) // strings and integers always encode
	return e.At.Round(time.Millisecond).String() + " " + string(text)
}

// recorder collects the history of one run.
type recorder struct {
	start  time.Time
	mutex  sync.Mutex
	events []event
}

func (r *recorder) getElapsed() time.Duration { return time.Since(r.start) }

func (r *recorder) addEvent(e event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.At = r.getElapsed()
	r.events = append(r.events, e)
}

func (r *recorder) addExpectation(probe, actual, expected string) {
	r.addEvent(event{Kind: kindExpectation, Client: probe, Detail: actual, Expected: expected})
}

func (r *recorder) getEvents() []event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.events)
}

// recordStalls records the delays of this process's own timers, so that they are not blamed on the cluster.
func (r *recorder) recordStalls(ctx context.Context) {
	const interval, threshold = 20 * time.Millisecond, 100 * time.Millisecond
	for start := time.Now(); waitForDuration(ctx, interval); start = time.Now() {
		if delay := time.Since(start) - interval; delay > threshold {
			r.addEvent(event{Kind: kindStall, Duration: delay})
		}
	}
}

func (r *recorder) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	encoder := json.NewEncoder(output)
	for _, e := range r.getEvents() {
		err = errors.Join(err, encoder.Encode(e))
	}
	return errors.Join(err, output.Flush(), file.Close())
}

// waitForDuration returns false if ctx ends first.
func waitForDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
