package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/testutil"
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

func TestOutputThroughALinkIsReplacedOnlyWhenComplete(t *testing.T) {
	directory := t.TempDir()
	link, target := filepath.Join(directory, "latest.mp4"), filepath.Join(directory, "earlier.mp4")
	testutil.RequireNoError(t, os.Symlink("earlier.mp4", link))
	requireContent := func(expected string) {
		t.Helper()
		if content, err := os.ReadFile(target); string(content) != expected {
			t.Fatalf("the link's target has %q (error %v), expected %q", content, err, expected)
		}
	}
	testutil.RequireNoError(t, saveReplay(io.Discard, link, strings.NewReader("first")))
	if saveReplay(io.Discard, link, iotest.TimeoutReader(strings.NewReader("cut"))) == nil {
		t.Error("an incomplete download was saved without an error")
	}
	requireContent("first")
	earlier, err := os.Open(target)
	testutil.RequireNoError(t, err)
	defer earlier.Close()
	testutil.RequireNoError(t, replaceOutput(link, []byte("second")))
	requireContent("second")
	if content, _ := io.ReadAll(earlier); string(content) != "first" {
		t.Errorf("the earlier file was overwritten in place with %q", content)
	}
}

func TestReplayWritesIntoAnOpenDescriptor(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "redirected"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequireNoError(t, saveReplay(io.Discard, fmt.Sprint("/dev/fd/", file.Fd()), strings.NewReader("media")))
	if content, err := io.ReadAll(file); string(content) != "media" {
		t.Errorf("the descriptor's file has %q (error %v), expected %q", content, err, "media")
	}
}

// delayedRelays answers by the request's host, in the virtual time of synctest.
type delayedRelays struct{}

func (delayedRelays) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, host, isProbe := request.Context(), request.URL.Host, request.URL.Path == "/"
	if host == "frozen" || host == "freezing" && isProbe {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if isProbe {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	if host == "slow" {
		time.Sleep(time.Hour)
		time.AfterFunc(time.Hour, func() {
			io.WriteString(writer, "media")
			writer.Close()
			stop()
		})
	}
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestReplayLeavesAFrozenRelayAndWaitsForASlowOne(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		download := func(relays ...string) ([]byte, error) {
			response, err := openReplay(t.Context(), &http.Client{Transport: delayedRelays{}}, relays, "/file", "")
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			return io.ReadAll(response.Body)
		}
		if body, err := download("http://frozen", "http://slow"); string(body) != "media" || err != nil {
			t.Errorf("got %q and error %v, expected the slow relay's file", body, err)
		}
		start := time.Now()
		if _, err := download("http://freezing"); err == nil || time.Since(start) != 2*relaySilenceTimeout {
			t.Errorf("a frozen body gave error %v after %v, expected one after %v", err, time.Since(start), 2*relaySilenceTimeout)
		}
	})
}
