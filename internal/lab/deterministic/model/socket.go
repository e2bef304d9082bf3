package model

import (
	"errors"
	"io"
	"time"
)

// TCP's timers, as on Linux.
const (
	minRetransmitTimeout     = 200 * time.Millisecond
	connectRetransmitTimeout = time.Second
	maxRetransmitTimeout     = 2 * time.Minute
	// A closed socket gives up its unsent bytes after orphanTimeout.
	orphanTimeout = 30 * time.Second
)

const (
	// maxBurstTime is the link time of the largest transmission, which is lost or delivered as a whole.
	maxBurstTime = 12 * time.Millisecond
	minBurstSize = 256
	// A slow reader takes the first readerBurstSize bytes at once. A response's head does not shrink with byte_divisor.
	readerBurstSize = packetPayloadSize
	// A sender with fastRetransmitSize bytes outstanding repairs a loss without a timeout, except for a share of tailLossRate.
	fastRetransmitSize = 4 * packetPayloadSize
	tailLossRate       = 0.1
)

// ErrReset and io.EOF are the errors of Receiver.HandleClose.
var ErrReset = errors.New("connection reset or refused")

// Message is a run of stream bytes, or a value that stands for bytes whose encoding is not modelled.
type Message struct {
	Data  []byte
	Value any
}

// Receiver takes a socket's input, in the socket's process.
type Receiver interface {
	Receive(message Message)
	// HandleClose is the last input. The socket is closed already.
	HandleClose(err error)
}

type packet struct {
	Message
	size, wireSize int
	err            error // set on the packet that ends the stream
}

// Socket is one end of a reliable, ordered connection.
type Socket struct {
	Receiver Receiver
	// OnDrain, if set, is called in the process once, when the peer next acknowledges bytes.
	OnDrain func()
	// OnArrival, if set, observes each message when the network delivers it, even if the process is paused.
	OnArrival func(Message)

	host, peerHost *Host
	peer           *Socket
	process        *Process // nil until the connection is accepted
	index          int      // in process.sockets
	isClosed       bool
	isDiscarded    bool // sends nothing more

	// The sending side.
	unsent, inFlight      queue[packet]
	sentSize, unackedSize int
	unsentSize            int
	peerReader            Link // see Link.QueueLimit
	windowSize            int  // sent, and not read by the peer
	lastArrival           time.Duration
	busySince, busyTime   time.Duration
	setupRoundTrips       int           // before the next packet
	isEstablished         bool          // a packet has been sent or received
	retransmitTimeout     time.Duration // 0 unless the head of unsent has been lost
	isRetryScheduled      bool
	isRepairing           bool          // the head of unsent has been sent before, so only its lost packet is at risk
	isWindowFull          bool          // a shared link queues, so the next transmission waits for an arrival
	stalledAt             time.Duration // of the first transmission that was not acknowledged, or Never

	// The receiving side.
	unread          queue[packet]
	isHeld          bool
	isReadScheduled bool
}

// Dial connects to the process on peer. The first message arrives roundTripCount round trips later than on an open connection.
func (p *Process) Dial(peer *Host, roundTripCount int, receiver Receiver) *Socket {
	now := p.Host.world.now
	pair := &[2]Socket{
		{host: p.Host, peerHost: peer, Receiver: receiver, setupRoundTrips: roundTripCount, isEstablished: roundTripCount == 0, stalledAt: Never, lastArrival: now},
		{host: peer, peerHost: p.Host, isEstablished: true, stalledAt: Never, lastArrival: now},
	}
	pair[0].peer, pair[1].peer = &pair[1], &pair[0]
	pair[0].attach(p)
	return &pair[0]
}

func (s *Socket) attach(p *Process) {
	s.process, s.index, p.sockets = p, len(p.sockets), append(p.sockets, s)
}

// GetPeerHost returns the host of the other end.
func (s *Socket) GetPeerHost() *Host { return s.peerHost }

// GetUnackedSize returns the bytes that were written and have not reached the peer's host.
func (s *Socket) GetUnackedSize() int { return s.unackedSize }

// GetUnsentSize returns the bytes that were written and wait for their transmission.
func (s *Socket) GetUnsentSize() int { return s.unsentSize }

// GetBusyTime returns the total time for which GetUnackedSize was positive.
func (s *Socket) GetBusyTime() time.Duration {
	if s.unackedSize > 0 {
		return s.busyTime + s.host.world.now - s.busySince
	}
	return s.busyTime
}

// GetStallTime returns for how long transmissions have been lost or unacknowledged.
func (s *Socket) GetStallTime() time.Duration {
	if s.stalledAt == Never {
		return 0
	}
	return s.host.world.now - s.stalledAt
}

// IsReceiverFull reports whether the peer's buffer, and not the path, holds bytes back.
func (s *Socket) IsReceiverFull() bool {
	return s.peer.unread.getLength() > 0 || s.peerReader.Rate > 0 && s.peerReader.freeAt > s.host.world.now
}

