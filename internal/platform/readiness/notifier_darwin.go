package readiness

import "time"

// notifyDelay stands in for a notification: the runtime's poller cannot wait for a kqueue.
const notifyDelay = 10 * time.Millisecond

// Notifier calls a function once after each Arm, when its Set may have events.
type Notifier struct{ timer *time.Timer }

// NewNotifier returns a notifier that is not armed. notify runs on its own goroutine.
func NewNotifier(_ *Set, notify func()) (*Notifier, error) {
	timer := time.AfterFunc(notifyDelay, notify)
	timer.Stop()
	return &Notifier{timer}, nil
}

// Arm requests one call.
func (n *Notifier) Arm() { n.timer.Reset(notifyDelay) }

// Close releases the notifier, and leaves its set open.
func (n *Notifier) Close() { n.timer.Stop() }
