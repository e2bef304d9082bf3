package deterministic

import (
	"io"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// unreachableTime of retransmissions makes the kernel's state say that the peer is gone.
const unreachableTime = 5 * time.Second

// clientSocket is the relay's end of a viewer's connection, as a delivery.Socket.
type clientSocket struct {
	relay  *relayProcess
	socket *model.Socket
	// connection is nil until the delivery engine has the socket.
	connection *delivery.Connection

	input   []byte
	readErr error
	// unsent is what the send buffer had no room for.
	unsent []byte
	// closedAt and peerClosedAt are when checkHLSLeaks first saw each end closed, or 0.
	closedAt, peerClosedAt time.Duration
}

func (s *clientSocket) addInput(data []byte) {
	s.relay.process.Charge(getTransferCost(len(data)))
	s.input = append(s.input, data...)
	s.signalReady()
}

func (s *clientSocket) endInput(err error) {
	s.readErr = err
	s.signalReady()
}

func (s *clientSocket) signalReady() {
	if s.connection != nil {
		s.relay.worker.Post(s.connection.HandleReady)
	}
}

func (s *clientSocket) Read(data []byte) (int, error) {
	if len(s.input) == 0 {
		return 0, s.readErr
	}
	size := copy(data, s.input)
	s.input = s.input[size:]
	return size, nil
}

func (s *clientSocket) Write(head, body []byte, isShared bool, _ *[]byte) (written int, err error) {
	s.unsent = body
	if len(head) > 0 || !isShared {
		s.unsent = slices.Concat(head, body)
	}
	return s.Flush()
}

// Flush fills the send buffer, which holds Conditions.SendBufferSize unacknowledged bytes.
func (s *clientSocket) Flush() (written int, err error) {
	if s.socket.IsClosed() {
		return 0, io.ErrClosedPipe
	}
	written = len(s.unsent)
	if limit := s.relay.sim.options.Conditions.SendBufferSize; limit > 0 {
		written = min(written, max(limit-s.socket.GetUnackedSize(), 0))
	}
	s.relay.process.Charge(getTransferCost(written))
	s.socket.Write(s.unsent[:written])
	if s.unsent = s.unsent[written:]; len(s.unsent) > 0 {
		s.relay.sim.statistics.PartialWriteCount++
		s.socket.OnDrain = s.signalReady
	}
	return written, nil
}

func (s *clientSocket) GetUnsentSize() int         { return len(s.unsent) }
func (s *clientSocket) GetBacklog() int            { return s.socket.GetUnackedSize() }
func (s *clientSocket) GetBusyTime() time.Duration { return s.socket.GetBusyTime() }
func (s *clientSocket) IsPeerUnreachable() bool    { return s.socket.GetStallTime() >= unreachableTime }
func (s *clientSocket) IsReceiverFull() bool       { return s.socket.IsReceiverFull() }
func (s *clientSocket) TuneForLongPath()           {}

func (s *clientSocket) Close(isAbort bool) {
	if isAbort {
		s.socket.Reset()
	} else {
		s.socket.Close()
	}
}
