package autoscale

import (
	"testing"
	"time"
)

func TestEstimateFollowsMeasuredBoots(t *testing.T) {
	for _, test := range []struct{ sample, age, expected time.Duration }{
		{sample: 8, age: 2, expected: 6},
		{sample: 8, age: 9, expected: 4},
		{sample: 150, age: 30, expected: 120},
		{sample: 150, age: 160, expected: 20},
		{sample: 42, age: 45, expected: 25}, // the fastest of an order says nothing about the others
	} {
		model := bootModel{samples: []time.Duration{test.sample * time.Second}}
		if actual := model.estimateRemaining(test.age*time.Second, 0.5); actual != test.expected*time.Second {
			t.Errorf("after a boot of %d s, one of age %d s has %v left, expected %d s", test.sample, test.age, actual, test.expected)
		}
	}
}
