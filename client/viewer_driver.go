package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const viewerReadSize = 32 << 10

// viewerDriver implements playback.Driver with one reading goroutine per connection.
type viewerDriver struct {
	transport *http.Transport
	inputs    chan viewerInput
	readers   sync.WaitGroup
}

// viewerInput is a response, data or a failure.
type viewerInput struct {
	connection *playback.Connection
	response   *playback.Response
	data       []byte
	err        error
}

// viewerConnection lets its reader go on only once the last input has been handled.
type viewerConnection struct {
	cancel  context.CancelFunc
	proceed chan struct{}
	// isWaiting is true while the reader waits for proceed, isHeld during a handoff.
	isWaiting, isHeld bool
}

func (c *viewerConnection) releaseReader() {
	if c.isWaiting && !c.isHeld {
		c.isWaiting = false
		alarm.Signal(c.proceed)
	}
}

func (d *viewerDriver) Open(connection *playback.Connection) {
	ctx, cancel := context.WithCancel(context.Background())
	handle := &viewerConnection{cancel: cancel, proceed: make(chan struct{}, 1)}
	connection.Handle = handle
	location := connection.Relay + connection.Target
	deliver := func(input viewerInput) bool {
		input.connection = connection
		select {
		case d.inputs <- input:
		case <-ctx.Done():
			return false
		}
		select {
		case <-handle.proceed:
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	d.readers.Go(func() {
		err := d.readResponse(ctx, location, deliver)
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

func (d *viewerDriver) Close(connection *playback.Connection) {
	connection.Handle.(*viewerConnection).cancel()
}

func (d *viewerDriver) SetReading(connection *playback.Connection, isReading bool) {
	handle := connection.Handle.(*viewerConnection)
	handle.isHeld = !isReading
	handle.releaseReader()
}

// readResponse makes one request, and delivers its response until deliver returns false.
func (d *viewerDriver) readResponse(ctx context.Context, location string, deliver func(viewerInput) bool) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return err
	}
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	head := playback.Response{Status: response.StatusCode, Location: response.Header.Get("Location")}
	if head.Status != http.StatusOK {
		if head.Body, err = io.ReadAll(io.LimitReader(response.Body, playback.MaxRefusalSize)); err != nil {
			return err
		}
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
