//go:build !linux

package store

import "os"

func enableDirectIO(*os.File) {}

// syncData uses F_FULLFSYNC on macOS, through os.File.Sync.
func syncData(file *os.File) error { return file.Sync() }

func requestHugePages([]byte) {}
