package resource

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestMediaBuffersLowerTheCollectorTarget(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	media := make([]byte, 256<<20)
	runtime.GC()
	tuner := CollectorTuner{MinPercent: 25, MaxPercent: 400}
	for _, test := range []struct {
		memory   float64
		expected int
	}{{float64(len(media)), 25}, {1.5 * GetScannedSize(), 100}} {
		tuner.Update(Sample{Memory: test.memory}, GetScannedSize())
		if percent := debug.SetGCPercent(400); percent != test.expected {
			t.Errorf("the target for %.0f bytes is %d%%, expected %d%%", test.memory, percent, test.expected)
		}
	}
	runtime.KeepAlive(media)
}
