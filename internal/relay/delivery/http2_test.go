package delivery

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

// checkHTTP2Connection drives a connection with valid and invalid frames, a socket that fills, and producers. The
// client checks every frame that comes back.
func checkHTTP2Connection(t *rapid.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(rapid.SampledFrom([]int{0, 1000, 1 << 20}).Draw(t, "window"))
	sizes := rapid.SampledFrom([]int{0, 1, maxUnpacedSize + 1, maxFrameSize, 3*maxFrameSize + 1, 100_000})
	drawStreamID := func() uint32 { return rapid.Uint32Range(0, c.lastStreamID+2).Draw(t, "streamID") }
	drawOpenStreamID := func() uint32 { return min(drawStreamID()|1, c.lastStreamID) }
	expectedSizes := map[*clientStream]int{}
	producers := map[*Exchange]*countingProducer{}
	var streamed []*Exchange
	isValid := true // the client has followed the protocol, and has reset nothing
	actions := map[string]func(*rapid.T){
		"request": func(*rapid.T) {
			size := sizes.Draw(t, "size")
			expectedSizes[c.writeRequest("/"+strconv.Itoa(size), rapid.Bool().Draw(t, "endsStream"))] = size
		},
		"stream": func(*rapid.T) { c.writeRequest("/live", true) },
		"window": func(*rapid.T) { c.addWindow(drawOpenStreamID(), 1+sizes.Draw(t, "increment")) },
		"settings": func(*rapid.T) {
			window := sizes.Draw(t, "window")
			c.streamWindow = max(c.streamWindow, window)
			c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(window)})
		},
		"room": func(*rapid.T) { c.room = sizes.Draw(t, "room") },
		"wait": func(*rapid.T) { r.run(SweepInterval) },
		"produce": func(*rapid.T) {
			r.Do(func() {
				for _, x := range r.pending {
					if !x.IsClosed() {
						producers[x], streamed = &countingProducer{}, append(streamed, x)
						x.StartStream(NewStreamHead(), nil)
						x.SetProducer(producers[x])
					}
				}
				r.pending = nil
				for _, x := range streamed {
					if !x.AwaitDrain() {
						x.Write(newBody(sizes.Draw(t, "size")), false)
					}
				}
			})
		},
		"": func(*rapid.T) {
			if rapid.Bool().Draw(t, "isDelivered") {
				c.exchangeFrames()
			}
			count := len(c.connection.exchanges)
			if count > maxStreamCount || len(c.connection.input) > inputBufferSize {
				t.Fatalf("the connection holds %d exchanges and %d bytes of input", count, len(c.connection.input))
			}
		},
	}
	if rapid.Bool().Draw(t, "isCareless") {
		isValid = false
		actions["reset"] = func(*rapid.T) { c.WriteRSTStream(drawOpenStreamID(), http2.ErrCodeCancel) }
		actions["data"] = func(*rapid.T) {
			data := newBody(sizes.Draw(t, "size") % maxFrameSize)
			c.WriteData(drawOpenStreamID(), rapid.Bool().Draw(t, "endsStream"), data)
		}
		actions["frame"] = func(*rapid.T) {
			kind := http2.FrameType(rapid.IntRange(0, 10).Draw(t, "type"))
			if kind == http2.FrameWindowUpdate || kind == http2.FrameSettings || kind == http2.FrameHeaders {
				c.window, c.streamWindow = math.MaxInt/2, math.MaxInt/2
				c.openStream()
			}
			payload := rapid.SliceOfN(rapid.Byte(), 0, 12).Draw(t, "payload")
			c.WriteRawFrame(kind, http2.Flags(rapid.Byte().Draw(t, "flags")), drawStreamID(), payload)
		}
	}
	t.Repeat(actions)

	c.room = math.MaxInt
	c.addWindow(0, 1<<30)
	c.streamWindow = max(c.streamWindow, 1<<29)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 29})
	c.exchangeFrames()
	r.run(10 * time.Second)
	c.exchangeFrames()
	for stream, size := range expectedSizes {
		isRefused := stream.status == "" && (stream.isReset || c.goAway != nil)
		isOwed := isValid && !isRefused
		if (isOwed && !stream.isEnded) || (stream.isEnded && !bytes.Equal(stream.body, newBody(size))) {
			t.Fatalf("a response has %d of %d bytes, and isEnded is %v", len(stream.body), size, stream.isEnded)
		}
	}
	c.isInputEnded = true
	c.notify()
	r.run(10 * time.Minute)
	if !c.isClosed || len(r.connections)+r.idle.Len()+r.tasks.Len() > 0 {
		t.Fatalf("after its input, isClosed is %v and %d connections remain", c.isClosed, len(r.connections))
	}
	for _, producer := range producers {
		if len(producer.reasons) != 1 {
			t.Fatalf("a producer was closed for %v, expected once", producer.reasons)
		}
	}
}

