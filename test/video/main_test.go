//go:build video

package video

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// waitTimeout bounds every wait for a condition. It is generous, since no test asserts a time with it.
const waitTimeout = 45 * time.Second

// vokaloPath is the binary that TestMain builds.
var vokaloPath string

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return fmt.Errorf("the video tests need ffmpeg with libx264: %w", err)
	}
	directory, err := os.MkdirTemp("", "vokalo-video-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	vokaloPath = filepath.Join(directory, "vokalo")
	if output, err := exec.Command("go", "build", "-o", vokaloPath, "../../cmd/vokalo").CombinedOutput(); err != nil {
		return fmt.Errorf("build vokalo: %w\n%s", err, output)
	}
	m.Run() // the test binary exits with its result
	return nil
}

// waitUntil polls isDone, and fails the test after waitTimeout.
func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// process is a child that is killed when its test ends. It is an io.Writer of its own output.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error // set before exited is closed

	mutex  sync.Mutex
	output bytes.Buffer
}

// startProcess collects the command's standard error, and its standard output unless that is redirected.
func startProcess(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	p := &process{command: command, exited: make(chan struct{})}
	if command.Stderr = p; command.Stdout == nil {
		command.Stdout = p
	}
	command.WaitDelay = time.Second
	requireNoError(t, command.Start())
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		if p.kill(); t.Failed() && p.getOutput() != "" {
			t.Logf("output of %s:\n%s", filepath.Base(command.Path), p.getOutput())
		}
	})
	return p
}

func (p *process) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) kill() {
	p.command.Process.Kill()
	<-p.exited
}

// waitForExit returns the error of a process that is expected to exit by itself.
func (p *process) waitForExit(t *testing.T) error {
	t.Helper()
	select {
	case <-p.exited:
	case <-time.After(waitTimeout):
		t.Fatalf("%s is still running after %v", p.command.Path, waitTimeout)
	}
	return p.err
}
