//go:build video

package video

import (
	"bytes"
	"cmp"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// formatCase is one ordinary input. Its file is encoded, and then remuxed by each of remux, in which INPUT is the previous file.
type formatCase struct {
	name, extension string
	encode          string // arguments of ffmpeg, or a GStreamer pipeline that ends in a muxer
	remux           []string
	publish         publishFunc // nil for `vokalo publish --input FILE`
	// reference has the arguments that make the expected output from the file, if that differs from it.
	reference string
	// dependentCount is how many segments may start without a keyframe, or -1 for any.
	dependentCount int
	isTrimmed      bool // the file has frames that its edit list hides
}

func publishPath(t *testing.T, c *testCluster, stream string, paths ...string) {
	requireNoError(t, startProcess(t, c.newPublishCommand(t, stream, "--input", paths[0])).waitForExit(t))
}

// publishPiped gives the bytes of the file to `vokalo publish` through a pipe.
func publishPiped(t *testing.T, c *testCluster, stream string, paths ...string) {
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	command := c.newPublishCommand(t, stream, "--input", "-")
	command.Stdin = bytes.NewReader(content)
	requireNoError(t, startProcess(t, command).waitForExit(t))
}

func listFormatCases() []formatCase {
	const (
		short      = standardInput + everySecond + "-t 5 "
		reordered  = testPicture + testTone + "-t 5 " + encodeVideo + encodeAudio + "-g 30 -sc_threshold 0 -bf 3 "
		fragmented = "-movflags +frag_keyframe+empty_moov"
		copyAll    = "-i INPUT -map 0 -c copy "
		lateAudio  = "-i INPUT -itsoffset 0.8 -i INPUT -map 0:v -map 1:a -c copy "
		lateVideo  = "-i INPUT -itsoffset 0.8 -i INPUT -map 1:v -map 0:a -c copy "
		gstreamer  = "videotestsrc num-buffers=240 pattern=ball ! video/x-raw,width=320,height=180,framerate=30/1,format=I420 ! x264enc key-int-max=30 threads=1 ! h264parse ! queue ! mux. " +
			"audiotestsrc num-buffers=344 ! audio/x-raw,rate=44100,channels=2 ! voaacenc ! aacparse ! queue ! mux. "
	)
	rtmp, post := publishRTMP(""), publishPost(fmp4Output)
	return []formatCase{
		{name: "44.1-kHz", encode: short + "-ar 44100", publish: rtmp},
		{name: "8-kHz-at-25-fps", encode: short + "-ar 8000 -b:a 16k -r 25 -g 25", publish: rtmp},
		{name: "5.1-at-23.976-fps", encode: short + "-ac 6 -r 24000/1001 -g 24", publish: rtmp},
		{name: "60-fps", encode: short + "-r 60 -g 60", publish: rtmp},
		{name: "slices", encode: short + "-slices 4 -aud 1", publish: rtmp},
		{name: "interlaced", encode: reordered + "-flags +ildct+ilme", publish: rtmp},
		{name: "intra-refresh", encode: short + "-intra-refresh 1", publish: rtmp},
		{name: "open-gop", encode: reordered + "-x264-params open-gop=1:b-adapt=0", publish: rtmp},
		{name: "scene-cut", encode: short + "-force_key_frames 2.4", publish: post},
		{name: "early-audio", encode: short, remux: []string{strings.Replace(lateVideo, "0.8", "0.1", 1)}, publish: rtmp},
		{name: "silent-0.5-fps", encode: testPicture + "-t 8 -r 0.5 " + encodeVideo + lowLatency + everySecond, publish: rtmp, dependentCount: -1},
		{name: "audio-stops", encode: testPicture + "-t 2 " + testTone + "-t 6 " + encodeVideo + encodeAudio + lowLatency + everySecond + "-max_interleave_delta 100000", publish: publishRTMP("-max_interleave_delta 100000")},

		{name: "moov-at-end", encode: reordered},
		{name: "moov-at-start", encode: reordered + "-movflags +faststart"},
		{name: "moov-at-end-piped", encode: reordered, publish: publishPiped},
		{name: "moov-at-start-piped", encode: reordered + "-movflags +faststart", publish: publishPiped},
		{name: "samples-in-moov", encode: reordered + "-movflags +frag_keyframe", publish: publishPiped},
		{name: "negative-offsets", encode: reordered + "-movflags +negative_cts_offsets"},
		{name: "mov", extension: ".mov", encode: reordered + "-timecode 00:00:00:00", reference: "-map 0:v -map 0:a"},
		{name: "mov-96-kHz", extension: ".mov", encode: short + "-ar 96000"},
		{name: "mov-fragmented", extension: ".mov", encode: short + fragmented, publish: publishPiped},
		{name: "rotated-90", encode: short, remux: []string{copyAll + "-metadata:s:v rotate=90"}},
		{name: "rotated-270-post", encode: short, remux: []string{copyAll + "-metadata:s:v rotate=270"}, publish: post},
		{name: "rotated-180", encode: short, remux: []string{copyAll + "-metadata:s:v rotate=180 " + fragmented}},
		{name: "aspect-in-container", encode: short, remux: []string{copyAll + "-aspect 4:3"}},
		{name: "aspect-in-sps", encode: short + "-vf setsar=40/33:max=100", publish: rtmp},
		{name: "empty-audio-edit", encode: reordered, remux: []string{lateAudio}},
		{name: "empty-video-edit", encode: short, remux: []string{lateVideo}, dependentCount: 1},
		{name: "empty-edit-fragmented", encode: short, remux: []string{lateAudio + fragmented + "+delay_moov"}, publish: publishPiped},
		{name: "trimmed", encode: reordered, remux: []string{"-ss 1.5 " + copyAll}, isTrimmed: true},
		{name: "one-track-fragments", encode: standardInput + everySecond + "-movflags +empty_moov+separate_moof -frag_duration 4000000", publish: publishPiped},
		{name: "unused-ac3", encode: short + "-map 0 -map 1 -map 1 -c:a:0 ac3", reference: "-map 0:v -map 0:a:1"},
		{name: "audio-file", extension: ".m4a", encode: testTone + "-t 5 " + encodeAudio},
		{name: "gstreamer-mp4", encode: gstreamer + "mp4mux name=mux"},
		{name: "gstreamer-mov", extension: ".mov", encode: gstreamer + "qtmux name=mux"},
		{name: "gstreamer-fragments", encode: strings.Replace(gstreamer, "max=30", "max=120", 1) + "mp4mux name=mux fragment-duration=4000 streamable=true", publish: publishPiped, dependentCount: -1},
	}
}

func (test *formatCase) createFile(t *testing.T) (path string) {
	name := "input" + cmp.Or(test.extension, ".mp4")
	if strings.Contains(test.encode, " ! ") {
		path = filepath.Join(harness.CreateDirectory(t), name)
		runFFmpeg(t, exec.Command("gst-launch-1.0", strings.Fields("-q "+test.encode+" ! filesink location="+path)...))
	} else {
		path = encodeFile(t, name, test.encode)
	}
	for _, arguments := range test.remux {
		path = encodeFile(t, name, strings.ReplaceAll(arguments, "INPUT", path))
	}
	return path
}

// probeShape returns the pixel aspect ratio and rotation of a file's video.
func probeShape(t *testing.T, path string) string {
	return string(runFFmpeg(t, exec.Command("ffprobe", "-v", "error", "-select_streams", "v:0", "-show_entries", "stream=sample_aspect_ratio:stream_side_data=rotation", "-of", "default=nw=1", path)))
}

// TestFormats requires what ffmpeg decodes from a replay to equal what it decodes from the input: frames, times, sync and shape.
func TestFormats(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, test := range listFormatCases() {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			path := test.createFile(t)
			if test.publish == nil {
				test.publish = publishPath
			}
			test.publish(t, c, test.name, path)
			epochs := c.readEndedStream(t, test.name)
			if test.reference != "" {
				path = encodeFile(t, "reference.mp4", "-i "+path+" -c copy -write_tmcd 0 "+test.reference)
			}
			replayed := c.saveReplay(t, test.name)
			pictures, audio := decodeFrames(t, replayed, 0)
			expectedPictures, expectedAudio := decodeFrames(t, path, 0)
			if test.isTrimmed {
				hiddenCount := len(pictures) - len(expectedPictures)
				if hiddenCount < 0 || pictures[hiddenCount].presentationTime-pictures[0].presentationTime > 150*time.Millisecond {
					t.Fatalf("got %d pictures from %v, expected %d after at most 150 ms", len(pictures), pictures[0].presentationTime, len(expectedPictures))
				}
				expectedAudio = slices.DeleteFunc(expectedAudio, func(f frame) bool { return f.presentationTime < 0 })
				pictures, audio = pictures[hiddenCount:], audio[len(audio)-len(expectedAudio):]
			}
			checkFrames(t, "pictures", pictures, expectedPictures, true)
			checkFrames(t, "audio", audio, expectedAudio, false)
			if middle := len(audio) / 2; len(pictures) > 0 && len(audio) > 0 {
				// ffmpeg's own remux on the way to RTMP or a POST may move a track by a frame.
				if delay := audio[middle].presentationTime - pictures[0].presentationTime - (expectedAudio[middle].presentationTime - expectedPictures[0].presentationTime); delay.Abs() > 25*time.Millisecond {
					t.Errorf("audio is %v later than in the input", delay)
				}
			}
			if actual, expected := probeShape(t, replayed), probeShape(t, path); len(pictures) > 0 && actual != expected {
				t.Errorf("the video has %q, expected %q", actual, expected)
			}
			dependentCount := 0
			for _, set := range epochs[0].sets[:len(epochs[0].sets)-1] { // the last may have only the audio that outlasts the video
				if !set[0].Independent {
					dependentCount++
				}
			}
			if len(epochs) != 1 || test.dependentCount >= 0 && dependentCount > test.dependentCount {
				t.Errorf("got %d epochs, and %d of %d segments without a keyframe, expected 1 and at most %d", len(epochs), dependentCount, len(epochs[0].sets), test.dependentCount)
			}
		})
	}
}

