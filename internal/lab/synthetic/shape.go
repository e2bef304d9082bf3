package synthetic

import (
	"fmt"
	"time"
)

// Shape divides a segment of one second into chunks.
type Shape struct {
	// ChunkDuration is the length of every chunk but the last, which may be shorter.
	ChunkDuration time.Duration
	// KeyframeShare is the share of the bytes in the first chunk; 0 spreads them by time.
	KeyframeShare float64
}

// Validate returns an error if a field is out of range.
func (s Shape) Validate() error {
	if s.ChunkDuration < time.Millisecond || s.ChunkDuration > time.Second || !(s.KeyframeShare >= 0 && s.KeyframeShare <= 1) {
		return fmt.Errorf("ChunkDuration is %v and KeyframeShare %g, expected 1ms to 1s and 0 to 1", s.ChunkDuration, s.KeyframeShare)
	}
	return nil
}

// CountChunks returns the number of chunks in a segment.
func (s Shape) CountChunks() int { return int((time.Second + s.ChunkDuration - 1) / s.ChunkDuration) }

// GetStart returns the time from a segment's start to that of the chunk at index, which may be CountChunks.
func (s Shape) GetStart(index int) time.Duration {
	return min(time.Second, time.Duration(index)*s.ChunkDuration)
}

// GetOffset returns the position of the chunk at index, which may be CountChunks, in a segment of size bytes.
func (s Shape) GetOffset(size, index int) int {
	start := s.GetStart(index)
	if s.KeyframeShare == 0 || start == 0 || start == time.Second {
		return int(int64(size) * int64(start) / int64(time.Second))
	}
	keyframeSize := int(s.KeyframeShare * float64(size))
	return keyframeSize + int(int64(size-keyframeSize)*int64(start-s.ChunkDuration)/int64(time.Second-s.ChunkDuration))
}
