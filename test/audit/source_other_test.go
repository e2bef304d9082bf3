//go:build !linux

package audit

import "net"

// findSourceNode returns nil: outside Linux the dialler is unknown, so a partition blocks only the connections that
// a node accepts.
func findSourceNode(net.Conn, []*node) *node { return nil }
