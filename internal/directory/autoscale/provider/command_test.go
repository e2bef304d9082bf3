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
