package provider

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestEC2ExampleFollowsTheProtocol(t *testing.T) {
	stateDirectory := t.TempDir()
	mockPath, err := filepath.Abs("testdata/mock-aws.sh")
	requireNoError(t, err)
	t.Setenv("AWS_COMMAND", mockPath)
	t.Setenv("MOCK_STATE", stateDirectory)
	writeState := func(name, content string) {
		requireNoError(t, os.WriteFile(filepath.Join(stateDirectory, name), []byte(content), 0o600))
	}
	hook, err := NewCommand([]string{"sh", "../../../../deploy/provider-ec2.sh", "production", "relay-template"}, signTestToken)
	requireNoError(t, err)

	requireInstances(t, hook)
	for _, id := range []string{"a", "a", "b", "c", "d"} {
		requireNoError(t, hook.Launch(t.Context(), id))
	}
	writeState("b", "running")
	writeState("c", "shutting-down")
	writeState("d", "stopped")
	requireInstances(t, hook, Instance{"a", Booting}, Instance{"b", Running}, Instance{"c", Dead}, Instance{"d", Running})
	for _, id := range []string{"a", "a", "c", "d"} {
		requireNoError(t, hook.Terminate(t.Context(), id))
	}
	requireInstances(t, hook, Instance{"b", Running})

	writeState(".error", "An error occurred (InsufficientInstanceCapacity)")
	if err := hook.Launch(t.Context(), "e"); !errors.Is(err, ErrRefused) {
		t.Errorf("launch without capacity returned %v, expected ErrRefused", err)
	}
	writeState(".error", "An error occurred (VcpuLimitExceeded)")
	if err := hook.Launch(t.Context(), "e"); !errors.Is(err, ErrRefused) {
		t.Errorf("launch over the quota returned %v, expected ErrRefused", err)
	}
	writeState(".error", "An error occurred (RequestLimitExceeded) when calling the RunInstances operation")
	if err := hook.Launch(t.Context(), "e"); !errors.Is(err, ErrThrottled) || errors.Is(err, ErrRefused) {
		t.Errorf("throttled launch returned %v, expected only ErrThrottled", err)
	}
	writeState(".error", "connection timeout")
	if err := hook.Launch(t.Context(), "e"); err == nil || errors.Is(err, ErrRefused) {
		t.Errorf("launch with an unknown outcome returned %v, expected an error other than ErrRefused", err)
	}
	if instances, err := hook.List(t.Context()); err == nil {
		t.Errorf("failed list returned %v with no error", instances)
	}
	if err := hook.Terminate(t.Context(), "b"); err == nil {
		t.Error("failed termination returned no error")
	}
}

func TestCommandRejectsInvalidInput(t *testing.T) {
	if _, err := NewCommand([]string{filepath.Join(t.TempDir(), "missing")}, signTestToken); err == nil {
		t.Error("a missing executable was accepted")
	}
	for script, expected := range map[string]string{
		"echo a":                         `is not "ID STATE"`,
		"echo a stopped":                 `state "stopped"`,
		"echo a running; echo a running": "listed twice",
		"head -c 1100000 /dev/zero":      "exceeds",
	} {
		hook, err := NewCommand([]string{"sh", "-c", script}, signTestToken)
		requireNoError(t, err)
		if _, err := hook.List(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("script %q returned %v, expected an error containing %q", script, err, expected)
		}
		for _, id := range []string{"", "--help", "a b", "../a"} {
			if err := hook.Launch(t.Context(), id); !errors.Is(err, ErrInvalidID) {
				t.Errorf("launch of %q returned %v, expected ErrInvalidID", id, err)
			}
		}
	}
}

func FuzzParseInstanceLines(f *testing.F) {
	f.Add("a running\r\n\nb\tbooting")
	f.Add("a dead extra")
	f.Fuzz(func(t *testing.T, output string) {
		instances, err := parseInstanceLines(output)
		if fieldCount := len(strings.Fields(output)); err == nil && fieldCount != 2*len(instances) {
			t.Fatalf("%d fields gave %d instances", fieldCount, len(instances))
		}
	})
}

func signTestToken(id string) string { return "token-of-" + id }

func TestLaunchCarriesItsToken(t *testing.T) {
	hook, err := NewCommand([]string{"sh", "-c", `test "$VOKALO_LAUNCH_TOKEN" = "token-of-$2"`}, signTestToken)
	if err == nil {
		err = hook.Launch(t.Context(), "auto-1")
	}
	if err != nil {
		t.Errorf("the command did not get the token: %v", err)
	}

	tokens := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			tokens <- r.Header.Get(LaunchTokenHeader)
		}
		io.WriteString(w, `{"instances":[]}`)
	}))
	defer server.Close()
	client, err := NewClient([]string{server.URL}, "secret", signTestToken)
	if err == nil {
		err = client.Launch(t.Context(), "auto-2")
	}
	if err != nil {
		t.Fatal(err)
	}
	if token := <-tokens; token != "token-of-auto-2" {
		t.Errorf("the HTTP provider got token %q, expected token-of-auto-2", token)
	}
}

func TestCommandMayLeaveABackgroundProcess(t *testing.T) {
	markerPath := filepath.Join(t.TempDir(), "started")
	script := `(sleep 3; echo starting; echo starting >&2; touch "$0") &`
	hook, err := NewCommand([]string{"sh", "-c", script, markerPath}, signTestToken)
	requireNoError(t, err)
	requireNoError(t, hook.Launch(t.Context(), "a"))
	testutil.WaitUntil(t, "the background process has finished", func() bool {
		_, err := os.Stat(markerPath)
		return err == nil
	})
}
