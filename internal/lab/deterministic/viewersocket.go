package deterministic

import (
	"bytes"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/useragent"
)

// clientHelloSize is that of a ClientHello with a classical key share.
const clientHelloSize = 300

// clientHello opens a viewer's connection. With TLS the relay answers with serverFinished, which stands for the rest of
// the handshake. All that follows is HTTP.
type (
	clientHello    struct{ isResumePort, offersHTTP2 bool }
	serverFinished struct{ isHTTP2 bool }
)

// connectViewer opens a connection to the relay's port at url.
func (c *client) connectViewer(url string, offersHTTP2 bool, receiver model.Receiver) *model.Socket {
	s, target := c.sim.scenario, c.sim.nodesByName[url]
	socket, size := c.process.Dial(target.host, 1, receiver), 0
	if s.Topology.TLS != nil {
		size = clientHelloSize
	}
	socket.Send(clientHello{isResumePort: url == target.description.ResumeURL, offersHTTP2: offersHTTP2}, size)
	return socket
}

// viewerSocket is the viewer's end of a connection, as a useragent.Socket.
type viewerSocket struct {
	viewer     *viewer
	socket     *model.Socket
	connection *useragent.Connection
}

// GetNow implements useragent.Environment.
func (v *viewer) GetNow() time.Duration { return v.sim.Now() }

// Dial implements useragent.Environment.
func (v *viewer) Dial(connection *useragent.Connection) useragent.Socket {
	opened := &viewerSocket{viewer: v, connection: connection}
	opened.socket = v.connectViewer(connection.Relay, v.agent.OffersHTTP2, opened)
	v.sockets = append(v.sockets, opened)
	v.measureConnect(opened.socket, func(time.Duration) { connection.HandleConnect(v.sim.Now()) })
	return opened
}

// Defer implements useragent.Environment.
func (v *viewer) Defer(call func(now time.Duration)) {
	v.process.After(0, func() { call(v.sim.Now()) })
}

func (s *viewerSocket) Write(data []byte) (int, error) {
	s.socket.Write(bytes.Clone(data))
	return len(data), nil
}

func (s *viewerSocket) SetReading(isReading bool) { s.socket.SetReading(isReading) }

// Close does not linger: the session's process ends with it.
func (s *viewerSocket) Close(useragent.CloseMode) {
	s.socket.Close()
	s.viewer.sockets = removeItem(s.viewer.sockets, s)
}

func (s *viewerSocket) Receive(message model.Message) {
	now := s.viewer.sim.Now()
	if finished, isHandshake := message.Value.(serverFinished); isHandshake {
		s.connection.HandleHandshake(now, finished.isHTTP2)
	} else {
		s.connection.HandleInput(now, message.Data)
	}
}

func (s *viewerSocket) HandleClose(err error) { s.connection.HandleFailure(s.viewer.sim.Now(), err) }
