package fanout

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testStream  = "test"
	testHead    = "head"
	testTimeout = 20 * time.Second
	// socketBufferSize is small, so that a viewer that does not read fills its buffers with one large segment.
	socketBufferSize = 64 << 10
	largeSize        = 600_000
)

// fixture is a running worker with one stream on air.
type fixture struct {
	*testing.T
	worker      *Worker
	stream      *live.Stream
	listener    net.Listener
	viewerCount uint64
}

func newFixture(t *testing.T, limiter *budget.Limiter) *fixture {
	table := live.NewRelayTable(func(string) {})
	worker := NewWorker(table, delivery.NewWorker(limiter, time.Now))
	var err error
	f := &fixture{T: t, worker: worker, stream: table.Acquire(testStream)}
	if f.listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() { worker.Run(ctx); close(stopped) }()
	t.Cleanup(func() { cancel(); <-stopped; f.listener.Close() })
	f.setState(wire.StateLive)
	return f
}

func (f *fixture) setState(state wire.StreamState) {
	f.stream.SetStatus(wire.Status{State: state, Broadcast: segment.Broadcast{Epoch: 1}})
}

func getSequence(index int) segment.Sequence { return segment.Sequence(1<<32 + index) }

func newEntry(index int, rendition uint8, size int) *live.Entry {
	entry := &live.Entry{EndedAt: time.Now(), ArrivedAt: time.Now()}
	entry.Segment = segment.Segment{Sequence: getSequence(index), Rendition: rendition, Independent: true, Payload: make([]byte, size)}
	synthetic.NewKey(0, entry.Sequence, rendition).Fill(entry.Payload, 0)
	entry.Checksum = segment.ComputeChecksum(entry.Payload)
	entry.Record = append(wire.AppendSegmentHeader(nil, &entry.Segment), entry.Payload...)
	return entry
}

// deliver passes the segment of entry to the stream, as an upstream link does.
func (f *fixture) deliver(entry *live.Entry) {
	prefix := segment.NewSinglePart(entry.Segment)
	delivered := wire.NewDelivery(0, 0, &prefix, 0)
	if err := f.stream.Deliver(time.Now(), &delivered, 0); err != nil {
		f.Fatal(err)
	}
}

// waitUntil polls condition under the worker's lock.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline, met := time.Now().Add(testTimeout), false; !met; time.Sleep(time.Millisecond) {
		if f.worker.Do(func() { met = condition() }); !met && time.Now().After(deadline) {
			f.Fatalf("timeout until %s", description)
		}
	}
}

// testViewer is both the client's end and the Session of one viewer.
type testViewer struct {
	*fixture
	viewer   *Viewer
	socket   *delivery.TCPSocket
	conn     net.Conn
	reader   *wire.FrameReader
	released int // under the worker's lock
}

// HandleBroadcast follows the rendition called "source", if there is one.
func (*testViewer) HandleBroadcast(v *Viewer, broadcast *segment.Broadcast) {
	if index := broadcast.FindRendition("source"); index >= 0 {
		v.Move(uint8(index))
	}
}

func (*testViewer) HandleAttach(*Viewer)            {}
func (*testViewer) HandleLateWrite(time.Time, bool) {}
func (v *testViewer) Release(CloseReason)           { v.released++ }

// attachViewer connects a viewer of rendition 0, with TLS of tlsVersion unless that is 0.
func (f *fixture) attachViewer(tlsVersion uint16) *testViewer {
	f.viewerCount++
	return f.attachSession(f.viewerCount, tlsVersion)
}

