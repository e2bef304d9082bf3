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
