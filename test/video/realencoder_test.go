//go:build video

package video

import (
	_ "embed"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// GStreamer has two RTMP clients: its own, and librtmp. Both send the file's frames unchanged.
func TestGStreamer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, sink := range []string{"rtmp2sink", "rtmpsink"} {
		t.Run(sink, func(t *testing.T) {
			t.Parallel()
			path := encodeFile(t, "input.mp4", standardInput+"-use_editlist 0")
			pipeline := fmt.Sprintf("-q filesrc location=%s ! qtdemux name=input flvmux name=output streamable=true ! %s location=%s "+
				"input.video_0 ! queue ! h264parse ! output. input.audio_0 ! queue ! aacparse ! output.", path, sink, c.formatRTMPURL(t, sink))
			requireNoError(t, startProcess(t, exec.Command("gst-launch-1.0", strings.Fields(pipeline)...)).waitForExit(t))
			checkStored(t, inputCase{renditions: []string{"180p"}}, c.readEndedStream(t, sink), []string{path})
		})
	}
}

// In each second of the marked source, the picture is a flat grey and the audio a tone, both of which identify that second.
const (
	markedSeconds               = 12
	markedBaseLuma, lumaStep    = 32, 16
	markedBaseTone, toneStep    = 400, 100 // Hz
	markedFPS, markedSampleRate = 30, 48_000
)

// formatMarkedInput returns the arguments that encode the marked source, except for its audio codec.
func formatMarkedInput() string {
	// geq is slow, so it draws a small picture.
	const picture = "-f lavfi -i color=size=32x18:rate=%d,format=yuv420p,geq=lum=%d+%d*floor(T):cb=128:cr=128," +
		"scale=320:180:flags=neighbor "
	const tone = "-f lavfi -i aevalsrc=0.5*sin(2*PI*t*(%d+%d*floor(t))):s=%d "
	return fmt.Sprintf(picture+tone+"-t %d ", markedFPS, markedBaseLuma, lumaStep,
		markedBaseTone, toneStep, markedSampleRate, markedSeconds+1) + encodeVideo + lowLatency
}

//go:embed obs.lua
var obsScript string

// OBS plays a source with its default encoder settings, and records what it streams.
func TestOBS(t *testing.T) {
	t.Parallel()
	const stream = "obs"
	c := startCluster(t, 1)
	source := encodeFile(t, "source.mkv", formatMarkedInput()+"-c:a pcm_s16le")
	home := harness.CreateDirectory(t)
	key := strings.TrimPrefix(c.formatRTMPURL(t, stream), "rtmp://"+c.rtmpAddress+"/live/")
	writeOBSConfig(t, home, source, "rtmp://"+c.rtmpAddress+"/live", key)
	obs := startOBS(t, home)
	waitUntil(t, "OBS is recording", func() bool { return strings.Contains(obs.getOutput(), "==== Recording Start") })
	waitUntil(t, "OBS is streaming", func() bool { return len(c.readFirstHall(t, stream)) > 0 })
	waitUntil(t, "OBS has completed its recording", func() bool { return strings.Contains(obs.getOutput(), "==== Recording Stop") })
	obs.kill()
	epochs := c.readEndedStream(t, stream)
	if len(epochs) != 1 {
		t.Fatalf("got %d epochs, expected 1", len(epochs))
	}

	// Both outputs take one encoder's frames, and the recording starts before the stream.
	recordingPath := filepath.Join(home, "recording.mkv")
	recordedPictures, recordedAudio := decodeFrames(t, recordingPath, 0)
	pictures, audio := decodeStored(t, epochs, 0)
	checkCommonFrames(t, "video", pictures, recordedPictures, true)
	checkCommonFrames(t, "audio", audio, recordedAudio, false)
	checkMarks(t, epochs[0], recordingPath)
}

