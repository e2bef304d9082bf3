package main

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

const (
	maxPartCount = 13 // VW2.
	// inputLeadMillis is how long before its start an input can have been captured: a file's first segment is sent at once.
	inputLeadMillis = 3000
)

func isVideoStream(stream string) bool { return strings.HasPrefix(stream, videoStreamPrefix+"-") }

// addStoredCaptures takes the first stored copy of each segment of real video for its capture, which no client records.
func (c *checker) addStoredCaptures(stored []Event) {
	for _, event := range stored {
		key := segmentKey{event.Stream, event.Sequence}
		if _, exists := c.captures[key]; !exists && isVideoStream(event.Stream) {
			event.Time, event.Bitrates = event.CaptureTime+1000, []int{1}
			c.captures[key], c.ackTimes[key] = event, math.MaxInt64
			c.streamCaptures[event.Stream] = append(c.streamCaptures[event.Stream], event)
		}
	}
	for _, captures := range c.streamCaptures {
		slices.SortFunc(captures, func(a, b Event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
}

// checkInputs requires each hall to store every frame of an input whose publisher exited with 0, or got 204.
func (c *checker) checkInputs(inputs, reads, stored []Event) {
	for _, input := range inputs {
		for _, read := range reads {
			if input.Reason != "" || read.Time < input.Time {
				continue
			}
			epochs, frameCount := map[uint64]bool{}, 0
			for _, event := range stored { // An export lists an epoch's segments in order.
				if event.Stream != input.Stream || event.Client != read.Client {
					continue
				}
				epoch := event.Sequence >> 32
				if _, isKnown := epochs[epoch]; !isKnown {
					epochs[epoch] = event.CaptureTime > input.CaptureTime-inputLeadMillis && event.CaptureTime < input.Time-inputLeadMillis
				}
				if epochs[epoch] {
					frameCount += event.FrameCount
				}
			}
			if c.totals["input_check"]++; frameCount < input.FrameCount {
				c.addViolation("1 confirmed input not in hall", input, "%s has %d of %d frames", read.Client, frameCount, input.FrameCount)
			}
		}
	}
}

// checkHLSNumbers requires all players to get a segment of real video under the same numbers.
func (c *checker) checkHLSNumbers(segments []Event) {
	firstEvents := map[segmentKey]Event{}
	for _, event := range segments {
		key := segmentKey{event.Stream, event.Sequence}
		first, exists := firstEvents[key]
		if !exists {
			firstEvents[key] = event
		} else if isVideoStream(event.Stream) && (first.Index != event.Index || first.DiscontinuityNumber != event.DiscontinuityNumber) {
			c.addViolation("HL2 numbers differ", event, "media %d and discontinuity %d, but %d and %d for %s",
				event.Index, event.DiscontinuityNumber, first.Index, first.DiscontinuityNumber, first.Client)
		}
	}
}