func TestHTTP2Connection(t *testing.T) { rapid.Check(t, checkHTTP2Connection) }

func FuzzHTTP2Connection(f *testing.F) {
	f.Add(newBody(4000))
	f.Fuzz(rapid.MakeFuzz(checkHTTP2Connection))
}

// FuzzHTTP2Input checks that any bytes after the preface, in any pieces, get valid frames back.
func FuzzHTTP2Input(f *testing.F) {
	seed := newVirtualRelay(f, nil).addHTTP2Client(0)
	seed.input.Reset()
	seed.writeRequest("/20000", false)
	seed.WriteData(1, true, []byte("body"))
	seed.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: seed.encodeRequest("/live")})
	seed.WriteContinuation(3, true, nil)
	seed.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.input.Bytes(), uint8(7))
	f.Fuzz(func(t *testing.T, input []byte, pieceSize uint8) {
		c := newVirtualRelay(t, nil).addHTTP2Client(initialWindow)
		for piece := range slices.Chunk(input, int(pieceSize)+1) {
			c.send(string(piece))
		}
		for c.output.Len() > 0 {
			if _, err := c.ReadFrame(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestFloodIsReadOnlyAtTheRateOfItsCredit(t *testing.T) {
	const frameCount, seconds = 20_000, 4
	for name, writeFrames := range map[string]func(*http2Client){
		"pings":      func(c *http2Client) { c.WritePing(false, [8]byte{}) },
		"settings":   func(c *http2Client) { c.WriteSettings() },
		"priorities": func(c *http2Client) { c.WritePriority(1, http2.PriorityParam{}) },
		"windows":    func(c *http2Client) { c.addWindow(0, 1) },
		"resets": func(c *http2Client) {
			c.writeRequest("/live", true)
			c.WriteRSTStream(c.lastStreamID, http2.ErrCodeCancel)
		},
		"continuations": func(c *http2Client) {
			if c.lastStreamID == 0 {
				streamID, _ := c.openStream()
				c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID})
			}
			c.WriteContinuation(c.lastStreamID, false, nil)
		},
	} {
		r := newVirtualRelay(t, nil)
		c := r.addHTTP2Client(0)
		for range frameCount {
			writeFrames(c)
		}
		totalSize := c.input.Len()
		c.notify()
		r.run(seconds * time.Second)
		handledCount := frameCount * (totalSize - c.input.Len() - len(c.connection.input)) / totalSize
		limit := initialCredit + int(seconds*time.Second/creditInterval) + 20
		if handledCount > limit || (handledCount < 20 && !c.isClosed) {
			t.Errorf("%d %s were handled in %d s, expected some and at most %d", handledCount, name, seconds, limit)
		}
	}
}

func TestOutputDoesNotPayForResets(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(100_000)
	c.addWindow(0, 1<<30)
	for range 2 * maxResetCredit {
		c.writeRequest("/200000", true)
		c.exchangeFrames()
		c.WriteRSTStream(c.lastStreamID, http2.ErrCodeCancel)
	}
	if stream := c.streams[2*maxResetCredit+1]; stream.status != "" {
		t.Errorf("a request after %d resets was answered at once", maxResetCredit)
	}
	r.run((1 + maxResetCredit/resetsPerInterval) * creditInterval)
	if c.exchangeFrames(); c.input.Len()+len(c.connection.input) > 0 {
		t.Error("the connection was not read again")
	}
}

func TestResponseIsCompressedForClientsThatAcceptIt(t *testing.T) {
	r, shared := newVirtualRelay(t, nil), newSizedResponse(5000)
	shared.IsCompressible = true
	c := r.addHTTP2Client(initialWindow)
	for value, isExpected := range map[string]bool{"br, GZIP;q=0.5": true, "gzip;q=0.0": false, "identity": false} {
		stream := c.writeRequest("/playlist", true, Field{"accept-encoding", value})
		c.exchangeFrames()
		r.Do(func() { r.pending[len(r.pending)-1].Respond(shared, ClassControl) })
		c.exchangeFrames()
		body := stream.body
		isCompressed := slices.Contains(stream.fields, hpack.HeaderField{Name: "content-encoding", Value: "gzip"})
		if reader, err := gzip.NewReader(bytes.NewReader(body)); isCompressed && err == nil {
			body, _ = io.ReadAll(reader)
		}
		if !bytes.Equal(body, shared.Body) || isCompressed != isExpected {
			t.Errorf("for %q, the body has %d bytes and the fields are %v", value, len(body), stream.fields)
		}
	}
}

func TestServedClientIsNeverThrottled(t *testing.T) {
	c := newVirtualRelay(t, nil).addHTTP2Client(initialWindow)
	for index := range 10 * maxCredit {
		stream := c.writeRequest("/100", true)
		c.addWindow(0, 100)
		if c.exchangeFrames(); !stream.isEnded {
			t.Fatalf("request %d got no answer", index)
		}
	}
}

func TestRedirectedSessionIsNeverThrottled(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(initialWindow)
	for index := range 2 * maxCredit {
		c.writeRequest("/part", true)
		if c.exchangeFrames(); len(r.pending) <= index {
			t.Fatalf("request %d was not read", index)
		}
		r.Do(func() {
			r.pending[index].KeepConnection(nil, 1)
			r.pending[index].Respond(NewRedirect("/other"), ClassControl)
		})
	}
}

func TestControlFramesForAClientThatDoesNotReadAreBounded(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(0)
	c.room = 0
	for range maxControlSize / frameHeaderSize {
		c.writeRequest("/live", true)
		c.exchangeFrames()
		r.Do(func() { r.pending[len(r.pending)-1].Abort() })
		r.Do(func() { c.connection.addCredit(1, 0) })
	}
	if !c.isClosed {
		t.Error("the connection is open")
	}
}

func TestStreamWithoutWindowDelaysNoOtherAndIsClosed(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(1000)
	stalled := c.writeRequest("/live", true)
	c.exchangeFrames()
	x, producer := r.pending[0], &countingProducer{}
	r.Do(func() {
		x.StartStream(NewStreamHead(), nil)
		x.SetProducer(producer)
		x.Write(newBody(1500), false)
		if !x.AwaitDrain() || !x.IsReceiverFull() {
			t.Error("the stream is not blocked by its receiver")
		}
	})
	other := c.writeRequest("/1000", true)
	if c.exchangeFrames(); !other.isEnded {
		t.Error("another stream got no answer")
	}
	c.addWindow(1, 600)
	if c.exchangeFrames(); producer.drainCount != 1 || !bytes.Equal(stalled.body, newBody(1500)) {
		t.Errorf("drainCount is %d and the stream has %d bytes", producer.drainCount, len(stalled.body))
	}
	r.Do(func() { x.Write(newBody(1500), false) })
	r.run(stallTimeout + 2*maxSweepDelay)
	c.exchangeFrames()
	if !stalled.isReset || !slices.Equal(producer.reasons, []CloseReason{CloseStalled}) || c.isClosed {
		t.Errorf("isReset is %v, the reasons are %v, and isClosed is %v", stalled.isReset, producer.reasons, c.isClosed)
	}
}
