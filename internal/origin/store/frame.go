package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"syscall"
)

// A log file is a sequence of frames, with zero padding to a block boundary after each commit.
// A frame is a header and an encoded Record. The header is:
//
//	magic [4] | key [24] | digest u64 | record length u32 | record CRC-32C u32 | header checksum u32
//
// The header checksum is the CRC-32C of the preceding fields, XORed with the file's random salt.
// The scanner searches for the next magic after damage, and the salt keeps it from accepting a
// frame that a broadcaster embedded in a payload.
const (
	frameHeaderSize      = 48
	headerChecksumOffset = 44
)

var frameMagic = []byte("VKR1")

// encodeFrame writes the frame for record, less the header checksum, to the start of buffer.
func encodeFrame(buffer []byte, key Key, record *Record) entry {
	body := AppendRecord(buffer[frameHeaderSize:frameHeaderSize], record)
	encoded := entry{key: key, digest: record.Digest, length: uint32(len(body)), checksum: crc32.Checksum(body, castagnoli)}
	putFrameHeader(buffer, encoded)
	return encoded
}

// putFrameHeader leaves out the header checksum.
func putFrameHeader(buffer []byte, encoded entry) {
	header := AppendKey(append(buffer[:0], frameMagic...), encoded.key)
	header = binary.BigEndian.AppendUint64(header, encoded.digest)
	header = binary.BigEndian.AppendUint32(header, encoded.length)
	binary.BigEndian.PutUint32(buffer[len(header):], encoded.checksum)
}

func computeHeaderChecksum(frame []byte, salt uint32) uint32 {
	return crc32.Checksum(frame[:headerChecksumOffset], castagnoli) ^ salt
}

func setHeaderChecksum(frame []byte, salt uint32) {
	binary.BigEndian.PutUint32(frame[headerChecksumOffset:], computeHeaderChecksum(frame, salt))
}

func parseFrameHeader(header []byte, salt uint32) (parsed entry, valid bool) {
	parsed = entry{
		key:      DecodeKey(header[4:]),
		digest:   binary.BigEndian.Uint64(header[28:]),
		length:   binary.BigEndian.Uint32(header[36:]),
		checksum: binary.BigEndian.Uint32(header[40:]),
	}
	return parsed, bytes.HasPrefix(header, frameMagic) && parsed.length <= MaxRecordBytes &&
		binary.BigEndian.Uint32(header[headerChecksumOffset:]) == computeHeaderChecksum(header, salt)
}

// scanResult is what a log file holds.
type scanResult struct {
	entries []entry // of the intact frames and of corrupt, in file order
	// corrupt frames have an intact header and another record. A later commit shows that they were durable, and not torn.
	corrupt   []entry
	suspects  []entry // corrupt or torn, and not in entries
	hasDamage bool    // more than intact frames and padding
}

// sectorSize is the unit in which a power loss tears a write.
const sectorSize = 512

