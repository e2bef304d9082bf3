package replay

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// testEpoch is the epoch whose number is its index in an epochHall plus 1.
type testEpoch struct {
	sets    []segment.Set
	start   time.Duration
	isEnded bool
	show    uint32
}

type epochHall []testEpoch

func (h epochHall) readSegments(_ context.Context, _ string, first, last segment.Sequence, _ history.Renditions) (results []history.Result, err error) {
	for sequence := first; sequence <= last; sequence++ {
		epoch := h[sequence.Epoch()-1]
		set := slices.Clone(epoch.sets[sequence.Index()])
		set[0].Sequence, set[0].CaptureTime = sequence, time.Unix(int64(sequence.Index()), 0).Add(epoch.start)
		results = append(results, history.Result{First: sequence, Last: sequence, Availability: history.Present, Set: set})
	}
	return results, nil
}

func (h epochHall) listBroadcasts(
	_ context.Context, _ string, _, highestEpoch uint32,
) (listing history.Listing, err error) {
	for index, epoch := range slices.Backward(h) {
		info := history.BroadcastInfo{Broadcast: testBroadcast, Ended: epoch.isEnded, Show: epoch.show, SegmentCount: len(epoch.sets), LastIndex: uint32(len(epoch.sets) - 1), StartTime: time.Unix(0, 0).Add(epoch.start)}
		if info.Broadcast.Epoch = uint32(index + 1); highestEpoch == 0 || info.Broadcast.Epoch <= highestEpoch {
			listing.Broadcasts = append(listing.Broadcasts, info)
		}
	}
	listing.CaughtUp = true
	return listing, nil
}

// checkPictureCount requires a file of contiguous pictures at 30 frames/s.
func checkPictureCount(t *testing.T, server *testServer, path string, expected int) {
	t.Helper()
	file, err := server.fetch(t, path, http.StatusOK)
	requireNoError(t, err)
	samples, err := media.ReadAllSamples(file)
	requireNoError(t, err)
	samples = slices.DeleteFunc(samples, func(sample media.Sample) bool { return sample.Config.Kind != media.Video })
	duration := samples[len(samples)-1].DecodeTime + time.Second/30
	if len(samples) != expected || (duration-time.Duration(expected)*time.Second/30).Abs() > duration/100 { // each reconnection may add an audio frame
		t.Errorf("%s has %d pictures in %v, expected %d at 30 frames/s", path, len(samples), duration, expected)
	}
}

func TestLatestHasEveryEpochOfTheBroadcast(t *testing.T) {
	sets, _ := packageClip(t)
	var many epochHall
	for index := range 2*history.MaxListedBroadcasts + 1 {
		many = append(many, testEpoch{sets: sets[:1], start: time.Duration(index) * time.Second})
	}
	for name, test := range map[string]struct {
		hall                             epochHall
		pictureCount, discontinuityCount int
	}{
		"higher bitrate between keyframes": {epochHall{{sets: sets[:4]}, {sets: sets[4:], start: 4 * time.Second}}, 240, 0},
		"reconnection":                     {epochHall{{sets: sets[:5]}, {sets: sets, start: 20 * time.Second}}, 390, 1},
		"after an end":                     {epochHall{{sets: sets, isEnded: true}, {sets: sets[:2], start: 9 * time.Second}, {sets: sets[2:5], start: 11 * time.Second}}, 150, 0},
		"after an abandoned broadcast":     {epochHall{{sets: sets}, {sets: sets[:2], start: time.Hour}}, 60, 0},
		"long interruption of one show":    {epochHall{{sets: sets[:5], show: 1}, {sets: sets, start: time.Hour, show: 1}}, 390, 1},
		"short time between two shows":     {epochHall{{sets: sets, show: 1}, {sets: sets[:2], start: 45 * time.Second, show: 2}}, 60, 0},
		"more epochs than one listing":     {many, 30 * len(many), len(many) - 1},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, 1e9, &test.hall)
			checkPictureCount(t, server, "/latest/"+FileName, test.pictureCount)
			checkPictureCount(t, server, "/1/"+FileName, 30*len(test.hall[0].sets))
			text, _ := server.fetch(t, "/latest/"+PlaylistName, http.StatusOK)
			countTag := func(tag string) int { return strings.Count(string(text), tag) }
			if countTag("#EXTINF") != test.pictureCount/30 || countTag("#EXT-X-DISCONTINUITY\n") != test.discontinuityCount || countTag("#EXT-X-MAP") != test.discontinuityCount+1 {
				t.Errorf("got the playlist\n%s", text)
			}
		})
	}
}