func (f *fixture) attachSession(id uint64, tlsVersion uint16) *testViewer {
	client, err := net.Dial("tcp", f.listener.Addr().String())
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { client.Close() })
	server, err := f.listener.Accept()
	if err != nil {
		f.Fatal(err)
	}
	client.SetDeadline(time.Now().Add(testTimeout))
	client.(*net.TCPConn).SetReadBuffer(socketBufferSize)
	server.(*net.TCPConn).SetWriteBuffer(socketBufferSize)
	v := &testViewer{fixture: f, conn: client}
	if tlsVersion != 0 {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		coalescing := &rawsocket.CoalescingConn{Conn: server}
		secureClient := tls.Client(client, &tls.Config{InsecureSkipVerify: true, MaxVersion: tlsVersion})
		secureServer := tls.Server(coalescing, &tls.Config{Certificates: certified.TLS.Certificates})
		go secureClient.Handshake() // an error repeats at the first read
		if err := secureServer.Handshake(); err != nil {
			f.Fatal(err)
		}
		v.conn, server = secureClient, secureServer
	}
	socket, err := rawsocket.Adopt(server)
	if err == nil {
		v.socket = &delivery.TCPSocket{Socket: socket}
		f.worker.Do(func() {
			_, exchange := f.worker.AddStream(v.socket, netip.Addr{})
			exchange.StartStream(nil, []byte(testHead))
			v.viewer = f.worker.Attach(Attachment{Exchange: exchange, ID: id, Session: v, Stream: testStream, Epoch: 1})
		})
	}
	head := make([]byte, len(testHead))
	if io.ReadFull(v.conn, head); err != nil || string(head) != testHead {
		f.Fatalf("response begins with %q after error %v, expected %q", head, err, testHead)
	}
	v.reader = wire.NewFrameReader(v.conn)
	return v
}

// expectRecord returns the body of the next record other than a heartbeat.
func (v *testViewer) expectRecord(expected wire.Type) []byte {
	v.Helper()
	for {
		frame, err := v.reader.ReadFrame()
		if err == nil && frame.Type == expected {
			return frame.Body
		} else if err != nil || frame.Type != wire.TypeHeartbeat {
			v.Fatalf("read a record of type %d with error %v, expected type %d", frame.Type, err, expected)
		}
	}
}

func (v *testViewer) expectSegment(entry *live.Entry) {
	v.Helper()
	if body := v.expectRecord(wire.TypeSegment); !bytes.Equal(body, entry.Record[wire.FrameHeaderSize:]) {
		received, _ := wire.ParseSegment(body)
		v.Fatalf("segment %v of rendition %d differs from the expected %v of rendition %d", received.Sequence, received.Rendition, entry.Sequence, entry.Rendition)
	}
}

var transports = map[string]uint16{"plain": 0, "TLS 1.2": tls.VersionTLS12, "TLS 1.3": tls.VersionTLS13}

func runOnTransports(t *testing.T, run func(f *fixture, tlsVersion uint16)) {
	for name, tlsVersion := range transports {
		t.Run(name, func(t *testing.T) { t.Parallel(); run(newFixture(t, nil), tlsVersion) })
	}
}

// Enough viewers and bytes to fill several page files where there are huge pages, with partial writes.
func TestAllViewersReceiveEveryByteAndTheEnd(t *testing.T) {
	runOnTransports(t, func(f *fixture, tlsVersion uint16) {
		var viewers []*testViewer
		for range sharedpipe.MinReaderCount {
			viewers = append(viewers, f.attachViewer(tlsVersion))
		}
		for index, size := range []int{1, 40_000, largeSize, 16_384, largeSize, largeSize, largeSize, 40_000, sharedpipe.MaxSize + 1} {
			entry := newEntry(index, 0, size)
			f.deliver(entry)
			for _, v := range viewers {
				v.expectSegment(entry)
			}
		}
		f.setState(wire.StateEnded)
		for _, v := range viewers {
			v.expectRecord(wire.TypeEnd)
			if _, err := v.reader.ReadFrame(); err != io.EOF {
				f.Errorf("read after the end record returned %v, expected EOF", err)
			}
			f.waitUntil("the session is released once", func() bool { return v.released == 1 })
		}
	})
}

func TestStalledViewerDelaysNobodyAndResumesAfterGap(t *testing.T) {
	runOnTransports(t, func(f *fixture, tlsVersion uint16) {
		stalled, reading := f.attachViewer(tlsVersion), f.attachViewer(tlsVersion)
		var entries []*live.Entry
		for index := range 4 {
			entries = append(entries, newEntry(index, 0, largeSize))
			f.deliver(entries[index])
			reading.expectSegment(entries[index])
		}
		f.waitUntil("the segments that it missed are too old", func() bool {
			if held := stalled.socket.GetUnsentSize(); held > len(entries[0].Record) {
				f.Errorf("the stalled viewer holds %d bytes, expected less than one segment", held)
			}
			return time.Since(entries[2].EndedAt) > timing.MaxSegmentAge
		})
		stalled.expectSegment(entries[0])
		expected := segment.Gap{First: getSequence(1), Last: getSequence(2), Reason: segment.GapSlowConsumer}
		if gap, _ := wire.ParseGap(stalled.expectRecord(wire.TypeGap)); gap != expected {
			f.Errorf("gap is %+v, expected %+v", gap, expected)
		}
		stalled.expectSegment(entries[3])
	})
}

