package delivery

import (
	"bytes"
	"slices"
)

// maxTemplateSize exceeds the number of fields that a browser sends.
const maxTemplateSize = 31

// requestTemplate is a connection's latest request, if its header block had only references to HPACK's tables besides
// a literal :path. A browser's player sends such blocks that differ in the path alone. They change no table, so the
// same references mean the same fields, which need not be looked up and checked again. That saves a tenth of a
// Low-Latency HLS viewer's CPU time.
type requestTemplate struct {
	key     templateKey // the zero value matches nothing
	request Request
	paths   pathDecoder
}

// templateKey is a block without the length and the value of its path.
type templateKey struct {
	size  uint8
	bytes [maxTemplateSize]byte
}

// splitBlock returns the zero key if block is not of a template's form. The bit patterns are those of RFC 7541, section
// 6.
func splitBlock(block []byte) (key templateKey, encodedPath []byte, isHuffman bool) {
	const indexedBit, neverIndexedBit, huffmanBit, prefixMask = 0x80, 0x10, 0x80, 0x7f
	const rootPathIndex, indexPathIndex = 4, 5 // the static table's entries with the name :path
	for len(block) > 0 {
		if key.size == maxTemplateSize {
			return templateKey{}, nil, false
		}
		first := block[0]
		key.bytes[key.size] = first
		key.size++
		block = block[1:]
		if first&indexedBit != 0 && first&prefixMask != prefixMask {
			continue
		}
		nameIndex := first &^ neverIndexedBit
		if (nameIndex != rootPathIndex && nameIndex != indexPathIndex) || encodedPath != nil || len(block) < 2 {
			return templateKey{}, nil, false
		}
		isHuffman = block[0]&huffmanBit != 0
		start, length := 1, int(block[0]&prefixMask)
		if length == prefixMask {
			start, length = 2, length+int(block[1])
		}
		hasLongLength := start == 2 && block[1] > prefixMask
		if hasLongLength || start+length > len(block) {
			return templateKey{}, nil, false
		}
		encodedPath, block = block[start:start+length], block[start+length:]
	}
	if encodedPath == nil {
		return templateKey{}, nil, false
	}
	return key, encodedPath, isHuffman
}

// matchBlock returns the request of block if that is the template's with another valid path.
func (t *requestTemplate) matchBlock(block []byte, scratch *bytes.Buffer) (request Request, isMatch bool) {
	key, encodedPath, isHuffman := splitBlock(block)
	if key.size == 0 || key != t.key {
		return request, false
	}
	request = t.request
	if isHuffman {
		request.Target, isMatch = t.paths.decodePath(encodedPath, scratch)
		return request, isMatch
	}
	request.Target = string(encodedPath)
	return request, isValidTarget(request.Target)
}

// recordBlock must follow every block that the decoder has seen. head is what it has made of it.
func (t *requestTemplate) recordBlock(block []byte, head *headParser) {
	const maxPathSize = 512 // after decoding, of the 254 bytes that splitBlock accepts
	*t = requestTemplate{}
	key, _, _ := splitBlock(block)
	if key.size > 0 && head.isValidRequest() && !head.hasLength && head.size <= maxHeadSize-maxPathSize {
		t.key = key
		t.request = head.Request
		t.request.Target = ""
		t.request.Fields = slices.Clone(head.Fields)
	}
}
