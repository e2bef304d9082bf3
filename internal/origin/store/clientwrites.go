package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
)

// A client write file lists the ranges of one process: each is the key of its first sequence, and its last sequence.
// A later range of a stream replaces an earlier one.
const (
	clientWriteNameFormat = "%010d.v%d.client-writes"
	clientWriteSize       = 32
)

// clientWrites bounds the segments that clients have written before MarkVerified, and that the peer hall may hold with
// other bytes of the same digest. Repair compares only those byte by byte, and not what it has copied itself.
type clientWrites struct {
	files *markerSet

	// Store.verificationMutex guards these.
	handle File
	size   int64

	mutex   sync.Mutex
	earlier map[StreamID][]Range // of earlier processes
	// current runs from the lowest sequence written to the limit of SetPeerLimit, or to math.MaxUint64 without one.
	current map[StreamID]Range
	unsaved []Range
}

func newClientWrites(fileSystem FileSystem) *clientWrites {
	return &clientWrites{files: newMarkerSet(fileSystem, clientWriteNameFormat), earlier: map[StreamID][]Range{}, current: map[StreamID]Range{}}
}

func (c *clientWrites) loadFiles() error {
	for _, number := range c.files.listNumbers() {
		handle, err := c.files.fileSystem.OpenFile(c.files.formatName(number))
		if err != nil {
			return err
		}
		loaded := map[StreamID]Range{}
		for data := range iterateFixedSize(handle, clientWriteSize) {
			first := DecodeKey(data)
			loaded[first.Stream] = Range{Stream: first.Stream, First: first.Sequence, Last: binary.BigEndian.Uint64(data[24:])}
		}
		handle.Close()
		for stream, keys := range loaded {
			c.earlier[stream] = append(c.earlier[stream], keys)
		}
	}
	return nil
}

// iterateFixedSize yields the complete items of size bytes in a file, in a buffer that it reuses.
func iterateFixedSize(handle File, size int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		reader, data := bufio.NewReader(io.NewSectionReader(tolerantReader{handle}, 0, math.MaxInt64)), make([]byte, size)
		for {
			if _, err := io.ReadFull(reader, data); err != nil || !yield(data) {
				return
			}
		}
	}
}

func (c *clientWrites) addKey(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys, isFound := c.current[key.Stream]
	if !isFound {
		keys = Range{Stream: key.Stream, Last: math.MaxUint64}
	} else if key.Sequence >= keys.First {
		return
	}
	keys.First = key.Sequence
	c.current[key.Stream], c.unsaved = keys, append(c.unsaved, keys)
}

// saveClientWrites precedes the write of a batch, and makes the ranges of its keys durable.
func (s *Store) saveClientWrites() error {
	s.verificationMutex.Lock()
	defer s.verificationMutex.Unlock()
	c := s.clientWrites
	c.mutex.Lock()
	unsaved := c.unsaved
	c.mutex.Unlock()
	if len(unsaved) == 0 || s.isVerified.Load() {
		return nil
	}
	if c.handle == nil {
		number := slices.Max(append(c.files.listNumbers(), 0)) + 1
		handle, err := s.fileSystem.CreateFile(c.files.formatName(number), false)
		if err != nil {
			return fmt.Errorf("create %s: %w", c.files.formatName(number), err)
		}
		c.files.insertNumber(number, true)
		c.handle = handle
	}
	var encoded []byte
	for _, keys := range unsaved {
		encoded = binary.BigEndian.AppendUint64(AppendKey(encoded, Key{keys.Stream, keys.First}), keys.Last)
	}
	_, err := c.handle.WriteAt(encoded, c.size)
	if err = errors.Join(err, c.handle.Sync()); err == nil && c.size == 0 {
		err = s.fileSystem.SyncDirectory()
	}
	if err != nil {
		return fmt.Errorf("save %d ranges of client writes: %w", len(unsaved), errors.Join(err, c.handle.Truncate(c.size)))
	}
	c.size += int64(len(encoded))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsaved = c.unsaved[len(unsaved):]
	return nil
}

func (c *clientWrites) closeFile() {
	if c.handle != nil {
		c.handle.Close()
		c.handle = nil
	}
}

// removeAll requires Store.verificationMutex.
func (c *clientWrites) removeAll() error {
	c.closeFile()
	c.mutex.Lock()
	c.earlier, c.current, c.unsaved = nil, map[StreamID]Range{}, nil
	c.mutex.Unlock()
	return c.files.removeMarkers(0, math.MaxUint32)
}

// NeedsComparison reports whether listed may be a client's resend of an acknowledged segment that the disk had lost.
// Its digest, which consists of CRCs, does not prove that it has the acknowledged bytes.
func (s *Store) NeedsComparison(listed Entry) bool {
	contains := func(keys Range) bool { return keys.First <= listed.Key.Sequence && listed.Key.Sequence <= keys.Last }
	c := s.clientWrites
	c.mutex.Lock()
	isWritten := contains(c.current[listed.Key.Stream]) || slices.ContainsFunc(c.earlier[listed.Key.Stream], contains)
	c.mutex.Unlock()
	return isWritten && !listed.Key.isMetadata() && listed.State == Present && s.IsUnverified(listed)
}

// ListStreamsWithoutPeerLimit returns the streams for which SetPeerLimit would have an effect, in no order.
func (s *Store) ListStreamsWithoutPeerLimit() []StreamID {
	c := s.clientWrites
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.current)), func(stream StreamID) bool { return c.current[stream].Last != math.MaxUint64 })
}

// SetPeerLimit takes the highest segment of a stream that the peer hall has had at some time since Open. No higher one
// was acknowledged before Open, so live traffic during a long refill needs no comparison.
func (s *Store) SetPeerLimit(limit Key) {
	c := s.clientWrites
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if keys := c.current[limit.Stream]; keys.Last == math.MaxUint64 {
		keys.Last = limit.Sequence
		c.current[limit.Stream], c.unsaved = keys, append(c.unsaved, keys)
	}
}
