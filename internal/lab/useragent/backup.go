package useragent

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
)

// backupDelay is how long Chromium waits for a TCP handshake before it starts a second one to the same host. It keeps
// the first that completes, so a lost SYN costs a page this time and not the second of TCP's own timeout.
const backupDelay = 250 * time.Millisecond

// getBackupTime returns when c needs a backup, or playback.Never.
func (c *Connection) getBackupTime() time.Duration {
	_, isInHandshake := c.protocol.(*handshakeProtocol)
	if !isInHandshake || c.isConnected || c.backup != nil || c.original != nil {
		return playback.Never
	}
	return c.dialedAt + backupDelay
}

func (a *Agent) getBackupTime() time.Duration {
	earliest := playback.Never
	for _, c := range a.connections {
		earliest = min(earliest, c.getBackupTime())
	}
	return earliest
}

func (a *Agent) dialBackups(now time.Duration) {
	for _, c := range slices.Clone(a.connections) {
		if c.getBackupTime() <= now {
			c.backup = a.connect(c.Relay)
			c.backup.original = c
		}
	}
}

// closeRival follows c's TCP handshake. A backup first takes over the requests of its original.
func (c *Connection) closeRival() {
	if c.backup != nil {
		c.backup.close(CloseReset)
	}
	if original := c.original; original != nil && !original.isClosed {
		for _, e := range original.protocol.(*handshakeProtocol).waiting {
			e.sendOn(c)
		}
		original.backup = nil
		original.close(CloseReset)
	}
}
