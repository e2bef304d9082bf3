package srt

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testPassphrase = "ten bytes or more"

func TestParseStreamID(t *testing.T) {
	for streamID, expected := range map[string]string{
		"shop?token=T&bitrate=1M,2M":           "shop?token=T&bitrate=1M,2M",
		"shop%3Ftoken%3DT":                     "shop?token=T",
		"#!::r=shop,m=publish,s=T,u=anyone":    "shop?token=T",
		"%23!::r=shop,token=T,bitrate=2M":      "shop?bitrate=2M&token=T",
		"#!::m=publish,r=shop?token=T":         "shop?token=T",
		"#!::m=publish,r=shop?token=T,lower=1": "shop?token=T&lower=1",
	} {
		if streamKey, err := parseStreamID(streamID); streamKey != expected || err != nil {
			t.Errorf("got %q and %v for %q, expected %q", streamKey, err, streamID, expected)
		}
	}
}

func FuzzParseStreamID(f *testing.F) {
	f.Add("#!::r=shop,m=publish,s=T")
	f.Fuzz(func(t *testing.T, streamID string) {
		if streamKey, err := parseStreamID(streamID); err != nil && streamKey != "" {
			t.Errorf("got the key %q with error %v", streamKey, err)
		}
	})
}

func startServer(t *testing.T, ctx context.Context, passphrase string, handler Handler) (address string) {
	server, err := Listen("127.0.0.1:0", passphrase, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		server.Serve(ctx, handler)
	}()
	t.Cleanup(func() { <-done })
	return server.listener.Addr().String()
}

func dialServer(address, streamID, passphrase string) (gosrt.Conn, error) {
	settings := gosrt.DefaultConfig()
	settings.StreamId, settings.Passphrase, settings.ConnectionTimeout = streamID, passphrase, time.Minute
	return gosrt.Dial("srt", address, settings)
}

func TestRejectionCodes(t *testing.T) {
	handler := func(_ context.Context, streamKey string, _ media.Source) error {
		if streamKey == "panic" {
			panic("a defect")
		}
		return &wire.Refusal{Code: streamKey}
	}
	plain, encrypted := startServer(t, t.Context(), "", handler), startServer(t, t.Context(), testPassphrase, handler)
	for _, test := range []struct {
		address, streamID, passphrase string
		expected                      gosrt.RejectionReason
	}{
		{plain, "panic", "", gosrt.REJX_ISE},
		{plain, wire.CodeUnauthorized, "", gosrt.REJX_UNAUTHORIZED},
		{plain, wire.CodeBadRequest, "", gosrt.REJX_BAD_REQUEST},
		{encrypted, wire.CodeUnavailable, testPassphrase, gosrt.REJX_DOWN},
		{plain, "#!::r=shop,m=request", "", gosrt.REJX_BAD_MODE},
		{plain, "shop", testPassphrase, gosrt.REJ_UNSECURE},
		{encrypted, "shop", "", gosrt.REJ_UNSECURE},
		{encrypted, "shop", "another passphrase", gosrt.REJ_BADSECRET},
	} {
		_, err := dialServer(test.address, test.streamID, test.passphrase)
		expected := packet.HandshakeType(test.expected).String()
		if !strings.HasSuffix(fmt.Sprint(err), expected) {
			t.Errorf("got error %v for stream ID %q, expected %s", err, test.streamID, expected)
		}
	}
}

// encodeAudioStream returns a transport stream with one AAC frame, whose only byte is 42.
func encodeAudioStream(t *testing.T) []byte {
	var output bytes.Buffer
	muxer := astits.NewMuxer(t.Context(), &output)
	muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: 256, StreamType: astits.StreamTypeAACAudio})
	muxer.SetPCRPID(256)
	header := &astits.PESOptionalHeader{PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: &astits.ClockReference{}}
	frame := []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x1f, 0xfc, 42}
	pes := &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: frame}
	if _, err := muxer.WriteData(&astits.MuxerData{PID: 256, PES: pes}); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// io.EOF ends the show after the stop window, so a relay that stops must not return it.
func TestOnlyTheCallerEndsItsSourceWithEOF(t *testing.T) {
	for _, isStoppedByCaller := range []bool{true, false} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		frames, result := make(chan []byte, 1), make(chan error, 1)
		address := startServer(t, ctx, testPassphrase, func(_ context.Context, _ string, source media.Source) error {
			for {
				if sample, err := source.ReadSample(); err != nil {
					result <- err
					return err
				} else if sample.Data != nil && len(frames) == 0 {
					frames <- sample.Data
				}
			}
		})
		connection, err := dialServer(address, "shop", testPassphrase)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		for len(frames) == 0 && len(result) == 0 { // a packet that is late is dropped
			connection.Write(encodeAudioStream(t))
			time.Sleep(50 * time.Millisecond)
		}
		if isStoppedByCaller {
			connection.Close()
		} else {
			cancel()
		}
		if err := <-result; (err == io.EOF) != isStoppedByCaller || len(frames) == 0 {
			t.Fatalf("got error %v and %d frames with isStoppedByCaller %v", err, len(frames), isStoppedByCaller)
		}
		if frame := <-frames; !bytes.Equal(frame, []byte{42}) {
			t.Errorf("got frame %v, expected [42]", frame)
		}
	}
}
