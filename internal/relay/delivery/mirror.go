package delivery

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
)

// mirrorSet keeps large shared output in pipes once it has proved popular, so that sockets without TLS are sent it
// by reference.
type mirrorSet struct {
	pipes   sharedpipe.Pool
	entries map[mirrorKey]*mirror
}

// mirrorKey identifies immutable bytes by their addresses.
type mirrorKey struct {
	head, body *byte
	size       int
}

type mirror struct {
	copy        *sharedpipe.Copy
	readerCount int
	addedAt     time.Time
}

// send writes head and body, which never change, as Socket.Write does. isSent is false if they have no copy.
func (s *mirrorSet) send(socket *TCPSocket, head, body []byte, now time.Time) (written int, isSent bool) {
	if len(body) < sharedpipe.MinSize || socket.IsEncrypted() {
		return 0, false
	}
	key := mirrorKey{body: &body[0], size: len(body)}
	if len(head) > 0 {
		key.head = &head[0]
	}
	m := s.entries[key]
	if m == nil {
		if s.entries == nil {
			s.entries = map[mirrorKey]*mirror{}
		}
		m = &mirror{addedAt: now}
		s.entries[key] = m
	}
	if m.readerCount++; m.readerCount == sharedpipe.MinReaderCount {
		m.copy = s.pipes.Add(now, joinBytes(head, body))
	}
	if !m.copy.IsUsable() {
		return 0, false
	}
	written = m.copy.Send(socket.GetDescriptor())
	socket.SetUnsent(joinBytes(head[min(written, len(head)):], body[max(written-len(head), 0):]))
	return written, true
}

// joinBytes copies only if head is not empty.
func joinBytes(head, body []byte) []byte {
	if len(head) == 0 {
		return body
	}
	return slices.Concat(head, body)
}

func (s *mirrorSet) isEmpty() bool { return len(s.entries) == 0 && s.pipes.IsEmpty() }

func (s *mirrorSet) closeExpired(now time.Time) {
	s.pipes.CloseExpired(now)
	for key, m := range s.entries {
		if now.Sub(m.addedAt) > sharedpipe.Lifetime {
			delete(s.entries, key)
		}
	}
}

func (s *mirrorSet) closeAll() {
	s.pipes.CloseAll()
	s.entries = nil
}
