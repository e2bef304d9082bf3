package delivery

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync"
)

// minCompressedSize exempts bodies for which gzip would save no packet.
const minCompressedSize = 700

// gzipHeader names deflate, and has no time, no options and no operating system (RFC 1952).
const gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return compressor
}}

// selectEncoding returns r, or its compressed form.
func (r *Response) selectEncoding(acceptsGzip bool) *Response {
	if !acceptsGzip || !r.IsCompressible || len(r.Body)-r.IncompressibleSize <= minCompressedSize {
		return r
	}
	r.gzipOnce.Do(func() {
		header := append(slices.Clip(r.Header), Field{"Content-Encoding", "gzip"}, Field{"Vary", "Accept-Encoding"})
		body := encodeGzip(r.Body, r.IncompressibleSize)
		r.compressed = &Response{Status: r.Status, Header: header, Body: body, IsLast: r.IsLast}
	})
	return r.compressed
}

// encodeGzip puts the last storedSize bytes of data into stored blocks, which package gzip cannot do.
func encodeGzip(data []byte, storedSize int) []byte {
	text, stored := data[:len(data)-storedSize], data[len(data)-storedSize:]
	buffer := bytes.NewBuffer(append(make([]byte, 0, len(text)/2+storedSize), gzipHeader...))
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(buffer)
	compressor.Write(text) // a buffer does not fail
	if storedSize == 0 {
		compressor.Close()
	} else {
		compressor.Flush() // ends on a byte boundary
	}
	encoded := buffer.Bytes()
	for len(stored) > 0 {
		size := min(len(stored), math.MaxUint16)
		finalFlag := byte(0)
		if size == len(stored) {
			finalFlag = 1
		}
		encoded = binary.LittleEndian.AppendUint16(append(encoded, finalFlag), uint16(size))
		encoded = binary.LittleEndian.AppendUint16(encoded, ^uint16(size))
		encoded, stored = append(encoded, stored[:size]...), stored[size:]
	}
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(data))
	return binary.LittleEndian.AppendUint32(encoded, uint32(len(data)))
}
