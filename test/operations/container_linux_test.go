package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// TestImageUserListensOnPort443 needs no container engine: it gives the binary the Dockerfile's capability and user, in a new network namespace.
func TestImageUserListensOnPort443(t *testing.T) {
	if os.Getuid() != 0 {
		testutil.SkipOutsideCI(t, "setcap needs root")
	}
	dockerfile, err := os.ReadFile("../../Dockerfile")
	requireNoError(t, err)
	capability := regexp.MustCompile(`(?s)setcap (\S+) /vokalo.*\nUSER 65532:`).FindSubmatch(dockerfile)
	if capability == nil {
		t.Fatal("the Dockerfile has no setcap, or another user")
	}
	directory, err := os.MkdirTemp("", "vokalo-image-") // the other temporary directories are closed to that user
	requireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	binary, keys := filepath.Join(directory, "vokalo"), filepath.Join(directory, "keys")
	requireSuccess(t, "init", keys)
	requireNoError(t, exec.Command("cp", harness.GetBinary(), binary).Run())
	requireNoError(t, exec.Command("chown", "-R", "65532:65532", directory).Run())
	waitForLog := func(expected string) {
		command := exec.Command(binary, listNodeArguments("relay", keys, "--tier", "edge", "--public-url", "https://127.0.0.1", "--listen", ":7400")...)
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Credential: &syscall.Credential{Uid: 65532, Gid: 65532}}
		readLog := startRelay(t, command)
		harness.WaitUntil(t, "the log has "+expected, func() bool { return strings.Contains(readLog(), expected) })
	}
	waitForLog(":443: bind: permission denied")
	requireNoError(t, exec.Command("setcap", string(capability[1]), binary).Run())
	waitForLog("relay started")
}
