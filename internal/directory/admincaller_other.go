//go:build !linux

package directory

import "net"

// readSocketState has no kernel record on this system, so only the request's context shows a close.
func readSocketState(*net.TCPConn) socketState { return socketState{} }
