package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"sort"
	"sync"
	"sync/atomic"
)

// A run is an immutable index file: the entries of consecutive log files, sorted by key. It
// consists of blocks of entriesPerBlock entries (the last is zero-padded) followed by a trailer
// block that holds the entry count, the highest epoch and the number of expired placeholders.
// Each block ends with its CRC-32C, seeded with its number.
const (
	runBlockSize    = 1024
	entriesPerBlock = (runBlockSize - 4) / entrySize
)

// damagedRunError identifies an index file that must be rebuilt from the log.
type damagedRunError struct {
	name  string
	cause error
}

func (e *damagedRunError) Error() string {
	return fmt.Sprintf("index file %s is damaged: %v", e.name, e.cause)
}

type run struct {
	firstFile, lastFile    uint32
	entryCount             int
	highestEpoch           uint32
	hasExpiredPlaceholders bool
	file                   File
	references             atomic.Int32

	// topKeys caches the last key of the blocks that the first cachedSearchDepth steps of a
	// binary search visit, indexed as a binary heap. Its size is independent of entryCount.
	topKeys [1 << cachedSearchDepth]atomic.Pointer[Key]
}

const cachedSearchDepth = 9

func formatRunName(firstFile, lastFile uint32) string {
	return fmt.Sprintf(runNameFormat, firstFile, lastFile, formatVersion)
}

func (r *run) getName() string { return formatRunName(r.firstFile, r.lastFile) }

func (r *run) getBlockCount() int { return (r.entryCount + entriesPerBlock - 1) / entriesPerBlock }

func (r *run) release() {
	if r.references.Add(-1) == 0 {
		r.file.Close()
	}
}

// writeRun stores entries, which must be sorted, atomically and durably.
func writeRun(fileSystem FileSystem, firstFile, lastFile uint32, entries iter.Seq2[entry, error]) (*run, error) {
	name := formatRunName(firstFile, lastFile)
	file, err := fileSystem.CreateFile(name+temporarySuffix, false)
	if err != nil {
		return nil, err
	}
	size, err := writeRunBlocks(io.NewOffsetWriter(file, 0), entries)
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.RenameFile(name+temporarySuffix, name)
	}
	if err != nil {
		fileSystem.RemoveFile(name + temporarySuffix)
		return nil, err
	}
	if err := fileSystem.SyncDirectory(); err != nil {
		return nil, err
	}
	return openRun(fileSystem, firstFile, lastFile, size)
}

func writeRunBlocks(destination io.Writer, entries iter.Seq2[entry, error]) (size int64, err error) {
	writer := bufio.NewWriterSize(destination, 256<<10)
	block := make([]byte, 0, runBlockSize)
	finishBlock := func() {
		clear(block[len(block):runBlockSize])
		block = block[:runBlockSize-4]
		writer.Write(binary.BigEndian.AppendUint32(block, crc32.Update(uint32(size/runBlockSize), castagnoli, block)))
		block, size = block[:0], size+runBlockSize
	}
	var entryCount, placeholderCount uint64
	var highestEpoch uint32
	for next, err := range entries {
		if err != nil {
			return 0, err
		}
		block, highestEpoch = appendEntry(block, next), max(highestEpoch, next.key.getEpoch())
		if next.isExpiredPlaceholder() {
			placeholderCount++
		}
		if entryCount++; entryCount%entriesPerBlock == 0 {
			finishBlock()
		}
	}
	if len(block) > 0 {
		finishBlock()
	}
	block = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(block, entryCount), highestEpoch)
	block = binary.BigEndian.AppendUint64(block, placeholderCount)
	finishBlock()
	return size, writer.Flush()
}

// openRun reads only the trailer. The result has one reference.
func openRun(fileSystem FileSystem, firstFile, lastFile uint32, size int64) (*run, error) {
	r := &run{firstFile: firstFile, lastFile: lastFile}
	file, err := fileSystem.OpenFile(r.getName())
	if err != nil {
		return nil, err
	}
	r.file = file
	r.references.Store(1)
	trailer, trailerNumber := make([]byte, runBlockSize), max(int(size/runBlockSize)-1, 0)
	if err = r.readBlocks(trailer, trailerNumber); err == nil {
		r.entryCount, r.highestEpoch = int(binary.BigEndian.Uint64(trailer)), binary.BigEndian.Uint32(trailer[8:])
		r.hasExpiredPlaceholders = binary.BigEndian.Uint64(trailer[12:]) > 0
		if r.getBlockCount() == trailerNumber {
			return r, nil
		}
		err = &damagedRunError{r.getName(), fmt.Errorf("entry count %d does not match the size %d", r.entryCount, size)}
	}
	r.release()
	return nil, err
}

// readBlocks fills buffer with whole blocks from firstBlock on and verifies them.
func (r *run) readBlocks(buffer []byte, firstBlock int) error {
	if _, err := r.file.ReadAt(buffer, int64(firstBlock)*runBlockSize); err != nil {
		return &damagedRunError{r.getName(), err}
	}
	for number := firstBlock; len(buffer) > 0; number, buffer = number+1, buffer[runBlockSize:] {
		if crc32.Update(uint32(number), castagnoli, buffer[:runBlockSize-4]) != binary.BigEndian.Uint32(buffer[runBlockSize-4:]) {
			return &damagedRunError{r.getName(), fmt.Errorf("checksum mismatch in block %d", number)}
		}
	}
	return nil
}

