package protocol

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"sync"
)

// MaxBodyBytes limits a body, before and after decompression.
const MaxBodyBytes = 32 << 20

// maxRequestValueCount is about what a real report of MaxBodyBytes has. Two bytes of an array can decode to a hundred.
const maxRequestValueCount = 2_000_000

// compressionThreshold is above a routine heartbeat and its reply, which are not worth the CPU time.
const compressionThreshold = 4 << 10

var (
	gzipMagic   = []byte{0x1f, 0x8b} // never the start of JSON
	gzipWriters = sync.Pool{New: func() any {
		writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
		return writer
	}}
)

// EncodeBody returns value as JSON, in gzip format if it is large.
func EncodeBody(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil || len(data) < compressionThreshold {
		return data, err
	}
	var compressed bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&compressed)
	if _, err := writer.Write(data); err != nil {
		return nil, err
	}
	err = writer.Close()
	return compressed.Bytes(), err
}

// DecodeBody reads the output of EncodeBody into value.
func DecodeBody(source io.Reader, value any) error {
	data, err := ReadBody(source)
	if err != nil {
		return err
	}
	if data, err = decompress(data); err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// ParseRequest is DecodeBody for a node's request, given the result of ReadBody.
func ParseRequest(data []byte, value any) error {
	data, err := decompress(data)
	if err != nil {
		return err
	}
	if bytes.Count(data, []byte(",")) >= maxRequestValueCount {
		return fmt.Errorf("body has over %d values", maxRequestValueCount)
	}
	return json.Unmarshal(data, value)
}

func decompress(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(data, gzipMagic) {
		return data, nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return ReadBody(reader)
}

// ReadBody reads up to MaxBodyBytes.
func ReadBody(source io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(source, MaxBodyBytes+1))
	if len(data) > MaxBodyBytes {
		return nil, fmt.Errorf("body exceeds %d bytes", MaxBodyBytes)
	}
	return data, err
}
