package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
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
	header := AppendKey(append(buffer[:0], frameMagic...), key)
	header = binary.BigEndian.AppendUint64(header, encoded.digest)
	header = binary.BigEndian.AppendUint32(header, encoded.length)
	binary.BigEndian.PutUint32(buffer[len(header):], encoded.checksum)
	return encoded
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

// scanFrames returns an entry for every intact frame of a log file, in file order. It skips
// padding, a torn tail and damaged frames alike.
func scanFrames(source io.Reader, file logFile) ([]entry, error) {
	var entries []entry
	reader := bufio.NewReaderSize(source, 1<<20)
	for offset := 0; ; {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return entries, ignoreEOF(err)
		}
		found, valid := parseFrameHeader(header, file.salt)
		if !valid {
			window, _ := reader.Peek(reader.Buffered())
			distance := bytes.Index(window[1:], frameMagic) + 1
			if distance == 0 {
				distance = len(window) - len(frameMagic)
			}
			reader.Discard(distance)
			offset += distance
			continue
		}
		reader.Discard(frameHeaderSize)
		var checksum uint32
		for remaining := int(found.length); remaining > 0; {
			data, err := reader.Peek(min(remaining, max(reader.Buffered(), 1)))
			if err != nil {
				return entries, ignoreEOF(err)
			}
			checksum = crc32.Update(checksum, castagnoli, data)
			reader.Discard(len(data))
			remaining -= len(data)
		}
		if checksum == found.checksum {
			found.location = location{file: file.number, offset: uint32(offset)}
			entries = append(entries, found)
		}
		offset += frameHeaderSize + int(found.length)
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
