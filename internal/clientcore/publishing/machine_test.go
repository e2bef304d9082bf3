package publishing

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// fixture is a machine's driver and observer. It logs every call but RequestOutput.
type fixture struct {
	*Machine
	t    *testing.T
	now  time.Duration
	open []*Connection
	log  []string
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{t: t}
	request := wire.IngestRequest{Stream: "shop", Broadcast: segment.Broadcast{Renditions: []segment.Rendition{{Name: "low", Bitrate: 8000}}}}
	f.Machine = NewMachine(Config{Entries: []string{"http://a", "http://b"}, Request: request, ResendBuffer: time.Minute, Seed: seed}, f, f)
	f.Advance(0)
	return f
}

// newAttachedFixture returns a fixture that relay a has accepted, with the fallback c.
func newAttachedFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.respond("a", http.StatusOK, wire.IngestGrant{Epoch: 7, Grant: "grant"})
	f.sendRecord("a", wire.IngestSession{Ticket: "resume", Fallbacks: []string{"http://c"}})
	f.expectLog("open a", "close a", "open a", "connect a open")
	return f
}

func (f *fixture) record(arguments ...any) {
	f.log = append(f.log, strings.ReplaceAll(strings.TrimSpace(fmt.Sprintln(arguments...)), "http://", ""))
}

func (f *fixture) Open(c *Connection) { f.open = append(f.open, c); f.record("open", c.Relay) }
func (f *fixture) Close(c *Connection) {
	index := slices.Index(f.open, c)
	f.open = slices.Delete(f.open, index, index+1)
	f.record("close", c.Relay)
}
func (f *fixture) RequestOutput(*Connection)                 {}
func (f *fixture) OnConnect(relay, cause string)             { f.record("connect", relay, cause) }
func (f *fixture) OnDisconnect(relay string, _ error)        { f.record("disconnect", relay) }
func (f *fixture) OnWait(_ time.Duration, o race.Outcome)    { f.record("wait", o.GetHint()) }
func (f *fixture) OnAck(_ string, indexes wire.IndexRanges)  { f.record("ack", indexes) }
func (f *fixture) OnLoss(_ string, indexes wire.IndexRanges) { f.record("loss", indexes) }
func (f *fixture) OnFinish(_ string, refusal *wire.Refusal)  { f.record("finish", refusal != nil) }
func (f *fixture) OnHandoffDeclined(string, wire.HandoffReason, race.Outcome) {
	f.record("declined")
}

func (f *fixture) findConnection(host string) *Connection {
	return f.open[slices.IndexFunc(f.open, func(c *Connection) bool { return c.Relay == "http://"+host })]
}

func (f *fixture) respond(host string, status int, body any) {
	encoded, _ := json.Marshal(body)
	f.HandleResponse(f.now, f.findConnection(host), race.Response{Status: status, Body: encoded})
}

func toFrame(message wire.Message) wire.Frame {
	encoded := message.AppendFrame(nil)
	return wire.Frame{Type: wire.Type(encoded[0]), Body: encoded[wire.FrameHeaderSize:]}
}

func newHandoffFrame(host string, reason wire.HandoffReason) wire.Frame {
	return wire.Frame{Type: wire.TypeIngestHandoff, Body: toFrame(wire.Handoff{URL: "http://" + host, Reason: reason}).Body}
}

func (f *fixture) sendRecord(host string, message wire.Message) {
	f.HandleFrame(f.now, f.findConnection(host), toFrame(message))
}

func (f *fixture) advanceBy(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now = min(max(f.GetDeadline(), f.now), end)
		f.Advance(f.now)
	}
}

func (f *fixture) expectLog(expected ...string) {
	f.t.Helper()
	if !slices.Equal(f.log, expected) {
		f.t.Fatalf("at %v the log is %q, expected %q", f.now, f.log, expected)
	}
	f.log = nil
}

func TestQueuedBroadcasterKeepsGrantAndTicket(t *testing.T) {
	f := newFixture(t, 1)
	f.respond("a", http.StatusOK, wire.IngestGrant{Epoch: 7, Grant: "grant"})
	f.respond("a", http.StatusServiceUnavailable, wire.Refusal{Code: wire.CodeQueued, Ticket: "queue", RetryAfterMillis: 2000})
	f.advanceBy(1999 * time.Millisecond)
	f.expectLog("open a", "close a", "open a", "close a", "wait 2s")
	f.advanceBy(time.Millisecond)
	if request := f.open[0].Request; request.Grant != "grant" || request.Ticket != "queue" || f.GetEpoch() != 7 {
		t.Errorf("the retry is %+v in epoch %d, expected the first grant and the queue ticket", request, f.GetEpoch())
	}
}

