package deterministic

import (
	"cmp"
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	linkSendBufferSize = 512 << 10
	linkHandshakeSize  = 1500
	// A dial is given up after linkConnectTimeout if the peer's host is silent, and after linkHandshakeTimeout in any case.
	linkConnectTimeout   = time.Second
	linkHandshakeTimeout = 3 * time.Second
)

// nodeProcess is what a relay and an origin share.
type nodeProcess struct {
	*node
	process *model.Process
	agent   *directoryAgent
	limiter *budget.Limiter
	fences  fenceMonitor
	// dueLinks are written at the end of the present event.
	dueLinks []*nodeLink
}

func newNodeProcess(n *node, paceRate float64) nodeProcess {
	return nodeProcess{node: n, process: n.process, agent: newAgent(n), limiter: budget.NewLimiter(paceRate), fences: fenceMonitor{node: n, tokens: map[string]uint64{}}}
}

func (p *nodeProcess) writeLinks() {
	for index := 0; index < len(p.dueLinks); index++ { // a refill makes its link due again
		due := p.dueLinks[index]
		due.isDue = false
		due.write()
	}
	p.dueLinks = p.dueLinks[:0]
}

// linkHello stands for the handshake of one end.
type linkHello struct {
	service link.Service
	clock   time.Duration
}

// linkHandler takes a link's frames. An error from handleFrame closes the link; handleClose is called once.
type linkHandler struct {
	handleFrame func(wire.Frame) error
	handleClose func()
}

// nodeLink stands for a link.Conn.
type nodeLink struct {
	owner   *nodeProcess
	options link.Options
	socket  *model.Socket
	frames  frameBuffer
	handler linkHandler
	backlog link.Backlog // may be nil
	// onHello is set on the dialling end until the peer has answered.
	onHello func()
	// observeSent, if set, sees each frame that a core sends, or its start.
	observeSent func(frame []byte)

	health     link.Health
	openedAt   time.Time
	heartbeats *model.Timer
	isClosed   bool

	// pending waits for writing to be empty. Of writing, chargedSize bytes are charged to the limiter and wait for their turn.
	pending, writing      []byte
	pendingAt, writingAt  time.Duration
	chargedSize           int
	isDue, isLazy, isHeld bool
	lazyTimer, paceTimer  *model.Timer
	lazyDueAt             time.Time
	spacer                link.Spacer
}

func newLink(owner *nodeProcess, options link.Options) *nodeLink {
	l := &nodeLink{owner: owner, options: options, openedAt: owner.process.Now()}
	l.lazyTimer, l.paceTimer = owner.process.NewTimer(l.flushLazy), owner.process.NewTimer(l.continueWrite)
	return l
}

// acceptLink answers hello on socket. The caller sets the handler.
func (p *nodeProcess) acceptLink(socket *model.Socket, hello linkHello, options link.Options) *nodeLink {
	l := newLink(p, options)
	l.socket, socket.Receiver = socket, l
	p.process.Charge(ecdsaHandshakeCost)
	socket.Send(linkHello{clock: l.getClock()}, linkHandshakeSize)
	l.start(hello)
	return l
}

func (l *nodeLink) getClock() time.Duration { return l.owner.process.Now().Sub(l.openedAt) }

func (l *nodeLink) getPeer() *node { return getParty(l.socket.GetPeerHost()).node }

func (l *nodeLink) start(hello linkHello) {
	interval := l.options.HeartbeatInterval
	if interval == 0 {
		interval = link.DefaultHeartbeatInterval
	}
	l.health.Start(l.getClock(), hello.clock)
	l.heartbeats = l.owner.process.Every(interval, func() {
		now := l.getClock()
		if err := l.health.CheckTimeout(now, l.GetQueueDelay(), cmp.Or(l.options.Timeout, timing.LinkTimeout)); err != nil {
			l.HandleClose(err)
			return
		}
		l.SendHeartbeat()
	})
}

func (l *nodeLink) SendHeartbeat() {
	if !l.isClosed {
		l.pending = l.health.AppendHeartbeat(l.preparePending(), l.getClock(), l.options.NewHeartbeat(l.backlog))
		l.markDue()
	}
}

