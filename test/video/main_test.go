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

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const waitTimeout = harness.WaitTimeout

var (
	waitUntil      = harness.WaitUntil
	requireNoError = harness.RequireNoError
)

func TestMain(m *testing.M) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		fmt.Fprintln(os.Stderr, "the video tests need ffmpeg with libx264:", err)
		os.Exit(1)
	}
	// An installation would take CPU time from running tests. The tests that need a result report its error.
	findMultitrackFFmpeg()
	loadHLSLibrary()
	directory, err := os.MkdirTemp("", "vokalo-certificate-")
	if err == nil {
		defer os.RemoveAll(directory)
		relayCertificate, err = cluster.WriteCertificateChain(directory, scenario.KeyECDSA)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "create the relays' certificate:", err)
		os.Exit(1)
	}
	os.Setenv("SSL_CERT_FILE", relayCertificate.CertificateFile)
	harness.RunTests(m)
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
