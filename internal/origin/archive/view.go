package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// readTimeout lets a failed read of a part, and then of its record, end within a relay's own timeout.
const readTimeout = 4 * time.Second

// View implements history.Archive. It has the methods of store.Store for the log and the catalog together, and prefers
// the log. Only the payloads of segments that the log has freed are read from the storage.
type View struct{ archive *Archive }

// GetView returns the reader of the hall's recordings.
func (a *Archive) GetView() *View { return &View{a} }

// GetCompleteness implements history.Archive.
func (v *View) GetCompleteness(stream store.StreamID) history.Completeness {
	switch {
	case v.archive.progress.isSwept(stream):
		return history.Complete
	case v.archive.isRebuilding.Load():
		return history.Rebuilding
	}
	return history.Unconfirmed
}

// RequestStream implements history.Archive.
func (v *View) RequestStream(stream string) {
	select {
	case v.archive.progress.streamQueue <- stream:
	default:
	}
}

// List implements history.Records.
func (v *View) List(keys store.Range, limit int) ([]store.Entry, error) {
	return (&lister{archive: v.archive}).listInto(nil, keys, limit)
}

// ListStored is the log's List, in which an archived segment that the log lacks looks like one that it has freed:
// store.Expired, with its digest. A hall thus confirms a segment that its peer had freed before repair could copy it.
// It does not contact the storage.
func (v *View) ListStored(keys store.Range, limit int) (stored []store.Entry, err error) {
	entries, err := v.List(keys, limit)
	for _, listed := range entries {
		if listed.IsArchived {
			header, _, err := v.ReadHeader(listed)
			if err != nil {
				continue
			}
			listed.State, listed.Digest = store.Expired, header.Digest
		}
		stored = append(stored, listed)
	}
	return stored, err
}

// lister reuses its memory for the pages of one range.
type lister struct {
	archive         *Archive
	local, archived []store.Entry
}

// listInto reads the log first: a record enters the catalog before it leaves the log.
func (l *lister) listInto(buffer []store.Entry, keys store.Range, limit int) (_ []store.Entry, err error) {
	if l.local, err = l.archive.Log.ListInto(l.local, keys, limit); err != nil {
		return nil, err
	}
	if l.archived, err = l.archive.listCatalog(l.archived, keys, limit); err != nil {
		return nil, err
	}
	local, archived := l.local, l.archived
	merged := slices.Grow(buffer[:0], min(len(local)+len(archived), limit))
	for len(merged) < limit && len(local)+len(archived) > 0 {
		order := cmp.Compare(getFirstSequence(local), getFirstSequence(archived))
		switch {
		case len(archived) == 0 || len(local) > 0 && order < 0:
			merged, local = append(merged, local[0]), local[1:]
		case len(local) == 0 || order > 0:
			merged, archived = append(merged, archived[0]), archived[1:]
		default:
			merged = append(merged, selectEntry(local[0], archived[0]))
			local, archived = local[1:], archived[1:]
		}
	}
	return merged, nil
}

func getFirstSequence(entries []store.Entry) uint64 {
	if len(entries) == 0 {
		return math.MaxUint64
	}
	return entries[0].Key.Sequence
}

// selectEntry returns the more readable of two entries of one key.
func selectEntry(local, archived store.Entry) store.Entry {
	if archived.State < local.State {
		return archived
	}
	return local
}

// IterateEntries implements history.Records.
func (v *View) IterateEntries(keys store.Range) iter.Seq2[store.Entry, error] {
	return store.IteratePages((&lister{archive: v.archive}).listInto, keys)
}

// FindFloor implements history.Records.
func (v *View) FindFloor(limit store.Key) (sequence uint64, found bool, err error) {
	local, isLocal, localErr := v.archive.Log.FindFloor(limit)
	archived, isArchived, err := v.archive.catalog.FindFloor(limit)
	return max(local, archived), isLocal || isArchived, cmp.Or(localErr, err)
}

// FindGoneLimit implements history.Records.
func (v *View) FindGoneLimit(first store.Key) (uint64, error) {
	local, localErr := v.archive.Log.FindGoneLimit(first)
	archived, err := v.archive.catalog.FindGoneLimit(first)
	return max(local, archived), cmp.Or(localErr, err)
}