func (l *nodeLink) Receive(message model.Message) {
	if hello, isHello := message.Value.(linkHello); isHello {
		l.start(hello)
		onHello := l.onHello
		l.onHello = nil
		onHello()
		return
	}
	l.owner.process.Charge(getTransferCost(len(message.Data)))
	l.frames.visitFrames(message.Data, func(_ []byte, frame wire.Frame) bool {
		var err error
		if frame.Type == wire.TypeLinkHeartbeat {
			err = l.health.HandleHeartbeat(l.getClock(), frame)
		} else {
			err = l.handler.handleFrame(frame)
		}
		if err != nil {
			l.owner.sim.addError(l.owner.getName(), err) // the model corrupts no byte
			l.HandleClose(err)
		}
		return !l.isClosed
	})
}

// HandleClose also closes the link from this end.
func (l *nodeLink) HandleClose(err error) {
	if l.isClosed {
		return
	}
	l.isClosed, l.pending, l.writing = true, nil, nil
	l.socket.Reset()
	if l.heartbeats != nil {
		l.heartbeats.Set(model.Never)
		l.owner.logger.Info("link closed", "peer", l.getPeer().getName(), "error", err)
	}
	l.handler.handleClose()
}

func (l *nodeLink) preparePending() []byte {
	const initialSize = 1024
	if len(l.pending) == 0 {
		l.pendingAt = l.owner.sim.Now()
		if cap(l.pending) < initialSize/16 {
			l.pending = make([]byte, 0, initialSize)
		}
	}
	return l.pending
}

func (l *nodeLink) appendOverdueHeartbeat() {
	interval := cmp.Or(l.options.HeartbeatInterval, link.DefaultHeartbeatInterval)
	l.pending = l.health.AppendOverdueHeartbeat(l.preparePending(), l.getClock(), interval)
}

func (l *nodeLink) markDue() {
	l.isLazy = false
	if !l.isDue {
		l.isDue, l.owner.dueLinks = true, append(l.owner.dueLinks, l)
	}
}

func (l *nodeLink) SendDeferred(message wire.Message) {
	if !l.isClosed {
		l.appendOverdueHeartbeat()
		start := len(l.pending)
		l.pending = message.AppendFrame(l.pending)
		if l.observeSent != nil {
			l.observeSent(l.pending[start:])
		}
	}
}

func (l *nodeLink) Send(message wire.Message) {
	l.SendDeferred(message)
	l.markDue()
}

func (l *nodeLink) appendParts(prefix, payload []byte) {
	if !l.isClosed {
		l.appendOverdueHeartbeat()
		l.pending = append(append(l.pending, prefix...), payload...)
		if l.observeSent != nil {
			l.observeSent(prefix)
		}
	}
}

func (l *nodeLink) SendWithPayload(prefix, payload []byte) {
	l.appendParts(prefix, payload)
	l.markDue()
}

func (l *nodeLink) SendPartsSpaced(prefix, payload []byte) {
	l.appendParts(prefix, payload)
	l.scheduleWrite(l.spacer.Schedule(l.owner.process.Now()))
}

func (l *nodeLink) SendSpaced(message wire.Message) {
	l.SendDeferred(message)
	l.scheduleWrite(l.spacer.Schedule(l.owner.process.Now()))
}

func (l *nodeLink) SendLazily(message wire.Message) {
	l.SendDeferred(message)
	l.scheduleWrite(budget.AlignWake(l.owner.process.Now()))
}

func (l *nodeLink) scheduleWrite(dueAt time.Time) {
	if !dueAt.After(l.owner.process.Now()) {
		l.markDue()
	} else if !l.isLazy || dueAt.Before(l.lazyDueAt) {
		l.isLazy, l.lazyDueAt = true, dueAt
		l.lazyTimer.SetLocal(dueAt)
	}
}

func (l *nodeLink) flushLazy() {
	if l.isLazy {
		l.markDue()
	}
}

func (l *nodeLink) continueWrite() {
	l.isHeld = false
	l.write()
}

