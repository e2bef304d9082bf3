package store

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
)

// An entry file repeats the entries of a log file until that has an index, so that a lost sector cannot hide which
// records it held. Each is written once its record is durable, and followed by its CRC-32C XORed with the log file's
// salt. The file is never synced, and no append fails for it.
const entryFileNameFormat = "%010d.v%d.entries"

func formatEntryFileName(number uint32) string {
	return fmt.Sprintf(entryFileNameFormat, number, formatVersion)
}

// entryWriter appends to the entry file of the newest log file. Its zero value drops the entries.
type entryWriter struct {
	handle File
	size   int64
	buffer []byte
}

func (w *entryWriter) createFile(fileSystem FileSystem, number uint32) {
	if handle, err := fileSystem.CreateFile(formatEntryFileName(number), false); err == nil {
		w.handle, w.size = handle, 0
	}
}

func (w *entryWriter) appendEntries(entries []entry, salt uint32) {
	if w.handle == nil {
		return
	}
	w.buffer = w.buffer[:0]
	for _, added := range entries {
		w.buffer = appendEntry(w.buffer, added)
		w.buffer = binary.BigEndian.AppendUint32(w.buffer, crc32.Checksum(w.buffer[len(w.buffer)-entrySize:], castagnoli)^salt)
	}
	if _, err := w.handle.WriteAt(w.buffer, w.size); err == nil {
		w.size += int64(len(w.buffer))
	}
}

func (w *entryWriter) closeFile() {
	if w.handle != nil {
		w.handle.Close()
		w.handle = nil
	}
}

// addUnscannedEntries adds the records that the entry file lists and scanned lacks. Each was durable, also one that
// is now beyond the end of file.
func (s *Store) addUnscannedEntries(file logFile, scanned *scanResult) error {
	handle, err := s.fileSystem.OpenFile(formatEntryFileName(file.number))
	if err != nil {
		return ignoreNotExist(err)
	}
	defer handle.Close()
	reader, data := bufio.NewReader(io.NewSectionReader(tolerantReader{handle}, 0, math.MaxInt64)), make([]byte, entrySize+crc32.Size)
	var added []entry
	for {
		if _, err := io.ReadFull(reader, data); err != nil {
			break
		}
		listed := decodeEntry(data)
		isIntact := binary.BigEndian.Uint32(data[entrySize:]) == crc32.Checksum(data[:entrySize], castagnoli)^file.salt
		_, isScanned := slices.BinarySearchFunc(scanned.entries, listed, compareOffsets)
		if !isIntact || isScanned || listed.isPlaceholder() {
			continue
		}
		if _, err := s.readFrameBody(file, listed); err != nil {
			scanned.corrupt = append(scanned.corrupt, listed)
		}
		added, scanned.hasDamage = append(added, listed), true
	}
	scanned.entries = sortFrames(append(scanned.entries, added...))
	return nil
}

// removeEntryFile ignores a failure, since the next start tries again.
func (s *Store) removeEntryFile(number uint32) {
	_ = s.fileSystem.RemoveFile(formatEntryFileName(number))
}
