package audit

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"time"
)

// Record types of docs/reference/viewer-protocol.md and docs/reference/ingest-protocol.md.
const (
	viewerSession, viewerSegment, viewerGap, viewerHeartbeat, viewerHandoff, viewerEnd, viewerPart = 1, 2, 3, 4, 5, 6, 7
	ingestSession, ingestStatus, ingestHandoff, ingestError                                        = 16, 17, 18, 19
	ingestChunk, ingestPending, ingestEnd                                                          = 24, 25, 26
)

const (
	chunkDuration    = 250 * time.Millisecond
	chunksPerSegment = 4
	segmentDuration  = chunksPerSegment * chunkDuration
)

var (
	renditionNames  = []string{"low", "medium", "high"}
	defaultLadder   = newLadder(24000, 48000, 96000)
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errMalformed    = errors.New("malformed record")
	digestSeed      = maphash.MakeSeed()
)

type rendition struct {
	Name    string `json:"name"`
	Bitrate int    `json:"bitrate"`
}

type ladder []rendition

// newLadder takes one bitrate per entry of renditionNames, and leaves out those that are 0.
func newLadder(bitrates ...int) (renditions ladder) {
	for index, bitrate := range bitrates {
		if bitrate > 0 {
			renditions = append(renditions, rendition{renditionNames[index], bitrate})
		}
	}
	return renditions
}

// formatHeader returns the value of Vokalo-Broadcast.
func (l ladder) formatHeader() string {
	renditions, _ := json.Marshal(l) // strings and integers always encode
	return fmt.Sprintf(`{"format":"synthetic","renditions":%s}`, renditions)
}

func encodeRecord(recordType byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{recordType}, uint32(len(body))), body...)
}

func readRecord(reader io.Reader) (recordType byte, body []byte, err error) {
	var header [5]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > 1<<20 {
		return 0, nil, fmt.Errorf("%w: type %d has length %d", errMalformed, header[0], length)
	}
	body = make([]byte, length)
	_, err = io.ReadFull(reader, body)
	return header[0], body, err
}

// computeDigest covers everything about a segment that the broadcaster determines.
func computeDigest(captureMicroseconds, durationMicroseconds uint64, payload []byte) uint64 {
	fields := [...]uint64{captureMicroseconds, durationMicroseconds, maphash.Bytes(digestSeed, payload)}
	return maphash.Comparable(digestSeed, fields)
}

const segmentHeaderSize = 26

// parseSegment fills Sequence, Rendition and Digest. Only real video may lack the keyframe flag.
func parseSegment(body []byte, stream string) (event, error) {
	if len(body) < segmentHeaderSize {
		return event{}, fmt.Errorf("%w: segment of %d bytes", errMalformed, len(body))
	}
	payload, lacksKeyframe := body[segmentHeaderSize:], body[9]&1 == 0 && !isVideoStream(stream)
	if lacksKeyframe || crc32.Checksum(payload, castagnoliTable) != binary.BigEndian.Uint32(body[22:]) {
		return event{}, fmt.Errorf("%w: a segment fails its CRC-32C or lacks its keyframe flag", errMalformed)
	}
	digest := computeDigest(binary.BigEndian.Uint64(body[10:]), uint64(binary.BigEndian.Uint32(body[18:])), payload)
	return event{Sequence: binary.BigEndian.Uint64(body), Rendition: int(body[8]), Digest: digest}, nil
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

type chunk struct {
	index       uint64
	captureTime time.Time // of the segment
	number      int       // within the segment
	parts       [][]byte
	extraAge    time.Duration // as if it had waited in a stalled uplink
	isFresh     bool          // its age is 0, whenever it is sent
}

func (c chunk) encodeRecord(isRequested bool) []byte {
	var requested, flags uint64
	if isRequested {
		requested = 1
	}
	switch c.number {
	case 0:
		flags = 1
	case chunksPerSegment - 1:
		flags = 2
	}
	offset := time.Duration(c.number) * chunkDuration
	age := c.extraAge + max(0, time.Since(c.captureTime.Add(offset+chunkDuration)))
	if c.isFresh {
		age = 0
	}
	body := appendUints(nil, requested, uint64(age.Microseconds()), c.index, uint64(c.captureTime.UnixMicro()),
		uint64(offset.Microseconds()), uint64(chunkDuration.Microseconds()), flags, uint64(len(c.parts)))
	for _, part := range c.parts {
		body = append(appendUints(body, uint64(len(part))), part...)
	}
	return encodeRecord(ingestChunk, body)
}

// recordSentChunks records the last of chunks, which are the start of a segment, and the segment if it is complete.
func recordSentChunks(addEvent func(event), sequence uint64, renditions ladder, chunks []chunk, since time.Duration) {
	for rendition := range renditions {
		e := event{Kind: kindChunkSent, Sequence: sequence, Rendition: rendition, Since: since}
		var payload []byte
		var prefixDigests []uint64
		for index, c := range chunks {
			payload = append(payload, c.parts[rendition]...)
			e.Digest = computeDigest(uint64(c.captureTime.UnixMicro()), uint64(index+1)*uint64(chunkDuration.Microseconds()), payload)
			prefixDigests = append(prefixDigests, e.Digest)
		}
		if addEvent(e); len(chunks) == chunksPerSegment {
			e.Kind, e.PrefixDigests, e.PayloadDigest = kindSent, prefixDigests, computeDigest(0, 0, payload)
			e.Ladder = renditions
			addEvent(e)
		}
	}
}

func encodePending(skipped, abandoned []uint64) []byte {
	var body []byte
	for _, indexes := range [][]uint64{skipped, abandoned} {
		body = appendUints(body, uint64(len(indexes)))
		for _, index := range indexes {
			body = appendUints(body, index, 1)
		}
	}
	return encodeRecord(ingestPending, body)
}

type gatewayStatus struct {
	receivedCount       uint64
	acked, live, resend []uint64
}

func parseStatus(body []byte) (status gatewayStatus, err error) {
	reader := bytes.NewReader(body)
	readUint := func() uint64 {
		value, readErr := binary.ReadUvarint(reader)
		if readErr != nil {
			err = fmt.Errorf("%w: status %x: %v", errMalformed, body, readErr)
		}
		return value
	}
	readRanges := func() (indexes []uint64) {
		for rangeCount := readUint(); rangeCount > 0 && err == nil; rangeCount-- {
			first, count := readUint(), readUint()
			if count > uint64(1024-len(indexes)) {
				err = fmt.Errorf("%w: status %x names over 1,024 segments", errMalformed, body)
				return nil
			}
			for offset := range count {
				indexes = append(indexes, first+offset)
			}
		}
		return indexes
	}
	status = gatewayStatus{readUint(), readRanges(), readRanges(), readRanges()}
	return status, err
}
