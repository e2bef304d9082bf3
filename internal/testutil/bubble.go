package testutil

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// bubbles counts the calls of RunInBubble that are in progress, since parallel tests share GOMAXPROCS.
var bubbles struct {
	sync.Mutex
	count                  int
	previousProcessorCount int
}

// RunInBubble is synctest.Test, on one processor under the race detector. Go 1.26 gives all timers of a bubble one race
// context, and crashes if two threads run timers at once (https://go.dev/issue/78156). The detector still finds races,
// since it needs no parallelism.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if hasRaceDetector() {
		limitProcessors()
		defer restoreProcessors()
	}
	synctest.Test(t, test)
}

func hasRaceDetector() bool {
	info, isKnown := debug.ReadBuildInfo()
	return isKnown && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func limitProcessors() {
	bubbles.Lock()
	defer bubbles.Unlock()
	bubbles.count++
	if bubbles.count == 1 {
		bubbles.previousProcessorCount = runtime.GOMAXPROCS(1)
	}
}

func restoreProcessors() {
	bubbles.Lock()
	defer bubbles.Unlock()
	bubbles.count--
	if bubbles.count == 0 {
		runtime.GOMAXPROCS(bubbles.previousProcessorCount)
	}
}
