package rtmp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

var audioRecord = []byte{0x12, 0x10} // AAC-LC, 44.1 kHz, stereo

func getVideoRecord() []byte {
	samples, _ := media.ReadAllSamples(clip.File)
	return samples[0].Config.Record
}

func encodeValues(messageType byte, values ...any) []byte {
	body, _ := amf0.Data(values).Marshal()
	return appendMessage(nil, commandChunkStream, 0, defaultChunkSize, message{messageType: messageType, body: body})
}

func encodeMedia(messageType byte, timestamp uint32, fields ...string) []byte {
	return appendMessage(nil, messageType, mediaStreamID, defaultChunkSize, message{messageType, timestamp, []byte(strings.Join(fields, ""))})
}

// encodeSetup returns what a publisher sends from its handshake to its publish command.
func encodeSetup(streamKey string) []byte {
	return slices.Concat([]byte{protocolVersion}, make([]byte, 2*handshakeSize),
		encodeValues(typeCommand, "connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}),
		encodeValues(typeCommand, "createStream", 2.0, nil),
		encodeValues(typeCommand, "publish", 3.0, nil, streamKey, "live"))
}

// encodeSession has a legacy video track, two more in Enhanced multitrack messages, and audio. Its timestamps wrap.
func encodeSession() []byte {
	video, lastMillisecond := string(getVideoRecord()), uint32(1<<32-1)
	tracks := amf0.Object{{Key: "1", Value: amf0.Object{{Key: "videodatarate", Value: 800.0}}}}
	return slices.Concat(
		encodeValues(typeData, "@setDataFrame", "onMetaData", amf0.ECMAArray{{Key: "videodatarate", Value: 2500.0}, {Key: "videoTrackIdInfoMap", Value: tracks}}),
		encodeMedia(typeVideo, 0, "\x17\x00\x00\x00\x00", video),
		encodeMedia(typeVideo, 0, "\x96\x00avc1\x01", video),
		encodeMedia(typeVideo, 0, "\x96\x00avc1\x02", video),
		encodeMedia(typeAudio, 0, "\xaf\x00", string(audioRecord)),
		encodeMedia(typeVideo, lastMillisecond, "\x17\x01\xff\xff\xfe", strings.Repeat("legacy", 50)),
		encodeMedia(typeVideo, 9, "\x96\x01avc1\x01\x00\x00\x21", "one track"),
		encodeMedia(typeVideo, 9, "\xa7\x02\x00\x00\x00\x06\x13avc1", "\x01\x00\x00\x04many", "\x02\x00\x00\x06tracks"),
		encodeMedia(typeAudio, 20, "\xaf\x01", "audio"),
		encodeValues(typeCommand, "FCUnpublish", 4.0, nil))
}

// readSession returns the frames of input, which follows a publish command.
func readSession(input []byte) (frames []media.Sample, err error) {
	c := newConnection(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(append(encodeSetup("key"), input...)), io.Discard})
	c.exchangeHandshake()
	source := publication{connection: c, onAccept: func() {}, onUnpublish: func() {}}
	for _, err = c.readStreamKey(); err == nil; {
		var sample media.Sample
		if sample, err = source.ReadSample(); len(sample.Data) > 0 {
			frames = append(frames, sample)
		}
	}
	return frames, err
}

func TestLegacyAndMultitrackFrames(t *testing.T) {
	type summary struct {
		kind               media.Kind
		track              int
		bitrate            uint64
		time, offset, size int
		keyframe           bool
	}
	frames, err := readSession(encodeSession())
	var actual []summary
	for _, f := range frames {
		actual = append(actual, summary{f.Config.Kind, f.Track, f.Config.Bitrate, int(f.DecodeTime.Milliseconds()), int(f.CompositionOffset.Milliseconds()), len(f.Data), f.Keyframe})
	}
	expected := []summary{
		{media.Video, 0, 2_500_000, -1, -2, 300, true}, {media.Video, 1, 800_000, 9, 33, 9, true},
		{media.Video, 1, 800_000, 9, 0, 4, false}, {media.Video, 2, 0, 9, 0, 6, false}, {media.Audio, 0, 0, 20, 0, 5, true},
	}
	if err != io.EOF || !slices.Equal(actual, expected) {
		t.Errorf("got %v and error %v, expected %v and EOF", actual, err, expected)
	}
}

