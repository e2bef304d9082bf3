package encoder

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func newTestBacklog(stream string, epoch uint32, indexes ...uint32) client.Backlog {
	broadcast := segment.Broadcast{Format: client.FormatFMP4, Renditions: []segment.Rendition{{Name: "360p", Bitrate: 500_000}}}
	backlog := client.Backlog{
		Request: wire.IngestRequest{Stream: stream, Token: "token", Grant: stream, Ticket: "ticket", Broadcast: broadcast},
		Epoch:   epoch, Relays: []string{LocalURL, "http://fallback"},
	}
	backlog.Request.AcceptsRange = true
	for _, index := range indexes {
		backlog.Segments = append(backlog.Segments, publishing.BacklogSegment{Index: index, Chunks: [][]byte{{1, byte(index)}, {2}}})
	}
	return backlog
}

func TestSpoolKeepsTheUnstoredSegmentsForTheNextProcess(t *testing.T) {
	directory, logger := filepath.Join(t.TempDir(), "backlog"), slog.New(slog.DiscardHandler)
	updateFiles := func(s *spool, backlogs ...client.Backlog) {
		var sources []backlogSource
		for _, backlog := range backlogs {
			publisher, err := client.NewBackfill(client.PublisherOptions{Entries: []string{LocalURL}}, backlog)
			if err != nil {
				t.Fatal(err)
			}
			sources = append(sources, publisher)
		}
		s.updateFiles(sources)
	}
	restartSpool := func(expected ...client.Backlog) *spool {
		t.Helper()
		s := newSpool(directory, logger)
		if actual := s.readBacklogs(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the backlogs are %+v, expected %+v", actual, expected)
		}
		return s
	}
	first, second := newTestBacklog("shop", 1, 8, 9, 10), newTestBacklog("shop", 2, 0)
	updateFiles(restartSpool(), first, second)
	updateFiles(restartSpool(first, second), newTestBacklog("shop", 1, 9, 10))
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	if err := os.Truncate(paths[0], 100); err != nil {
		t.Fatal(err)
	}
	updateFiles(restartSpool(newTestBacklog("shop", 1, 10)))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("got %d files and error %v once everything is stored, expected none", len(entries), err)
	}
}

func TestRecentSegmentIsNotSpooled(t *testing.T) {
	publisher, _ := client.NewBackfill(client.PublisherOptions{Entries: []string{LocalURL}}, newTestBacklog("shop", 1))
	if err := publisher.Write(client.Chunk{Duration: time.Second, Parts: [][]byte{{1}}}); err != nil {
		t.Fatal(err)
	}
	if recent, all := publisher.ListBacklogs(time.Hour), publisher.ListBacklogs(0); len(recent) != 0 || len(all) != 1 || len(all[0].Segments) != 1 {
		t.Errorf("the backlogs are %+v and %+v, expected none and one with a segment", recent, all)
	}
}
