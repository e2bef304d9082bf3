package verify

import "time"

// histogram counts non-negative integers with three significant decimal digits,
// rounded up. A quantile is therefore never understated, and never pushed past a
// limit that has three significant digits. It has no maximum value.
type histogram struct {
	Counts []int64
	Max    int64
}

const (
	exactBucketCount  = 1000
	decadeBucketCount = 900
)

func findBucket(value int64) int {
	decade := 0
	for value > exactBucketCount {
		value = (value + 9) / 10
		decade++
	}
	return decade*decadeBucketCount + int(value)
}

func getUpperBound(bucket int) int64 {
	scale := int64(1)
	for bucket > exactBucketCount {
		bucket -= decadeBucketCount
		scale *= 10
	}
	return int64(bucket) * scale
}

// countUnits converts a duration to whole units, rounded up; a negative one is 0.
func countUnits(duration, unit time.Duration) int64 {
	return int64((max(0, duration) + unit - 1) / unit)
}

func (h *histogram) addValue(value int64) {
	*growToIndex(&h.Counts, findBucket(value))++
	h.Max = max(h.Max, value)
}

func (h *histogram) addMilliseconds(duration time.Duration) {
	h.addValue(countUnits(duration, time.Millisecond))
}

func (h *histogram) merge(other histogram) {
	addCounts(&h.Counts, other.Counts)
	h.Max = max(h.Max, other.Max)
}

// getPercentile returns the nearest-rank percentile, or 0 without samples.
func (h *histogram) getPercentile(percent int64) int64 {
	rank := (sumCounts(h.Counts)*percent + 99) / 100
	for bucket, count := range h.Counts {
		if rank -= count; rank <= 0 {
			return min(getUpperBound(bucket), h.Max)
		}
	}
	return 0
}

// growToIndex extends the slice with zero values to include index and returns that element.
func growToIndex[T any](slice *[]T, index int) *T {
	if index >= len(*slice) {
		*slice = append(*slice, make([]T, index+1-len(*slice))...)
	}
	return &(*slice)[index]
}

func addCounts(total *[]int64, counts []int64) {
	for index, count := range counts {
		*growToIndex(total, index) += count
	}
}

// getCount returns counts[index], or 0 beyond the end.
func getCount(counts []int64, index int) int64 {
	if index >= len(counts) {
		return 0
	}
	return counts[index]
}

func sumCounts(counts []int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}
