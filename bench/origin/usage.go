//go:build linux

package main

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const sectorSize = 512

// usage has the counters that show which resource limits a round. Those that cannot be read are 0.
type usage struct {
	at                    time.Time
	ownCPU, storageCPU    float64 // seconds
	writtenSize, readSize uint64
	busyTime              time.Duration // of the disk
}

// readUsage reads the disk that has directory. storageProcessID is 0 without an archive.
func readUsage(directory string, storageProcessID int) usage {
	u := usage{at: time.Now(), ownCPU: readCPUTime(os.Getpid()), storageCPU: readCPUTime(storageProcessID)}
	var status unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(directory, &status) != nil {
		return u
	}
	disks, _ := devices.ProcDiskstats()
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == status.Dev {
			u.writtenSize, u.readSize = disk.WriteSectors*sectorSize, disk.ReadSectors*sectorSize
			u.busyTime = time.Duration(disk.IOsTotalTicks) * time.Millisecond
		}
	}
	return u
}

func readCPUTime(processID int) (seconds float64) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0
	}
	status, _ := process.Stat()
	return status.CPUTime()
}

// formatSince describes the mean use of each resource since start.
func (u usage) formatSince(start usage) string {
	seconds := u.at.Sub(start.at).Seconds()
	return fmt.Sprintf("cores: halls and load %.1f, storage %.1f; disk: wrote %.0f MB/s, read %.0f MB/s, %.0f%% busy",
		(u.ownCPU-start.ownCPU)/seconds, (u.storageCPU-start.storageCPU)/seconds,
		float64(u.writtenSize-start.writtenSize)/1e6/seconds, float64(u.readSize-start.readSize)/1e6/seconds,
		100*(u.busyTime-start.busyTime).Seconds()/seconds)
}