// scanFrames skips padding, a torn tail and frames without an intact header.
func scanFrames(source io.Reader, file logFile) (result scanResult, err error) {
	nextCommitOffset := 0 // follows the padding of the previous frame, or is 0 if that may not have ended a commit
	reader := bufio.NewReaderSize(source, 1<<20)
	finish := func(isTruncated bool, err error) (scanResult, error) {
		result.entries, result.hasDamage = sortFrames(append(result.entries, result.corrupt...)), result.hasDamage || isTruncated
		return result, ignoreEOF(err)
	}
	for offset := 0; ; {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return finish(!isZero(header), err)
		}
		found, valid := parseFrameHeader(header, file.salt)
		if !valid {
			window, _ := reader.Peek(reader.Buffered())
			distance := bytes.Index(window[1:], frameMagic) + 1
			if distance == 0 {
				distance = len(window) - len(frameMagic)
			}
			if !isZero(window[:distance]) {
				result.hasDamage, nextCommitOffset = true, 0
			}
			reader.Discard(distance)
			offset += distance
			continue
		}
		if offset == nextCommitOffset {
			result.corrupt, result.suspects = append(result.corrupt, result.suspects...), nil
		}
		reader.Discard(frameHeaderSize)
		var checksum uint32
		var lastByte byte
		for remaining := int(found.length); remaining > 0; {
			data, err := reader.Peek(min(remaining, max(reader.Buffered(), 1)))
			if err != nil {
				return finish(true, err)
			}
			checksum, lastByte = crc32.Update(checksum, castagnoli, data), data[len(data)-1]
			reader.Discard(len(data))
			remaining -= len(data)
		}
		found.location = location{file: file.number, offset: uint32(offset)}
		if checksum == found.checksum || found.isPlaceholder() {
			result.entries = append(result.entries, found)
		} else {
			result.suspects, result.hasDamage = append(result.suspects, found), true
		}
		if offset, nextCommitOffset = int(found.getEnd()), 0; isPaddingEvident(lastByte, offset) {
			nextCommitOffset = (offset/BlockSize + 1) * BlockSize
		}
	}
}

// isPaddingEvident reports whether zeros after a frame that ends at end are padding, and no lost sector. That holds if they
// share a sector with a byte that was written.
func isPaddingEvident(lastByte byte, end int) bool { return lastByte != 0 && end%sectorSize != 0 }

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// tolerantReader fills each block that fails with EIO with unreadableByte, so that it counts as damage.
type tolerantReader struct{ source io.ReaderAt }

const unreadableByte = 0xff

func (r tolerantReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if count, err = r.source.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
		return count, err
	}
	for count = 0; count < len(buffer); {
		blockOffset := offset + int64(count)
		block := buffer[count:min(count+BlockSize-int(blockOffset%BlockSize), len(buffer))]
		if blockCount, err := r.source.ReadAt(block, blockOffset); errors.Is(err, syscall.EIO) {
			copy(block, bytes.Repeat([]byte{unreadableByte}, len(block)))
		} else if err != nil {
			return count + blockCount, err
		}
		count += len(block)
	}
	return count, nil
}

// walkFrameHeaders returns the frames of file that have an intact header, without reading their records. gaps are the
// extents between them that are not zero. A missing file has neither. It calls pace before each read.
func (s *Store) walkFrameHeaders(file logFile, pace func() error) (frames []entry, gaps []Extent, err error) {
	handle, err := s.fileSystem.OpenFile(file.getName())
	if err != nil {
		return nil, nil, ignoreNotExist(err)
	}
	defer handle.Close()
	source, buffer := io.NewSectionReader(tolerantReader{handle}, 0, file.size), make([]byte, BlockSize+frameHeaderSize)
	for offset := int64(0); offset < file.size; {
		if err := pace(); err != nil {
			return nil, nil, err
		}
		count, err := source.ReadAt(buffer, offset)
		if ignoreEOF(err) != nil || count == 0 {
			return frames, gaps, ignoreEOF(err)
		}
		frame, distance, isFound := findFrameHeader(buffer[:count], file.salt)
		if !isZero(buffer[:distance]) {
			gaps = append(gaps, Extent{offset, int64(distance)})
		}
		if offset += int64(distance); isFound {
			frame.location = location{file: file.number, offset: uint32(offset)}
			frames, offset = append(frames, frame), frame.getEnd()
		}
	}
	return frames, gaps, nil
}

// findFrameHeader returns the first intact header of window and its offset. If there is none, no header starts before distance.
func findFrameHeader(window []byte, salt uint32) (frame entry, distance int, isFound bool) {
	for ; ; distance++ {
		skipped := bytes.Index(window[distance:], frameMagic)
		if distance += skipped; skipped < 0 || distance+frameHeaderSize > len(window) {
			return entry{}, min(len(window), BlockSize), false
		}
		if frame, isFound = parseFrameHeader(window[distance:], salt); isFound {
			return frame, distance, true
		}
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
