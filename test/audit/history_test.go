package audit

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

type eventKind string

const (
	// Both kinds of client.
	kindAccepted     eventKind = "accepted"      // the client now uses a connection to Node, after Index redirects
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
	kindFinished  eventKind = "finished" // the epoch of Sequence has left the air; Detail is the publisher's outcome
	kindRejected  eventKind = "rejected" // a publisher that followed the protocol got the error code Detail
	kindUnacked   eventKind = "unacked"  // a publisher gave up waiting for the ack of Sequence
	kindBackfill  eventKind = "backfill" // the backfill of the epoch of Sequence starts
	kindInput     eventKind = "input"    // an encoder has sent FrameCount frames since Since; Detail is its error
	kindSilent    eventKind = "silent"   // the publisher stops writing and reading; Since is its last write
	kindRaised    eventKind = "raised"   // recorded before the epoch of Sequence is attached; Detail is its raiseKind

	// Recordings.
	kindHallRead eventKind = "hall_read" // the read named Client starts, of the hall Detail
	kindStored   eventKind = "stored"    // that read returned a rendition; Index is the shard
	kindOnDisk   eventKind = "on_disk"   // a log file or an object of Node is of the epoch of Sequence
	kindListing  eventKind = "listing"   // a relay's listing of Stream has SegmentCounts
	kindDeleted  eventKind = "deleted"   // a deletion up to Sequence, requested at Since, has returned
	// kindRecording is a playlist of a rewind or a clip, as Detail says. A clip's ID names Sequence and Last.
	kindRecording     eventKind = "recording"
	kindReplayed      eventKind = "replayed"       // a segment that such a playlist has listed
	kindReplayRefused eventKind = "replay_refused" // for the reader of the history

	// Viewers.
	kindJoined    eventKind = "joined"    // the first session record; Sequence is the first of its epoch
	kindSession   eventKind = "session"   // a later one that names another epoch
	kindDisplaced eventKind = "displaced" // no relay accepted a resume, and one queued it
	kindSegment   eventKind = "segment"
	kindPart      eventKind = "part" // Digest covers the segment so far; a segment with Detail "parts" follows
	kindGap       eventKind = "gap"  // from Sequence to Last; Detail is the reason
	kindEnded     eventKind = "ended"
	kindStopped   eventKind = "stopped" // the audit stops the viewer, which need not have a connection

	// HLS players. Client names one session.
	kindPlaylist   eventKind = "playlist"    // Node listed the numbers Index to Last
	kindHLSSegment eventKind = "hls_segment" // Index is its number; Detail is "marked" after a gap, a discontinuity or a skip
	kindHLSError   eventKind = "hls_error"   // Detail is the status of an answer within a session
	kindHLSLost    eventKind = "hls_lost"    // a player with redundant variants lost a segment or its session
	kindHLSEnded   eventKind = "hls_ended"   // the playlist has ended, or every variant answers 410
	kindRecordLost eventKind = "record_lost" // both halls have restarted within the segment Sequence, and its broadcaster reconnects

	// Nodes.
	kindFault      eventKind = "fault"       // a scheduled fault begins; for the reader of the history
	kindWindow     eventKind = "window"      // a step of a scenario begins, and Allowance applies until the next
	kindKilling    eventKind = "killing"     // recorded before SIGKILL
	kindHallDown   eventKind = "hall_down"   // recorded after the origin has stopped running; Index is its shard
	kindHallUp     eventKind = "hall_up"     // recorded before it runs again
	kindStarted    eventKind = "started"     // recorded before a process starts
	kindActive     eventKind = "active"      // the relay was seen ready and active after its start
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
	Ladder        ladder        `json:"ladder,omitempty"` // of a sent segment, or of a raised epoch
	// A refusal has digests of the queue ticket that it issued and of the one that its request had.
	Ticket     uint64        `json:"ticket,omitempty"`
	SentTicket uint64        `json:"sent_ticket,omitempty"`
	Estimate   time.Duration `json:"estimate,omitempty"`
	// FrameCount and DiscontinuityNumber are set only for real video.
	FrameCount          int             `json:"frame_count,omitempty"`
	DiscontinuityNumber int             `json:"discontinuity_number,omitempty"`
	SegmentCounts       map[uint64]int  `json:"segment_counts,omitempty"` // by epoch
	Listed              []listedSegment `json:"listed,omitempty"`
	Allowance           *allowance      `json:"allowance,omitempty"`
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

func readHistory(path string) (history []event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return nil, fmt.Errorf("event %d of %s: %w", len(history), path, err)
		}
		history = append(history, e)
	}
	return history, nil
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
