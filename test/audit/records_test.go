package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"time"
)

// Record types of docs/viewer-protocol.md and docs/ingest-protocol.md.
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
	renditionNames    = []string{"low", "medium", "high"}
	renditionBitrates = []int{24000, 48000, 96000}
	castagnoliTable   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed      = errors.New("malformed record")
)

// formatBroadcastHeader returns the value of Vokalo-Broadcast for one bitrate per entry of renditionNames.
func formatBroadcastHeader(bitrates []int) string {
	var renditions []string
	for index, name := range renditionNames {
		renditions = append(renditions, fmt.Sprintf(`{"name":%q,"bitrate":%d}`, name, bitrates[index]))
	}
	return `{"format":"synthetic","renditions":[` + strings.Join(renditions, ",") + `]}`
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
	sum := sha256.Sum256(append(appendUints(nil, captureMicroseconds, durationMicroseconds), payload...))
	return binary.BigEndian.Uint64(sum[:])
}

// parseSegment fills Sequence, Rendition and Digest.
func parseSegment(body []byte) (event, error) {
	const headerSize = 26
	if len(body) < headerSize || crc32.Checksum(body[headerSize:], castagnoliTable) != binary.BigEndian.Uint32(body[22:]) || body[9]&1 == 0 {
		return event{}, fmt.Errorf("%w: segment of %d bytes is truncated, fails its CRC-32C or lacks its keyframe flag", errMalformed, len(body))
	}
	digest := computeDigest(binary.BigEndian.Uint64(body[10:]), uint64(binary.BigEndian.Uint32(body[18:])), body[headerSize:])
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
func recordSentChunks(addEvent func(event), sequence uint64, chunks []chunk, since time.Duration) {
	for rendition := range renditionNames {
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
