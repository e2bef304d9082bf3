package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// minTimedWriteSize is the size below which the time of a write shows the disk's latency and not its rate.
const minTimedWriteSize = 1 << 20

// logWriter commits batches to the newest log file. It runs on one goroutine.
type logWriter struct {
	store       *Store
	nextNumber  uint32
	handle      File // nil until the first batch and after a seal
	file        logFile
	recordCount int
	entries     entryWriter
	fileTimeout <-chan time.Time // of Options.FileTime; nil without it
}

func (w *logWriter) run(batches <-chan *batch) {
	defer w.sealFile()
	for {
		select {
		case next, isOpen := <-batches:
			if !isOpen {
				return
			}
			w.finishBatch(next, w.writeBatch(next))
		case <-w.fileTimeout:
			w.sealFile()
		}
	}
}

// finishBatch takes the result of writeBatch, and completes the batch's appends.
func (w *logWriter) finishBatch(next *batch, err error) {
	if err == nil {
		err = w.syncBatch(next)
	}
	if err != nil && err != ErrFull {
		w.store.fail(err)
	}
	next.isFinished.Store(true)
	for _, request := range next.requests {
		w.store.completeRequest(request, err)
	}
	clear(next.requests)
	w.store.batchCount.Add(1)
	if w.file.size >= w.store.options.FileBytes || w.recordCount >= w.store.options.FileRecords {
		w.sealFile()
	}
}

func (b *batch) getPadded() []byte { return b.buffer[:(b.length+BlockSize-1)/BlockSize*BlockSize] }

// writeBatch returns nil, ErrFull or a fatal error.
func (w *logWriter) writeBatch(next *batch) error {
	next.encoders.Wait()
	if err := w.store.Err(); err != nil {
		return err
	}
	if err := w.prepareFiles(next); w.store.space.recordFailure(err) {
		return ErrFull
	} else if err != nil {
		return err
	}
	for i := range next.entries {
		added := &next.entries[i]
		setHeaderChecksum(next.buffer[added.offset:], w.file.salt)
		added.location = location{file: w.file.number, offset: uint32(w.file.size) + added.offset}
	}
	padded := next.getPadded()
	clear(padded[next.length:])
	startedAt := time.Now()
	_, err := w.handle.WriteAt(padded, w.file.size)
	if len(padded) >= minTimedWriteSize {
		w.store.writeTime.Add(int64(time.Since(startedAt)))
	}
	if err != nil {
		// Frames of a partial write must not reappear at recovery: their keys are free again.
		if w.store.space.recordFailure(err) && w.handle.Truncate(w.file.size) == nil && w.handle.Sync() == nil {
			return ErrFull
		}
		return fmt.Errorf("write %d bytes to %s: %w", len(padded), w.file.getName(), err)
	}
	return nil
}

// prepareFiles marks the files whose frames next replaces, and leaves a log file open that a read can find by its name.
func (w *logWriter) prepareFiles(next *batch) error {
	for _, number := range next.replacedFiles {
		if err := w.store.orphanFiles.addMarker(number); err != nil {
			return err
		}
	}
	if err := w.store.saveClientWrites(); err != nil {
		return err
	}
	if w.handle != nil {
		if isIntact, err := w.store.checkFile(w.file); isIntact || err != nil {
			return err
		}
		w.sealFile()
	}
	return w.createFile()
}

func (w *logWriter) syncBatch(next *batch) error {
	if err := w.handle.Sync(); err != nil {
		// The page cache may hold data that the disk does not. Keep the next Open from reading it.
		return errors.Join(fmt.Errorf("sync %s: %w", w.file.getName(), err), w.handle.Truncate(w.file.size))
	}
	w.file.size, w.file.modifiedAt = w.file.size+int64(len(next.getPadded())), time.Now()
	w.recordCount += len(next.entries)
	w.entries.appendEntries(next.entries, w.file.salt)
	// The file grows first, so that no entry ever points past its end.
	w.store.files.update(w.file)
	w.store.index.insert(w.file.number, next.entries)
	w.store.files.clearDamage(next.entries)
	for _, added := range next.entries {
		if added.isLostPlaceholder() {
			w.store.files.markLost(added)
			w.store.announceChange(added.key)
		}
	}
	return nil
}

func (w *logWriter) createFile() error {
	var salt [4]byte
	rand.Read(salt[:])
	file := logFile{number: w.nextNumber, salt: binary.BigEndian.Uint32(salt[:]), modifiedAt: time.Now()}
	if err := errors.Join(w.store.identities.addFirstMarker(file.salt), w.store.markUnverified(file.number)); err != nil {
		return err
	}
	w.nextNumber++
	handle, err := w.store.fileSystem.CreateFile(file.getName(), true)
	if err != nil {
		return fmt.Errorf("create a log file: %w", err)
	}
	w.entries.createFile(w.store.fileSystem, file.number)
	if err := w.store.fileSystem.SyncDirectory(); err != nil {
		handle.Close()
		w.entries.closeFile()
		return fmt.Errorf("sync the directory after creating %s: %w", file.getName(), err)
	}
	w.handle, w.file, w.recordCount = handle, file, 0
	if w.store.options.FileTime > 0 {
		w.fileTimeout = time.After(w.store.options.FileTime)
	}
	return nil
}

func (w *logWriter) sealFile() {
	if w.handle == nil {
		return
	}
	w.handle.Close()
	w.handle = nil
	w.entries.closeFile()
	w.store.index.seal()
	alarm.Signal(w.store.flushSignal)
}
