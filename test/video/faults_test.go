//go:build video

package video

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
)

const (
	maxLatencySeconds = 4
	// The longest freezes of the default mode, in seconds.
	maxPlannedFreeze = 0.3
	maxFailureFreeze = 1
)

// checkSmoothPlayback judges the next seconds of presented frames, and all since the last reset.
func checkSmoothPlayback(t *testing.T, browser *page, phase string, seconds, maxFreeze float64) {
	t.Helper()
	m := browser.waitForPlayback(t, browser.getMeasurement(t).PlayedSeconds+seconds)
	browser.resetMeasurement(t)
	t.Logf("%s: %d frames in %.1f s, longest freeze %.2f s, %d stalls, at most %.2f s behind capture",
		phase, m.FrameCount, m.PlayedSeconds, m.LongestFreezeSeconds, m.StallCount, m.LatencySeconds)
	hasFrameRate := float64(m.FrameCount) >= 0.9*cameraFPS*m.PlayedSeconds
	if m.LongestFreezeSeconds > maxFreeze || m.LatencySeconds > maxLatencySeconds || !hasFrameRate {
		t.Errorf("%s: expected no freeze over %g s, %d frames a second and at most %d s of latency",
			phase, maxFreeze, cameraFPS, maxLatencySeconds)
	}
}

// waitForSegment waits until the segment that is being captured has a keyframe, or has none.
func (c *testCluster) waitForSegment(t *testing.T, stream string, hasKeyframe bool) {
	count := len(c.readFirstHall(t, stream)[0].sets)
	waitUntil(t, "a segment is stored", func() bool {
		sets := c.readFirstHall(t, stream)[0].sets
		return len(sets) > count && sets[len(sets)-1][0].Independent != hasKeyframe
	})
	time.Sleep(300 * time.Millisecond)
}

// Each fault hits the player's relay twice: within a segment that starts with a keyframe, and within one that does
// not. A cue is posted just before each.
func testPlayerThroughRelayFaults(t *testing.T) {
	for _, kind := range []string{"native", "hls"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			checkRelayFaults(t, playerKinds[kind])
		})
	}
}

func checkRelayFaults(t *testing.T, options playerOptions) {
	const stream, phaseSeconds = "faults", 5
	const ladder = "-map 0 -map 0 -map 0 -map 1 -s:v:0 160x90 -s:v:1 240x136 "
	c := startCluster(t, 9)
	c.startPipeline(t, stream, newCamera(t, ladder+lowLatency+fmp4Output, "-"))
	browser := openPlayer(t, c, stream, options)
	// The player starts with a short buffer, and gains its margin by playing slower.
	browser.waitForPlayback(t, 2)
	browser.resetMeasurement(t)
	checkSmoothPlayback(t, browser, "no fault", 6, maxPlannedFreeze)

	var cueIDs []uint32
	for _, fault := range []struct {
		name      string
		maxFreeze float64
		apply     func(*cluster.Node)
	}{
		{"drain", maxPlannedFreeze, func(node *cluster.Node) { c.drainNode(t, node) }},
		{"kill", maxFailureFreeze, func(node *cluster.Node) { node.Kill() }},
		{"freeze", maxFailureFreeze, func(node *cluster.Node) { t.Cleanup(node.Pause()) }},
	} {
		for _, hasKeyframe := range []bool{true, false} {
			cueIDs = append(cueIDs, c.postCue(t, stream, fmt.Sprintf(`{"number":%d}`, len(cueIDs))))
			c.waitForSegment(t, stream, hasKeyframe)
			relay := browser.getObservation(t).Relay
			node := c.findRelay(t, relay)
			fault.apply(node)
			phase := fmt.Sprintf("%s of %s, keyframe %t", fault.name, node.ID, hasKeyframe)
			checkSmoothPlayback(t, browser, phase, phaseSeconds, fault.maxFreeze)
			if browser.getObservation(t).Relay == relay {
				t.Errorf("%s: the player has not moved", phase)
			}
		}
	}
	checkCues(t, browser.getObservation(t).Cues, cueIDs, c.findCueStamps(t, stream))
	c.FindNode("origin-a0").Kill()
	checkSmoothPlayback(t, browser, "lost hall", phaseSeconds, maxPlannedFreeze)
	observed := browser.getObservation(t)
	if states := observed.States[slices.Index(observed.States, "live"):]; len(states) > 1 {
		t.Errorf("the player reported the states %q, expected only live", states)
	}
}
