package operations

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/wire"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const watchPath = "/v1/streams/" + stream + "/live"

// listFloods returns functions that write the next frames of a flood. streamID is new at each call.
func listFloods() []func(framer *http2.Framer, streamID uint32) error {
	var request bytes.Buffer
	encoder := hpack.NewEncoder(&request)
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "edge"}, {":path", watchPath}} {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return []func(*http2.Framer, uint32) error{
		func(framer *http2.Framer, streamID uint32) error {
			framer.WriteHeaders(http2.HeadersFrameParam{
				StreamID: streamID, BlockFragment: request.Bytes(), EndStream: true, EndHeaders: true,
			})
			return framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
		},
		func(framer *http2.Framer, streamID uint32) error {
			if streamID == 1 {
				return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			}
			return framer.WriteContinuation(1, false, nil)
		},
		func(framer *http2.Framer, _ uint32) error { return framer.WritePing(false, [8]byte{}) },
		func(framer *http2.Framer, _ uint32) error { return framer.WriteSettings() },
	}
}

func TestFloodsOfFramesMakeNoViewerMissASegment(t *testing.T) {
	t.Parallel()
	const connectionsPerFlood, segmentCount, minFrameCount = 16, 6, 1_000_000
	c, transport := startHTTP2Edge(t)
	address := c.ListAddresses(scenario.TierEdge, cluster.GetPublicAddress)[0]
	var viewer *wire.FrameReader
	harness.WaitUntil(t, "the viewer is admitted", func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+watchPath, nil)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		viewer = wire.NewFrameReader(response.Body)
		return response.StatusCode == http.StatusOK
	})

	var flooders sync.WaitGroup
	defer flooders.Wait()
	var frameCount atomic.Int64
	for _, writeFrames := range listFloods() {
		for range connectionsPerFlood {
			conn, err := tls.Dial("tcp", address, transport.TLSClientConfig)
			requireNoError(t, err)
			defer conn.NetConn().Close()
			writer := bufio.NewWriter(conn)
			writer.WriteString(http2.ClientPreface)
			framer := http2.NewFramer(writer, nil)
			framer.WriteSettings()
			flooders.Go(func() {
				for streamID := uint32(1); writeFrames(framer, streamID) == nil; streamID += 2 {
					frameCount.Add(1)
				}
			})
		}
	}
	harness.WaitUntil(t, "the floods have begun", func() bool { return frameCount.Load() > minFrameCount })
	for count := 0; count < segmentCount; {
		frame, err := viewer.ReadFrame()
		if requireNoError(t, err); frame.Type == wire.TypeGap {
			t.Fatalf("the viewer got a gap after %d segments and %d frames of floods", count, frameCount.Load())
		} else if frame.Type == wire.TypeSegment {
			count++
		}
	}
}
