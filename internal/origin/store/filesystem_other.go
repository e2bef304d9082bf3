//go:build !linux

package store

import (
	"errors"
	"os"
)

func enableDirectIO(*os.File) {}

// syncData uses F_FULLFSYNC on macOS, through os.File.Sync.
func syncData(file *os.File) error { return file.Sync() }

func requestHugePages([]byte) {}

func punchHole(*os.File, Extent) error { return errors.ErrUnsupported }
