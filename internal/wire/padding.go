package wire

const (
	// IngestPaddingFactor times a broadcast's declared bitrates is the most padding that its gateway takes.
	IngestPaddingFactor = 4
	// maxPaddingBodySize is within the limit of a record that is not a chunk.
	maxPaddingBodySize = 16 << 10
)

// AppendIngestPadding appends padding records whose bodies have size bytes in all.
func AppendIngestPadding(buffer []byte, size int) []byte {
	for ; size > 0; size -= maxPaddingBodySize {
		bodySize := min(size, maxPaddingBodySize)
		buffer = AppendFrameHeader(buffer, TypeIngestPadding, bodySize)
		buffer = append(buffer, make([]byte, bodySize)...)
	}
	return buffer
}
