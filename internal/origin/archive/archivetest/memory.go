// Package archivetest has object storage for tests and benchmarks: one in memory, and a real server on loopback.
package archivetest

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/archive"
)

// Hook precedes each operation, which is "put", "read", "list" or "remove", and follows a put as "stored". Its error
// becomes the operation's.
type Hook func(ctx context.Context, operation, name string) error

// Object is one object of a Memory.
type Object struct {
	archive.StoredObject
	Data []byte
}

// Memory implements archive.Bucket. The zero value is empty.
type Memory struct {
	mutex   sync.Mutex
	objects map[string]*Object
	hook    Hook
}

// SetHook accepts nil.
func (m *Memory) SetHook(hook Hook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

func (m *Memory) callHook(ctx context.Context, operation, name string) error {
	m.mutex.Lock()
	hook := m.hook
	m.mutex.Unlock()
	if hook == nil {
		return ctx.Err()
	}
	return hook(ctx, operation, name)
}

// VisitObjects calls visit, which may modify its argument, for each object in the order of their names.
func (m *Memory) VisitObjects(visit func(*Object)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.objects)) {
		visit(m.objects[name])
	}
}

// Put implements archive.Bucket.
func (m *Memory) Put(ctx context.Context, name string, data []byte, checksum [md5.Size]byte) error {
	if err := m.callHook(ctx, "put", name); err != nil {
		return err
	} else if md5.Sum(data) != checksum {
		return errors.New("the data has another MD5")
	}
	stored := archive.StoredObject{Name: name, Size: int64(len(data)), ModifiedAt: time.Now()}
	stored.ETag = fmt.Sprintf("%x", checksum)
	m.mutex.Lock()
	if m.objects == nil {
		m.objects = map[string]*Object{}
	}
	m.objects[name] = &Object{stored, bytes.Clone(data)}
	m.mutex.Unlock()
	return m.callHook(ctx, "stored", name)
}

// Read implements archive.Bucket.
func (m *Memory) Read(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	if err := m.callHook(ctx, "read", name); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	object := m.objects[name]
	if object == nil {
		return nil, fs.ErrNotExist
	} else if int(offset)+size > len(object.Data) {
		return nil, io.ErrUnexpectedEOF
	}
	return bytes.Clone(object.Data[offset:][:size]), nil
}

// List implements archive.Bucket.
func (m *Memory) List(ctx context.Context, prefix string) iter.Seq2[archive.StoredObject, error] {
	return func(yield func(archive.StoredObject, error) bool) {
		if err := m.callHook(ctx, "list", prefix); err != nil {
			yield(archive.StoredObject{}, err)
			return
		}
		var listed []archive.StoredObject
		m.VisitObjects(func(object *Object) {
			if strings.HasPrefix(object.Name, prefix) {
				listed = append(listed, object.StoredObject)
			}
		})
		for _, object := range listed {
			if !yield(object, nil) {
				return
			}
		}
	}
}

// Remove implements archive.Bucket.
func (m *Memory) Remove(ctx context.Context, name string) error {
	if err := m.callHook(ctx, "remove", name); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, name)
	return nil
}
