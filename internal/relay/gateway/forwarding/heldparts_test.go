package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestHeldFilterDropsOnlyWhatTheHallHas(t *testing.T) {
	makeChunk := func(index uint32, offsetMillis, durationMillis int, payload string) segment.Chunk {
		return segment.Chunk{Anchor: segment.Anchor{Index: index}, Offset: time.Duration(offsetMillis) * time.Millisecond, Duration: time.Duration(durationMillis) * time.Millisecond, Parts: [][]byte{[]byte(payload)}}
	}
	first, second, third := makeChunk(5, 0, 100, "ab"), makeChunk(5, 100, 100, "cd"), makeChunk(5, 200, 100, "ef")
	held := wire.HeldParts{Index: 5}
	held.Extent.AddChunk(&first)
	held.Extent.AddChunk(&second)
	for name, test := range map[string]struct {
		chunks   []segment.Chunk
		expected string // for each chunk: held, forwarded or error
	}{
		"resend":                  {[]segment.Chunk{makeChunk(4, 0, 100, "x"), first, second, third, first}, "fhhff"},
		"other bytes":             {[]segment.Chunk{makeChunk(5, 0, 100, "xx"), second}, "he"},
		"one longer chunk":        {[]segment.Chunk{makeChunk(5, 0, 300, "abcdef")}, "f"},
		"first chunk sent before": {[]segment.Chunk{second, third}, "ff"},
	} {
		filter, actual := heldFilter{held: held}, ""
		for _, chunk := range test.chunks {
			switch isHeld, err := filter.filterChunk(&chunk); {
			case err != nil:
				actual += "e"
			case isHeld:
				actual += "h"
			default:
				actual += "f"
			}
		}
		if actual != test.expected {
			t.Errorf("%s: results are %q, expected %q", name, actual, test.expected)
		}
	}
}
