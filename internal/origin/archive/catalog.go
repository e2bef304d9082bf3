package archive

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// In the catalog, the digest of a stub has its object's time, in Unix seconds, above the low 32 bits of the segment's
// digest. The index alone thus tells whether a segment has expired, and whether it is the one that the log has.

// importCost is what the pacer is charged for the requests of one object.
const importCost = 256 << 10

// object is a StoredObject that an Archive has written.
type object struct {
	StoredObject
	id objectID
}

// getUploadTime returns the zero time unless listed, an entry of the catalog's store, is a stub.
func getUploadTime(listed store.Entry) time.Time {
	if seconds := listed.Digest >> 32; seconds != 0 && listed.HasDigest() && !isMetadata(listed.Key.Sequence) {
		return time.Unix(int64(seconds), 0)
	}
	return time.Time{}
}

// hasExpired reports whether retention has ended, at the cluster's time now, for a segment that was uploaded then.
func (a *Archive) hasExpired(key store.Key, uploadedAt, now time.Time) bool {
	return a.Retention > 0 && now.Sub(uploadedAt) > a.Retention && !a.catalog.IsKept(key)
}

// listCatalog is store.Store.ListInto for the catalog, with retention applied.
func (a *Archive) listCatalog(buffer []store.Entry, keys store.Range, limit int) ([]store.Entry, error) {
	entries, err := a.catalog.ListInto(buffer, keys, limit)
	now := a.getClusterTime()
	for index := range entries {
		listed := &entries[index]
		listed.IsArchived = true
		if uploadedAt := getUploadTime(*listed); !uploadedAt.IsZero() && a.hasExpired(listed.Key, uploadedAt, now) {
			listed.State = store.Expired
		}
	}
	return entries, err
}

// coverage is what the catalog has of a range of keys within one epoch.
type coverage struct {
	catalog   *store.Store
	entries   map[uint64]store.Entry
	goneLimit uint64
}

func (a *Archive) readCoverage(keys store.Range) (c coverage, err error) {
	c = coverage{catalog: a.catalog, entries: map[uint64]store.Entry{}}
	for listed, err := range store.IteratePages(a.listCatalog, keys) {
		if err != nil {
			return c, err
		}
		c.entries[listed.Key.Sequence] = listed
	}
	c.goneLimit, err = a.catalog.FindGoneLimit(store.Key{Stream: keys.Stream, Sequence: keys.First})
	return c, err
}

// needsRecord reports whether the catalog lacks key, although it is neither deleted nor expired.
func (c coverage) needsRecord(key store.Key) bool {
	listed, isListed := c.entries[key.Sequence]
	switch {
	case c.catalog.IsDeleted(store.Key{Stream: key.Stream, Sequence: key.Sequence >> 32 << 32}):
		return false
	case isListed && listed.State != store.Expired:
		return listed.State == store.Damaged
	case c.catalog.IsKept(key):
		return true
	}
	return !isListed && key.Sequence > c.goneLimit
}

// hasCopy reports whether the archive has no further use for local, a present entry of the log.
func (c coverage) hasCopy(local store.Entry) bool {
	listed := c.entries[local.Key.Sequence]
	isOtherSegment := listed.State == store.Present && !getUploadTime(listed).IsZero() &&
		uint32(listed.Digest) != uint32(local.Digest)
	return !isOtherSegment && !c.needsRecord(local.Key)
}

// listObjects calls handle for each object below prefix, which follows that of the shard. It skips foreign names.
func (a *Archive) listObjects(ctx context.Context, prefix string, handle func(object) error) error {
	for stored, err := range a.Bucket.List(ctx, a.Prefix+prefix) {
		if err != nil {
			return err
		}
		if id, isValid := parseName(strings.TrimPrefix(stored.Name, a.Prefix)); isValid {
			if err := handle(object{stored, id}); err != nil {
				return err
			}
		}
	}
	return nil
}

// needsImport reports whether the catalog lacks a segment of o.
func (a *Archive) needsImport(o object) (bool, error) {
	keys := o.id.listKeys()
	if len(keys) == 0 {
		return false, nil
	}
	covered, err := a.readCoverage(store.Range{
		Stream: keys[0].Stream, First: keys[0].Sequence, Last: keys[len(keys)-1].Sequence,
	})
	now := a.getClusterTime()
	return slices.ContainsFunc(keys, func(key store.Key) bool {
		return covered.needsRecord(key) && !a.hasExpired(key, o.ModifiedAt, now)
	}), err
}

