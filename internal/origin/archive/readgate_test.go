package archive

import (
	"testing"
	"time"
)

func TestReadGateAdmitsOneProbeWhileTheStorageIsStalled(t *testing.T) {
	var gate readGate
	now := time.Unix(1000, 0)
	requireStart := func(description string, expected error) {
		t.Helper()
		if err := gate.startRead(now); err != expected {
			t.Fatalf("%s got %v, expected %v", description, err, expected)
		}
	}
	requireStart("the first read", nil)
	for range 10 { // a busy storage always has a read in flight
		now = now.Add(readStallTime / 2)
		requireStart("a read beside successful ones", nil)
		gate.finishRead(now, false)
	}
	now = now.Add(readStallTime)
	requireStart("a read behind a stalled one", errReadRefused)
	gate.finishRead(now, true)
	requireStart("the probe", nil)
	requireStart("a read beside the probe", errReadRefused)
	gate.finishRead(now, false)
	for range maxReadCount {
		requireStart("a read after the recovery", nil)
	}
	requireStart("a read beyond the limit", errReadRefused)
}
