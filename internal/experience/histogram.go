// Package experience turns viewers' reports into percentiles. A relay's Collector counts them in histograms, and a
// directory replica's Table merges the relays' summaries. Reports are untrusted, so nothing but displays depends on
// them. The package reads no clock. See docs/guides/experience.md.
package experience

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/vokalo-live/vokalo/client/admin"
)

// measure is a kind of sample. The values are part of a summary's encoding.
type measure uint8

const (
	firstFrameSeconds measure = iota
	stallShare
	stallsPerMinute
	bitrateKbps
	delaySeconds
	measureCount
)

// Bucket 0 of a measure counts zeros. The others rise from minValue by a factor of 2 in every bucketsPerOctave.
const (
	minValue         = 1.0 / 1024
	bucketsPerOctave = 16
	bucketCount      = 512
)

// sparseHistogram counts samples by measure * bucketCount + bucket.
type sparseHistogram struct {
	reportCount uint64
	counts      map[uint16]uint64
}

func newSparseHistogram() *sparseHistogram { return &sparseHistogram{counts: map[uint16]uint64{}} }

func (h *sparseHistogram) addSample(kind measure, value float64) {
	bucket := 0
	if value > 0 {
		bucket = int(min(1+math.Round(bucketsPerOctave*math.Log2(max(value/minValue, 1))), bucketCount-1))
	}
	h.counts[uint16(int(kind)*bucketCount+bucket)]++
}

func (h *sparseHistogram) addHistogram(other *sparseHistogram) {
	h.reportCount += other.reportCount
	for key, count := range other.counts {
		h.counts[key] += count
	}
}

// appendCounts appends a pair of varints for each key: its distance from the previous one, and its count.
func (h *sparseHistogram) appendCounts(buffer []byte) []byte {
	previous := uint16(0)
	for _, key := range slices.Sorted(maps.Keys(h.counts)) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(key-previous)), h.counts[key])
		previous = key
	}
	return buffer
}

// histogram is the sum of many.
type histogram struct {
	reportCount int
	counts      [measureCount][bucketCount]int
}

// maxCount is far above a relay's reports in one window, and keeps sums from overflowing.
const maxCount = 1 << 24

// addEntry ignores the counts from a malformed one on, and the measures of a later release.
func (h *histogram) addEntry(e entry) {
	h.reportCount += e.reportCount
	for key, rest := uint64(0), e.counts; len(rest) > 0; {
		var distance, count uint64
		distance, rest = cutUvarint(rest)
		count, rest = cutUvarint(rest)
		if key += distance; key >= uint64(measureCount)*bucketCount {
			return
		}
		h.counts[key/bucketCount][key%bucketCount] += int(min(count, maxCount))
	}
}

// cutUvarint returns 0 and nil for a malformed number.
func cutUvarint(data []byte) (value uint64, rest []byte) {
	value, size := binary.Uvarint(data)
	if size <= 0 {
		return 0, nil
	}
	return value, data[size:]
}

func (h *histogram) describe(name string) admin.Experience {
	return admin.Experience{
		Name: name, ReportCount: h.reportCount,
		FirstFrameSeconds: h.describeMeasure(firstFrameSeconds, 1), StallShare: h.describeMeasure(stallShare, 1),
		StallsPerMinute: h.describeMeasure(stallsPerMinute, 1), Bitrate: h.describeMeasure(bitrateKbps, 1000),
		DelaySeconds: h.describeMeasure(delaySeconds, 1),
	}
}

// describeMeasure returns the nearest-rank percentiles times factor, or nil without a sample.
func (h *histogram) describeMeasure(kind measure, factor float64) *admin.Distribution {
	sampleCount := 0
	for _, count := range h.counts[kind] {
		sampleCount += count
	}
	if sampleCount == 0 {
		return nil
	}
	findPercentile := func(percent int) float64 {
		bucket := 0
		for rank := (sampleCount*percent + 99) / 100; rank > h.counts[kind][bucket]; bucket++ {
			rank -= h.counts[kind][bucket]
		}
		if bucket == 0 {
			return 0
		}
		value := factor * minValue * math.Exp2(float64(bucket-1)/bucketsPerOctave)
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
		return rounded
	}
	return &admin.Distribution{
		SampleCount: sampleCount, P5: findPercentile(5), Median: findPercentile(50), P95: findPercentile(95),
	}
}
