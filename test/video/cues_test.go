//go:build video

package video

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/camera"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const maxCueErrorMillis = 100

func (c *testCluster) postCue(t *testing.T, stream, data string) uint32 {
	t.Helper()
	receipt, err := c.Admin.PostCue(t.Context(), stream, []byte(data))
	requireNoError(t, err)
	return receipt.ID
}

// findCueStamps decodes the first epoch of newCamera's stream, and returns the stamp of each cue's picture by its ID.
func (c *testCluster) findCueStamps(t *testing.T, stream string) map[uint32]int64 {
	t.Helper()
	var file []byte
	var startTime time.Duration
	for index, set := range c.readFirstHall(t, stream)[0].sets {
		payload, err := media.ParsePayload(set[len(set)-1].Payload)
		requireNoError(t, err)
		if index == 0 {
			file, startTime = bytes.Clone(payload.Init), payload.StartTime
		}
		file = append(file, payload.Fragments...)
	}
	path := filepath.Join(harness.CreateDirectory(t), "stored.mp4")
	requireNoError(t, os.WriteFile(path, file, 0o600))
	// Each picture becomes its first two rows.
	const arguments = " -an -fps_mode passthrough -vf crop=iw:2:0:2 -pix_fmt gray -f rawvideo"
	rows := runFFmpeg(t, newFFmpeg("-i "+path+arguments, "-"))
	stamps := map[uint32]int64{}
	for _, timed := range media.ListCues(file) {
		if _, isRepeat := stamps[timed.ID]; !isRepeat {
			frameIndex := int(math.Round((timed.Time - startTime).Seconds() * cameraFPS))
			stamps[timed.ID] = readStamp(rows[2*camera.Width*frameIndex:])
		}
	}
	return stamps
}

// readStamp returns the stamp in a row of luma samples from the top quarter of a camera's picture.
func readStamp(row []byte) (stamp int64) {
	for bit := range camera.StampBitCount {
		stamp |= int64(row[(2*bit+1)*camera.Width/(2*camera.StampBitCount)]>>7) << bit
	}
	return stamp
}

// checkCues requires that exactly the expected cues have fired, in order. Those in stamps must have met their picture.
func checkCues(t *testing.T, fired []firedCue, expectedIDs []uint32, stamps map[uint32]int64) {
	t.Helper()
	var ids []uint32
	var errorsMillis []int64
	for _, cue := range fired {
		ids = append(ids, cue.ID)
		if stamp, isTimed := stamps[cue.ID]; isTimed {
			const shift = 64 - camera.StampBitCount // stamps wrap
			errorsMillis = append(errorsMillis, (cue.Stamp-stamp)<<shift>>shift)
		}
	}
	t.Logf("the cues fired at pictures %v ms after their own", errorsMillis)
	isLate := func(errorMillis int64) bool { return max(errorMillis, -errorMillis) > maxCueErrorMillis }
	if !slices.Equal(ids, expectedIDs) || slices.ContainsFunc(errorsMillis, isLate) {
		t.Errorf("the cues %v fired, expected %v, each within %d ms of its picture", ids, expectedIDs, maxCueErrorMillis)
	}
}

// waitForCue waits until the player's current cue is id.
func (p *page) waitForCue(t *testing.T, id uint32) {
	t.Helper()
	p.waitForCondition(t, fmt.Sprint("player.cue?.id === ", id))
}

// postCues posts count cues, 1.3 s apart, so that they fall on different parts of their segments.
func (c *testCluster) postCues(t *testing.T, stream string, count int) (ids []uint32) {
	for index := range count {
		ids = append(ids, c.postCue(t, stream, fmt.Sprintf(`{"number":%d}`, index)))
		time.Sleep(1300 * time.Millisecond)
	}
	return ids
}

func testCuesFireAtTheirPictures(t *testing.T) {
	const stream = "cues"
	c := startCluster(t, 1)
	encoder := c.startPipeline(t, stream, newCamera(t, lowLatency+fmp4Output, "-"))
	c.waitForJoin(t, stream)
	browsers := map[string]*page{}
	for kind, options := range playerKinds {
		browsers[kind] = openPlayer(t, c, stream, options)
	}
	for _, browser := range browsers {
		browser.waitForPlayback(t, 1)
	}
	ids := c.postCues(t, stream, 4)
	lastID := ids[len(ids)-1]
	for _, browser := range browsers {
		browser.waitForCue(t, lastID)
	}
	browsers["hls"].waitForPlayback(t, browsers["hls"].getMeasurement(t).PlayedSeconds+3) // past some repeats
	stamps := c.findCueStamps(t, stream)
	for kind, browser := range browsers {
		t.Run(kind, func(t *testing.T) { checkCues(t, browser.getObservation(t).Cues, ids, stamps) })
	}

	t.Run("newcomers", func(t *testing.T) {
		for _, kind := range []string{"native", "hls"} {
			browser := browsers[kind]
			evaluateScript[bool](t, browser, fmt.Sprintf("observed.cues = [], player.setStream(%q), true", stream))
			browser.waitForCue(t, lastID)
			checkCues(t, browser.getObservation(t).Cues, []uint32{lastID}, nil)
		}
	})

	encoder.kill()
	t.Run("replay", func(t *testing.T) {
		browser := openPlayer(t, c, stream, playerOptions{Replay: "latest", Token: c.signReplayToken(t, stream)})
		browser.waitForCue(t, lastID)
		checkCues(t, browser.getObservation(t).Cues, ids, stamps)
		// After a seek, only the cue of the new position fires.
		evaluateScript[float64](t, browser, "observed.cues = [], "+videoElement+".currentTime -= 0.5")
		browser.waitForCue(t, lastID)
		browser.waitForState(t, "ended")
		checkCues(t, browser.getObservation(t).Cues, ids[len(ids)-2:], map[uint32]int64{lastID: stamps[lastID]})
	})
}

func TestWatchPageShowsACueAsText(t *testing.T) {
	t.Parallel()
	const stream, title = "cards", `<img src=x onerror=alert(1)>`
	c := startCluster(t, 1)
	startProcess(t, c.newPublishCommand(t, stream, "--clip"))
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/"+stream, "")
	p.waitForPlayback(t, 1)
	c.postCue(t, stream, fmt.Sprintf(`{"type":"product","title":%q,"price":"$12.00"}`, title))
	const showsText = `card.checkVisibility() && card.textContent === %q && !card.querySelector("img")`
	p.waitForCondition(t, fmt.Sprintf(showsText, title+"$12.00"))
	p.saveScreenshot(t, "phone-card")
	c.postCue(t, stream, `{"type":"product"}`)
	p.waitForCondition(t, "card.hidden")
}
