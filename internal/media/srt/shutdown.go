package srt

import (
	"sync"

	gosrt "github.com/datarhei/gosrt"
)

// shutdownTopic is logged on a connection's own goroutine when its caller closes it.
const shutdownTopic = "control:recv:shutdown:dump"

// shutdownHook lets a source read the end of its stream. When a caller closes, the library at once discards the
// packets that wait for their delivery time. Its logger is the only callback that runs before that.
type shutdownHook struct {
	gosrt.Logger
	sources sync.Map // of *source, by socket ID
}

// Print blocks at shutdownTopic until the socket's source has all packets.
func (h *shutdownHook) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != shutdownTopic {
		return
	}
	if found, ok := h.sources.Load(socketID); ok {
		found.(*source).drain()
	}
}
