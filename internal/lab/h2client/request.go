package h2client

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

const (
	// pathFieldIndex is the position of :path among a request's fields.
	pathFieldIndex = 3
	// huffmanFlag and maxShortLength share the first byte of an HPACK string.
	huffmanFlag    = 0x80
	maxShortLength = 0x7f
)

// requestEncoder encodes the header blocks of one connection. Once every field but the path is in the dynamic table,
// those fields encode to the same bytes each time, which it then copies instead of searching the table.
type requestEncoder struct {
	authority string
	encoder   *hpack.Encoder
	encoded   bytes.Buffer
	// beforePath ends with the byte that names :path. Both are nil until the table is stable.
	beforePath, afterPath []byte
}

func newRequestEncoder(authority string) *requestEncoder {
	e := &requestEncoder{authority: authority}
	e.encoder = hpack.NewEncoder(&e.encoded)
	return e
}

func (e *requestEncoder) setTableSize(size uint32) {
	e.encoder.SetMaxDynamicTableSize(size)
	e.beforePath, e.afterPath = nil, nil
}

// encodeRequest returns the header block of a GET of target, which is valid until the next call.
func (e *requestEncoder) encodeRequest(target string) []byte {
	e.encoded.Reset()
	if e.beforePath != nil {
		block := appendString(append(e.encoded.AvailableBuffer(), e.beforePath...), target)
		return append(block, e.afterPath...)
	}
	e.encoder.WriteField(hpack.HeaderField{Name: ":method", Value: "GET"})
	e.encoder.WriteField(hpack.HeaderField{Name: ":authority", Value: e.authority})
	e.encoder.WriteField(hpack.HeaderField{Name: ":scheme", Value: "https"})
	pathStart := e.encoded.Len()
	// Chromium keeps the path out of the dynamic table.
	e.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: target, Sensitive: true})
	pathEnd := e.encoded.Len()
	for _, field := range BrowserHeaders {
		e.encoder.WriteField(field)
	}
	block := e.encoded.Bytes()
	// A field of one byte is an index, and so has not changed the table.
	if pathStart == pathFieldIndex && len(block)-pathEnd == len(BrowserHeaders) {
		kept := bytes.Clone(block)
		e.beforePath, e.afterPath = kept[:pathStart+1], kept[pathEnd:]
	}
	return block
}

// appendString appends the string literal of RFC 7541, section 5.2, in its shorter form.
func appendString(output []byte, text string) []byte {
	length, flag := uint64(len(text)), byte(0)
	if encodedLength := hpack.HuffmanEncodeLength(text); encodedLength < length {
		length, flag = encodedLength, huffmanFlag
	}
	output = append(output, flag|byte(min(length, maxShortLength)))
	if length >= maxShortLength {
		output = binary.AppendUvarint(output, length-maxShortLength)
	}
	if flag == 0 {
		return append(output, text...)
	}
	return hpack.AppendHuffmanString(output, text)
}
