//go:build video

package video

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/camera"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/test/internal/ffmpeg"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// Arguments of ffmpeg, split at spaces.
const (
	testPicture = "-f lavfi -i testsrc2=size=320x180:rate=30 "
	testTone    = "-f lavfi -i sine=frequency=440:sample_rate=48000 "
	encodeVideo = "-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p "
	encodeAudio = "-c:a aac -b:a 64k "
	lowLatency  = "-tune zerolatency -g 60 -sc_threshold 0 "
	fmp4Output  = "-f mp4 -movflags +cmaf+frag_keyframe+empty_moov -frag_duration 200000 "
)

// newFFmpeg returns a command with the space-separated arguments, followed by output.
func newFFmpeg(arguments, output string) *exec.Cmd {
	return exec.Command("ffmpeg", slices.Concat([]string{"-nostdin", "-v", "error"}, strings.Fields(arguments), []string{output})...)
}

// runFFmpeg returns the command's standard output. Any message, such as a decoding error, fails the test.
func runFFmpeg(t *testing.T, command *exec.Cmd) []byte {
	t.Helper()
	var output bytes.Buffer
	command.Stdout = &output
	if p := startProcess(t, command); p.waitForExit(t) != nil || p.getOutput() != "" {
		t.Fatalf("%v: %v", command.Args, p.err)
	}
	return output.Bytes()
}

// encodeFile returns the path of a temporary file called name.
func encodeFile(t *testing.T, name, arguments string) string {
	t.Helper()
	path := filepath.Join(harness.CreateDirectory(t), name)
	runFFmpeg(t, newFFmpeg(arguments, path))
	return path
}

var findMultitrackFFmpeg = ffmpeg.FindRecent

// frame is a decoded picture or a coded audio frame.
type frame struct {
	presentationTime time.Duration
	hash             string
}

// decodeFrames returns the pictures of the video track with videoIndex, and the
// audio frames. It decodes the audio too, but hashes it coded, since decoders trim its start by container.
// It leaves out the black pictures and the silence with which the packager fills a track.
func decodeFrames(t *testing.T, path string, videoIndex int) (pictures, audio []frame) {
	t.Helper()
	arguments := fmt.Sprintf("-xerror -i %s -f null -enc_time_base:v 1/90000 -map 0 - -map 0:v:%d? -map 0:a? -autoscale 0 -fps_mode passthrough -enc_time_base:v 1/1000 -c:a copy -f framemd5", path, videoIndex)
	const blackPictureSize = "23040" // 160x96 in 4:2:0
	hasVideo, timeBases := false, map[string]float64{}
	for line := range strings.Lines(string(runFFmpeg(t, newFFmpeg(arguments, "-")))) {
		var streamIndex, numerator, denominator int
		if _, err := fmt.Sscanf(line, "#tb %d: %d/%d", &streamIndex, &numerator, &denominator); err == nil {
			timeBases[strconv.Itoa(streamIndex)] = float64(numerator) / float64(denominator)
		}
		if hasVideo = hasVideo || strings.HasPrefix(line, "#media_type 0: video"); line[0] == '#' {
			continue
		}
		fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
		ticks, _ := strconv.ParseFloat(fields[2], 64)
		decoded := frame{time.Duration(math.Round(ticks * timeBases[fields[0]] * float64(time.Second))), fields[5]}
		if isPicture := hasVideo && fields[0] == "0"; isPicture && fields[4] != blackPictureSize {
			pictures = append(pictures, decoded)
		} else if !isPicture && !isSilence(decoded.hash) {
			audio = append(audio, decoded)
		}
	}
	return pictures, audio
}

func isSilence(hash string) bool {
	if hash == fmt.Sprintf("%x", md5.Sum(media.EncodeSilentFrame(media.OpusConfig))) {
		return true
	}
	return slices.ContainsFunc([]int{1, 2, 6}, func(channelCount int) bool {
		config, _ := media.NewAudioConfig(48000, channelCount, 0)
		return hash == fmt.Sprintf("%x", md5.Sum(media.EncodeSilentFrame(config)))
	})
}

// decodeStored decodes one rendition of epochs. Epochs with equal initialization boxes are joined, as a player joins them.
func decodeStored(t *testing.T, epochs []storedEpoch, renditionIndex int) (pictures, audio []frame) {
	t.Helper()
	var files [][]byte
	var previous media.Payload
	for _, epoch := range epochs {
		for _, set := range epoch.sets {
			payload, err := media.ParsePayload(set[renditionIndex].Payload)
			requireNoError(t, err)
			if set[0].Duration > media.MaxSegmentDuration {
				t.Errorf("segment %v lasts %v", set[0].Sequence, set[0].Duration)
			}
			if !bytes.Equal(payload.Init, previous.Init) || payload.StartTime <= previous.StartTime {
				files = append(files, bytes.Clone(payload.Init))
			}
			files[len(files)-1], previous = append(files[len(files)-1], payload.Fragments...), payload
		}
	}
	for _, content := range files {
		path := filepath.Join(harness.CreateDirectory(t), "stored.mp4")
		requireNoError(t, os.WriteFile(path, content, 0o600))
		filePictures, fileAudio := decodeFrames(t, path, 0)
		pictures, audio = append(pictures, filePictures...), append(audio, fileAudio...)
	}
	return pictures, audio
}

// checkFrames requires equal hashes and, if checkTimes is set, equal times relative to the first frame.
func checkFrames(t *testing.T, description string, actual, expected []frame, checkTimes bool) {
	t.Helper()
	const tolerance = 2 * time.Millisecond // RTMP and the hashes' time base each round to 1 ms
	if len(actual) != len(expected) {
		t.Fatalf("%s: got %d frames, expected %d", description, len(actual), len(expected))
	}
	for index := range actual {
		drift := actual[index].presentationTime - actual[0].presentationTime - (expected[index].presentationTime - expected[0].presentationTime)
		if actual[index].hash != expected[index].hash || checkTimes && drift.Abs() > tolerance {
			t.Fatalf("%s: frame %d is %+v, expected %+v (drift %v)", description, index, actual[index], expected[index], drift)
		}
	}
}

const cameraFPS = camera.FrameRate

// newCamera returns an ffmpeg that encodes live pictures, stamped with their capture times, and a tone.
// The pictures are input 0 and the tone is input 1.
func newCamera(t *testing.T, arguments, output string) *exec.Cmd {
	command := newFFmpeg(camera.FormatInput()+testTone+encodeVideo+encodeAudio+arguments, output)
	pipe, err := command.StdinPipe()
	requireNoError(t, err)
	go camera.WritePictures(t.Context(), pipe)
	return command
}

// newPublishCommand returns `vokalo publish` for stream, with further arguments.
func (c *testCluster) newPublishCommand(t *testing.T, stream string, arguments ...string) *exec.Cmd {
	relays := strings.Join(append([]string{c.ingestURL}, c.edgeURLs...), ",")
	return exec.Command(harness.GetBinary(), append([]string{"publish", stream, "--relay", relays, "--token", c.signPublishToken(t, stream)}, arguments...)...)
}

// startPipeline feeds the standard output of encoder to `vokalo publish`, and returns the latter.
func (c *testCluster) startPipeline(t *testing.T, stream string, encoder *exec.Cmd) *process {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	publisher := c.newPublishCommand(t, stream, "--input", "-")
	encoder.Stdout, publisher.Stdin = writer, reader
	startProcess(t, encoder)
	return startProcess(t, publisher)
}
