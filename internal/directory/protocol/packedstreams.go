package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Heartbeat.PackedStreams is a sequence of records in name order:
//
//	u8 length of the prefix shared with the previous name, u8 length of the rest, the rest,
//	uvarint bit set of the fields that are not 0, a uvarint for each of those
//
// It has the fields of a stream that is simply on air. A report with any other field stays in Report.Streams.

// maxPackedCount bounds the memory that Unpack allocates: a record of three bytes can stand for 400.
const maxPackedCount = 1 << 17

var errPackedStreams = fmt.Errorf("packed_streams is malformed, or has over %d records", maxPackedCount)

// The indexes of packedFields.
const (
	fieldViewers = iota
	fieldParentRate
	fieldEpoch
	fieldShow
	fieldLowestBitrate
	fieldHighestBitrate
	fieldTotalBitrate
	fieldHasEncoder
	fieldHasIngest
	fieldIngestEpoch
	fieldKbps
	fieldFrameRate
	fieldKeyframeInterval
	fieldAckBacklog
	fieldAcceptsCues
	fieldCueID
	fieldEndedEpoch
	packedFieldCount
)

type packedFields [packedFieldCount]uint64

func convertFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

func extractFields(report *topology.StreamReport) packedFields {
	ingest := cmp.Or(report.Ingest, new(topology.IngestReport))
	return packedFields{
		fieldViewers: uint64(report.Viewers), fieldParentRate: math.Float64bits(report.ParentRate),
		fieldEpoch: uint64(report.Epoch), fieldShow: uint64(report.Show), fieldTotalBitrate: report.TotalBitrate,
		fieldLowestBitrate: report.Bitrates.Lowest, fieldHighestBitrate: report.Bitrates.Highest,
		fieldHasEncoder: convertFlag(report.HasEncoder), fieldHasIngest: convertFlag(report.Ingest != nil),
		fieldIngestEpoch: uint64(ingest.Epoch), fieldKbps: uint64(ingest.Kbps),
		fieldFrameRate: uint64(math.Float32bits(ingest.FrameRate)), fieldAckBacklog: uint64(ingest.AckBacklog),
		fieldKeyframeInterval: uint64(ingest.KeyframeIntervalMillis), fieldAcceptsCues: convertFlag(ingest.AcceptsCues),
		fieldCueID: uint64(ingest.CueID), fieldEndedEpoch: uint64(ingest.EndedEpoch),
	}
}

func (f *packedFields) makeReport(stream string) topology.StreamReport {
	report := topology.StreamReport{
		Stream: stream, Viewers: int(f[fieldViewers]), ParentRate: math.Float64frombits(f[fieldParentRate]),
		Epoch: uint32(f[fieldEpoch]), Show: uint32(f[fieldShow]), TotalBitrate: f[fieldTotalBitrate],
		Bitrates:   topology.BitrateRange{Lowest: f[fieldLowestBitrate], Highest: f[fieldHighestBitrate]},
		HasEncoder: f[fieldHasEncoder] != 0,
	}
	if f[fieldHasIngest] != 0 {
		report.Ingest = &topology.IngestReport{
			Epoch: uint32(f[fieldIngestEpoch]), Kbps: uint32(f[fieldKbps]), AckBacklog: int(f[fieldAckBacklog]),
			FrameRate:              math.Float32frombits(uint32(f[fieldFrameRate])),
			KeyframeIntervalMillis: uint32(f[fieldKeyframeInterval]), AcceptsCues: f[fieldAcceptsCues] != 0,
			CueID: uint32(f[fieldCueID]), EndedEpoch: uint32(f[fieldEndedEpoch]),
		}
	}
	return report
}

// areFinite reports whether JSON could carry f, as the admin API must.
func (f *packedFields) areFinite() bool {
	sum := math.Float64frombits(f[fieldParentRate]) + float64(math.Float32frombits(uint32(f[fieldFrameRate])))
	return !math.IsNaN(sum) && !math.IsInf(sum, 0)
}

