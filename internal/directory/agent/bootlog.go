package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

// maxExitedBootIDCount covers consecutive processes that exit before their activation.
const maxExitedBootIDCount = 16

// bootLog lists the latest processes that have held the exclusive lock on its file.
type bootLog struct {
	// FileID names the kernel instance and the inode, so that a copy of the file proves nothing.
	FileID  string   `json:"file_id"`
	BootIDs []uint64 `json:"boot_ids"`
}

// lockBootLog appends bootID to the log in dataDirectory, and returns protocol.Heartbeat.ExitedBootIDs. The caller
// closes file after its last heartbeat. A lost log only delays an activation, so it is not synced.
func lockBootLog(dataDirectory string, bootID uint64) (file *os.File, exitedBootIDs []uint64, err error) {
	// A writable descriptor would prevent a read-only remount.
	if file, err = os.OpenFile(filepath.Join(dataDirectory, "boots.v1"), os.O_RDONLY|os.O_CREATE, 0o600); err != nil {
		return nil, nil, err
	}
	if exitedBootIDs, err = appendBootID(file, bootID); err != nil {
		file.Close()
		return nil, nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return file, exitedBootIDs, nil
}

// appendBootID locks file, and returns the IDs that precede bootID.
func appendBootID(file *os.File, bootID uint64) ([]uint64, error) {
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("lock: %w", err)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, err
	}
	kernelID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only Linux has it
	fileID := fmt.Sprintf("%d %d %s", stat.Dev, stat.Ino, kernelID)
	var stored bootLog
	if json.NewDecoder(file).Decode(&stored) != nil || stored.FileID != fileID || len(kernelID) == 0 {
		stored.BootIDs = nil
	}
	exited := stored.BootIDs[max(len(stored.BootIDs)-maxExitedBootIDCount, 0):]
	data, err := json.Marshal(bootLog{FileID: fileID, BootIDs: append(exited, bootID)})
	if err != nil {
		return nil, err
	}
	return exited, os.WriteFile(file.Name(), data, 0o600) // keeps the inode
}

// holdsAddress returns protocol.Heartbeat.HoldsAddress for a process that listens on listen.
func holdsAddress(ctx context.Context, listen, advertise string) bool {
	listenHost, listenPort, err := net.SplitHostPort(listen)
	_, port, _ := net.SplitHostPort(advertise)
	if err != nil || listenPort != port {
		return false
	}
	ip := protocol.LookUpIP(ctx, advertise)
	if ip == nil || listenHost != "" && !net.ParseIP(listenHost).IsUnspecified() && !ip.Equal(protocol.LookUpIP(ctx, listen)) {
		return false
	}
	addresses, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, isIP := address.(*net.IPNet)
		return isIP && network.IP.Equal(ip)
	})
}