// IsClosed reports whether this end has been closed or has failed.
func (s *Socket) IsClosed() bool { return s.isClosed }

// IsPeerClosed reports whether the other end has been closed, which this end may not have learned.
func (s *Socket) IsPeerClosed() bool { return s.peer.isClosed }

// Write sends data, which must never change. It accepts any amount; the caller applies its own limit to GetUnackedSize.
func (s *Socket) Write(data []byte) {
	if s.isClosed || len(data) == 0 {
		return
	}
	burstSize := s.host.findPath(s.peerHost).limitBurst(len(data))
	if rate := s.host.Egress.Rate; rate > 0 {
		burstSize = min(burstSize, max(int(rate*maxBurstTime.Seconds()), 4*packetPayloadSize))
	}
	if rate := s.peerHost.Ingress.Rate; rate > 0 {
		burstSize = min(burstSize, max(int(rate*maxBurstTime.Seconds()), minBurstSize))
	}
	for wireSize := getWireSize(len(data)); len(data) > 0; {
		size := min(len(data), burstSize)
		burst := packet{Message: Message{Data: data[:size]}, size: size, wireSize: wireSize * size / len(data)}
		data, wireSize = data[size:], wireSize-burst.wireSize
		s.enqueue(burst)
	}
}

// Send sends value in place of size bytes.
func (s *Socket) Send(value any, size int) {
	if !s.isClosed {
		s.enqueue(packet{Message: Message{Value: value}, size: size, wireSize: getWireSize(size)})
	}
}

// SetReading suspends or continues input.
func (s *Socket) SetReading(isReading bool) {
	s.isHeld = !isReading
	if isReading && s.unread.getLength() > 0 {
		s.host.world.Schedule(s.host.world.now, s.scheduleRead)
	}
}

// Close ends the connection after what has been written. No input follows.
func (s *Socket) Close() {
	switch {
	case s.isClosed:
	case !s.isEstablished:
		s.discard()
	default:
		s.detach()
		s.enqueue(packet{wireSize: packetHeaderSize, err: io.EOF})
	}
}

// Reset ends the connection at once. If the one packet that says so is lost, the peer learns of it when it next sends.
func (s *Socket) Reset() {
	if !s.isDiscarded && s.isEstablished {
		s.sendReset()
	}
	s.discard()
}

func (s *Socket) sendReset() {
	if s.host.CanReach(s.peerHost) {
		s.launch(packet{wireSize: packetHeaderSize, err: ErrReset})
	}
}

func (s *Socket) detach() {
	if s.isClosed {
		return
	}
	s.isClosed, s.unread, s.OnDrain = true, queue[packet]{}, nil
	if p := s.process; p != nil {
		last := len(p.sockets) - 1
		p.sockets[s.index], p.sockets[last].index = p.sockets[last], s.index
		p.sockets[last], p.sockets = nil, p.sockets[:last]
	}
	s.peer.windowSize = 0 // its next packet gets a reset
	s.peer.transmit()
}

func (s *Socket) discard() {
	s.isDiscarded, s.unsent = true, queue[packet]{}
	s.detach()
}

func (s *Socket) enqueue(added packet) {
	if !s.isDiscarded {
		if s.unackedSize == 0 {
			s.busySince = s.host.world.now
		}
		s.unackedSize += added.size
		s.unsentSize += added.size
		s.unsent.push(added)
		s.transmit()
	}
}

// transmit launches unsent packets until one is lost or the peer's buffer is full.
func (s *Socket) transmit() {
	for !s.isRetryScheduled && s.unsent.getLength() > 0 && s.windowSize < s.peerHost.ReceiveBufferSize {
		if s.inFlight.getLength() > 0 && s.host.findPath(s.peerHost).isQueueing(s.host.world.now) {
			s.isWindowFull = true
			return
		}
		if delay := s.checkLoss(); delay > 0 {
			s.isRetryScheduled, s.isRepairing = true, true
			s.host.world.push(s.host.world.now+delay, (*socketRetry)(s))
			return
		}
		s.retransmitTimeout, s.isEstablished, s.isRepairing = 0, true, false
		next := s.unsent.pop()
		s.unsentSize -= next.size
		s.launch(next)
	}
}

