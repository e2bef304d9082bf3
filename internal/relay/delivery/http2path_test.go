package delivery

import (
	"bytes"
	"testing"

	"golang.org/x/net/http2/hpack"
)

const testSessionPath = "/v1/streams/star/hls/AQIDBAUGBwgJCgsMDQ4PEBESExQVFhcYGRobHB0eHyAhIiMkJSYn.a1b2-c3d4/"

// After any path, the decoder must agree with HPACK's on another one, whose code may be damaged.
func FuzzPathDecoder(f *testing.F) {
	f.Add(testSessionPath+"0/live.m3u8?_HLS_msn=1", testSessionPath+"1/7.m4s", uint8(0), []byte{})
	f.Add(testSessionPath+"0/7.m4s", testSessionPath+"0/a b", uint8(0), []byte{})
	f.Add(testSessionPath+"0/7.m4s", testSessionPath, uint8(3), []byte{0xff, 0xff})
	f.Add("/a/b/c", "a/b/c", uint8(0), []byte{0})
	f.Fuzz(func(t *testing.T, first, second string, cutSize uint8, added []byte) {
		var decoder pathDecoder
		var scratch bytes.Buffer
		changed := hpack.AppendHuffmanString(nil, second)
		changed = append(changed[:max(len(changed)-int(cutSize), 0)], added...)
		for _, encoded := range [][]byte{hpack.AppendHuffmanString(nil, first), changed, changed} {
			expected, err := hpack.HuffmanDecodeToString(encoded)
			path, isValid := decoder.decodePath(encoded, &scratch)
			if isValid != (err == nil && isValidTarget(expected)) || isValid && path != expected {
				t.Fatalf("decodePath(%x) = %q, %v, expected %q, %v", encoded, path, isValid, expected, err)
			}
		}
	})
}

func TestPathDecoderKeepsTheTicket(t *testing.T) {
	var decoder pathDecoder
	decoder.decodePath(hpack.AppendHuffmanString(nil, testSessionPath+"0/live.m3u8?next=a/b/c"), new(bytes.Buffer))
	if size := int(decoder.prefixSize); size < len(testSessionPath)-20 || size > len(testSessionPath) {
		t.Errorf("the prefix is %q, expected most of %q", decoder.prefix[:size], testSessionPath)
	}
}
