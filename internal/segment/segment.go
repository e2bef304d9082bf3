// Package segment defines streams, broadcasts, chunks and segments, and the
// pure cutter that turns chunks into segments. It performs no I/O.
package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/cespare/xxhash/v2"
)

// MaxPayloadSize bounds one rendition of one segment, in bytes.
const MaxPayloadSize = 8 << 20

// Sequence orders a stream's segments: the broadcast's epoch in the high 32
// bits and the segment's index in the low 32. Epochs start at 1 and indexes at
// 0, so the zero Sequence precedes every segment and means "no cursor".
type Sequence uint64

// NewSequence returns the sequence of segment index in broadcast epoch.
func NewSequence(epoch, index uint32) Sequence { return Sequence(epoch)<<32 | Sequence(index) }

// Epoch returns the broadcast that s belongs to.
func (s Sequence) Epoch() uint32 { return uint32(s >> 32) }

// Index returns the position of s in its broadcast.
func (s Sequence) Index() uint32 { return uint32(s) }

// String formats s as epoch.index.
func (s Sequence) String() string { return fmt.Sprintf("%d.%d", s.Epoch(), s.Index()) }

// Segment is about one second of one rendition. It is immutable: (stream,
// Sequence, Rendition) names one byte string for ever.
type Segment struct {
	Sequence    Sequence
	Rendition   uint8     // index into Broadcast.Renditions
	Independent bool      // starts with a keyframe
	CaptureTime time.Time // of the first frame, by the broadcaster's clock, in whole microseconds
	Duration    time.Duration
	Checksum    uint32 // CRC-32C of Payload
	Payload     []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of payload.
func ComputeChecksum(payload []byte) uint32 { return crc32.Checksum(payload, castagnoli) }

// VerifyChecksum returns an error if Checksum does not match Payload.
func (s *Segment) VerifyChecksum() error {
	if actual := ComputeChecksum(s.Payload); actual != s.Checksum {
		return fmt.Errorf("segment %v rendition %d: payload has CRC-32C %08x, header says %08x", s.Sequence, s.Rendition, actual, s.Checksum)
	}
	return nil
}

// Set is every rendition of one sequence, in rendition order. It is the unit
// that is stored and acknowledged.
type Set []Segment

// ComputeDigest summarises the timing, sizes and checksums of set, so that two
// halls' copies can be compared without their payloads.
func (set Set) ComputeDigest() uint64 {
	sizes := make([]int, 0, MaxRenditions)
	for index := range set {
		sizes = append(sizes, len(set[index].Payload))
	}
	return ComputeHeaderDigest(set, sizes)
}

// ComputeHeaderDigest is Set.ComputeDigest for a set whose payloads are absent and have sizes.
func ComputeHeaderDigest(set Set, sizes []int) uint64 {
	const fnvOffset, fnvPrime = 14695981039346656037, 1099511628211
	digest := uint64(fnvOffset)
	var field [8]byte
	for index, s := range set {
		independent := uint64(0)
		if s.Independent {
			independent = 1
		}
		for _, value := range [...]uint64{
			uint64(s.Sequence), uint64(s.CaptureTime.UnixMicro()), uint64(s.Duration)<<1 | independent,
			uint64(sizes[index])<<32 | uint64(s.Checksum),
		} {
			binary.BigEndian.PutUint64(field[:], value)
			for _, b := range field {
				digest = (digest ^ uint64(b)) * fnvPrime
			}
		}
	}
	return digest
}

// HashPayloads returns a hash of all renditions of a segment, which is never 0. Unlike the digest, it tells apart
// payloads with one CRC-32C, such as any two that end in their own.
func HashPayloads(payloads [][]byte) uint64 {
	var hash xxhash.Digest
	hash.Reset()
	for _, payload := range payloads {
		_, _ = hash.Write(payload) // never fails
	}
	return max(hash.Sum64(), 1)
}

// GapReason says why a viewer does not receive a range of sequences.
type GapReason uint8

// The values are part of the viewer protocol.
const (
	GapSource       GapReason = 1 // the broadcaster did not deliver the range in time
	GapRestart      GapReason = 2 // a newer broadcast took over
	GapSlowConsumer GapReason = 3 // the viewer read too slowly
	GapUnavailable  GapReason = 4 // the range is too old for the relay to serve live
)

func (r GapReason) String() string {
	switch r {
	case GapSource:
		return "source"
	case GapRestart:
		return "restart"
	case GapSlowConsumer:
		return "slow_consumer"
	case GapUnavailable:
		return "unavailable"
	}
	return fmt.Sprintf("reason_%d", uint8(r))
}

// Gap marks the sequences First to Last, inclusive, as skipped.
type Gap struct {
	First, Last Sequence
	Reason      GapReason
}
