package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/replay"
)

func TestReplaySavesEveryFileOrFails(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(replay.FileCountHeader, "2")
		w.Header().Set(replay.ShowHeader, "7")
		if file := r.URL.Query().Get("file"); file == "0" || strings.Contains(r.URL.Path, "/show-7/") {
			io.WriteString(w, file)
		} else {
			io.WriteString(w, "a show that has started meanwhile")
		}
	}))
	defer relay.Close()
	runReplay := func(outputPath string) error {
		command := newReplayCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"shop", "--relay", relay.URL, "--output", outputPath})
		return command.ExecuteContext(t.Context())
	}
	directory := t.TempDir()
	if err := runReplay(filepath.Join(directory, "shop.mp4")); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"shop.mp4": "0", "shop-2.mp4": "1"} {
		if content, err := os.ReadFile(filepath.Join(directory, name)); string(content) != expected {
			t.Errorf("%s has %q (error %v), expected %q", name, content, err, expected)
		}
	}
	if runReplay("-") == nil {
		t.Error("two files were written to standard output without an error")
	}
}

func TestReplayWritesIntoANamedPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if err := saveReplay(io.Discard, path, strings.NewReader("media")); err != nil {
		t.Fatal(err)
	}
	if content, err := io.ReadAll(reader); string(content) != "media" {
		t.Errorf("the pipe's reader got %q (error %v), expected %q", content, err, "media")
	}
}
