package directory

import (
	"testing"
	"time"
)

func TestEvenSplitOfClocksIsATie(t *testing.T) {
	for _, test := range []struct {
		offsets []float64
		median  time.Duration
		isTie   bool
	}{
		{[]float64{0}, 0, false},
		{[]float64{1, 0}, 0, false},
		{[]float64{40, 0}, 0, true},
		{[]float64{40, 0, 40}, 40 * time.Second, false},
	} {
		if median, isTie := findMedianOffset(test.offsets); median != test.median || isTie != test.isTie {
			t.Errorf("offsets %v give %v and isTie %t, expected %v and %t", test.offsets, median, isTie, test.median, test.isTie)
		}
	}
}
