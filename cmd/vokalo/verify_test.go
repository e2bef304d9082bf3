package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// saveIdleRun writes the records of a run with no demand.
func saveIdleRun(t *testing.T, hostErrors ...string) string {
	t.Helper()
	s, err := scenario.Parse("idle.yaml", []byte(`{name: idle, duration_s: 5, renditions: [{name: low, kbps: 400, share: 1}], broadcasters: {count: [[0, 0]]},
  topology: {edges: {per_region: {west: 1}, mbps: [10]}, origins: {ingress_mbps: 10, egress_mbps: 10}}}`))
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := errors.Join(
		verify.WriteManifest(directory, s, verify.Manifest{HostCount: 1, WorkerCount: 1}),
		verify.NewRecorder(s, 0).Save(directory),
		verify.WriteHostRecord(directory, verify.HostRecord{Errors: hostErrors}),
	); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestVerifyExitCodes(t *testing.T) {
	for expectedCode, directory := range []string{saveIdleRun(t), saveIdleRun(t, "edge-0 exited"), t.TempDir()} {
		command := newVerifyCommand()
		command.SetArgs([]string{directory})
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		var exit exitError
		if err := command.Execute(); err != nil && !errors.As(err, &exit) || exit.code != expectedCode {
			t.Errorf("got error %v with exit code %d, expected code %d", err, exit.code, expectedCode)
		}
		if _, err := os.Stat(filepath.Join(directory, report.HTMLFile)); (err == nil) != (expectedCode < 2) {
			t.Errorf("exit code %d: stat of %s returned %v", expectedCode, report.HTMLFile, err)
		}
	}
}