func TestSilentGatewayIsClosedOnlyAfterItsSuccessorAccepts(t *testing.T) {
	f := newAttachedFixture(t)
	f.advanceBy(wire.IngestSilenceTimeout + resumePacing.stagger)
	f.expectLog("open c", "open b")
	if ticket := f.findConnection("b").Request.Ticket; ticket != "resume" {
		t.Errorf("the resume has ticket %q", ticket)
	}
	f.sendRecord("b", wire.IngestSession{})
	f.expectLog("disconnect a", "connect b resume", "close c", "close a")
}

func TestRecoveredGatewayEndsTheResume(t *testing.T) {
	f := newAttachedFixture(t)
	f.advanceBy(wire.IngestSilenceTimeout)
	f.sendRecord("a", wire.IngestStatus{})
	f.advanceBy(wire.IngestStatusInterval)
	f.expectLog("open c", "close c")
}

func TestTimeoutDoublesOnlyIfAnotherGatewayDoesNotHelp(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		f := newAttachedFixture(t)
		for range 2 {
			current := f.current
			current.progress.recordSend(f.now, 0)
			for f.state == stateAttached {
				if f.advanceBy(100 * time.Millisecond); isSlow {
					f.HandleFrame(f.now, current, toFrame(wire.IngestStatus{}))
				}
			}
			f.HandleFrame(f.now, f.race.Attempts[0], toFrame(wire.IngestSession{}))
		}
		if isDoubled := f.current.progress.timeout > wire.IngestSilenceTimeout; isDoubled != isSlow {
			t.Errorf("the timeout is %v after two gateways with isSlow = %v", f.current.progress.timeout, isSlow)
		}
	}
}

func TestOwnPauseIsNoStall(t *testing.T) {
	f := newAttachedFixture(t)
	f.now = 3 * time.Second
	f.Advance(f.now)
	f.sendRecord("a", wire.IngestStatus{})
	f.advanceBy(wire.IngestStatusInterval)
	f.expectLog()
}

func TestRepeatedUpstreamLossTriesOnlyTheTarget(t *testing.T) {
	f := newAttachedFixture(t)
	refuse := func(host string) {
		f.respond(host, http.StatusServiceUnavailable, wire.Refusal{Code: wire.CodeUnavailable})
		f.advanceBy(190 * time.Millisecond)
	}
	f.HandleFrame(f.now, f.findConnection("a"), newHandoffFrame("c", wire.HandoffUpstreamLost))
	refuse("c")
	refuse("b")
	f.expectLog("open c", "close c", "open b", "close b", "declined")
	f.HandleFrame(f.now, f.findConnection("a"), newHandoffFrame("c", wire.HandoffUpstreamLost))
	refuse("c")
	f.expectLog("open c", "close c", "declined")
}

func TestEndFollowsTheBufferedChunks(t *testing.T) {
	f := newAttachedFixture(t)
	for range 3 {
		chunk := segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Unix(1, 0)}, Duration: time.Second, Parts: [][]byte{make([]byte, maxOutputSize)}}
		if err := f.Write(0, chunk); err != nil {
			t.Fatal(err)
		}
	}
	f.End()
	var types []wire.Type
	for output := f.AppendOutput(0, f.open[0], nil); len(output) > 0; output = f.AppendOutput(0, f.open[0], nil) {
		types = append(types, wire.Type(output[0]))
	}
	if expected := []wire.Type{wire.TypeIngestChunk, wire.TypeIngestChunk, wire.TypeIngestChunk, wire.TypeIngestEnd}; !slices.Equal(types, expected) {
		t.Errorf("outputs start with the types %v, expected %v", types, expected)
	}
	f.HandleFailure(0, f.open[0], io.EOF)
	f.expectLog("close a", "finish false")
}