func writeOBSConfig(t *testing.T, home, sourcePath, server, key string) {
	for name, content := range map[string]string{
		"global.ini": "[General]\nFirstRun=true\nLastVersion=2147483647\nConfirmOnExit=false\n[BasicWindow]\nPreviewEnabled=false\nSysTrayEnabled=false\n" +
			"[Basic]\nProfile=test\nProfileDir=test\nSceneCollection=test\nSceneCollectionFile=test\n",
		"basic/profiles/test/basic.ini": fmt.Sprintf("[General]\nName=test\n[Video]\nBaseCX=320\nBaseCY=180\nOutputCX=320\nOutputCY=180\nFPSCommon=%d\n"+
			"[Output]\nFilenameFormatting=recording\n[SimpleOutput]\nFilePath=%s\nRecFormat=mkv\nRecQuality=Stream\nStreamEncoder=x264\n", markedFPS, home),
		"basic/profiles/test/service.json": fmt.Sprintf(`{"type": "rtmp_custom", "settings": {"server": %q, "key": %q}}`, server, key),
		"basic/scenes/test.json": fmt.Sprintf(`{"name": "test", "current_scene": "scene", "current_program_scene": "scene",
			"modules": {"scripts-tool": [{"path": %q}]}, "sources": [
			{"id": "ffmpeg_source", "name": "file", "mixers": 1, "settings": {"local_file": %q}},
			{"id": "scene", "name": "scene", "settings": {"items": [{"name": "file", "visible": false, "scale": {"x": 1, "y": 1}}]}}]}`,
			filepath.Join(home, "obs-studio", "obs.lua"), sourcePath),
		"obs.lua": obsScript,
	} {
		path := filepath.Join(home, "obs-studio", name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

// startOBS runs OBS on a display of its own, with software rendering and a proxy that refuses its update checks.
func startOBS(t *testing.T, home string) *process {
	server := startProcess(t, exec.Command("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-screen", "0", "1024x768x24"))
	t.Cleanup(func() { // unlike a kill, this removes the display's socket
		server.command.Process.Signal(os.Interrupt)
		server.waitForExit(t)
	})
	var display string
	waitUntil(t, "Xvfb prints its display number", func() bool {
		for line := range strings.Lines(server.getOutput()) {
			if number, err := strconv.Atoi(strings.TrimSpace(line)); err == nil && strings.HasSuffix(line, "\n") {
				display = fmt.Sprint(":", number)
			}
		}
		return display != ""
	})
	proxy := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(proxy.Close)
	command := exec.Command("obs", "--multi", "--disable-updater", "--disable-missing-files-check", "--startrecording")
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "DISPLAY=" + display, "HOME=" + home, "XDG_CONFIG_HOME=" + home, "XDG_RUNTIME_DIR=" + home,
		"LIBGL_ALWAYS_SOFTWARE=1", "LP_NUM_THREADS=2", "QT_QPA_PLATFORM=xcb", "all_proxy=" + proxy.URL,
	}
	return startProcess(t, command)
}

// checkCommonFrames requires that actual and recorded are equal, apart from under a fifth of actual at their ends.
func checkCommonFrames(t *testing.T, description string, actual, recorded []frame, checkTimes bool) {
	t.Helper()
	hasSameHash := func(a, b frame) bool { return a.hash == b.hash }
	for shift := -len(recorded); shift <= len(actual)/5; shift++ {
		a, b := actual[max(shift, 0):], recorded[min(max(-shift, 0), len(recorded)):]
		const reorderedCount = 4 // an output that stops between B-frames lacks some of its last pictures
		count := min(len(a), len(b)) - reorderedCount
		if count >= len(actual)*4/5 && slices.EqualFunc(a[:count], b[:count], hasSameHash) {
			checkFrames(t, description, a[:count], b[:count], checkTimes)
			t.Logf("%s: %d of %d frames are in the recording, and equal", description, count, len(actual))
			return
		}
	}
	t.Fatalf("%s: the %d stored frames match no span of the %d recorded ones", description, len(actual), len(recorded))
}

// checkMarks requires that the decoded picture and audio of epoch show the source's seconds at the same pace and in the
// same sync as the recording. The source itself is no reference, since OBS delays either track when it is short of CPU.
func checkMarks(t *testing.T, epoch storedEpoch, recordingPath string) {
	t.Helper()
	var content []byte
	for index, set := range epoch.sets {
		payload, err := media.ParsePayload(set[0].Payload)
		if requireNoError(t, err); index == 0 {
			content = slices.Clone(payload.Init)
		}
		content = append(content, payload.Fragments...)
	}
	path := filepath.Join(harness.CreateDirectory(t), "stored.mp4")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	// OBS adjusts its audio buffer in the source's first seconds.
	const firstSecond, tolerance = 4, 150 * time.Millisecond
	pictures, tones := decodeMarks(t, path)
	recordedPictures, recordedTones := decodeMarks(t, recordingPath)
	var seconds []int // OBS skips a whole second if it gets no CPU for that long
	for second := firstSecond; second < markedSeconds; second++ {
		if slices.Contains(recordedPictures, second) && slices.Contains(recordedTones, second) {
			seconds = append(seconds, second)
		}
	}
	if len(seconds) < (markedSeconds-firstSecond)/2 {
		t.Fatalf("the recording has only the seconds %v of the source", seconds)
	}
	startOffset := findMarkTime(t, recordedPictures, seconds[0]) - findMarkTime(t, pictures, seconds[0])
	for _, second := range seconds {
		pictureError := findMarkTime(t, pictures, second) + startOffset - findMarkTime(t, recordedPictures, second)
		toneError := findMarkTime(t, tones, second) + startOffset - findMarkTime(t, recordedTones, second)
		if pictureError.Abs() > tolerance || toneError.Abs() > tolerance {
			t.Errorf("second %d of the source is %v later than in the recording in the picture and %v in the audio, expected at most %v", second, pictureError, toneError, tolerance)
		}
	}
}

// decodeMarks returns the second of the marked source that the file at path has at each picture's time, in its picture and its audio.
func decodeMarks(t *testing.T, path string) (pictureMarks, toneMarks []int) {
	t.Helper()
	// Both outputs start at the file's first instant, and have one value for each picture's duration.
	pictures := runFFmpeg(t, newFFmpeg(fmt.Sprintf("-i %s -vf fps=%d:start_time=0,crop=2:2 -f rawvideo", path, markedFPS), "-"))
	samples := runFFmpeg(t, newFFmpeg(fmt.Sprintf("-i %s -af aresample=%d:async=1:first_pts=0 -ac 1 -f s16le", path, markedSampleRate), "-"))
	const pictureSize = 6 // 2 by 2 pixels in 4:2:0, luma first
	for picture := range slices.Chunk(pictures, pictureSize) {
		pictureMarks = append(pictureMarks, int(math.Round((float64(picture[0])-markedBaseLuma)/lumaStep)))
	}
	for window := range slices.Chunk(samples, 2*markedSampleRate/markedFPS) {
		crossingCount := 0
		for index := 2; index+2 <= len(window); index += 2 {
			if (int16(binary.LittleEndian.Uint16(window[index-2:])) < 0) != (int16(binary.LittleEndian.Uint16(window[index:])) < 0) {
				crossingCount++
			}
		}
		toneMarks = append(toneMarks, int(math.Round((float64(crossingCount*markedFPS)/2-markedBaseTone)/toneStep)))
	}
	return pictureMarks, toneMarks
}

// findMarkTime returns the median time of second in marks, which a window with a glitch hardly moves.
func findMarkTime(t *testing.T, marks []int, second int) time.Duration {
	t.Helper()
	var indexes []int
	for index, mark := range marks {
		if mark == second {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		t.Fatalf("second %d of the source is not in %v", second, marks)
	}
	return time.Duration(indexes[len(indexes)/2]) * time.Second / markedFPS
}
