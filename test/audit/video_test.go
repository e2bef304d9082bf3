package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/test/internal/ffmpeg"
)

const (
	// encoderRelayID takes the stock encoders. They block its drain, and lose media in its faults.
	encoderRelayID = "edge-4"
	inputDuration  = 24 * time.Second
)

// errUnconfirmed is the result of every input over a protocol that has no confirmation.
var errUnconfirmed = errors.New("this protocol confirms nothing")

type encoderSetting struct {
	route                       string
	frameRate, keyframeInterval int
}

// encoderSettings has one entry for each stream of real video.
var encoderSettings = []encoderSetting{
	{"rtmp", 30, 30}, {"post", 25, 50}, {"native", 30, 30}, {"native", 24, 18}, {"rtmp", 15, 45},
	{"srt", 30, 60}, {"whip", 30, 30},
}

func formatVideoStreamName(index int) string { return fmt.Sprint("video-", index) }

func isVideoStream(stream string) bool { return strings.HasPrefix(stream, "video-") }

// formatVideoCoverage returns the names, for requireEvents, of the segments of every route.
func formatVideoCoverage() (names string) {
	for index := range encoderSettings {
		names += fmt.Sprintf(" segment:%s hls_segment:%[1]s", formatVideoStreamName(index))
	}
	return names
}

// listVideoEpochs returns the epochs of real video that a listing has, or of which a client has had a segment.
func (c *cluster) listVideoEpochs() map[epochKey]bool {
	epochs, token := map[epochKey]bool{}, c.signToken("replay", "*")
	for _, e := range c.getEvents() {
		if isVideoStream(e.Stream) && (e.Kind == kindSegment || e.Kind == kindHLSSegment || e.Kind == kindReplayed) {
			epochs[e.getEpochKey()] = true
		}
	}
	for index := 0; c.hasEncoders && index < len(encoderSettings); index++ {
		stream := formatVideoStreamName(index)
		c.waitUntil(stream+" is listed", func() bool {
			segmentCounts := c.fetchListing(c.centrals[0].publicURL, stream, token)
			for epoch := range segmentCounts {
				epochs[epochKey{stream, epoch}] = true
			}
			return segmentCounts != nil
		})
	}
	return epochs
}

// startEncoders publishes one file on each stream again and again, until s.videoContext ends.
func (s *scenarioRun) startEncoders() {
	for index, setting := range encoderSettings {
		stream := formatVideoStreamName(index)
		path, codecs := filepath.Join(s.directory, stream+".mp4"), "-c:a aac"
		if setting.route == "whip" {
			codecs = "-profile:v baseline -c:a libopus -ar 48000 -ac 2"
		}
		s.runTool("ffmpeg -v error -f lavfi -i testsrc2=160x90:r=%d -f lavfi -i sine -t %.0f "+
			"-c:v libx264 -preset veryfast "+
			"-b:v 150k -g %d -sc_threshold 0 %s -b:a 32k %s",
			setting.frameRate, inputDuration.Seconds(), setting.keyframeInterval, codecs, path)
		random := s.newRandom(stream)
		s.encoders.Go(func() {
			for s.videoContext.Err() == nil {
				input := event{Kind: kindInput, Stream: stream, Since: s.getElapsed()}
				input.FrameCount = setting.frameRate * int(inputDuration.Seconds())
				if err := s.publishFile(stream, setting.route, path, random); err != nil {
					input.Detail = err.Error()
				}
				s.addEvent(input)
				waitForDuration(s.videoContext, time.Duration(random.Int64N(int64(4*time.Second))))
			}
		})
	}
}

// publishFile returns nil only if the route has confirmed that both halls store the whole file.
func (s *scenarioRun) publishFile(stream, route, path string, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(s.clientContext, 4*time.Minute)
	defer cancel()
	relay, query := s.encoderRelay, "?bitrate=300k&token="+s.publishToken
	program, arguments, result := "ffmpeg", "-nostdin -v error -re -i "+path+" -c copy ", errUnconfirmed
	switch route {
	case "post":
		arguments += "-f mp4 -movflags +cmaf+frag_keyframe+empty_moov -frag_duration 200000 -"
		command := exec.CommandContext(ctx, program, strings.Fields(arguments)...)
		return s.postOutput(ctx, command, relay.publicURL+"/v1/streams/"+stream+"/fmp4"+query, random.IntN(2) == 0)
	case "native":
		program, result = s.executable, nil
		arguments = fmt.Sprintf("publish %s --input %s --bitrate 300k --token %s --relay %s",
			stream, path, s.publishToken, strings.Join(s.listCandidates(random), ","))
	case "rtmp":
		arguments += "-f flv rtmp://" + relay.rtmpAddress + "/live/" + stream + query
	case "srt":
		arguments += fmt.Sprintf("-pes_payload_size 0 -f mpegts "+
			"srt://%s?linger=5&streamid=#!::r=%s,m=publish,bitrate=300k,s=%s",
			relay.srtAddress, stream, s.publishToken)
	case "whip":
		var err error
		program, err = ffmpeg.FindRecent()
		s.requireNoError(err)
		arguments += fmt.Sprintf("-f whip -authorization %s %s/v1/streams/%s/whip?audio=opus&bitrate=300k",
			s.publishToken, relay.publicURL, stream)
	}
	command := exec.CommandContext(ctx, program, strings.Fields(arguments)...)
	command.Env = append(os.Environ(), "SSL_CERT_FILE="+s.getCertificatePath())
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %.300s", err, output)
	}
	return result
}

// postOutput sends the standard output of command as the body of a request, and requires a 204.
func (c *cluster) postOutput(ctx context.Context, command *exec.Cmd, url string, offersHTTP2 bool) error {
	body, err := command.StdoutPipe()
	c.requireNoError(err)
	c.requireNoError(command.Start())
	defer command.Wait()
	defer command.Process.Kill()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	c.requireNoError(err)
	transport := &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), ForceAttemptHTTP2: offersHTTP2}
	defer transport.CloseIdleConnections()
	answer, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if message, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusNoContent {
		return fmt.Errorf("status %d: %s", answer.StatusCode, message)
	}
	return nil
}
