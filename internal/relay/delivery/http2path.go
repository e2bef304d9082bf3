package delivery

import (
	"bytes"
	"strings"

	"golang.org/x/net/http2/hpack"
)

const (
	maxPrefixSize        = 160
	maxEncodedPrefixSize = 126
	// maxSuffixSize exceeds the encoded size of what follows the prefix in the path of a playlist or a part.
	maxSuffixSize = 80
)

// huffmanBitCounts has the length of each byte's Huffman code.
var huffmanBitCounts = func() (counts [256]uint8) {
	for value := range counts {
		counts[value] = uint8(hpack.HuffmanEncodeLength(strings.Repeat(string([]byte{byte(value)}), 8)))
	}
	return counts
}()

// pathDecoder decodes the Huffman-coded paths of one connection. Those of a player share a long start with its ticket,
// which it decodes and checks only once.
type pathDecoder struct {
	// prefix is the start of a valid path. Its code fills whole bytes, so the code of the rest starts at a byte too.
	prefix                  [maxPrefixSize]byte
	encoded                 [maxEncodedPrefixSize]byte
	prefixSize, encodedSize uint8
}

// decodePath returns false for an invalid code or target. It may use and grow scratch.
func (d *pathDecoder) decodePath(encoded []byte, scratch *bytes.Buffer) (path string, isValid bool) {
	suffix, hasPrefix := bytes.CutPrefix(encoded, d.encoded[:d.encodedSize])
	if hasPrefix && d.prefixSize > 0 && len(suffix) <= maxSuffixSize {
		scratch.Reset()
		scratch.Write(d.prefix[:d.prefixSize])
		_, err := hpack.HuffmanDecode(scratch, suffix)
		path = scratch.String()
		return path, err == nil && hasOnlyVisibleBytes(path[d.prefixSize:])
	}
	path, err := hpack.HuffmanDecodeToString(encoded)
	if err != nil || !isValidTarget(path) {
		return path, false
	}
	d.recordPrefix(path, encoded)
	return path, true
}

// recordPrefix keeps path up to the parent of its directory, which a session's playlists and media share.
func (d *pathDecoder) recordPrefix(path string, encoded []byte) {
	directory, _, _ := strings.Cut(path, "?")
	for range 2 {
		directory = directory[:max(strings.LastIndexByte(directory, '/'), 0)]
	}
	d.prefixSize, d.encodedSize = 0, 0
	bitCount := 0
	for index := range copy(d.prefix[:], directory) {
		bitCount += int(huffmanBitCounts[directory[index]])
		if bitCount%8 == 0 && bitCount/8 <= maxEncodedPrefixSize {
			d.prefixSize, d.encodedSize = uint8(index+1), uint8(bitCount/8)
		}
	}
	copy(d.encoded[:], encoded[:d.encodedSize])
}
