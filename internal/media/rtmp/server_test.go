package rtmp

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func startServer(t *testing.T, handler Handler) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var server sync.WaitGroup
	server.Go(func() { Serve(t.Context(), listener, handler, slog.New(slog.DiscardHandler)) })
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func readToEnd(_ context.Context, _ string, source media.Source) error {
	for {
		if _, err := source.ReadSample(); err != nil {
			return err
		}
	}
}

type testEncoder struct {
	t *testing.T
	net.Conn
	responses *messageReader
}

func dialServer(t *testing.T, address string) *testEncoder {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(time.Minute))
	return &testEncoder{t: t, Conn: socket, responses: newMessageReader(bufio.NewReader(socket), maxCommandSize)}
}

func (e *testEncoder) exchangeHandshake() *testEncoder {
	e.Write(append([]byte{protocolVersion}, make([]byte, 2*handshakeSize)...))
	e.responses.source.Discard(1 + 2*handshakeSize)
	return e
}

// requireAnswers sends request, and compares the next commands and events with expected.
func (e *testEncoder) requireAnswers(request []byte, expected ...string) {
	e.t.Helper()
	e.Write(request)
	var actual []string
	for len(actual) < len(expected) {
		m, err := e.responses.readMessage()
		switch {
		case err != nil:
			e.t.Fatalf("got %q and error %v, expected %q", actual, err, expected)
		case m.messageType == typeUserControl:
			actual = append(actual, fmt.Sprintf("event %x", m.body))
		case m.messageType == typeCommand:
			values := decodeValues(m.body)
			code, _ := convertToObject(values[3]).GetString("code")
			actual = append(actual, strings.TrimSpace(fmt.Sprint(values[0], " ", values[1], " ", code)))
		}
	}
	if !slices.Equal(actual, expected) {
		e.t.Fatalf("got %q, expected %q", actual, expected)
	}
}

func encodeCommand(name string, transactionID float64, arguments ...any) []byte {
	return encodeValues(typeCommand, append([]any{name, transactionID, nil}, arguments...)...)
}

func (e *testEncoder) requirePublish() {
	e.t.Helper()
	e.requireAnswers(encodeCommand("publish", 0, "key", "live"), "event 000000000001", "onStatus 0 NetStream.Publish.Start")
}

func TestEveryCommandIsAnsweredAndTheConnectionCanPublishAgain(t *testing.T) {
	stored := make(chan struct{})
	e := dialServer(t, startServer(t, func(ctx context.Context, key string, source media.Source) error {
		if err := readToEnd(ctx, key, source); err != io.EOF {
			return err
		}
		<-stored
		return nil
	})).exchangeHandshake()
	e.requireAnswers(encodeCommand("connect", 1), "_result 1 NetConnection.Connect.Success")
	e.requireAnswers(encodeCommand("releaseStream", 2, "key"), "_result 2")
	e.requireAnswers(encodeCommand("FCPublish", 3, "key"), "onFCPublish 0 NetStream.Publish.Start", "_result 3")
	e.requireAnswers(encodeCommand("createStream", 4), "_result 4")
	e.requireAnswers(encodeCommand("_checkbw", 5), "_result 5")
	e.requirePublish()
	e.requireAnswers(encodeMedia(typeUserControl, 0, "\x00\x06\x01\x02\x03\x04"), "event 000701020304")
	e.requireAnswers(encodeCommand("FCUnpublish", 6, "key"), "onFCUnpublish 0 NetStream.Unpublish.Success", "_result 6")
	e.requireAnswers(encodeCommand("deleteStream", 7, 1.0), "onStatus 0 NetStream.Unpublish.Success", "_result 7")
	close(stored)
	e.requirePublish()
	e.requireAnswers(encodeCommand("closeStream", 0), "onStatus 0 NetStream.Unpublish.Success")
}

func TestOnlyAWrongKeyGetsBadName(t *testing.T) {
	for failure, expected := range map[error][]string{
		KeyError{errors.New("expired")}: {"onStatus 0 NetStream.Publish.BadName"},
		errors.New("draining"):          {"onStatus 0 NetStream.Publish.Failed", "onStatus 0 NetStream.Failed"},
	} {
		address := startServer(t, func(context.Context, string, media.Source) error { return failure })
		dialServer(t, address).exchangeHandshake().requireAnswers(encodeCommand("publish", 0, "key"), expected...)
	}
}

// everyValueType is an object with a property of each AMF0 type.
const everyValueType = "\x03" +
	"\x00\x01a\x00\x3f\xf0\x00\x00\x00\x00\x00\x00" + "\x00\x01b\x01\x01" + "\x00\x01c\x02\x00\x01s" + "\x00\x01d\x04" + "\x00\x01e\x05" +
	"\x00\x01f\x06" + "\x00\x01g\x07\x00\x00" + "\x00\x01h\x08\x00\x00\x00\x09\x00\x00\x05\x00\x00\x09" + "\x00\x01i\x0a\x00\x00\x00\x01\x05" +
	"\x00\x01j\x0b\x40\x00\x00\x00\x00\x00\x00\x00\x00\x00" + "\x00\x01k\x0c\x00\x00\x00\x01l" + "\x00\x01l\x0d" + "\x00\x01m\x0e" +
	"\x00\x01n\x0f\x00\x00\x00\x01x" + "\x00\x01o\x10\x00\x01T\x00\x01p\x05\x00\x00\x09" + "\x00\x00\x09"

