package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/retransmit"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const maxIngestResponseSize = 64 << 10

// publisherDriver implements publishing.Driver with a reading goroutine for each connection, and a writing one
// once it is upgraded. Both end with the connection.
type publisherDriver struct{ *Publisher }

type publisherConnection struct {
	cancel      context.CancelFunc // closes the socket
	hasOutput   chan struct{}
	isAbandoned atomic.Bool
	congestion  *rawio.BBRControl // loss on a radio link starves CUBIC
}

func (d publisherDriver) Open(connection *publishing.Connection) {
	ctx, cancel := context.WithCancel(d.values)
	connection.Handle = &publisherConnection{cancel: cancel, hasOutput: make(chan struct{}, 1)}
	go func() {
		if err := d.serveConnection(ctx, connection); err != nil {
			d.callMachine(func(now time.Duration) { d.machine.HandleFailure(now, connection, err) })
		}
	}()
}

func (d publisherDriver) Close(connection *publishing.Connection) {
	handle := connection.Handle.(*publisherConnection)
	handle.isAbandoned.Store(connection.IsAbandoned)
	d.effects = append(d.effects, handle.cancel)
}

func (d publisherDriver) RequestOutput(connection *publishing.Connection) {
	alarm.Signal(connection.Handle.(*publisherConnection).hasOutput)
}

// dialRelay returns a socket that is closed when ctx ends.
func (d publisherDriver) dialRelay(
	ctx context.Context, request *http.Request, connection *publishing.Connection,
) (net.Conn, error) {
	handle, dial := connection.Handle.(*publisherConnection), d.options.Dial
	if connection.Request.IsBackfill {
		dial = d.options.BackfillDial
	}
	port := request.URL.Port()
	if port == "" {
		port = request.URL.Scheme
	}
	dialedAt := time.Now()
	socket, err := dial(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), port))
	if err != nil {
		return nil, err
	}
	connectTime := time.Since(dialedAt)
	d.callMachine(func(time.Duration) { connection.ConnectTime = connectTime })
	retransmit.LimitTimeout(socket)
	handle.congestion = rawio.SelectBBR(socket)
	// This skips TLS's closing alert, whose write can block on a stalled link.
	context.AfterFunc(ctx, func() {
		if tcp, canReset := socket.(interface{ SetLinger(int) error }); canReset && handle.isAbandoned.Load() {
			tcp.SetLinger(0)
		}
		socket.Close()
	})
	if request.URL.Scheme != "https" {
		return socket, nil
	}
	if d.options.GetTLSConfig != nil {
		return tls.Client(socket, d.options.GetTLSConfig(request.URL.Hostname())), nil
	}
	config := &tls.Config{}
	if d.options.TLSConfig != nil {
		config = d.options.TLSConfig.Clone()
	}
	config.NextProtos = []string{"http/1.1"} // only it has Upgrade
	if config.ServerName == "" {
		config.ServerName = request.URL.Hostname()
	}
	return tls.Client(socket, config), nil
}

// serveConnection makes the request, and passes the response or the records to the machine.
func (d publisherDriver) serveConnection(ctx context.Context, connection *publishing.Connection) error {
	request, err := connection.Request.NewHTTPRequest(connection.Relay + connection.Target)
	if err != nil {
		return err
	}
	socket, err := d.dialRelay(ctx, request, connection)
	if err != nil {
		return err
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	limited := &io.LimitedReader{R: socket, N: maxIngestResponseSize}
	reader := bufio.NewReaderSize(limited, 1024)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		head := race.Response{Status: response.StatusCode}
		if location, err := response.Location(); err == nil {
			head.Location = location.String()
		}
		if head.Body, err = io.ReadAll(io.LimitReader(response.Body, race.MaxResponseSize)); err == nil {
			d.callMachine(func(now time.Duration) { d.machine.HandleResponse(now, connection, head) })
		}
		return err
	}
	limited.N = math.MaxInt64
	go d.writeOutput(ctx, connection, socket)
	for frames := wire.NewFrameReader(reader); ; {
		frame, err := frames.ReadFrame()
		if err != nil {
			return err
		}
		d.callMachine(func(now time.Duration) {
			d.cues.handleFrame(frame)
			d.machine.HandleFrame(now, connection, frame)
		})
	}
}

// outputPool lets a process's publishers share a few buffers, which then stay in the processor's cache.
var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// writeOutput leaves a failure to the reader, which may still find the gateway's error record in the socket.
func (d publisherDriver) writeOutput(ctx context.Context, connection *publishing.Connection, socket net.Conn) {
	handle, bitrate := connection.Handle.(*publisherConnection), connection.Request.Broadcast.SumBitrates()
	for {
		handle.congestion.RestartIfBelow(float64(bitrate) / 8)
		output := outputPool.Get().(*[]byte)
		for {
			d.callQuietly(func(now time.Duration) { *output = d.machine.AppendOutput(now, connection, (*output)[:0]) })
			if len(*output) == 0 {
				break
			} else if _, err := socket.Write(*output); err != nil {
				return
			}
		}
		outputPool.Put(output)
		select {
		case <-handle.hasOutput:
		case <-ctx.Done():
			return
		}
	}
}
