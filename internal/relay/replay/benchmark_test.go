package replay

import (
	"bytes"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	originserver "github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// writeShow stores a show of count small segments, with its timeline and outlines, as a hall's ingest does.
func writeShow(b *testing.B, directory string, count uint32) store.FileSystem {
	disk, err := store.OpenDirectory(directory)
	requireNoError(b, err)
	opened, err := store.Open(disk, store.Options{}, slog.New(slog.DiscardHandler))
	requireNoError(b, err)
	appendRecord := func(record *store.Record, done func(error)) error {
		for opened.Append(record, done) != nil { // the queue is full
			time.Sleep(time.Millisecond)
		}
		return nil
	}
	outlines := history.NewOutlineWriter(appendRecord)
	ingest := func(record *store.Record) {
		outlines.AddRecord(record, time.Now())
		appendRecord(record, func(error) {})
	}
	ingest(history.EncodeDescription("shop", &testBroadcast, 1))
	for index := range count {
		stored := segment.Segment{
			Sequence: segment.NewSequence(1, index), CaptureTime: time.Unix(1_800_000_000+int64(index), 0),
			Duration: time.Second, Independent: true, Payload: make([]byte, 1024),
		}
		if stored.Checksum = segment.ComputeChecksum(stored.Payload); index%60 == 0 {
			ingest(history.EncodeTimelineEntry("shop", &timeline.Entry{FirstSequence: stored.Sequence}))
		}
		ingest(history.EncodeSegment("shop", segment.Set{stored}))
	}
	outlines.CloseIdlePages(time.Now().Add(time.Hour))
	requireNoError(b, opened.Close())
	return disk
}

// BenchmarkDayLongPlaylist requests the playlist of 24 hours from two real halls, through a central relay and an edge
// with empty caches. It also reports the first request after the halls' start.
func BenchmarkDayLongPlaylist(b *testing.B) {
	const count = 86_400
	keyDirectory := filepath.Join(b.TempDir(), "keys")
	requireNoError(b, auth.CreateKeys(keyDirectory))
	keys, err := origintest.LoadKeys(keyDirectory)
	requireNoError(b, err)
	signer, err := auth.LoadSigningKeys(keyDirectory)
	requireNoError(b, err)
	token, err := signer.SignToken(auth.ScopeReplay, "shop", time.Now(), time.Hour)
	requireNoError(b, err)
	shard := origintest.NewShard(keys)
	for _, name := range []string{"a", "b"} {
		started, err := shard.StartHall(name, originserver.Options{FileSystem: writeShow(b, b.TempDir(), count)})
		requireNoError(b, err)
		defer started.Stop()
	}
	options := Options{
		Keys: keys.Relay, GetView: shard.GetView, Ledger: newTestLedger(1e9), Logger: slog.New(slog.DiscardHandler),
		GetSpareRate: func() float64 { return 1e9 }, CountKeptConnections: func() int { return 0 },
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(b, err)
	go link.Serve(b.Context(), listener, keys.Relay, map[link.Service]link.Handler{link.ServiceHistory: {
		Options: link.Options{Keys: keys.Relay, NodeID: "central", Bulk: true, Timeout: history.LinkTimeout},
		Roles:   []topology.Role{topology.RoleRelay}, Serve: NewServer(options).ServeChild,
	}}, options.Logger)
	pool := &originPool{keys: keys.Relay, byAddress: map[string]*origin{}}
	central := pool.getOriginLocked(listener.Addr().String(), history.DialParent)
	fetchPlaylist := func() time.Duration {
		start, edge := time.Now(), NewServer(options)
		edge.findParent = func(segmentKey) parent { return central }
		response, path := httptest.NewRecorder(), FormatSharedPath("shop", token)+"/latest/"+PlaylistName
		edge.playerHandler.Handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		elapsed := time.Since(start)
		if listedCount := bytes.Count(response.Body.Bytes(), []byte(segmentSuffix)); listedCount != count {
			b.Fatalf("got %d segments in %.200s, expected %d", listedCount, response.Body, count)
		} else if central.isAvoided() {
			b.Fatal("the edge has read the halls itself")
		}
		return elapsed
	}
	debug.FreeOSMemory()        // which new processes would not have
	time.Sleep(3 * time.Second) // the halls compare their inventories
	firstTime := fetchPlaylist()
	for b.Loop() {
		fetchPlaylist()
	}
	b.ReportMetric(float64(firstTime.Milliseconds()), "first-ms")
}