// runCursor reads the entries of a run by position.
type runCursor struct {
	run        *run
	buffer     []byte // verified blocks from firstBlock on
	firstBlock int
	err        error // once set, getEntry returns zero entries
}

var cursorPool = sync.Pool{New: func() any { return &runCursor{buffer: make([]byte, 0, 64*runBlockSize)} }}

func (r *run) openCursor() *runCursor {
	cursor := cursorPool.Get().(*runCursor)
	*cursor = runCursor{run: r, buffer: cursor.buffer[:0]}
	return cursor
}

func (c *runCursor) close() {
	c.run = nil
	cursorPool.Put(c)
}

// getEntry doubles its read size while positions are sequential.
func (c *runCursor) getEntry(position int) entry {
	block, bufferedCount := position/entriesPerBlock, len(c.buffer)/runBlockSize
	if c.err == nil && (block < c.firstBlock || block >= c.firstBlock+bufferedCount) {
		readCount := 1
		if block == c.firstBlock+bufferedCount {
			readCount = min(max(2*bufferedCount, 1), cap(c.buffer)/runBlockSize, c.run.getBlockCount()-block)
		}
		c.buffer, c.firstBlock = c.buffer[:readCount*runBlockSize], block
		c.err = c.run.readBlocks(c.buffer, block)
	}
	if c.err != nil {
		return entry{}
	}
	return decodeEntry(c.buffer[(block-c.firstBlock)*runBlockSize+position%entriesPerBlock*entrySize:])
}

// search returns the position of the first entry whose key satisfies the monotonic predicate
// isReached, or the entry count.
func (c *runCursor) search(isReached func(Key) bool) int {
	low, high := 0, c.run.getBlockCount()
	for node := 1; low < high; {
		middle := (low + high) / 2
		if isReached(c.getLastKey(middle, node)) {
			high, node = middle, 2*node
		} else {
			low, node = middle+1, 2*node+1
		}
	}
	start := min(low*entriesPerBlock, c.run.entryCount)
	return start + sort.Search(min(entriesPerBlock, c.run.entryCount-start), func(i int) bool {
		return isReached(c.getEntry(start + i).key)
	})
}

func (c *runCursor) getLastKey(block, node int) Key {
	isCacheable := node < len(c.run.topKeys)
	if isCacheable {
		if cached := c.run.topKeys[node].Load(); cached != nil {
			return *cached
		}
	}
	key := c.getEntry(min((block+1)*entriesPerBlock, c.run.entryCount) - 1).key
	if isCacheable && c.err == nil {
		cached := key
		c.run.topKeys[node].Store(&cached)
	}
	return key
}

// appendRange appends the first limit entries of keys.
func (r *run) appendRange(entries []entry, keys Range, limit int) ([]entry, error) {
	cursor := r.openCursor()
	defer cursor.close()
	start := cursor.search(func(key Key) bool { return compareKeys(key, Key{keys.Stream, keys.First}) >= 0 })
	for position := start; position < r.entryCount && position-start < limit && cursor.err == nil; position++ {
		next := cursor.getEntry(position)
		if next.key.Stream != keys.Stream || next.key.Sequence > keys.Last {
			break
		}
		entries = append(entries, next)
	}
	return entries, cursor.err
}

// findFloor returns the highest key that is at most limit, or the zero Key.
func (r *run) findFloor(limit Key) (Key, error) {
	cursor := r.openCursor()
	defer cursor.close()
	var floor Key
	if position := cursor.search(func(key Key) bool { return compareKeys(key, limit) > 0 }); position > 0 {
		floor = cursor.getEntry(position - 1).key
	}
	return floor, cursor.err
}

// mergeRuns yields the newest entry of each key of runs, in key order.
func mergeRuns(runs []*run) iter.Seq2[entry, error] {
	type source struct {
		cursor   *runCursor
		position int
		head     entry
	}
	return func(yield func(entry, error) bool) {
		sources := make([]source, 0, len(runs))
		for _, r := range runs {
			if r.entryCount > 0 {
				cursor := r.openCursor()
				defer cursor.close()
				sources = append(sources, source{cursor: cursor, head: cursor.getEntry(0)})
			}
		}
		var previous entry
		for len(sources) > 0 {
			lowest := &sources[0]
			for i := range sources {
				if err := sources[i].cursor.err; err != nil {
					yield(entry{}, err)
					return
				}
				if i > 0 && compareEntries(sources[i].head, lowest.head) < 0 {
					lowest = &sources[i]
				}
			}
			if (previous.file == 0 || lowest.head.key != previous.key) && !yield(lowest.head, nil) {
				return
			}
			previous = lowest.head
			if lowest.position++; lowest.position < lowest.cursor.run.entryCount {
				lowest.head = lowest.cursor.getEntry(lowest.position)
			} else {
				*lowest = sources[len(sources)-1]
				sources = sources[:len(sources)-1]
			}
		}
	}
}
