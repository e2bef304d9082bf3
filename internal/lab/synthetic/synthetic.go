// Package synthetic generates and checks test payloads. A payload is a pure
// function of its stream, sequence, rendition and size, so a viewer can check
// every byte without hearing from the broadcaster.
package synthetic

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	keySize   = 8
	noiseSize = 64 << 10
)

// getNoise returns incompressible bytes, stored twice so that any rotation is one slice.
var getNoise = sync.OnceValue(func() []byte {
	noise := make([]byte, noiseSize)
	rand.NewChaCha8([32]byte{}).Read(noise)
	return append(noise, noise...)
})

// Key identifies one payload: its first bytes, which also select a rotation of the noise that follows.
type Key uint64

// NewKey returns the key of a payload. streamHash is topology.HashString of the stream's name.
func NewKey(streamHash uint64, sequence segment.Sequence, rendition uint8) Key {
	return Key(topology.MixHash(topology.MixHash(streamHash^uint64(sequence)) + uint64(rendition)))
}

// getRun returns the payload's bytes from offset up to the next discontinuity, using scratch for the key.
func (k Key) getRun(offset int, scratch *[keySize]byte) []byte {
	if offset < keySize {
		binary.BigEndian.PutUint64(scratch[:], uint64(k))
		return scratch[offset:]
	}
	start := (int(k%noiseSize) + offset) % noiseSize
	return getNoise()[start : start+noiseSize]
}

// Fill writes the payload's bytes from offset into destination.
func (k Key) Fill(destination []byte, offset int) {
	var scratch [keySize]byte
	for done := 0; done < len(destination); {
		done += copy(destination[done:], k.getRun(offset+done, &scratch))
	}
}

// Matches reports whether data equals the payload's bytes from offset.
func (k Key) Matches(data []byte, offset int) bool {
	var scratch [keySize]byte
	for len(data) > 0 {
		run := k.getRun(offset, &scratch)
		size := min(len(run), len(data))
		if !bytes.Equal(run[:size], data[:size]) {
			return false
		}
		data, offset = data[size:], offset+size
	}
	return true
}
