package rtmp

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

var pingRequest = appendMessage(nil, controlChunkStream, 0, defaultChunkSize, message{messageType: typeUserControl, body: []byte{0, eventPingRequest, 0, 0, 0, 0}})

func newTestConnection(input io.Reader) *connection {
	return newConnection(struct {
		io.Reader
		io.Writer
	}{input, io.Discard})
}

func TestInputBeforePublishIsBounded(t *testing.T) {
	for name, repeated := range map[string][]byte{
		"metadata":   encodeValues(typeData, "onMetaData", amf0.Object{{Key: "audiosamplerate", Value: 48000.0}}),
		"connect":    encodeValues(typeCommand, "connect", 1.0, nil),
		"ping":       pingRequest,
		"chunk size": appendControl(nil, typeSetChunkSize, defaultChunkSize),
	} {
		c := newTestConnection(bytes.NewReader(bytes.Repeat(repeated, 20_000)))
		if _, err := c.readStreamKey(); c.receivedSize > 80<<10 || len(c.samples) > 1 || !strings.Contains(err.Error(), "limit") {
			t.Errorf("%s: read %d bytes and kept %d samples, with error %v", name, c.receivedSize, len(c.samples), err)
		}
	}
}

func TestInputOfAPublisherIsBounded(t *testing.T) {
	for name, c := range map[string]struct {
		input    []byte
		expected string
	}{
		"ADTS frames": {encodeMedia(typeAudio, 0, "\xaf\x01", strings.Repeat("\xff\xf1\x50\x80\x01\x1f\xfc\x00", 5000)), "more than 4096 packets"},
		"tracks":      {encodeMedia(typeAudio, 0, "\x95\x10mp4a", strings.Repeat("\x00\x00\x00\x02"+string(audioRecord), 5000)), "more than 4096 packets"},
		"pings":       {bytes.Repeat(pingRequest, 20_000), "commands and pings"},
	} {
		if _, err := readSession(c.input); !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, c.expected)
		}
	}
}

// slowReader returns one of messages each second.
type slowReader struct{ messages [][]byte }

func (r *slowReader) Read(buffer []byte) (int, error) {
	if len(r.messages) == 0 {
		return 0, io.EOF
	}
	time.Sleep(time.Second)
	size := copy(buffer, r.messages[0])
	r.messages = r.messages[1:]
	return size, nil
}

func TestEncoderWithoutFramesTimesOut(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		keepAlive := append(encodeMedia(typeAudio, 0, "\xaf\x00", string(audioRecord)), pingRequest...)
		messages := slices.Repeat([][]byte{keepAlive}, 100)
		messages[19] = encodeMedia(typeAudio, 0, "\xaf\x01", "audio")
		source := publication{connection: newTestConnection(&slowReader{messages}), onAccept: func() {}}
		start := time.Now()
		var err error
		for err == nil {
			_, err = source.ReadSample()
		}
		if elapsed := time.Since(start); elapsed != 51*time.Second {
			t.Errorf("got error %v after %v, expected a timeout 31 s after the frame of second 20", err, elapsed)
		}
	})
}

func TestAggregateMessageGivesItsFrames(t *testing.T) {
	var body []byte
	for index, data := range []string{"\xaf\x00" + string(audioRecord), "\xaf\x01first", "\xaf\x01second"} {
		body = binary.BigEndian.AppendUint32(body, typeAudio<<24|uint32(len(data)))
		body = append(binary.BigEndian.AppendUint32(body, uint32(500+20*index)<<8), 0, 0, 0)
		body = binary.BigEndian.AppendUint32(append(body, data...), uint32(11+len(data)))
	}
	frames, _ := readSession(encodeMedia(22, 1000, string(body)))
	if len(frames) != 2 || string(frames[1].Data) != "second" || frames[0].DecodeTime != 1020*time.Millisecond || frames[1].DecodeTime != 1040*time.Millisecond {
		t.Errorf("got frames %+v, expected two at 1,020 and 1,040 ms", frames)
	}
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	address := startServer(t, func(context.Context, string, media.Source) error { panic("malformed input") })
	failing := dialServer(t, address)
	failing.Write(encodeSetup("key"))
	if _, err := io.Copy(io.Discard, failing); err != nil {
		t.Fatal(err)
	}
	dialServer(t, address).exchangeHandshake().requireAnswers(encodeCommand("connect", 1), "_result 1 NetConnection.Connect.Success")
}
