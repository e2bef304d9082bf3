package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ErrViewerClosed is returned by ReadEvent after Close.
var ErrViewerClosed = errors.New("the viewer is closed")

// Viewer receives one stream. It joins, waits in the queue, resumes and follows
// handoffs by itself, but only during ReadEvent. Between calls it reads nothing,
// so a caller that is too slow gets a gap. It is not safe for concurrent use: to
// interrupt ReadEvent, cancel its context.
type Viewer struct {
	machine *playback.Machine
	driver  viewerDriver
	queue   viewerQueue
	start   time.Time
}

// NewViewer validates options and returns a viewer, which connects in its first
// ReadEvent. Call Close when done.
func NewViewer(options ViewerOptions) (*Viewer, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	v := &Viewer{driver: viewerDriver{dialer: newViewerDialer(options.Dial, options.TLSConfig), inputs: make(chan viewerInput)}, start: time.Now()}
	v.driver.discoverer = discoverer{dialer: v.driver.dialer, entries: options.Entries, backupEntries: options.BackupEntries}
	v.queue.hasParts, v.queue.startDiscovery = options.Parts, v.driver.startDiscovery
	config := playback.Config{
		Entries: options.Entries, Discovered: v.driver.discoverer.getDiscovered, Seed: rand.Uint64(),
		StepsDown: options.AcceptLower,
		Request: wire.WatchRequest{
			Stream: options.Stream, Rendition: options.Rendition, AcceptLower: options.AcceptLower,
			Pinned: options.Pinned, Token: options.Token, After: options.After, Parts: options.Parts,
		},
	}
	v.machine = playback.NewMachine(config, &v.driver, &v.queue)
	return v, nil
}

// ReadEvent blocks until the next event. It returns io.EOF when the broadcast has
// ended, a *Refusal that no retry can cure, or the error of ctx, after which it
// may be called again. It waits for as long as a stream is not on air.
func (v *Viewer) ReadEvent(ctx context.Context) (ViewerEvent, error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for len(v.queue.events) == 0 {
		if err := cmp.Or(v.queue.err, ctx.Err()); err != nil {
			return ViewerEvent{}, err
		}
		timer.Reset(v.machine.GetDeadline() - time.Since(v.start))
		select {
		case <-ctx.Done():
			return ViewerEvent{}, ctx.Err()
		case input := <-v.driver.inputs:
			v.handleInput(input)
		case <-timer.C:
			select {
			case input := <-v.driver.inputs:
				v.handleInput(input)
			default:
				v.driver.copyConnectTimes()
				v.machine.Advance(time.Since(v.start))
			}
		}
	}
	event := v.queue.events[0]
	v.queue.events[0], v.queue.events = ViewerEvent{}, v.queue.events[1:]
	return event, nil
}

func (v *Viewer) handleInput(input viewerInput) {
	now := time.Since(v.start)
	v.driver.copyConnectTimes()
	switch {
	case input.err != nil:
		v.machine.HandleFailure(now, input.connection, input.err)
	case input.response != nil:
		if input.socket != nil || input.response.Status == http.StatusOK {
			v.driver.keepSocket(input.socket)
		}
		if input.response.Status == http.StatusOK {
			v.driver.stopDiscovery()
		}
		v.machine.HandleResponse(now, input.connection, *input.response)
	default:
		v.machine.HandleData(now, input.connection, input.data)
	}
	handle := input.connection.Handle.(*viewerConnection)
	handle.isWaiting = true
	handle.releaseReader()
}

// Close ends the session and waits for its goroutines.
func (v *Viewer) Close() {
	v.machine.Stop()
	v.driver.readers.Wait()
	v.driver.stopDiscovery()
	v.driver.keepSocket(nil)
	v.queue = viewerQueue{err: ErrViewerClosed}
}

// viewerQueue implements playback.Observer. It holds the events of one read at most.
type viewerQueue struct {
	events []ViewerEvent
	// err follows the last event.
	err        error
	relay      string
	renditions []Rendition
	payload    []byte
	hasParts   bool
	// startDiscovery is called whenever the viewer has to wait.
	startDiscovery func(relay string)
	// isPartComplete says that the latest payload was reported by OnPart.
	isPartComplete bool
}

func (q *viewerQueue) addEvent(event ViewerEvent) {
	event.Relay = q.relay
	q.events = append(q.events, event)
}

func (q *viewerQueue) OnAccept(relay string, session *wire.Session) {
	q.relay, q.renditions = relay, session.Broadcast.Renditions
	q.addEvent(ViewerEvent{Kind: ViewerConnected, Broadcast: session.Broadcast})
}

func (q *viewerQueue) OnSession(session *wire.Session) {
	q.renditions = session.Broadcast.Renditions
	q.addEvent(ViewerEvent{Kind: ViewerSessionRefreshed, Broadcast: session.Broadcast})
}

func (q *viewerQueue) OnRefusal(string, *Refusal) {}
func (q *viewerQueue) OnHandoffDeclined()         {}

func (q *viewerQueue) OnWait(delay time.Duration, relay string, refusal *Refusal, cause error) {
	event := ViewerEvent{Kind: ViewerUnavailable, RetryAfter: delay, Err: cause}
	if refusal != nil {
		event.Err, event.EstimatedWait = refusal, time.Duration(refusal.EstimatedWaitMillis)*time.Millisecond
		if refusal.Code == wire.CodeQueued {
			event.Kind = ViewerQueued
		}
	}
	q.relay = relay
	q.addEvent(event)
	q.startDiscovery(relay)
}

func (q *viewerQueue) OnPayload(_ *Segment, offset int, data []byte) {
	q.payload, q.isPartComplete = append(q.payload[:offset], data...), false
}

func (q *viewerQueue) getRendition(index uint8) Rendition {
	if int(index) < len(q.renditions) {
		return q.renditions[index]
	}
	return Rendition{}
}

func (q *viewerQueue) OnPart(header *Part, size int) {
	event := ViewerEvent{Kind: ViewerPart, Part: *header, Rendition: q.getRendition(header.Rendition)}
	event.Part.Payload, q.isPartComplete = bytes.Clone(q.payload[len(q.payload)-size:]), true
	q.addEvent(event)
}

func (q *viewerQueue) OnSegment(header *Segment, size int) {
	if q.hasParts && !q.isPartComplete {
		q.OnPart(&Part{
			Sequence: header.Sequence, Rendition: header.Rendition, Independent: header.Independent, Last: true,
			CaptureTime: header.CaptureTime, Duration: header.Duration, Checksum: header.Checksum,
		}, size)
	}
	event := ViewerEvent{Kind: ViewerSegment, Segment: *header, Rendition: q.getRendition(header.Rendition)}
	event.Segment.Payload, q.payload = q.payload, nil
	q.addEvent(event)
}

func (q *viewerQueue) OnGap(gap Gap) { q.addEvent(ViewerEvent{Kind: ViewerGap, Gap: gap}) }

func (q *viewerQueue) OnHeartbeat(heartbeat wire.Heartbeat) {
	if heartbeat.Interrupted {
		q.addEvent(ViewerEvent{Kind: ViewerInterrupted})
	}
}

func (q *viewerQueue) OnDisconnect(cause error) {
	q.addEvent(ViewerEvent{Kind: ViewerDisconnected, Err: cause})
}

func (q *viewerQueue) OnFinish(err error) {
	q.err = err
	if err == nil {
		q.err = io.EOF
	}
}
