//go:build video

package video

import (
	"crypto/tls"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// tap terminates TLS in front of a relay's ports, passes each connection's bytes on over a connection of its own,
// and records what HTTP/2 clients send.
type tap struct {
	certificate tls.Certificate

	mutex       sync.Mutex
	connections []*tappedConnection
}

type tappedConnection struct {
	isResumed bool
	curve     tls.CurveID
	settings  []http2.Setting
	// windowIncrement is that of the connection's first WINDOW_UPDATE.
	windowIncrement uint32
	requests        []tappedRequest
}

type tappedRequest struct {
	path        string
	headerNames []string
}

// listen forwards address to target until the test ends.
func (p *tap) listen(t *testing.T, address, target string) {
	config := &tls.Config{Certificates: []tls.Certificate{p.certificate}, NextProtos: []string{"h2", "http/1.1"}}
	listener, err := tls.Listen("tcp", address, config)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.forward(client.(*tls.Conn), target)
		}
	}()
}

func (p *tap) forward(client *tls.Conn, target string) {
	defer client.Close()
	if client.Handshake() != nil {
		return
	}
	state := client.ConnectionState()
	protocols := slices.DeleteFunc([]string{state.NegotiatedProtocol}, func(name string) bool { return name == "" })
	relay, err := tls.Dial("tcp", target, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
	if err != nil {
		return
	}
	defer relay.Close()
	go func() {
		io.Copy(client, relay)
		client.Close()
	}()
	if state.NegotiatedProtocol != "h2" {
		io.Copy(relay, client)
		return
	}
	recorded := &tappedConnection{isResumed: state.DidResume, curve: state.CurveID}
	p.mutex.Lock()
	p.connections = append(p.connections, recorded)
	p.mutex.Unlock()
	input := io.TeeReader(client, relay)
	io.CopyN(io.Discard, input, int64(len(http2.ClientPreface)))
	framer := http2.NewFramer(nil, input)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		p.mutex.Lock()
		recorded.addFrame(frame)
		p.mutex.Unlock()
	}
}

func (c *tappedConnection) addFrame(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		for index := range frame.NumSettings() {
			c.settings = append(c.settings, frame.Setting(index))
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 && c.windowIncrement == 0 {
			c.windowIncrement = frame.Increment
		}
	case *http2.MetaHeadersFrame:
		request := tappedRequest{path: frame.PseudoValue("path")}
		for _, field := range frame.RegularFields() {
			request.headerNames = append(request.headerNames, field.Name)
		}
		slices.Sort(request.headerNames)
		c.requests = append(c.requests, request)
	}
}

// listConnections returns a copy of the connections so far. With a stream, it keeps those that requested it.
func (p *tap) listConnections(stream string) (connections []tappedConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		isForStream := slices.ContainsFunc(connection.requests, func(r tappedRequest) bool {
			return strings.HasPrefix(r.path, "/v1/streams/"+stream+"/")
		})
		if stream == "" || isForStream {
			connections = append(connections, *connection)
		}
	}
	return connections
}