// describe reports whether f has all of report.
func (f *packedFields) describe(report topology.StreamReport) bool {
	restored := f.makeReport(report.Stream)
	if report.Ingest != nil && *report.Ingest == *restored.Ingest {
		restored.Ingest = report.Ingest
	}
	return restored == report && len(report.Stream) <= math.MaxUint8 && f.areFinite()
}

// Pack returns h with PackedStreams, for a leader that has set HeartbeatReply.AcceptsPackedStreams. That leader reads
// them several times faster. Another one would see a heartbeat without streams.
func (h Heartbeat) Pack() *Heartbeat {
	var packed []byte
	var rest []topology.StreamReport
	previousName := ""
	for index, report := range slices.SortedFunc(slices.Values(h.Report.Streams), topology.CompareStreamReports) {
		if fields := extractFields(&report); fields.describe(report) && index-len(rest) < maxPackedCount {
			packed, previousName = appendRecord(packed, previousName, report.Stream, &fields), report.Stream
		} else {
			rest = append(rest, report)
		}
	}
	if h.HasStreams && len(packed) > 0 {
		h.PackedStreams, h.Report.Streams, h.HasStreams = packed, rest, false
	}
	return &h
}

func appendRecord(packed []byte, previousName, name string, fields *packedFields) []byte {
	sharedLength := 0
	for sharedLength < min(len(previousName), len(name)) && previousName[sharedLength] == name[sharedLength] {
		sharedLength++
	}
	packed = append(packed, byte(sharedLength), byte(len(name)-sharedLength))
	packed = append(packed, name[sharedLength:]...)
	var present uint64
	for index, value := range fields {
		present |= convertFlag(value != 0) << index
	}
	packed = binary.AppendUvarint(packed, present)
	for _, value := range fields {
		if value != 0 {
			packed = binary.AppendUvarint(packed, value)
		}
	}
	return packed
}

// Unpack is the inverse of Pack, except that it leaves Report.Streams in name order. It also sorts those of a
// heartbeat that is not packed.
func (h *Heartbeat) Unpack() error {
	rest := h.Report.Streams
	slices.SortFunc(rest, topology.CompareStreamReports)
	if len(h.PackedStreams) == 0 {
		return nil
	}
	reader, count := recordReader{data: h.PackedStreams}, len(rest)
	for ; len(reader.data) > 0; count++ {
		if !reader.readRecord() || count-len(rest) == maxPackedCount {
			return errPackedStreams
		}
	}
	streams := make([]topology.StreamReport, 0, count)
	for reader = (recordReader{data: h.PackedStreams}); reader.readRecord(); {
		report := reader.fields.makeReport(string(reader.name))
		for ; len(rest) > 0 && rest[0].Stream < report.Stream; rest = rest[1:] {
			streams = append(streams, rest[0])
		}
		streams = append(streams, report)
	}
	h.PackedStreams, h.Report.Streams, h.HasStreams = nil, append(streams, rest...), true
	return nil
}

type recordReader struct {
	data   []byte
	name   []byte
	fields packedFields
}

// readRecord sets name and fields, and reports whether data began with a valid record.
func (r *recordReader) readRecord() bool {
	if len(r.data) < 2 {
		return false
	}
	sharedLength, restLength := int(r.data[0]), int(r.data[1])
	if sharedLength > len(r.name) || sharedLength+restLength > math.MaxUint8 || 2+restLength > len(r.data) {
		return false
	}
	r.name, r.data = append(r.name[:sharedLength], r.data[2:2+restLength]...), r.data[2+restLength:]
	present, isValid := r.readUvarint()
	isValid = isValid && present>>packedFieldCount == 0
	r.fields = packedFields{}
	for ; isValid && present != 0; present &= present - 1 {
		r.fields[bits.TrailingZeros64(present)], isValid = r.readUvarint()
	}
	return isValid && r.fields.areFinite()
}

func (r *recordReader) readUvarint() (value uint64, isValid bool) {
	value, size := binary.Uvarint(r.data)
	r.data = r.data[max(size, 0):]
	return value, size > 0
}