// importObject durably adds to the catalog what it lacks of o. With isOwnUpload, the segments of o replace those that
// it has. The segments of a corrupt object are marked as lost, and the error is errCorrupt.
func (a *Archive) importObject(ctx context.Context, o object, isOwnUpload bool) error {
	if err := a.waitForPacer(ctx, importCost); err != nil {
		return err
	}
	records, err := a.readTable(ctx, o)
	if errors.Is(err, errCorrupt) {
		a.health.recordLoss(o.Name, err)
		if err := a.markLost(o.id.listKeys()); err != nil {
			return err
		}
	}
	if err != nil {
		return fmt.Errorf("import %s: %w", o.Name, err)
	}
	if isOwnUpload {
		a.health.clearLoss(o.Name)
	}
	var appends appendGroup
	for _, record := range records {
		covered, err := a.readCoverage(record.Key().Range())
		if err != nil {
			return err
		}
		isStub := isSegment(record.Stream, record.Sequence)
		isListed := covered.entries[record.Sequence].State == store.Present && len(covered.entries) > 0
		// A small record that has expired returns with the segments that need it.
		if isStub && (isOwnUpload || covered.needsRecord(record.Key())) || !isStub && !isListed {
			appends.start(func(done func(error)) error { return a.catalog.Append(record, done) })
		}
	}
	return appends.wait()
}

// readTable returns the records of o as the catalog stores them, once the storage has confirmed its checksum.
func (a *Archive) readTable(ctx context.Context, o object) ([]*store.Record, error) {
	tableOffset := o.Size - int64(o.id.tableSize)
	if tableOffset < 0 || tableOffset > maxPayloadSize {
		return nil, fmt.Errorf("%w: it has %d bytes", errCorrupt, o.Size)
	}
	if err := a.confirmChecksum(ctx, o); err != nil {
		return nil, err
	}
	table, err := a.Bucket.Read(ctx, o.Name, tableOffset, int(o.id.tableSize))
	if err != nil {
		return nil, err
	}
	records, err := parseTable(o.id, table)
	for index, record := range records {
		if isSegment(record.Stream, record.Sequence) {
			stored, err := parseLocation(record)
			if err != nil {
				return nil, err
			}
			stored.First, stored.Count = uint8(o.id.offset), uint8(o.id.count)
			stored.TableSize, stored.MD5 = o.id.tableSize, o.id.checksum
			records[index] = newStub(record, stored)
			records[index].Digest = uint64(max(o.ModifiedAt.Unix(), 1))<<32 | uint64(uint32(stored.Digest))
		} else if !isMetadata(record.Sequence) {
			record.Digest = uint64(uint32(record.Digest))
		}
	}
	return records, err
}

// confirmChecksum reads the whole object unless its ETag is its MD5, which with some kinds of encryption it is not.
func (a *Archive) confirmChecksum(ctx context.Context, o object) error {
	if strings.EqualFold(strings.Trim(o.ETag, `"`), hex.EncodeToString(o.id.checksum[:])) {
		return nil
	}
	if err := a.waitForPacer(ctx, int(o.Size)); err != nil {
		return err
	}
	data, err := a.Bucket.Read(ctx, o.Name, 0, int(o.Size))
	if err == nil && md5.Sum(data) != o.id.checksum {
		return fmt.Errorf("%w: its MD5 differs from its name", errCorrupt)
	}
	return err
}

// markLost makes the catalog answer "unknown" for those of keys that it lacks.
func (a *Archive) markLost(keys []store.Key) error {
	var appends appendGroup
	for _, key := range keys {
		appends.start(func(done func(error)) error {
			return a.catalog.AppendPlaceholder(store.NewLostPlaceholder(key, 0), done)
		})
	}
	return appends.wait()
}

// appendGroup waits for several appends to the catalog. The zero value is ready.
type appendGroup struct {
	pending sync.WaitGroup
	mutex   sync.Mutex
	err     error
}

func (g *appendGroup) start(enqueue func(done func(error)) error) {
	done := func(err error) {
		defer g.pending.Done()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if err != nil && !errors.Is(err, store.ErrExpired) { // it was deleted or has expired meanwhile
			g.err = fmt.Errorf("write the catalog: %w", err)
		}
	}
	g.pending.Add(1)
	if err := enqueue(done); err != nil {
		done(err)
	}
}

func (g *appendGroup) wait() error {
	g.pending.Wait()
	return g.err
}
