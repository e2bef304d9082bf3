//go:build !linux

// Package retransmit bounds TCP's retransmission backoff.
package retransmit

import "net"

// LimitTimeout does nothing on this system.
func LimitTimeout(net.Conn) {}