// write passes the queue to the socket, as fast as the limiter and the send buffer allow.
func (l *nodeLink) write() {
	const tlsRecordOverhead = 22
	process, limiter := l.owner.process, l.options.Limiter
	for !l.isHeld && len(l.writing)+len(l.pending) > 0 {
		if len(l.writing) == 0 {
			if l.backlog != nil && l.socket.GetUnsentSize() >= l.backlog.GetWindow() {
				l.isHeld, l.socket.OnDrain = true, l.continueWrite
				return
			}
			// The socket keeps the written bytes, so the buffer's remainder takes the next frames.
			l.writing, l.writingAt, l.pending = l.pending, l.pendingAt, l.pending[len(l.pending):]
		}
		if l.socket.GetUnackedSize() >= linkSendBufferSize {
			l.isHeld, l.socket.OnDrain = true, l.continueWrite
			return
		}
		if l.chargedSize == 0 {
			l.chargedSize = min(len(l.writing), limiter.GetBatchSize())
			if delay := limiter.Charge(process.Now(), budget.GetWireSize(l.chargedSize+tlsRecordOverhead)); delay > 0 {
				l.health.RecordPacing(delay)
				l.isHeld = true
				l.paceTimer.Set(l.owner.sim.Now() + delay)
				return
			}
		}
		process.Charge(getTransferCost(l.chargedSize))
		l.socket.Write(l.writing[:l.chargedSize])
		l.writing, l.chargedSize = l.writing[l.chargedSize:], 0
		if len(l.writing) == 0 && l.backlog != nil {
			l.backlog.Refill()
		}
	}
}

func (l *nodeLink) GetQueueDelay() time.Duration {
	switch {
	case len(l.writing) > 0:
		return l.owner.sim.Now() - l.writingAt
	case len(l.pending) > 0:
		return l.owner.sim.Now() - l.pendingAt
	}
	return 0
}

func (l *nodeLink) IsHealthy() bool                 { return !l.isClosed && l.GetStaleness() < link.StalenessLimit }
func (l *nodeLink) GetStaleness() time.Duration     { return l.health.GetStaleness(l.getClock()) }
func (l *nodeLink) GetPeerStaleness() time.Duration { return l.health.GetPeerStaleness() }
func (l *nodeLink) GetPeerState() link.PeerState    { return l.health.GetPeerState(l.getClock()) }
func (l *nodeLink) GetQueueSize() int               { return len(l.pending) + len(l.writing) }
func (l *nodeLink) SetBacklog(backlog link.Backlog) { l.backlog = backlog }
func (l *nodeLink) GetPeerStatus() uint64           { return l.health.GetPeerStatus() }

// linkClient stands for a link.Client.
type linkClient struct {
	owner      *nodeProcess
	service    link.Service
	options    link.Options
	getAddress func() string
	// serve returns the handler of a new link, or an error to refuse it.
	serve func(*nodeLink) (linkHandler, error)

	current      *nodeLink
	failureCount int
	isStopped    bool
}

var (
	errDialTimeout = errors.New("the dial timed out")
	errLinkUnused  = errors.New("link closed locally")
)

func (c *linkClient) dial() {
	sim, process := c.owner.sim, c.owner.process
	if c.isStopped {
		return
	}
	peer := sim.nodesByName[c.getAddress()]
	if peer == nil {
		c.scheduleRedial()
		return
	}
	l := newLink(c.owner, c.options)
	l.socket, l.handler.handleClose, c.current = process.Dial(peer.host, 2, l), c.scheduleRedial, l
	helloSize := linkHandshakeSize
	if !peer.isUp() { // the connection is refused before its handshake
		helloSize = 0
	}
	l.socket.Send(linkHello{c.service, l.getClock()}, helloSize)
	l.onHello = func() {
		process.Charge(ecdsaHandshakeCost)
		handler, err := c.serve(l)
		if err != nil {
			l.HandleClose(err)
			return
		}
		c.failureCount, l.handler = 0, linkHandler{handler.handleFrame, func() {
			handler.handleClose()
			c.scheduleRedial()
		}}
	}
	process.After(linkConnectTimeout, func() {
		if l.onHello != nil && l.socket.GetUnackedSize() > 0 {
			l.HandleClose(errDialTimeout)
		} else if l.onHello != nil {
			process.After(linkHandshakeTimeout-linkConnectTimeout, func() {
				if l.onHello != nil {
					l.HandleClose(errDialTimeout)
				}
			})
		}
	})
}

func (c *linkClient) scheduleRedial() {
	c.owner.process.After(link.ComputeRedialDelay(c.failureCount, c.owner.sim.Random.Float64()), c.dial)
	c.failureCount++
}

// stop closes the link in a later event, as a cancelled link.Client does.
func (c *linkClient) stop() {
	c.isStopped = true
	if current := c.current; current != nil {
		c.owner.process.After(0, func() { current.HandleClose(errLinkUnused) })
	}
}

// firstMessageReceiver passes the first message of an accepted connection to a function, which sets the next receiver.
type firstMessageReceiver func(model.Message)

func (r firstMessageReceiver) Receive(message model.Message) { r(message) }
func (firstMessageReceiver) HandleClose(error)               {}
