package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

// PayloadVersion is the version of the fmp4 payload format.
const PayloadVersion = 1

// MaxSegmentDuration bounds every packaged segment, so that its duration rounds
// to at most an HLS target duration of 1 s.
const MaxSegmentDuration = 1400 * time.Millisecond

// segmentBoxID is the extended type of the uuid box that follows a payload's moov.
const segmentBoxID = "vokalo.live/segm"

// Payload is the payload of one segment of an fmp4 broadcast. Its slices alias the parsed bytes.
//
// Within one epoch and rendition, Init is constant and each StartTime is the
// previous segment's StartTime plus its duration. Every change of codec
// parameters opens a new epoch, so epochs are the only discontinuities.
type Payload struct {
	Init      []byte        // ftyp and moov: an HLS EXT-X-MAP resource or a MediaSource initialization segment
	StartTime time.Duration // on the decode timeline, equal in all renditions; an epoch need not start at 0
	Numbers   Numbers
	// Pause is the whole seconds of long pauses that have been removed from the timeline so far. HLS adds them
	// to the timestamps and to Numbers.Sequence, which leaves room for filler.
	Pause     time.Duration
	Fragments []byte // moof and mdat pairs; empty if no frame starts within the segment
}

// Numbers are a segment's HLS numbers. Unlike its index, they continue across the epochs of one input.
type Numbers struct {
	Sequence uint64 // rises by one with each segment
	// Discontinuity starts at the input's first epoch and rises by one with each Layout.
	// It must stay small, because hls.js walks an array of that length.
	Discontinuity uint64
}

// ComputeFirstSequenceNumber returns Numbers.Sequence for an input that connects at now, if no earlier input is known.
// It counts seconds, as the segments of such an input about do.
func ComputeFirstSequenceNumber(now time.Time) uint64 {
	origin := time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC) // keeps numbers below 2^31 until 2093
	return uint64(max(now.Sub(origin), 0) / time.Second)
}

// SetNumbers overwrites the Numbers in the first part of a packaged segment. The packager knows no epoch, and so neither
// the discontinuity number nor the segments that a change of epoch adds.
func SetNumbers(part []byte, numbers Numbers) error {
	payload, err := ParsePayload(part)
	if err == nil {
		fields := part[len(part)-len(payload.Fragments)-16:]
		binary.BigEndian.PutUint64(fields, numbers.Sequence)
		binary.BigEndian.PutUint64(fields[8:], numbers.Discontinuity)
	}
	return err
}

// pauseSize is the bytes of Payload.Pause, which follows the segment box's version.
const pauseSize = 3

// SetPause overwrites Payload.Pause in the first part of a packaged segment. The packager leaves it 0.
func SetPause(part []byte, pause time.Duration) error {
	payload, err := ParsePayload(part)
	if err == nil {
		seconds := uint32(min(pause/time.Second, 1<<(8*pauseSize)-1))
		binary.BigEndian.PutUint32(part[len(payload.Init)+boxHeaderSize+len(segmentBoxID):], PayloadVersion<<24|seconds)
	}
	return err
}

// AppendPayloadHeader appends everything that precedes a segment's first fragment.
func AppendPayloadHeader(buffer, init []byte, startTime time.Duration, numbers Numbers) []byte {
	w := boxWriter{append(buffer, init...)}
	w.putBox("uuid", func() {
		w.putString(segmentBoxID)
		w.putUint32(PayloadVersion << 24)
		w.putUint64(uint64(startTime.Microseconds()))
		w.putUint64(numbers.Sequence)
		w.putUint64(numbers.Discontinuity)
	})
	return w.buffer
}

// ParsePayload splits a segment's payload. It reads three box headers and copies nothing.
func ParsePayload(data []byte) (Payload, error) {
	var body []byte
	rest, initSize := data, 0
	for _, expected := range [...]string{"ftyp", "moov", "uuid"} {
		initSize = len(data) - len(rest)
		boxType, boxBody, next, ok := splitBox(rest)
		if !ok || boxType != expected {
			return Payload{}, fmt.Errorf("fmp4 payload has no %s box at offset %d", expected, initSize)
		}
		body, rest = boxBody, next
	}
	fields := fieldReader{rest: body}
	boxID, version := fields.getBytes(len(segmentBoxID)), fields.getUint(1)
	pause, startTime := time.Duration(fields.getUint(pauseSize))*time.Second, fields.getUint(8)
	numbers := Numbers{Sequence: fields.getUint(8), Discontinuity: fields.getUint(8)}
	switch {
	case fields.truncated || string(boxID) != segmentBoxID:
		return Payload{}, errors.New("fmp4 payload has a malformed segment box")
	case version != PayloadVersion:
		return Payload{}, fmt.Errorf("fmp4 payload has version %d, expected %d", version, PayloadVersion)
	}
	return Payload{
		Init: data[:initSize], StartTime: time.Duration(startTime) * time.Microsecond, Numbers: numbers, Pause: pause,
		Fragments: rest,
	}, nil
}

// ParseInit returns the configuration of each track of Payload.Init.
func ParseInit(init []byte) (configs []*Config, err error) {
	tracks, err := parseMovie(findBox(init, "moov"))
	for _, track := range tracks {
		configs = append(configs, track.configs...)
	}
	return configs, err
}

// ReadAllSamples returns the samples of a whole fragmented MP4, such as a
// segment's payload, in decode order. With AppendInit and AppendFragment it
// allows remuxing: to start at a keyframe, for example, or at time 0.
func ReadAllSamples(data []byte) ([]Sample, error) { return readSamples(data, len(data)) }

// ReadSegmentSamples is ReadAllSamples for at most one segment, as a broadcaster has sent it. It refuses more samples
// than a Packager puts into one.
func ReadSegmentSamples(data []byte) ([]Sample, error) {
	return readSamples(data, min(len(data), maxSegmentSampleCount))
}

func readSamples(data []byte, sampleLimit int) (samples []Sample, err error) {
	reader := &Reader{source: bytes.NewReader(data), sampleLimit: int64(sampleLimit)}
	for {
		sample, err := reader.ReadSample()
		if err == io.EOF {
			return samples, nil
		} else if err != nil {
			return nil, err
		}
		if len(sample.Data) > 0 {
			samples = append(samples, sample)
		}
	}
}

// CountVideoFrames returns the number of video samples in the fragments of a part or a payload. It reads only box
// headers: of the runs that AppendFragment writes, only those of video have per-sample flags.
func CountVideoFrames(data []byte) (count int) {
	for moof := range listBoxes(data, "moof") {
		for traf := range listBoxes(moof, "traf") {
			for trun := range listBoxes(traf, "trun") {
				if fields := (fieldReader{rest: trun}); fields.getUint32()&trunFlags != 0 {
					count += int(min(fields.getUint32(), uint32(len(trun))))
				}
			}
		}
	}
	return count
}