func TestSlowViewerGetsControlRecordBetweenSegments(t *testing.T) {
	runOnTransports(t, func(f *fixture, tlsVersion uint16) {
		v, first, second := f.attachViewer(tlsVersion), newEntry(0, 0, largeSize), newEntry(1, 0, largeSize)
		f.deliver(first)
		f.waitUntil("the write is partial", func() bool { return v.socket.GetUnsentSize() > 0 })
		f.worker.Do(func() { v.viewer.SendRecord(wire.Handoff{URL: "http://192.0.2.1"}) })
		f.deliver(second)
		v.expectSegment(first)
		v.expectRecord(wire.TypeHandoff)
		v.expectSegment(second)
	})
}

func TestClosedViewerIsReleased(t *testing.T) {
	runOnTransports(t, func(f *fixture, tlsVersion uint16) {
		v := f.attachViewer(tlsVersion)
		v.conn.Close()
		f.waitUntil("the worker forgets the viewer and its stream", func() bool {
			return v.released == 1 && len(f.worker.viewers)+len(f.worker.feeds)+len(f.worker.byID) == 0
		})
	})
}

func TestSecondConnectionReplacesSession(t *testing.T) {
	f := newFixture(t, nil)
	first, second, entry := f.attachSession(7, 0), f.attachSession(7, 0), newEntry(0, 0, 100)
	f.deliver(entry)
	second.expectSegment(entry)
	f.waitUntil("only the first is released", func() bool { return first.released == 1 && second.released == 0 })
}

func TestIdleViewerGetsHeartbeatWithInterruption(t *testing.T) {
	f := newFixture(t, nil)
	f.setState(wire.StateInterrupted)
	if heartbeat := wire.ParseHeartbeat(f.attachViewer(0).expectRecord(wire.TypeHeartbeat)); !heartbeat.Interrupted {
		t.Error("the heartbeat does not report the interruption")
	}
}

func TestUpgradeWaitsForKeyframe(t *testing.T) {
	f := newFixture(t, nil)
	v := f.attachViewer(0)
	for index, expectedRendition := range []int{0, 0, 1, 1} {
		entries := []*live.Entry{newEntry(index, 0, 100), newEntry(index, 1, 200)}
		entries[0].Independent, entries[1].Independent = index%2 == 0, index%2 == 0
		for _, entry := range entries {
			wire.AppendSegmentHeader(entry.Record[:0], &entry.Segment)
		}
		f.deliver(entries[1])
		f.deliver(entries[0])
		if v.expectSegment(entries[expectedRendition]); index == 0 {
			f.worker.Do(func() { v.viewer.Upgrade(1) })
		}
	}
}

func TestPacedPassesKeepOrderAndRate(t *testing.T) {
	const viewerCount, size, segmentCount, rate = 10, 10_000, 3, 200_000
	f := newFixture(t, budget.NewLimiter(rate))
	var viewers []*testViewer
	for range viewerCount {
		viewers = append(viewers, f.attachViewer(0))
	}
	f.waitUntil("the joins are served", func() bool { return f.worker.behind.IsEmpty() })
	begin := time.Now()
	for index := range segmentCount {
		entry := newEntry(index, 0, size)
		f.deliver(entry)
		for _, v := range viewers {
			v.expectSegment(entry)
		}
		f.worker.Do(func() {
			for position := 1; position < viewerCount; position++ {
				if viewers[position].viewer.mediaAt.Before(viewers[position-1].viewer.mediaAt) {
					t.Errorf("segment %d went to viewer %d before viewer %d", index, position, position-1)
				}
			}
		})
	}
	// The last write, and the limiter's lead of about another, need not wait.
	if elapsed, least := time.Since(begin), time.Second*(viewerCount*segmentCount-2)*size/rate; elapsed < least {
		t.Errorf("the writes took %v, expected at least %v at the limiter's rate", elapsed, least)
	}
}
