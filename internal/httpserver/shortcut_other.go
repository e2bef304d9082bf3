//go:build !linux

package httpserver

import "net"

// newShortcutListener leaves every request to net/http here.
func newShortcutListener(listener *net.TCPListener, _ Shortcut, _ *rateLimiter) (net.Listener, error) {
	return listener, nil
}
