package link

import "testing"

func TestRecycleReleasesTheBufferOfABurst(t *testing.T) {
	for _, test := range []struct {
		name                             string
		size, capacity, expectedCapacity int
	}{
		{"small buffer", 10, maxRetainedSize, maxRetainedSize},
		{"during a burst", 6 << 20, 8 << 20, 8 << 20},
		{"after a burst", 10, 8 << 20, 0},
	} {
		written := batch{copied: make([]byte, test.size, test.capacity), references: []reference{{payload: []byte{1}}}, urgency: urgencyImmediate}
		next := written.recycle()
		if cap(next.copied) != test.expectedCapacity {
			t.Errorf("%s: capacity is %d, expected %d", test.name, cap(next.copied), test.expectedCapacity)
		}
		if len(next.copied) != 0 || len(next.references) != 0 || next.urgency != urgencyDeferred {
			t.Errorf("%s: the recycled batch is not empty", test.name)
		}
	}
}