// FindKeptFloor implements history.Records.
func (v *View) FindKeptFloor(limit store.Key) uint64 { return v.archive.catalog.FindKeptFloor(limit) }

// Read fails with store.ErrDamaged while the storage does not deliver the record.
func (v *View) Read(listed store.Entry) (*store.Record, error) {
	if !listed.IsArchived {
		record, err := v.archive.Log.Read(listed)
		if !errors.Is(err, store.ErrExpired) && !errors.Is(err, store.ErrDamaged) {
			return record, err
		}
		// The log may have freed it since it was listed.
		archived, _ := v.archive.listCatalog(nil, listed.Key.Range(), 1)
		if len(archived) == 0 || archived[0].State == store.Expired {
			return nil, err
		}
		listed = archived[0]
	}
	stub, stored, err := v.readStub(listed)
	if stored == nil {
		return stub, err
	}
	data, err := v.readObject(listed, stub, stored, 0, int(stored.Size))
	if err != nil {
		return nil, err
	} else if store.ComputeChecksum(data) != stored.Checksum {
		v.archive.health.recordLoss(v.archive.Prefix+stored.getObjectID(stub).formatName(), errCorrupt)
		return nil, store.ErrDamaged
	}
	return store.ParseRecord(data)
}

// ReadHeader does not contact the storage.
func (v *View) ReadHeader(listed store.Entry) (record *store.Record, partsOffset int, err error) {
	if !listed.IsArchived {
		return v.archive.Log.ReadHeader(listed)
	}
	record, stored, err := v.readStub(listed)
	if stored == nil {
		return nil, 0, cmp.Or(err, store.ErrDamaged)
	}
	record.Digest, record.Parts = stored.Digest, nil
	partsOffset = record.Size()
	record.Parts = make([][]byte, stored.PartCount)
	return record, partsOffset, nil
}

// ReadPart implements history.Records.
func (v *View) ReadPart(listed store.Entry, offset, size int) ([]byte, error) {
	if !listed.IsArchived {
		return v.archive.Log.ReadPart(listed, offset, size)
	}
	offset += store.PartPrefixSize
	stub, stored, err := v.readStub(listed)
	if stored == nil || offset+size > int(stored.Size) {
		return nil, cmp.Or(err, store.ErrDamaged)
	}
	return v.readObject(listed, stub, stored, offset, size)
}

// readStub returns a record of the catalog, and its location unless it is a small one or there is an error.
func (v *View) readStub(listed store.Entry) (*store.Record, *location, error) {
	if listed.State == store.Expired {
		return nil, nil, store.ErrExpired
	}
	record, err := v.archive.catalog.Read(listed)
	if err != nil || !isSegment(record.Stream, record.Sequence) {
		return record, nil, err
	}
	stored, err := parseLocation(record)
	if err != nil {
		return nil, nil, err
	}
	return record, &stored, nil
}

// readObject returns size bytes from offset of the record at stored.
func (v *View) readObject(listed store.Entry, stub *store.Record, stored *location, offset, size int) ([]byte, error) {
	a := v.archive
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	if err := a.reads.startRead(time.Now()); err != nil {
		return nil, errors.Join(store.ErrDamaged, err)
	}
	name := a.Prefix + stored.getObjectID(stub).formatName()
	data, err := a.Bucket.Read(ctx, name, int64(stored.Offset)+int64(offset), size)
	a.reads.finishRead(time.Now(), err != nil && !errors.Is(err, fs.ErrNotExist))
	isOld := a.Retention > 0 && a.getClusterTime().Sub(getUploadTime(listed)) > a.Retention
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		a.recordResult(context.Background(), taskRead, err)
	case isOld || a.catalog.IsDeleted(listed.Key):
		return nil, store.ErrExpired
	default:
		a.health.recordLoss(name, fs.ErrNotExist)
	}
	if err != nil {
		return nil, errors.Join(store.ErrDamaged, err)
	}
	return data, nil
}