// checkLoss returns the delay until the next attempt if the head of unsent would be lost now, and otherwise 0.
func (s *Socket) checkLoss() time.Duration {
	if s.isLoopback() {
		return 0
	}
	world, roundTrip := s.host.world, 2*s.host.GetDelay(s.peerHost)
	isSent, isAcked := s.host.CanReach(s.peerHost), s.peerHost.CanReach(s.host)
	if isSent && isAcked {
		excess := max(s.host.Egress.getExcess(world.now), s.peerHost.Ingress.getExcess(world.now))
		size := s.unsent.peek().size
		packetCount := countPackets(size)
		if s.isRepairing {
			packetCount = 1
		}
		if excess <= 0 && !s.host.isRandomlyLost(s.peerHost, size, packetCount) {
			s.stalledAt = Never
			return 0
		}
		if s.isEstablished && s.unackedSize >= fastRetransmitSize && world.Random.Float64() >= tailLossRate {
			return max(excess, 0) + world.DrawDuration(roundTrip+1, roundTrip+maxBurstTime)
		}
	}
	s.stalledAt = min(s.stalledAt, world.now)
	// Without acknowledgements, a sender goes on until its first timeout.
	if isSent && !isAcked && s.isEstablished && world.now-s.stalledAt < minRetransmitTimeout {
		return 0
	}
	first := minRetransmitTimeout + roundTrip
	if !s.isEstablished {
		first = connectRetransmitTimeout
	}
	s.retransmitTimeout = min(max(2*s.retransmitTimeout, first), maxRetransmitTimeout)
	return s.retransmitTimeout
}

// isLoopback reports whether the connection stays within one host, and so crosses no link.
func (s *Socket) isLoopback() bool { return s.host == s.peerHost }

func (s *Socket) launch(sent packet) {
	arrival := s.host.world.now
	if !s.isLoopback() {
		arrival = s.carry(sent)
	}
	s.lastArrival, s.setupRoundTrips = max(s.lastArrival, arrival), 0
	s.windowSize += sent.size
	s.inFlight.push(sent)
	s.host.world.push(s.lastArrival, (*socketArrival)(s))
}

// carry loads the links with sent and its acknowledgements, and returns when it arrives.
func (s *Socket) carry(sent packet) time.Duration {
	ingress := &s.peerHost.Ingress
	if ingress.QueueLimit == 0 {
		if s.sentSize += sent.size; s.sentSize > readerBurstSize {
			s.peerReader.Rate = ingress.Rate
		}
		ingress = &s.peerReader
	}
	arrival := s.host.carry(s.peerHost, ingress, sent.wireSize)
	// The receiver acknowledges about every second packet.
	ackSize := (1 + sent.size/(2*packetPayloadSize) + s.setupRoundTrips) * packetHeaderSize / 2
	s.peerHost.AddEgress(ackSize)
	s.peerHost.findPath(s.host).enqueue(s.host.world.now, ackSize)
	return arrival + time.Duration(2*s.setupRoundTrips)*s.host.GetDelay(s.peerHost)
}

// The tasks of a socket.
type (
	socketRetry   Socket
	socketArrival Socket
	socketRead    Socket
)

func (r *socketRetry) run() {
	s := (*Socket)(r)
	s.isRetryScheduled = false
	if s.isClosed && s.GetStallTime() >= orphanTimeout {
		s.discard()
	}
	s.transmit()
}

func (a *socketArrival) run() {
	s := (*Socket)(a)
	arrived, peer := s.inFlight.pop(), s.peer
	if s.unackedSize -= arrived.size; s.unackedSize == 0 && arrived.size > 0 {
		s.busyTime += s.host.world.now - s.busySince
	}
	if peer.process == nil && !peer.isClosed {
		if listener := s.peerHost.process; listener.IsRunning() && arrived.err == nil {
			peer.attach(listener)
		} else {
			peer.isClosed = true
		}
	}
	if peer.isClosed {
		s.windowSize = 0
		if arrived.err == nil && !peer.host.isPoweredOff {
			peer.discard()
			peer.sendReset()
		}
	} else {
		peer.receive(arrived)
	}
	if s.isWindowFull {
		s.isWindowFull = false
		s.transmit()
	}
	if onDrain := s.OnDrain; onDrain != nil {
		s.OnDrain = nil
		s.process.dispatch(function(onDrain))
	}
}

func (s *Socket) receive(arrived packet) {
	if arrived.err != nil && arrived.err != io.EOF {
		s.isDiscarded, s.unsent = true, queue[packet]{}
	}
	if !s.isClosed {
		if s.OnArrival != nil && arrived.err == nil {
			s.OnArrival(arrived.Message)
		}
		s.unread.push(arrived)
		s.scheduleRead()
	}
}

func (s *Socket) scheduleRead() {
	if !s.isReadScheduled && !s.isHeld && !s.isClosed {
		s.isReadScheduled = true
		s.process.dispatch((*socketRead)(s))
	}
}

func (r *socketRead) run() {
	s := (*Socket)(r)
	s.isReadScheduled = false
	if s.Receiver == nil && !s.isClosed {
		s.process.Accept(s)
	}
	for !s.isHeld && s.unread.getLength() > 0 {
		if next := s.unread.pop(); next.err != nil {
			s.discard()
			s.Receiver.HandleClose(next.err)
		} else {
			s.peer.windowSize = max(s.peer.windowSize-next.size, 0)
			s.Receiver.Receive(next.Message)
		}
	}
	s.peer.transmit()
}

// Abandon removes both ends without a packet, as the end of a stream on a shared connection does.
func (s *Socket) Abandon() {
	s.discard()
	s.peer.discard()
}
