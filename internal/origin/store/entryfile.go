package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
)

// An entry file repeats the entries of a log file until that has an index, so that a lost sector cannot hide which
// records it held. Each is written once its record is durable, and followed by its CRC-32C XORed with the log file's
// salt. The file is synced before an append completes, and no append fails for it.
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
		_ = w.handle.Sync() // the records themselves are durable
	}
}

func (w *entryWriter) closeFile() {
	if w.handle != nil {
		w.handle.Close()
		w.handle = nil
	}
}

// iterateEntryFile yields the entries of log file number, each with the salt for which its checksum is right.
func iterateEntryFile(handle File, number uint32) iter.Seq2[entry, uint32] {
	return func(yield func(entry, uint32) bool) {
		for data := range iterateFixedSize(handle, entrySize+crc32.Size) {
			listed, salt := decodeEntry(data), binary.BigEndian.Uint32(data[entrySize:])^crc32.Checksum(data[:entrySize], castagnoli)
			if listed.file == number && !yield(listed, salt) {
				return
			}
		}
	}
}

// restoreMissingFile registers a deleted log file as empty, if its entry file lists a record. Its salt was in its name,
// and is taken to be that of most entries.
func (s *Store) restoreMissingFile(file logFile) (isRestored bool, err error) {
	handle, err := s.fileSystem.OpenFile(formatEntryFileName(file.number))
	if err != nil {
		return false, ignoreNotExist(err)
	}
	defer handle.Close()
	counts := map[uint32]int{}
	for _, salt := range iterateEntryFile(handle, file.number) {
		if counts[salt]++; counts[salt] > counts[file.salt] {
			file.salt = salt
		}
	}
	if len(counts) > 0 {
		s.logger.Error("a log file was deleted", "file", file.getName())
		s.files.update(file)
	}
	return len(counts) > 0, nil
}

// addUnscannedEntries adds the records and placeholders that the entry file lists and scanned lacks. Each was durable,
// also one that is now beyond the end of file.
func (s *Store) addUnscannedEntries(file logFile, scanned *scanResult) error {
	handle, err := s.fileSystem.OpenFile(formatEntryFileName(file.number))
	if err != nil {
		return ignoreNotExist(err)
	}
	defer handle.Close()
	var added, placeholders []entry
	for listed, salt := range iterateEntryFile(handle, file.number) {
		_, isScanned := slices.BinarySearchFunc(scanned.entries, listed, compareOffsets)
		if salt != file.salt || isScanned {
			continue
		} else if listed.isPlaceholder() {
			placeholders = append(placeholders, listed)
			continue
		}
		if err := s.readFrameBody(file, listed, make([]byte, listed.length)); err != nil {
			scanned.corrupt = append(scanned.corrupt, listed)
		}
		added, scanned.hasDamage = append(added, listed), true
	}
	// The entry of a placeholder has no offset. It comes first, so that any frame of its key replaces it.
	scanned.entries = append(placeholders, sortFrames(append(scanned.entries, added...))...)
	return nil
}

// removeEntryFile ignores a failure, since the next start tries again.
func (s *Store) removeEntryFile(number uint32) {
	_ = s.fileSystem.RemoveFile(formatEntryFileName(number))
}
