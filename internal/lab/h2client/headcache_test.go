package h2client

import (
	"io"
	"testing"
)

// The cache must not change what a sequence of blocks decodes to, whatever they do to the dynamic table.
func FuzzHeadCache(f *testing.F) {
	const status200, firstDynamicEntry, fullTableUpdate = "\x88", "\xbe", "\x3f\xe1\x1f"
	const indexedLocation = "\x6e\x01a"
	f.Add([]byte("\x20"+status200), []byte(fullTableUpdate+status200+indexedLocation), []byte(firstDynamicEntry))
	f.Add([]byte("\x20"+fullTableUpdate+indexedLocation), []byte(firstDynamicEntry), []byte("\x20"+indexedLocation))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var cache HeadCache
		for range 2 {
			plain, cached := NewConn("relay", io.Discard), NewConn("relay", io.Discard)
			cached.HeadCache = &cache
			for _, block := range [][]byte{first, first, second, first, third, third, second} {
				plain.head, cached.head = Head{}, Head{}
				plainErr, cachedErr := plain.decodeBlock(block), cached.decodeBlock(block)
				if (plainErr == nil) != (cachedErr == nil) || plain.head != cached.head {
					t.Fatalf("%x is %+v, %v, expected %+v, %v", block, cached.head, cachedErr, plain.head, plainErr)
				}
				if plainErr != nil {
					break
				}
			}
		}
	})
}
