package agent

import (
	"os"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestBootLogListsOnlyExitedProcesses(t *testing.T) {
	startProcess := func(dataDirectory string, bootID uint64, expected ...uint64) *os.File {
		t.Helper()
		file, exited, err := lockBootLog(dataDirectory, bootID)
		testutil.RequireNoError(t, err)
		if !slices.Equal(exited, expected) {
			t.Errorf("process %d got exited boot IDs %v, expected %v", bootID, exited, expected)
		}
		return file
	}
	original, copied := t.TempDir(), t.TempDir()
	running := startProcess(original, 1)
	if _, exited, err := lockBootLog(original, 2); err == nil || exited != nil {
		t.Errorf("got exited boot IDs %v and error %v while process 1 runs, expected only an error", exited, err)
	}
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	startProcess(copied, 3).Close()
	running.Close()
	startProcess(original, 4, 1).Close()
	startProcess(original, 5, 1, 4).Close()
}

func TestOnlyALocalListenerHoldsItsAddress(t *testing.T) {
	for pair, expected := range map[[2]string]bool{
		{":7400", "127.0.0.1:7400"}: true, {"127.0.0.1:7400", "127.0.0.1:7400"}: true, {":7401", "127.0.0.1:7400"}: false,
		{"127.0.0.2:7400", "127.0.0.1:7400"}: false, {":7400", "192.0.2.1:7400"}: false,
	} {
		if actual := holdsAddress(t.Context(), pair[0], pair[1]); actual != expected {
			t.Errorf("listen %s with advertise %s: %t, expected %t", pair[0], pair[1], actual, expected)
		}
	}
}
