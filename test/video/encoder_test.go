//go:build video

package video

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
)

func TestRTMPS(t *testing.T) {
	t.Parallel()
	const stream = "secure"
	c := startCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if relay := &node.Relay; node.ID == "central-1" {
				relay.RTMPSListen, relay.RTMPListen = relay.RTMPListen, ""
			}
		}
	})
	path := encodeFile(t, "input.mp4", standardInput)
	browser := openPage(t, c.edgeURLs[0]+"/watch/"+stream)
	url := strings.Replace(c.formatRTMPURL(t, stream), "rtmp:", "rtmps:", 1)
	runFFmpeg(t, newFFmpeg(formatCopy(path)+"-f flv -tls_verify 1 -ca_file "+relayCertificate.CertificateFile, url))
	test := inputCase{renditions: []string{"180p"}}
	checkStored(t, test, c.readEndedStream(t, stream), []string{path})
	checkNativePlayback(t, browser, test)
}

// The encoder's relay dies and returns. ffmpeg reconnects by itself, with its timestamps continuing.
func TestEncoderReconnects(t *testing.T) {
	t.Parallel()
	const stream = "reconnect"
	const retry = "-map 0 -map 1 -flags +global_header -f fifo -fifo_format flv -attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 1 -restart_with_keyframe 1 -drop_pkts_on_overflow 1"
	c := startCluster(t, 1)
	browser := openPage(t, c.edgeURLs[0]+"/watch/"+stream)
	hlsBrowser := openPlayer(t, c, stream, playerKinds["hls"])
	encoder := startProcess(t, newCamera(t, lowLatency+retry, c.formatRTMPURL(t, stream)))
	browser.waitForPlayback(t, 1)
	hlsBrowser.waitForPlayback(t, 1)
	relay := c.findRelay(t, c.ingestURL)
	relay.Kill()
	waitForStatus(t, browser, "Host reconnecting")
	requireNoError(t, relay.Start())
	browser.resetMeasurement(t)
	hlsBrowser.resetMeasurement(t)
	browser.waitForPlayback(t, 5) // more than was buffered
	hlsBrowser.waitForPlayback(t, 5)
	encoder.command.Process.Signal(os.Interrupt)
	epochs := c.readEndedStream(t, stream)
	if len(epochs) < 2 {
		t.Fatalf("got %d epochs, expected one for each connection", len(epochs))
	}
	for index := range epochs {
		if pictures, audio := decodeStored(t, epochs[index:index+1], 0); len(pictures) == 0 || len(audio) == 0 {
			t.Errorf("epoch %d has %d pictures and %d audio frames", index, len(pictures), len(audio))
		}
	}
}

// A stock encoder cannot be handed off, so its relay forwards through another gateway and does not seal before it leaves.
func TestDrainKeepsAStockEncoder(t *testing.T) {
	t.Parallel()
	const stream = "drained"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", standardInput)
	encoder := startProcess(t, newFFmpeg(formatCopy(path)+"-f flv", c.formatRTMPURL(t, stream)))
	waitUntil(t, "a segment is stored", func() bool { return len(c.readFirstHall(t, stream)) > 0 })
	if progress := c.drainNode(t, c.findRelay(t, c.ingestURL)); !strings.Contains(progress, "RTMP, SRT, WHIP or POST encoders: 1") {
		t.Errorf("the drain's progress does not show the encoder:\n%s", progress)
	}
	requireNoError(t, encoder.waitForExit(t))
	checkStored(t, inputCase{renditions: []string{"180p"}}, c.readEndedStream(t, stream), []string{path})
}

func TestErrorsTellTheSellerWhatToChange(t *testing.T) {
	t.Parallel()
	const stream, live = "refused", "-re " + testPicture + testTone + "-t 30 "
	const noise = "-re -f lavfi -i color=size=640x360:rate=30,noise=alls=100:allf=t -t 30 -c:v libx264 -preset ultrafast -qp 1 " + lowLatency
	c := startCluster(t, 1)
	url := c.formatRTMPURL(t, stream)
	for _, test := range []struct{ name, arguments, url, expected string }{
		{"video codec", live + "-c:v flv1 " + encodeAudio, url, "set the encoder to H.264"},
		{"pixel format", live + encodeVideo + encodeAudio + lowLatency + "-pix_fmt yuv444p", url, "-pix_fmt yuv420p"},
		{"audio codec", live + encodeVideo + lowLatency + "-c:a libmp3lame -ar 44100", url, "set the encoder to AAC"},
		{"stated bitrate", live + encodeVideo + encodeAudio + lowLatency + "-b:v 50M", url, "lower the encoder's bitrate"},
		{"measured bitrate", noise, url, "lower the encoder's bitrate"},
		{"override", live + encodeVideo + encodeAudio + lowLatency, url + "&bitrate=1M,2M", "bitrate lists 2 values"},
		{"token of another stream", live + encodeVideo + encodeAudio, strings.Replace(url, stream, "other", 1), `not issued by this cluster for stream "other"`},
		{"token as the stream key", live + encodeVideo + encodeAudio, strings.Replace(url, stream+"?token=", "", 1), "STREAM?token=TOKEN"},
	} {
		t.Run(test.name, func(t *testing.T) {
			encoder := startProcess(t, newFFmpeg(test.arguments+" -f flv", test.url))
			if err := encoder.waitForExit(t); err == nil || !strings.Contains(encoder.getOutput(), test.expected) {
				t.Errorf("ffmpeg exited with %v, expected a failure that says %q", err, test.expected)
			}
		})
	}
	t.Run("post", func(t *testing.T) {
		encoder := startProcess(t, newFFmpeg(live+encodeVideo+encodeAudio+fmp4Output+"-send_expect_100 1", c.formatPostURL(t, stream)+"x"))
		if err := encoder.waitForExit(t); err == nil || !strings.Contains(encoder.getOutput(), "401") {
			t.Errorf("ffmpeg exited with %v, expected status 401", err)
		}
		file := runFFmpeg(t, newFFmpeg(testPicture+"-t 1 -c:v mpeg4 "+fmp4Output, "-"))
		response, err := http.Post(c.formatPostURL(t, stream), "video/mp4", bytes.NewReader(file))
		requireNoError(t, err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusBadRequest || !bytes.Contains(body, []byte("set the encoder to H.264")) {
			t.Errorf("got status %d and body %s, expected 400 and advice", response.StatusCode, body)
		}
	})
}
