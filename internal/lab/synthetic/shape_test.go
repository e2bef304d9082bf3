package synthetic

import (
	"slices"
	"testing"
	"time"
)

func TestChunksCoverTheSegment(t *testing.T) {
	for shape, expected := range map[Shape][]int{
		{250 * time.Millisecond, 0}:   {0, 250, 500, 750, 1000},
		{200 * time.Millisecond, 0.6}: {0, 600, 700, 800, 900, 1000},
		{300 * time.Millisecond, 0.3}: {0, 300, 600, 900, 1000},
		{time.Second, 0.3}:            {0, 1000},
	} {
		var offsets []int
		for index := range shape.CountChunks() + 1 {
			offsets = append(offsets, shape.GetOffset(1000, index))
		}
		if !slices.Equal(offsets, expected) {
			t.Errorf("%+v has offsets %v, expected %v", shape, offsets, expected)
		}
	}
}