func TestChunkHeadersInheritAndInterleave(t *testing.T) {
	input := strings.Join([]string{
		"\x02\x00\x00\x00\x00\x00\x04\x01\x00\x00\x00\x00" + "\x00\x00\x00\x02", // chunk size 2
		"\x04\x00\x00\x0a\x00\x00\x03\x09\x01\x00\x00\x00" + "ab",
		"\x01\x00\x01\x00\x00\x05\x00\x00\x01\x08\x01\x00\x00\x00" + "x", // chunk stream 320
		"\xc4" + "c",
		"\x44\x00\x00\x07\x00\x00\x01\x09" + "d",
		"\x84\x00\x00\x03" + "e",
		"\xc4" + "f",
	}, "")
	reader := newMessageReader(bufio.NewReader(strings.NewReader(input)), maxCommandSize)
	for _, expected := range []message{{8, 5, []byte("x")}, {9, 10, []byte("abc")}, {9, 17, []byte("d")}, {9, 20, []byte("e")}, {9, 23, []byte("f")}} {
		if actual, err := reader.readMessage(); err != nil || actual.messageType != expected.messageType || actual.timestamp != expected.timestamp || !bytes.Equal(actual.body, expected.body) {
			t.Fatalf("got %v and error %v, expected %v", actual, err, expected)
		}
	}
}

func TestBadInputIsRefused(t *testing.T) {
	for expected, input := range map[string][]byte{
		`video codec "hvc1" is not supported`: encodeMedia(typeVideo, 0, "\x90hvc1", "record"),
		`video codec "av01" is not supported`: encodeMedia(typeVideo, 0, "\x96\x00av01\x01", "record"),
		`audio codec "Opus" is not supported`: encodeMedia(typeAudio, 0, "\x90Opus", "record"),
		"malformed H.264":                     encodeMedia(typeVideo, 0, "\x17\x00\x00\x00\x00", "record"),
		"truncated":                           encodeMedia(typeVideo, 0, "\x96\x13avc1\x01\xff\xff\xff"),
		"limit 8388608":                       []byte("\x04\x00\x00\x00\xff\xff\xff\x09\x01\x00\x00\x00"),
		"chunk size is 0":                     appendControl(nil, typeSetChunkSize, 0),
		io.ErrUnexpectedEOF.Error():           nil,
	} {
		if _, err := readSession(input); !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestServeSendsTheHandlersErrorAndLogsNoStreamKey(t *testing.T) {
	const streamKey = "shop?token=secret"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stopped, keys := make(chan struct{}), make(chan string, 1)
	go func() {
		defer close(stopped)
		Serve(ctx, listener, func(_ context.Context, key string, _ media.Source) error {
			keys <- key
			return errors.New("the token has expired: " + key)
		}, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})))
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.SetDeadline(time.Now().Add(time.Minute))
	socket.Write(encodeSetup(streamKey))
	responses := newMessageReader(bufio.NewReader(socket), maxCommandSize)
	responses.source.Discard(1 + 2*handshakeSize)
	for response := (message{}); !bytes.Contains(response.body, []byte("the token has expired")); {
		if response, err = responses.readMessage(); err != nil {
			t.Fatal(err)
		}
	}
	stop()
	<-stopped
	if key := <-keys; key != streamKey || strings.Contains(log.String(), "secret") {
		t.Errorf("the handler got key %q and the log is %q", key, log.String())
	}
}

func FuzzConnection(f *testing.F) {
	f.Add(encodeSession())
	f.Add(append(appendControl(nil, typeWindowSize, 10), encodeSetup("again")[1+2*handshakeSize:]...))
	f.Fuzz(testutil.LimitCost(func(t *testing.T, input []byte) {
		frames, _ := readSession(input)
		var packager media.Packager
		totalSize := 0
		for _, frame := range frames {
			if totalSize += len(frame.Data); totalSize > len(input) {
				t.Fatalf("%d bytes of input gave %d bytes of frames", len(input), totalSize)
			}
			if _, err := packager.Add(frame); err != nil {
				return
			}
		}
		packager.Flush()
	}))
}
