package resource

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestHeapLimitLeavesOtherMappingsAndFutureThreads(t *testing.T) {
	const mebibyte = 1 << 20
	// Of 150 MiB, 30 are the runtime's. Two processors need three more threads.
	for dataLimit, expected := range map[string]float64{"unlimited": 0, "209715200": (200 - 120 - 3*8) * mebibyte} {
		root := t.TempDir()
		testutil.RequireNoError(t, os.MkdirAll(filepath.Join(root, "proc/self"), 0o700))
		for name, text := range map[string]string{
			"limits": "Max data size   " + dataLimit + "   unlimited   bytes\nMax stack size   8388608   unlimited   bytes\n",
			"status": "VmData:\t  153600 kB\nThreads:\t9\n",
		} {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(root, "proc/self", name), []byte(text), 0o600))
		}
		reader := newSystemReader(root)
		if limit := reader.readHeapLimit(30*mebibyte, 2); limit != expected {
			t.Errorf("data limit %s: heap limit %.0f, expected %.0f", dataLimit, limit, expected)
		}
		reader.close()
	}
}

func TestHeapLimitBoundsLoadWithoutItsKernelBuffers(t *testing.T) {
	model := NewModel([]Cost{{Memory: 10_000, Buffers: 1e6}}, time.Second)
	model.sample = Sample{MemoryLimit: 1e12, HeapLimit: (idleMemory + 1000*10_000) / usableMemoryShare}
	if headroom := model.GetHeadroom(Load{}, Load{1}, 1); headroom < 999 || headroom > 1001 {
		t.Errorf("headroom is %.0f clients, expected 1,000", headroom)
	}
}
