package client

import "time"

// Reconnect must be called between two segments. It resumes the epoch on a new connection, which has a new burst
// allowance and needs no directory. It first waits up to 1 s for the earlier segments to reach a hall. Those that
// have not are stored, and may not be shown.
func (p *Publisher) Reconnect() {
	const timeout, pollInterval = time.Second, 10 * time.Millisecond
	for start := time.Now(); p.hasLiveBacklog() && time.Since(start) < timeout; {
		time.Sleep(pollInterval)
	}
	p.callMachine(p.machine.Reconnect)
}

func (p *Publisher) hasLiveBacklog() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err == nil && p.machine.HasLiveBacklog()
}