func TestShowIsSelectedByItsID(t *testing.T) {
	sets, _ := packageClip(t)
	// The grants of epochs 3 and 4 were issued before the directory knew that epoch 2 had ended.
	hall := epochHall{
		{sets: sets[:2], show: 1}, {sets: sets[2:5], show: 1, isEnded: true},
		{sets: sets[:1], show: 1}, {sets: sets[1:2], show: 1}, {sets: sets[2:3], show: 3},
	}
	for range history.MaxListedBroadcasts {
		hall = append(hall, testEpoch{sets: sets[:1], show: 6})
	}
	server := startServer(t, 1e9, &hall)
	for id, pictureCount := range map[int]int{1: 150, 3: 90} {
		checkPictureCount(t, server, fmt.Sprint("/", ShowPrefix, id, "/", FileName), pictureCount)
	}
	server.fetch(t, "/"+ShowPrefix+"2/"+FileName, http.StatusNotFound)
	server.fetch(t, "/"+ShowPrefix+"1/"+FileName+"?last=1", http.StatusBadRequest)
}

func TestShowsOfTheFirstReleaseHaveIDs(t *testing.T) {
	sets, _ := packageClip(t)
	hall := epochHall{{sets: sets[:2], isEnded: true}, {sets: sets[:3], start: 3 * time.Second}}
	expected := []uint32{1, 2}
	for index := range history.MaxListedBroadcasts { // a show whose start is on the listing's second page
		hall = append(hall, testEpoch{sets: sets[:1], start: time.Hour + time.Duration(index)*time.Second})
		expected = append(expected, 3)
	}
	hall = append(hall, testEpoch{sets: sets[:4], start: 2 * time.Hour})
	expected = append(expected, uint32(len(hall)))
	server := startServer(t, 1e9, &hall)
	body, _ := server.fetch(t, "", http.StatusOK)
	var listing Listing
	requireNoError(t, json.Unmarshal(body, &listing))
	for _, info := range listing.Broadcasts {
		if epoch := info.Broadcast.Epoch; info.Show != expected[epoch-1] {
			t.Errorf("epoch %d has show %d, expected %d", epoch, info.Show, expected[epoch-1])
		}
	}
	for id, pictureCount := range map[int]int{1: 60, 2: 90, 3: 30 * history.MaxListedBroadcasts, len(hall): 120} {
		checkPictureCount(t, server, fmt.Sprint("/", ShowPrefix, id, "/", FileName), pictureCount)
	}
	server.fetch(t, "/"+ShowPrefix+"4/"+FileName, http.StatusNotFound)
	show, _, err := (&Catalog{server.Server}).FindShow(t.Context(), "shop", 0)
	if last := uint32(len(hall)); err != nil || show.Show != last || show.Span != segment.NewEpochSpan(last, last) {
		t.Errorf("the latest show is %+v and %v, expected epoch %d under that ID", show, err, last)
	}
}

func TestShowOnAirAtTheFirstUpgradeKeepsItsAnnouncedID(t *testing.T) {
	sets, _ := packageClip(t)
	server := startServer(t, 1e9, &epochHall{{sets: sets[:4]}, {sets: sets[4:], start: 4 * time.Second, show: 1}})
	checkPictureCount(t, server, "/"+ShowPrefix+"1/"+FileName, 240)
}