// TestSilenceDecodesInEveryFormat covers formats that the installed encoders cannot make.
func TestSilenceDecodesInEveryFormat(t *testing.T) {
	t.Parallel()
	records := map[string][]byte{"HE-AAC": {0x2b, 0x11, 0x88, 0x00}, "HE-AAC v2": {0xeb, 0x09, 0x88, 0x00}}
	for _, layout := range []string{"mono", "stereo", "3.0", "4.0", "5.0", "5.1", "7.1", "quad", "2.1"} { // the last two need a program config element
		content, err := os.ReadFile(encodeFile(t, "input.mp4", testTone+"-t 0.1 -c:a aac -af aformat=channel_layouts="+layout+" "+fmp4Output))
		requireNoError(t, err)
		samples, err := media.ReadAllSamples(content)
		requireNoError(t, err)
		records[layout] = samples[0].Config.Record
	}
	for name, record := range records {
		config, err := media.ParseAudioConfig(record, 0)
		requireNoError(t, err)
		var run []media.Sample
		for index := range int64(20) {
			run = append(run, media.Sample{Config: config, DecodeTime: config.GetAudioDuration(index), Duration: config.GetAudioDuration(1), Data: media.EncodeSilentFrame(config)})
		}
		command := newFFmpeg("-xerror -i - -f s16le", "-")
		command.Stdin = bytes.NewReader(media.AppendFragment(media.AppendInit(nil, []*media.Config{config}), 1, [][]media.Sample{run}))
		if pcm := runFFmpeg(t, command); len(pcm) < 20*1024*2*config.ChannelCount || len(bytes.Trim(pcm, "\x00")) > 0 {
			t.Errorf("%s: got %d bytes of PCM, expected 20 frames of zeros", name, len(pcm))
		}
	}
}

func TestPublishFailsIfItNeverConnects(t *testing.T) {
	t.Parallel()
	command := exec.Command(harness.GetBinary(), "publish", "shop", "--relay", "http://"+listenSilently(t), "--token", "unused", "--clip", "--duration", "2s")
	if p := startProcess(t, command); p.waitForExit(t) == nil || !strings.Contains(p.getOutput(), "nothing was published") {
		t.Errorf("got the error %v and the output %q", p.err, p.getOutput())
	}
}

// listenSilently returns the address of a listener that accepts no connection.
func listenSilently(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}