// Whatever relays answer, a machine has a future deadline, attaches one grant, and closes each connection once.
func TestRandomAnswersKeepTheInvariants(t *testing.T) {
	for seed := range uint64(300) {
		f, random, grant := newFixture(t, seed), rand.New(rand.NewPCG(seed, 0)), ""
		for step := range 200 {
			f.advanceBy(time.Duration(random.IntN(400)+1) * time.Millisecond)
			if f.Advance(f.now); f.GetDeadline() == race.Never {
				t.Fatalf("seed %d: no deadline in state %d", seed, f.state)
			} else if len(f.open) == 0 {
				continue
			}
			c, host := f.open[random.IntN(len(f.open))], string(rune('a'+random.IntN(5)))
			if grant == "" {
				grant = c.Request.Grant
			} else if c.Request.Grant != grant {
				t.Fatalf("seed %d: grant %q follows %q", seed, c.Request.Grant, grant)
			}
			switch random.IntN(7) {
			case 0:
				f.HandleFailure(f.now, c, io.EOF)
			case 1:
				f.HandleResponse(f.now, c, race.Response{Status: http.StatusTemporaryRedirect, Location: "http://" + host + c.Target})
			case 2:
				f.HandleResponse(f.now, c, race.Response{Status: http.StatusOK, Body: fmt.Appendf(nil, `{"grant":"%d"}`, step)})
			case 3:
				f.HandleResponse(f.now, c, race.Response{Status: http.StatusServiceUnavailable, Body: []byte(`{"code":"queued","retry_after_ms":300}`)})
			case 4:
				f.HandleFrame(f.now, c, toFrame(wire.IngestSession{Fallbacks: []string{"http://" + host}}))
			case 5:
				f.HandleFrame(f.now, c, toFrame(wire.IngestStatus{}))
			case 6:
				f.HandleFrame(f.now, c, newHandoffFrame(host, wire.HandoffUpstreamLost))
			}
		}
		if f.Stop(); len(f.open) > 0 {
			t.Fatalf("seed %d: %d connections are open after Stop", seed, len(f.open))
		}
	}
}

var sharedFault = wire.Refusal{Code: wire.CodeUnavailable, Reason: wire.ReasonSharedFault, RetryAfterMillis: 300}

func TestStalledBroadcasterMovesOnlyToABetterRelayAndAsksFewer(t *testing.T) {
	f := newAttachedFixture(t)
	stalled := f.findConnection("a")
	f.advanceBy(wire.IngestSilenceTimeout)
	for _, host := range []string{"c", "b"} {
		if reason := f.findConnection(host).Request.Handoff; reason != wire.HandoffUpstreamLost {
			t.Errorf("the attempt at %s has reason %q", host, reason)
		}
		f.respond(host, http.StatusServiceUnavailable, sharedFault)
	}
	f.advanceBy(reconnectDelay - wire.IngestSilenceTimeout + resumePacing.timeout)
	f.expectLog("open c", "close c", "open b", "close b", "open a", "close a", "wait 300ms")
	f.advanceBy(time.Second)
	f.expectLog("open a", "open c")
	own := f.open[1]
	if f.HandleFrame(f.now, own, toFrame(wire.IngestSession{})); own.Request.Handoff != "" || !stalled.IsAbandoned {
		t.Errorf("its own gateway got reason %q, and IsAbandoned is %v", own.Request.Handoff, stalled.IsAbandoned)
	}
}

func TestConnectionThatReturnsFromASharedCutIsKept(t *testing.T) {
	f := newAttachedFixture(t)
	current := f.findConnection("a")
	current.progress.recordSend(f.now, time.Second)
	f.advanceBy(wire.IngestSilenceTimeout)
	f.respond("c", http.StatusServiceUnavailable, sharedFault)
	f.respond("b", http.StatusServiceUnavailable, sharedFault)
	f.advanceBy(reconnectDelay - wire.IngestSilenceTimeout)
	f.HandleFrame(f.now, current, toFrame(wire.IngestStatus{})) // it confirms no chunk
	if len(f.open) != 1 || f.open[0] != current {
		t.Errorf("%d connections are open, expected only the current one", len(f.open))
	}
}

func TestBroadcasterOnAFullSharedLinkStaysAndSkipsSegments(t *testing.T) {
	f := newAttachedFixture(t)
	current := f.findConnection("a")
	for range 4 {
		chunk := segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Unix(1000, 0)}, Duration: time.Second,
			Parts: [][]byte{{1}}}
		if err := f.Write(f.now, chunk); err != nil {
			t.Fatal(err)
		}
		f.AppendOutput(f.now, current, nil)
		for range 4 {
			f.advanceBy(250 * time.Millisecond)
			if f.sendRecord("a", wire.IngestStatus{}); len(f.open) > 1 {
				f.respond("c", http.StatusServiceUnavailable, sharedFault)
			}
		}
	}
	f.expectLog("open c", "close c")
	if sentCount := len(current.progress.sendTimes); sentCount != 2 || f.CountUnacked() != 4 {
		t.Errorf("%d segments were sent and %d are kept, expected 2 and 4", sentCount, f.CountUnacked())
	}
}

func TestProxyErrorDoesNotEndTheBroadcast(t *testing.T) {
	f := newAttachedFixture(t)
	f.advanceBy(wire.IngestSilenceTimeout)
	f.respond("c", http.StatusBadGateway, wire.Refusal{Code: "upstream_timeout"})
	f.expectLog("open c", "close c", "open b")
}
