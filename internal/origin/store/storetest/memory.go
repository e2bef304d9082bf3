// Package storetest provides an in-memory store.FileSystem that can lose power, fill up, fail and
// be corrupted.
package storetest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
)

const sectorSize = 512

// Disk is a store.FileSystem that tracks which data and names are durable.
type Disk struct {
	mutex        sync.Mutex
	files        map[string]*inode
	durableFiles map[string]*inode
	capacity     int64
	hook         Hook
}

// Hook runs before each mutating operation ("create", "write", "truncate", "sync", "rename",
// "remove", "zero", "sync_directory"), outside the disk's lock. It may block. An error fails the operation.
type Hook func(operation, name string) error

type inode struct {
	data       []byte
	synced     []byte // a prefix of data's array while the file is only appended to
	modifiedAt time.Time
}

// NewDisk returns an empty disk of 1 TiB.
func NewDisk() *Disk {
	return &Disk{files: map[string]*inode{}, durableFiles: map[string]*inode{}, capacity: 1 << 40}
}

// SetHook replaces the hook; nil removes it.
func (d *Disk) SetHook(hook Hook) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// SetCapacity sets the size in bytes beyond which writes fail with ENOSPC.
func (d *Disk) SetCapacity(capacity int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = capacity
}

// CopyAfterPowerLoss returns what the disk would hold if it lost power now. With a nil random
// source everything unsynced is lost. Otherwise each unsynced name change and sector survives
// independently with probability 1/2.
func (d *Disk) CopyAfterPowerLoss(random *rand.Rand) *Disk {
	survives := func() bool { return random != nil && random.IntN(2) == 0 }
	d.mutex.Lock()
	defer d.mutex.Unlock()
	files := maps.Clone(d.durableFiles)
	for _, name := range slices.Sorted(maps.Keys(d.durableFiles)) {
		if d.files[name] == nil && survives() {
			delete(files, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if survives() {
			files[name] = d.files[name]
		}
	}
	result := NewDisk()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		source := files[name]
		data := slices.Clone(source.synced)
		for start := len(data); start < len(source.data); start += sectorSize {
			if survives() {
				data = append(data, make([]byte, start-len(data))...)
				data = append(data, source.data[start:min(start+sectorSize, len(source.data))]...)
			}
		}
		result.files[name] = &inode{data: data, synced: data, modifiedAt: source.modifiedAt}
	}
	result.durableFiles = maps.Clone(result.files)
	return result
}

// ModifyFiles replaces the durable content of each file with what modify returns for a copy of it.
// A nil result deletes the file.
func (d *Disk) ModifyFiles(modify func(name string, data []byte) []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		node := d.files[name]
		node.data = modify(name, append([]byte{}, node.data...))
		node.synced = node.data
		if node.data == nil {
			delete(d.files, name)
			delete(d.durableFiles, name)
		}
	}
}

func (d *Disk) mutate(operation, name string, apply func() error) error {
	d.mutex.Lock()
	hook := d.hook
	d.mutex.Unlock()
	if hook != nil {
		if err := hook(operation, name); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return apply()
}

func (d *Disk) getFreeBytes() int64 {
	freeBytes := d.capacity
	for _, node := range d.files {
		freeBytes -= int64(len(node.data))
	}
	return max(freeBytes, 0)
}

// ListFiles implements store.FileSystem.
func (d *Disk) ListFiles() ([]store.FileInfo, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var infos []store.FileInfo
	for name, node := range d.files {
		infos = append(infos, store.FileInfo{Name: name, Size: int64(len(node.data)), ModifiedAt: node.modifiedAt})
	}
	return infos, nil
}

// GetFileSize implements store.FileSystem.
func (d *Disk) GetFileSize(name string) (int64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		return 0, fs.ErrNotExist
	}
	return int64(len(d.files[name].data)), nil
}

// CreateFile implements store.FileSystem.
func (d *Disk) CreateFile(name string, direct bool) (store.File, error) {
	created := &file{disk: d, name: name, node: &inode{modifiedAt: time.Now()}, direct: direct}
	return created, d.mutate("create", name, func() error {
		d.files[name] = created.node
		return nil
	})
}

// OpenFile implements store.FileSystem.
func (d *Disk) OpenFile(name string) (store.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return &file{disk: d, name: name, node: d.files[name]}, nil
}

// ZeroExtents implements store.FileSystem. Each extent is one operation, and is durable at once.
func (d *Disk) ZeroExtents(name string, extents []store.Extent) error {
	for _, extent := range extents {
		err := d.mutate("zero", name, func() error {
			node := d.files[name]
			if node == nil {
				return fs.ErrNotExist
			}
			clear(node.data[extent.Offset:][:extent.Size])
			node.synced = node.data
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RenameFile implements store.FileSystem.
func (d *Disk) RenameFile(oldName, newName string) error {
	return d.mutate("rename", oldName, func() error {
		if d.files[oldName] == nil {
			return fs.ErrNotExist
		}
		d.files[newName] = d.files[oldName]
		delete(d.files, oldName)
		return nil
	})
}

// RemoveFile implements store.FileSystem.
func (d *Disk) RemoveFile(name string) error {
	return d.mutate("remove", name, func() error {
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		delete(d.files, name)
		return nil
	})
}

// SyncDirectory implements store.FileSystem.
func (d *Disk) SyncDirectory() error {
	return d.mutate("sync_directory", "", func() error {
		d.durableFiles = maps.Clone(d.files)
		return nil
	})
}

// GetSpace implements store.FileSystem.
func (d *Disk) GetSpace() (freeBytes, totalBytes int64, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.getFreeBytes(), d.capacity, nil
}

type file struct {
	disk   *Disk
	name   string
	node   *inode
	direct bool
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	count := copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// WriteAt rejects everything but appends, which checks that the store never overwrites.
func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.disk.mutate("write", f.name, func() error {
		if offset != int64(len(f.node.data)) || (f.direct && (offset%store.BlockSize != 0 || len(data)%store.BlockSize != 0)) {
			return syscall.EINVAL
		}
		count = int(min(int64(len(data)), f.disk.getFreeBytes()))
		f.node.data, f.node.modifiedAt = append(f.node.data, data[:count]...), time.Now()
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *file) Truncate(size int64) error {
	return f.disk.mutate("truncate", f.name, func() error {
		f.node.data = slices.Clone(f.node.data[:size])
		return nil
	})
}

func (f *file) Sync() error {
	return f.disk.mutate("sync", f.name, func() error {
		f.node.synced = f.node.data
		return nil
	})
}

func (f *file) Close() error { return nil }
