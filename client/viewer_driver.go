package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const viewerReadSize = 32 << 10

// viewerDriver implements playback.Driver with one reading goroutine per connection.
type viewerDriver struct {
	dialer      viewerDialer
	inputs      chan viewerInput
	readers     sync.WaitGroup
	connections []*playback.Connection // that are open
	// kept is the idle connection of the latest refusal, or nil.
	kept *viewerSocket

	discoverer discoverer
	// discovery is the latest request for entries, until its socket is taken; or nil.
	discovery *viewerDiscovery
}

// viewerDiscovery is a request for entries on the connection of a refusal, which the retry then uses in turn.
type viewerDiscovery struct {
	relay  string
	cancel context.CancelFunc
	socket chan *viewerSocket // receives the idle socket, or nil
}

// awaitSocket cancels the request if ctx ends first.
func (d *viewerDiscovery) awaitSocket(ctx context.Context) *viewerSocket {
	defer d.cancel()
	defer context.AfterFunc(ctx, d.cancel)()
	return <-d.socket
}

// viewerInput is a response, data or a failure.
type viewerInput struct {
	connection *playback.Connection
	response   *playback.Response
	socket     *viewerSocket // with response, if that IsKeptAlive
	data       []byte
	err        error
}

// viewerConnection lets its reader go on only once the last input has been handled.
type viewerConnection struct {
	cancel      context.CancelFunc
	proceed     chan struct{}
	connectTime atomic.Int64 // a time.Duration, set by the reader
	// isWaiting is true while the reader waits for proceed, isHeld during a handoff.
	isWaiting, isHeld bool
}

func (c *viewerConnection) releaseReader() {
	if c.isWaiting && !c.isHeld {
		c.isWaiting = false
		alarm.Signal(c.proceed)
	}
}

// measureDial returns a DialFunc that calls dial and sets connectTime.
func (c *viewerConnection) measureDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialedAt := time.Now()
		socket, err := dial(ctx, network, address)
		if err == nil {
			c.connectTime.Store(int64(time.Since(dialedAt)))
		}
		return socket, err
	}
}

// copyConnectTimes passes the readers' measurements to the machine. They only postpone its deadline, so they need no wake-up.
func (d *viewerDriver) copyConnectTimes() {
	for _, connection := range d.connections {
		connection.ConnectTime = time.Duration(connection.Handle.(*viewerConnection).connectTime.Load())
	}
}

func (d *viewerDriver) Open(connection *playback.Connection) {
	ctx, cancel := context.WithCancel(context.Background())
	handle := &viewerConnection{cancel: cancel, proceed: make(chan struct{}, 1)}
	connection.Handle, d.connections = handle, append(d.connections, connection)
	dialer := d.dialer
	dialer.dial = handle.measureDial(dialer.dial)
	relay, target := connection.Relay, connection.Target
	kept := d.takeSocket(relay)
	var discovery *viewerDiscovery
	if kept == nil && d.discovery != nil && d.discovery.relay == relay {
		discovery, d.discovery = d.discovery, nil
	}
	deliver := func(input viewerInput) bool {
		input.connection = connection
		select {
		case d.inputs <- input:
		case <-ctx.Done():
			input.socket.close()
			return false
		}
		select {
		case <-handle.proceed:
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	d.readers.Go(func() {
		if discovery != nil {
			kept = discovery.awaitSocket(ctx)
		}
		err := dialer.readResponse(ctx, relay, target, kept, deliver)
		if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
			err = urlError.Err // the URL may contain a token
		} else if err == io.EOF {
			err = io.ErrUnexpectedEOF // ReadEvent reserves io.EOF for the end record
		}
		if err != nil {
			deliver(viewerInput{err: err})
		}
	})
}

// takeSocket returns the idle connection if it is to relay, or else nil.
func (d *viewerDriver) takeSocket(relay string) (socket *viewerSocket) {
	if d.kept != nil && d.kept.relay == relay {
		socket, d.kept = d.kept, nil
	}
	return socket
}

// startDiscovery asks relay for entries if that is due, on the connection that its refusal has left open.
func (d *viewerDriver) startDiscovery(relay string) {
	if !d.discoverer.takeTurn(relay != "") {
		return
	}
	d.stopDiscovery()
	ctx, cancel := context.WithCancel(context.Background())
	socket, started := d.takeSocket(relay), &viewerDiscovery{relay: relay, cancel: cancel, socket: make(chan *viewerSocket, 1)}
	d.discovery = started
	go func() { started.socket <- d.discoverer.fetchEntries(ctx, relay, socket) }()
}

// stopDiscovery cancels a discovery whose socket nobody has taken, and closes that.
func (d *viewerDriver) stopDiscovery() {
	if d.discovery != nil {
		d.discovery.cancel()
		(<-d.discovery.socket).close()
		d.discovery = nil
	}
}

// keepSocket replaces the idle connection by socket, which may be nil.
func (d *viewerDriver) keepSocket(socket *viewerSocket) {
	d.kept.close()
	d.kept = socket
}

func (d *viewerDriver) Close(connection *playback.Connection) {
	connection.Handle.(*viewerConnection).cancel()
	d.connections = slices.DeleteFunc(d.connections, func(other *playback.Connection) bool { return other == connection })
}

func (d *viewerDriver) SetReading(connection *playback.Connection, isReading bool) {
	handle := connection.Handle.(*viewerConnection)
	handle.isHeld = !isReading
	handle.releaseReader()
}

// readResponse makes one request, on kept unless that is nil or closed, and delivers its response until deliver returns false.
func (d viewerDialer) readResponse(ctx context.Context, relay, target string, kept *viewerSocket, deliver func(viewerInput) bool) error {
	socket, response, err := d.sendRequest(ctx, relay, target, kept)
	if err != nil {
		return err
	}
	head := playback.Response{Status: response.StatusCode, Location: response.Header.Get("Location")}
	if head.Status != http.StatusOK {
		head.Body, err = io.ReadAll(io.LimitReader(response.Body, playback.MaxRefusalSize))
		head.IsKeptAlive = err == nil && !response.Close && len(head.Body) < playback.MaxRefusalSize && socket.detach()
		if head.IsKeptAlive {
			deliver(viewerInput{response: &head, socket: socket})
			return nil
		}
	}
	defer socket.close()
	if err != nil {
		return err
	}
	if !deliver(viewerInput{response: &head}) {
		return nil
	}
	buffer := make([]byte, viewerReadSize)
	for err == nil {
		var count int
		if count, err = response.Body.Read(buffer); count > 0 && !deliver(viewerInput{data: buffer[:count]}) {
			return nil
		}
	}
	return err
}
