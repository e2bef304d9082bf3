package delivery

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

const (
	// pollInterval batches the input of a busy worker, and adds half its length to a request.
	pollInterval  = 10 * time.Millisecond
	maxEventCount = 256

	readInterest = readiness.Read | readiness.OnChange
)

// poller tells a worker's TCP connections of their sockets' events. While there are events it polls at an interval,
// so that a packet wakes no thread. After a poll without any, the next event wakes the worker at once.
type poller struct {
	set          *readiness.Set // nil until the first socket
	notifier     *readiness.Notifier
	byDescriptor map[int]*Connection
	pollAt       time.Time // zero while notifier is armed
	// ready and events are what the latest poll has reported, and is not handled yet.
	ready  FIFO[*Connection]
	events FIFO[readiness.Event]
}

func (p *poller) addSocket(c *Connection) error {
	if p.set == nil {
		if err := p.open(c.worker); err != nil {
			return err
		}
	}
	if err := p.setInterest(c, readInterest); err != nil {
		return err
	}
	p.byDescriptor[c.tcp.GetDescriptor()] = c
	return nil
}

func (p *poller) open(w *Worker) error {
	set, err := readiness.NewSet(maxEventCount)
	if err != nil {
		return err
	}
	pollNow := func() { p.pollAt = w.now }
	if p.notifier, err = readiness.NewNotifier(set, func() { w.Post(pollNow) }); err != nil {
		set.Close()
		return err
	}
	p.set = set
	p.byDescriptor = map[int]*Connection{}
	p.notifier.Arm()
	return nil
}

func (p *poller) setInterest(c *Connection, interest readiness.Interest) error {
	if c.interest == interest {
		return nil
	}
	err := p.set.SetInterest(c.tcp.GetDescriptor(), c.interest, interest)
	c.interest = interest
	return err
}

// forgetSocket precedes closing the socket, which removes it from the set.
func (p *poller) forgetSocket(c *Connection) { delete(p.byDescriptor, c.tcp.GetDescriptor()) }

func (p *poller) pollSockets(now time.Time) {
	if p.pollAt.IsZero() || now.Before(p.pollAt) || !p.ready.IsEmpty() {
		return
	}
	if p.pollAt = (time.Time{}); p.set == nil {
		return
	}
	events, hasMore := p.set.Poll()
	for _, event := range events {
		if c := p.byDescriptor[event.Descriptor]; c != nil {
			p.ready.Push(c)
			p.events.Push(event)
		}
	}
	switch {
	case hasMore:
		p.pollAt = now
	case len(events) > 0:
		p.pollAt = alarm.Align(now, pollInterval)
	default:
		p.notifier.Arm()
	}
}

// handleEvents serves a batch of the connections that are ready.
func (p *poller) handleEvents() {
	for count := 0; count < maxBatchCount && !p.ready.IsEmpty(); count++ {
		c, event := p.ready.Pop(), p.events.Pop()
		prefetchQueue(&p.ready)
		if c.isClosed() {
			continue
		}
		c.tcp.HandleEvent(event)
		c.hasArrival = c.hasArrival || event.IsReadable
		c.isHungUp = c.isHungUp || event.IsHungUp
		c.continueWrite()
		c.readInput()
	}
}

func (p *poller) close() {
	if p.set != nil {
		p.notifier.Close()
		p.set.Close()
		p.set = nil
	}
}
