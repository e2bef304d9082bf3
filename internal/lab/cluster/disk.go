package cluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// linkThreshold is the size above which a file of an append-only store is
// linked into a snapshot. Copying gigabytes would stall every node's syncs.
const linkThreshold = 1 << 20

// DiskSnapshot is the content of a node's data directory at one instant.
type DiskSnapshot struct {
	directory string
	files     []snapshotFile
}

type snapshotFile struct {
	path string
	size int64
	// isLinked means that the file may have grown since; its first size bytes count.
	isLinked bool
}

// saveSnapshot saves source, which no process is changing, in directory.
func saveSnapshot(source, directory string, isAppendOnly bool) (*DiskSnapshot, error) {
	snapshot := &DiskSnapshot{directory: directory}
	err := filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		file := snapshotFile{size: info.Size(), isLinked: isAppendOnly && info.Size() > linkThreshold}
		if file.path, err = filepath.Rel(source, path); err != nil {
			return err
		}
		snapshot.files = append(snapshot.files, file)
		return file.transfer(source, directory)
	})
	return snapshot, err
}

// restore fills the empty directory destination.
func (s *DiskSnapshot) restore(destination string) error {
	for _, file := range s.files {
		if err := file.transfer(s.directory, destination); err != nil {
			return err
		}
	}
	return nil
}

func (f snapshotFile) transfer(sourceDirectory, destinationDirectory string) error {
	sourcePath, destinationPath := filepath.Join(sourceDirectory, f.path), filepath.Join(destinationDirectory, f.path)
	if err := os.MkdirAll(filepath.Dir(destinationPath), 0o700); err != nil {
		return err
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	if info, err := source.Stat(); err == nil && f.isLinked && info.Size() == f.size {
		return os.Link(sourcePath, destinationPath)
	}
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, io.LimitReader(source, f.size))
	return errors.Join(err, destination.Close())
}
