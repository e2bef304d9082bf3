package history

import (
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A connection carries one request at a time. The answer is any number of data frames followed by
// typeDone or typeError.
const (
	typeRead           wire.Type = 64 // readRequest; answered by typeRecord, typePart and typeUnavailable
	typeListBroadcasts wire.Type = 65 // JSON listRequest; answered by typeJSON
	typeGetStatus      wire.Type = 66 // empty; answered by typeJSON
	typeGetInventory   wire.Type = 67 // empty; answered by typeRanges
	typeGetChanges     wire.Type = 68 // empty; answered by typeRanges
	typeGetCheckpoint  wire.Type = 69 // empty; answered by JSON in typePart frames
	typeGetExpired     wire.Type = 70 // empty; answered by typeRanges
	typeGetRecent      wire.Type = 71 // a store.StreamID; answered by typeRanges
	typeFindDate       wire.Type = 72 // JSON datesRequest; answered by typeJSON
	typeListTimeline   wire.Type = 73 // JSON datesRequest; answered by wire.TypeTimeline
	typeListOutlines   wire.Type = 74 // JSON datesRequest; answered by pages in typePart frames
	typeReadCached     wire.Type = 75 // JSON CachedRequest; answered by typeJSON and typePart, or by neither
	typeReadIndex      wire.Type = 76 // JSON IndexRequest; answered like typeReadCached, with a typePart for each page
	typeReadPicture    wire.Type = 79 // JSON PictureRequest; answered by typeJSON, and typePart if there is a file

	typeDone        wire.Type = 80
	typeError       wire.Type = 81 // the message
	typeRecord      wire.Type = 82 // a store.Record without parts; one typePart per part follows
	typePart        wire.Type = 83 // the bytes; empty if the part was not selected
	typeUnavailable wire.Type = 84 // first sequence, last sequence, Availability
	typeJSON        wire.Type = 85
	typeRanges      wire.Type = 86 // the ranges, and then the digest of each, which release 547cd82 neither sends nor reads
)

// ProtocolVersion is Status.ProtocolVersion. An origin answers Client.GetExpired and Client.GetRecent from version 1 on.
const ProtocolVersion = 1

// MaxRangeCount bounds the ranges in one frame.
const MaxRangeCount = 1024

// Availability is a hall's answer for a sequence.
type Availability uint8

const (
	// Present means that the hall has read the segment from its disk and verified it.
	Present Availability = iota
	// NotYet means that the hall has caught up with its peer and has no such segment, so it was
	// never acknowledged. The broadcaster may still deliver it.
	NotYet
	// Gone means that retention or an operator has deleted the segment, if it ever existed.
	Gone
	// Unknown means that the segment may exist: the hall has not caught up with its peer since it
	// started, or its own copy is damaged. Ask the other hall, or ask again later.
	Unknown
)

func (a Availability) String() string {
	return [...]string{"present", "not_yet", "gone", "unknown"}[a]
}

// Renditions is a set of rendition indexes: bit i selects rendition i.
type Renditions uint16

// A hall reads and verifies the header and the selected renditions.
const (
	NoRenditions  Renditions = 0 // reads and verifies every byte, and sends only sizes and checksums
	AllRenditions Renditions = 0xff
	HeadersOnly   Renditions = 1 << segment.MaxRenditions // selects no rendition
)

// Result is the answer for the sequences First to Last. A Present result covers one sequence.
type Result struct {
	First, Last  segment.Sequence
	Availability Availability
	// Set has every rendition of a Present segment. Only selected renditions have a Payload.
	Set segment.Set
	// Sizes has the payload size of each rendition, selected or not.
	Sizes []int
	// DigestTag is the store.Entry.GetDigestTag of one record that repair has requested in vain, or 0.
	DigestTag uint32
}

// BroadcastInfo describes what one hall holds of one broadcast.
type BroadcastInfo struct {
	// Broadcast has only an Epoch if the description has expired or awaits repair.
	Broadcast segment.Broadcast `json:"broadcast"`
	// Show is the ID that the broadcast's grant named, or 0 if it named none. See also ShowIndex.
	Show uint32 `json:"show,omitempty"`
	// Ended is true after a clean end; it is false for a broadcast that is on air or was cut off.
	Ended bool `json:"ended"`
	// SegmentCount segments are present, from FirstIndex to LastIndex; there may be holes.
	SegmentCount int    `json:"segment_count"`
	FirstIndex   uint32 `json:"first_index"`
	LastIndex    uint32 `json:"last_index"`
	// StartTime is the capture time of segment FirstIndex, or zero if that is unreadable or after segment.MaxCaptureTime.
	StartTime time.Time `json:"start_time"`
	// HasTimeline is true if the hall has a timeline entry of the epoch.
	HasTimeline bool `json:"timeline,omitempty"`
}

// LatestShow, as the lowest epoch of a listing, stands for the last stored epoch before the latest show.
const LatestShow = math.MaxUint32

// MaxListedBroadcasts bounds Listing.Broadcasts.
const MaxListedBroadcasts = 100

// Listing is one page of a stream's broadcasts, newest first.
type Listing struct {
	Broadcasts []BroadcastInfo `json:"broadcasts"`
	// CaughtUp is false if the hall has not caught up with its peer since it started, in which case
	// broadcasts and segments may be missing.
	CaughtUp bool `json:"caught_up"`
	// CachedPeerID, without CaughtUp, is the peer of a cached view with which the hall has caught up. That is as good as
	// CaughtUp for a reader whose own view has the same peer.
	CachedPeerID string `json:"cached_peer_id,omitempty"`
	// MayLackRecords is true if the hall has since missed traffic that its peer may have stored.
	MayLackRecords bool `json:"may_lack_records,omitempty"`
	// ShardEpochs has the first epoch of each shard that the stream has moved to, as far as the hall knows them.
	ShardEpochs []uint32 `json:"shard_epochs,omitempty"`
}

// Status is an origin's repair state and counters since it started.
type Status struct {
	// CaughtUp is true while the hall reaches its peer and has copied all that the peer had
	// stored up to about two seconds ago.
	CaughtUp        bool   `json:"caught_up"`
	RepairedRecords uint64 `json:"repaired_records"`
	// MaxReads is the most times that one rendition of one segment was sent to relays.
	MaxReads int `json:"max_reads"`
	// ReplayedCount is the number of payloads that replay and exports have been sent.
	ReplayedCount     uint64 `json:"replayed_count,omitempty"`
	CheckpointVersion uint64 `json:"checkpoint_version,omitempty"`
	// IsCheckpointConfirmed is false while the checkpoint may be that of an old disk.
	IsCheckpointConfirmed bool                 `json:"checkpoint_confirmed,omitempty"`
	OmittedDeletions      topology.VersionSpan `json:"omitted_deletions,omitzero"` // see topology.Checkpoint
	WaivedVersion         uint64               `json:"waived_version,omitempty"`   // likewise
	ProtocolVersion       int                  `json:"protocol_version,omitempty"`
	Shard                 int                  `json:"shard,omitempty"` // from ProtocolVersion 1 on
}

type listRequest struct {
	Stream       string `json:"stream"`
	HighestEpoch uint32 `json:"highest_epoch"`
	LowestEpoch  uint32 `json:"lowest_epoch,omitempty"` // release 0001eadc ignores it
	Token        string `json:"token,omitempty"`        // see WithReplayToken
}

type readRequest struct {
	renditions Renditions
	rate       uint64 // wire bytes per second that the answer may use; 0 is unlimited
	ranges     []store.Range
	token      string // see WithReplayToken; an earlier release neither sends nor reads it
}

func (m readRequest) AppendFrame(buffer []byte) []byte {
	e := wire.BeginFrame(buffer, typeRead)
	e.PutUint(uint64(m.renditions))
	e.PutUint(m.rate)
	putRanges(&e, m.ranges)
	e.PutString(m.token)
	return e.EndFrame()
}

func parseReadRequest(frame wire.Frame) (readRequest, error) {
	d := wire.NewDecoder(frame)
	request := readRequest{renditions: Renditions(d.GetBoundedUint(uint64(HeadersOnly))), rate: d.GetBoundedUint(math.MaxInt64)}
	var err error
	if request.ranges, err = getRanges(&d); err != nil || len(d.GetRest()) == 0 {
		return request, err
	}
	request.token = d.GetString()
	return request, d.Err()
}

func putRanges(e *wire.Encoder, ranges []store.Range) {
	e.PutUint(uint64(len(ranges)))
	for _, keys := range ranges {
		e.PutBytes(keys.Stream[:])
		e.PutUint(keys.First)
		e.PutUint(keys.Last - keys.First)
	}
}

func getRanges(d *wire.Decoder) (ranges []store.Range, err error) {
	for range d.GetBoundedUint(MaxRangeCount) {
		stream, first, span := d.GetBytes(), d.GetUint(), d.GetUint()
		if d.Err() != nil {
			break
		}
		if len(stream) != len(store.StreamID{}) || first+span < first {
			return nil, fmt.Errorf("invalid range: stream identifier of %d bytes, first sequence %d, span %d", len(stream), first, span)
		}
		ranges = append(ranges, store.Range{Stream: store.StreamID(stream), First: first, Last: first + span})
	}
	return ranges, d.Err()
}

type unavailable struct {
	first, last  uint64
	availability Availability
	digestTag    uint32 // release 547cd82 neither sends nor reads it
}

func (m unavailable) AppendFrame(buffer []byte) []byte {
	e := wire.BeginFrame(buffer, typeUnavailable)
	e.PutUint(m.first)
	e.PutUint(m.last)
	e.PutUint(uint64(m.availability))
	if m.digestTag != 0 {
		e.PutUint(uint64(m.digestTag))
	}
	return e.EndFrame()
}

func parseUnavailable(frame wire.Frame) (Result, error) {
	d := wire.NewDecoder(frame)
	result := Result{First: segment.Sequence(d.GetUint()), Last: segment.Sequence(d.GetUint()), Availability: Availability(d.GetBoundedUint(uint64(Unknown)))}
	if len(d.GetRest()) > 0 {
		result.DigestTag = d.GetUint32()
	}
	return result, d.Err()
}

func appendRecordFrame(buffer []byte, record *store.Record) []byte {
	e := wire.BeginFrame(buffer, typeRecord)
	e.PutString(record.Stream)
	e.PutUint(record.Sequence)
	e.PutUint(record.Digest)
	e.PutBytes(record.Header)
	e.PutUint(uint64(len(record.Parts)))
	e.PutUint(record.UnverifiedSince) // release 547cd82 neither sends nor reads it
	return e.EndFrame()
}

// parseRecordFrame returns a record whose Parts are allocated and empty. Header aliases the frame.
func parseRecordFrame(frame wire.Frame) (*store.Record, error) {
	d := wire.NewDecoder(frame)
	record := &store.Record{
		Stream: d.GetString(), Sequence: d.GetUint(), Digest: d.GetUint(), Header: d.GetBytes(),
		Parts: make([][]byte, d.GetBoundedUint(segment.MaxRenditions)),
	}
	if len(d.GetRest()) > 0 {
		record.UnverifiedSince = d.GetUint()
	}
	return record, d.Err()
}
