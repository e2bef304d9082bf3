package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// BlockSize is the alignment of the address, offset and length of every log write.
const BlockSize = 4096

// FileSystem is one flat directory. A full disk is reported as syscall.ENOSPC or syscall.EDQUOT.
type FileSystem interface {
	ListFiles() ([]FileInfo, error)
	GetFileSize(name string) (int64, error)
	// CreateFile creates or truncates a file for writing. With direct set, the caller aligns its
	// writes to BlockSize and the implementation may bypass the page cache.
	CreateFile(name string, direct bool) (File, error)
	// OpenFile opens a file for ReadAt and Sync.
	OpenFile(name string) (File, error)
	// ZeroExtents durably zeroes parts of a file. Its size and time of modification stay.
	ZeroExtents(name string, extents []Extent) error
	RenameFile(oldName, newName string) error
	RemoveFile(name string) error
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
	GetSpace() (freeBytes, totalBytes int64, err error)
}

// File is an open file. Writes are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// Extent is a range of a file's bytes.
type Extent struct{ Offset, Size int64 }

// FileInfo describes a file of a FileSystem.
type FileInfo struct {
	Name       string
	Size       int64
	ModifiedAt time.Time
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Directory is the FileSystem of the operating system.
type Directory struct {
	path   string
	handle *os.File
}

// OpenDirectory creates path if needed and locks it against other processes until Close.
func OpenDirectory(path string) (*Directory, error) {
	if err := createDirectory(path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		handle.Close()
		return nil, fmt.Errorf("lock data directory %s (is another origin using it?): %w", path, err)
	}
	return &Directory{path: path, handle: handle}, nil
}

// createDirectory is os.MkdirAll with a sync of each parent, without which a power loss could
// remove the new directory together with its synced files.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parentPath := filepath.Dir(filepath.Clean(path))
	if err := createDirectory(parentPath); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(parentPath)
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

// Close releases the lock.
func (d *Directory) Close() error { return d.handle.Close() }

// ListFiles implements FileSystem.
func (d *Directory) ListFiles() ([]FileInfo, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	files := make([]FileInfo, 0, len(entries))
	for _, directoryEntry := range entries {
		info, err := directoryEntry.Info()
		if errors.Is(err, fs.ErrNotExist) { // removed since ReadDir
			continue
		} else if err != nil {
			return nil, err
		}
		files = append(files, FileInfo{Name: info.Name(), Size: info.Size(), ModifiedAt: info.ModTime()})
	}
	return files, nil
}

// GetFileSize implements FileSystem.
func (d *Directory) GetFileSize(name string) (int64, error) {
	info, err := os.Stat(filepath.Join(d.path, name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// CreateFile implements FileSystem.
func (d *Directory) CreateFile(name string, direct bool) (File, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if direct {
		enableDirectIO(file)
	}
	return diskFile{file}, nil
}

// OpenFile implements FileSystem.
func (d *Directory) OpenFile(name string) (File, error) {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

// ZeroExtents implements FileSystem.
func (d *Directory) ZeroExtents(name string, extents []Extent) error {
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	for _, extent := range extents {
		if err == nil && punchHole(file, extent) != nil {
			_, err = file.WriteAt(make([]byte, extent.Size), extent.Offset)
		}
	}
	if err != nil {
		return err
	}
	// Retention goes by the time of modification.
	return errors.Join(os.Chtimes(file.Name(), time.Time{}, info.ModTime()), file.Sync())
}

// RenameFile implements FileSystem.
func (d *Directory) RenameFile(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

// RemoveFile implements FileSystem.
func (d *Directory) RemoveFile(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// SyncDirectory implements FileSystem.
func (d *Directory) SyncDirectory() error { return d.handle.Sync() }

// GetSpace implements FileSystem.
func (d *Directory) GetSpace() (freeBytes, totalBytes int64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(d.path, &stat)
	return int64(stat.Bavail) * int64(stat.Bsize), int64(stat.Blocks) * int64(stat.Bsize), err
}

type diskFile struct{ *os.File }

func (f diskFile) Sync() error { return syncData(f.File) }

// allocateAligned maps page-aligned memory outside the Go heap. Pages become resident on first use.
func allocateAligned(size int) ([]byte, error) {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map a write buffer of %d bytes: %w", size, err)
	}
	requestHugePages(buffer)
	return buffer, nil
}

func freeAligned(buffer []byte) { unix.Munmap(buffer) }
