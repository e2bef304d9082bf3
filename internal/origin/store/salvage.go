package store

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// salvageFrames adds to scanned what a sequential scan cannot tell from a torn write, and may have been acknowledged:
// intact records with a corrupt header, and corrupt records of the last commit.
func salvageFrames(source io.ReaderAt, file logFile, scanned *scanResult) error {
	known := sortFrames(slices.Concat(scanned.entries, scanned.suspects))
	var start int64
	for _, next := range append(known, entry{location: location{offset: uint32(file.size)}}) {
		for start < int64(next.offset) {
			found, isFound, err := rebuildNextFrame(source, file, start, int64(next.offset))
			if err != nil {
				return err
			} else if !isFound {
				break
			}
			scanned.entries, start = append(scanned.entries, found), found.getEnd()
		}
		start = next.getEnd()
	}
	for _, suspect := range scanned.suspects {
		isTorn, err := hasBlankSector(source, suspect)
		if err != nil {
			return err
		} else if !isTorn {
			scanned.entries, scanned.corrupt = append(scanned.entries, suspect), append(scanned.corrupt, suspect)
		}
	}
	scanned.entries = sortFrames(scanned.entries)
	return nil
}

// rebuildNextFrame returns the frame that follows the one that ends at start, if its record is intact and ends by limit.
func rebuildNextFrame(source io.ReaderAt, file logFile, start, limit int64) (found entry, isFound bool, err error) {
	found, isFound, err = rebuildFrame(source, file, start, limit, true)
	commitOffset := (start + BlockSize - 1) / BlockSize * BlockSize
	if isFound || err != nil || commitOffset == start || commitOffset >= limit {
		return found, isFound, err
	}
	tail := make([]byte, commitOffset-start+1) // the previous frame's last byte, and the padding
	if _, err := source.ReadAt(tail, start-1); err != nil || !isZero(tail[1:]) {
		return found, false, ignoreEOF(err)
	}
	return rebuildFrame(source, file, commitOffset, limit, isPaddingEvident(tail[0], int(start)))
}

// rebuildFrame derives the header at offset from its record, and requires one of the two stored checksums to confirm it.
// Unless isBoundary, offset may lie within a payload, so only the salted checksum counts.
func rebuildFrame(source io.ReaderAt, file logFile, offset, limit int64, isBoundary bool) (found entry, isFound bool, err error) {
	if limit-offset < frameHeaderSize+recordPrefixSize {
		return found, false, nil
	}
	start := make([]byte, frameHeaderSize+recordPrefixSize)
	if _, err := source.ReadAt(start, offset); err != nil || isZero(start) {
		return found, false, ignoreEOF(err)
	}
	stored := make([]byte, min(limit-offset, frameHeaderSize+MaxRecordBytes))
	if _, err := source.ReadAt(stored, offset); err != nil {
		return found, false, ignoreEOF(err)
	}
	record, _, err := parseLeadingRecord(stored[frameHeaderSize:])
	if err != nil {
		return found, false, nil
	}
	rebuilt := make([]byte, frameHeaderSize+record.Size())
	found = encodeFrame(rebuilt, record.Key(), record)
	found.location = location{file: file.number, offset: uint32(offset)}
	header, _ := parseFrameHeader(stored, file.salt)
	isAuthentic := binary.BigEndian.Uint32(stored[headerChecksumOffset:]) == computeHeaderChecksum(rebuilt, file.salt)
	return found, isAuthentic || isBoundary && header.checksum == found.checksum, nil
}

// hasBlankSector reports whether the record of frame has a sector that is zero or unreadable, as after a torn write.
func hasBlankSector(source io.ReaderAt, frame entry) (bool, error) {
	data, offset := make([]byte, frame.length), int64(frame.offset)+frameHeaderSize
	if _, err := source.ReadAt(data, offset); err != nil {
		return true, ignoreEOF(err)
	}
	for len(data) > 0 {
		sector := data[:min(sectorSize-int(offset%sectorSize), len(data))]
		if isZero(sector) || bytes.Count(sector, []byte{unreadableByte}) == len(sector) {
			return true, nil
		}
		data, offset = data[len(sector):], offset+int64(len(sector))
	}
	return false, nil
}