func TestEveryValueTypeIsDecoded(t *testing.T) {
	var expected amf0.Object
	for index, value := range []any{1.0, true, "s", nil, nil, nil, nil, amf0.Object{{}}, amf0.StrictArray{nil}, 2.0, "l", nil, nil, "x", amf0.Object{{Key: "p"}}} {
		expected = append(expected, amf0.ObjectEntry{Key: string(rune('a' + index)), Value: value})
	}
	if actual := decodeValues([]byte(everyValueType + "\x01\x00")); !reflect.DeepEqual(actual, amf0.Data{expected, false}) {
		t.Errorf("got %v, expected %v and false", actual, expected)
	}
	address := startServer(t, readToEnd)
	prefix, _ := amf0.Data{"connect", 1.0}.Marshal()
	for _, object := range []string{everyValueType, "\x11\x0a\x0b\x01\x01", strings.Repeat("\x03\x00\x01a", 1000)} {
		request := encodeMedia(typeCommand, 0, string(prefix), object)
		dialServer(t, address).exchangeHandshake().requireAnswers(request, "_result 1 NetConnection.Connect.Success")
	}
}

func TestMetadataWithEveryValueTypeKeepsItsBitrate(t *testing.T) {
	prefix, _ := amf0.Data{"onMetaData", amf0.Object{{Key: "videodatarate", Value: 800.0}}}.Marshal()
	var d demultiplexer
	d.setMetadata(append(prefix[:len(prefix)-3], everyValueType[1:]...))
	if actual := d.getBitrate("video", 0); actual != 800_000 {
		t.Errorf("the bitrate is %d, expected 800000", actual)
	}
}

func FuzzDecodeValues(f *testing.F) {
	f.Add([]byte(everyValueType))
	f.Add([]byte(amf3Metadata[1:]))
	f.Fuzz(testutil.LimitCost(func(t *testing.T, body []byte) {
		if expected, err := amf0.Unmarshal(body); err == nil && len(body) <= maxValueDepth && len(decodeValues(body)) != len(expected) {
			t.Errorf("got %v, expected as many values as %v", decodeValues(body), expected)
		}
	}))
}

func TestContinuationChunksWithAndWithoutExtendedTimestamp(t *testing.T) {
	const timestamp = 0x01000000
	extension := binary.BigEndian.AppendUint32(nil, timestamp)
	// The last body's second chunk starts with the timestamp's bytes, and the first's is shorter than a timestamp.
	bodies := [][]byte{make([]byte, defaultChunkSize+1), make([]byte, 3*defaultChunkSize), append(make([]byte, defaultChunkSize), extension...)}
	for _, isRepeated := range []bool{true, false} {
		var input []byte
		for _, body := range bodies {
			encoded := appendMessage(nil, 4, mediaStreamID, defaultChunkSize, message{typeVideo, timestamp, body})
			if !isRepeated {
				encoded = bytes.ReplaceAll(encoded, append([]byte{0xc4}, extension...), []byte{0xc4})
			}
			input = append(input, encoded...)
		}
		reader := newMessageReader(bufio.NewReader(bytes.NewReader(input)), maxCommandSize)
		for index, body := range bodies {
			if actual, err := reader.readMessage(); err != nil || actual.timestamp != timestamp || !bytes.Equal(actual.body, body) {
				t.Fatalf("isRepeated %v: message %d is %v with error %v", isRepeated, index, actual, err)
			}
		}
	}
}

func TestSilentConnectionsLockOutNoEncoder(t *testing.T) {
	address := startServer(t, readToEnd)
	slow := dialServer(t, address).exchangeHandshake()
	slow.requireAnswers(encodeCommand("connect", 1), "_result 1 NetConnection.Connect.Success")
	oldest := dialServer(t, address)
	for range maxPendingCount {
		dialServer(t, address)
	}
	dialServer(t, address).exchangeHandshake().requirePublish()
	slow.requirePublish()
	oldest.SetDeadline(time.Now().Add(setupTimeout / 2))
	if _, err := oldest.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("a read of the oldest silent connection returned %v, expected EOF", err)
	}
}

type closeFunc func()

func (f closeFunc) Close() error {
	f()
	return nil
}

func TestFullPoolEvictsTheOldestOfTheLargestSource(t *testing.T) {
	pool, closed := newPendingPool(3), make(chan string, 4)
	for _, address := range []string{"192.0.2.1:1", "[2001:db8::1]:1", "[2001:db8::2]:1", "192.0.2.2:1"} {
		remove := pool.add(closeFunc(func() { closed <- address }), getSourcePrefix(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))))
		defer remove()
	}
	t.Cleanup(func() {
		if len(pool.entries)+len(pool.sources) != 0 {
			t.Errorf("%d entries and %d sources remain", len(pool.entries), len(pool.sources))
		}
	})
	if actual := <-closed; actual != "[2001:db8::1]:1" {
		t.Errorf("%s was evicted", actual)
	}
}
