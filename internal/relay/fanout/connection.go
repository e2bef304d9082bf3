package fanout

import "time"

// Connection is a viewer's transport. No method blocks. A Socket is the real one.
// Each wireSize is the bytes that the call put on the link, packet headers included.
type Connection interface {
	// Write sends data, and keeps what the transport does not take. It must not be called while GetUnsentSize is
	// positive. If isImmutable, data is kept without a copy. scratch is a buffer that the call may use and grow.
	Write(data []byte, isImmutable bool, scratch *[]byte) (wireSize int, err error)
	// Flush retries a partial write.
	Flush() (wireSize int, err error)
	// GetUnsentSize returns the bytes that Flush has yet to write.
	GetUnsentSize() int
	// GetBacklog returns the written bytes that the peer has not acknowledged.
	GetBacklog() int
	// GetBusyTime returns the total time during which the backlog was not empty.
	GetBusyTime() time.Duration
	// GetPeerNetwork returns ledger.HashNetwork of the viewer's address.
	GetPeerNetwork() uint64
	// IsPeerUnreachable tells a peer that is gone from one that only does not read.
	IsPeerUnreachable() bool
	// IsReceiverFull reports whether the peer's own window, and not the path, holds the backlog back.
	IsReceiverFull() bool
	// TuneForLongPath is called once, when the media is large or prompt enough for congestion control to matter.
	TuneForLongPath()
	// Close ends the connection. With abort, it also discards the backlog.
	Close(abort bool)
}