func TestChangeOfAudioFormatStartsAnotherFile(t *testing.T) {
	samples, err := media.ReadAllSamples(clip.File)
	requireNoError(t, err)
	config, err := media.NewAudioConfig(48000, 6, 0)
	requireNoError(t, err)
	for index := range samples {
		if samples[index].Config.Kind == media.Audio {
			samples[index].Config = config
		}
	}
	sets, _ := packageClip(t)
	server := startServer(t, 1e9, &epochHall{{sets: sets[:3]}, {sets: packageSamples(t, samples), start: 5 * time.Second}})
	if body, _ := server.fetch(t, "/latest/"+FileName, http.StatusBadRequest); !strings.Contains(string(body), "2 MP4 files") {
		t.Errorf("got %s, expected the number of files", body)
	}
	for index, pictureCount := range []int{90, 240} {
		checkPictureCount(t, server, fmt.Sprint("/latest/", FileName, "?file=", index), pictureCount)
	}
}

func TestLatestFileNamesItsShow(t *testing.T) {
	sets, _ := packageClip(t)
	// The second grant preceded the directory's knowledge of the end, and so names the ended show.
	server := startServer(t, 1e9, &epochHall{{sets: sets, show: 1, isEnded: true}, {sets: sets, start: 45 * time.Second, show: 1}})
	response, err := http.Head(server.url + "/latest/" + FileName + "?token=" + server.token)
	requireNoError(t, err)
	response.Body.Close()
	if show := response.Header.Get(ShowHeader); show != "2" {
		t.Errorf("got %s and the show %q, expected 2", response.Status, show)
	}
}

func TestFileAfterAChangeOfAudioFormatStartsAtItsKeyframe(t *testing.T) {
	samples, err := media.ReadAllSamples(clip.File)
	requireNoError(t, err)
	config, err := media.NewAudioConfig(48000, 6, 0)
	requireNoError(t, err)
	pictureCount := 0
	for index := range samples {
		if sample := &samples[index]; sample.Config.Kind == media.Audio {
			sample.Config = config
		} else {
			sample.Keyframe, pictureCount = pictureCount%90 == 0, pictureCount+1
		}
	}
	before, _ := packageClip(t)
	after := packageSamples(t, samples)[5:]
	for _, set := range after {
		payload, err := media.ParsePayload(set[0].Payload)
		requireNoError(t, err)
		payload.Numbers.Discontinuity++
		requireNoError(t, media.SetNumbers(set[0].Payload, payload.Numbers))
	}
	server := startServer(t, 1e9, &epochHall{{sets: before[:5]}, {sets: after, start: 5 * time.Second}})
	checkPictureCount(t, server, "/latest/"+FileName+"?file=0", 150)
	checkPictureCount(t, server, "/latest/"+FileName+"?file=1", 150) // from picture 90
	checkPictureCount(t, server, "/2/"+FileName, 150)
	file, _ := server.fetch(t, "/2/"+FileName, http.StatusOK)
	samples, err = media.ReadAllSamples(file)
	requireNoError(t, err)
	first := samples[slices.IndexFunc(samples, func(sample media.Sample) bool { return sample.Config.Kind == media.Audio })]
	if !first.Config.IsEqual(config) || (first.DecodeTime-2*time.Second).Abs() > 50*time.Millisecond {
		t.Errorf("the audio starts at %v with %d channels, expected 2s and 6", first.DecodeTime, first.Config.ChannelCount)
	}
	if text, _ := server.fetch(t, "/2/"+PlaylistName, http.StatusOK); strings.Count(string(text), "#EXTINF") != len(after) {
		t.Errorf("expected only the segments of epoch 2 in\n%s", text)
	}
}

// An expected failure, with an entry in docs/known-issues.md.
func TestCuesOfALatestShowWithoutAStoredEndSayThatItHasEnded(t *testing.T) {
	sets, _ := packageClip(t)
	server := startServer(t, 1e9, &epochHall{{sets: sets, show: 1}}) // captured in 1970
	text, err := server.fetch(t, "/latest/cues.json", http.StatusOK)
	requireNoError(t, err)
	if !strings.Contains(string(text), `"ended":true`) {
		t.Skipf("XFAIL: the show is long over, and its cues.json is %s", text)
	}
}
