package audit

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"
)

// recordedSegmentPattern matches the epoch and the index in the URL of a recorded segment.
var recordedSegmentPattern = regexp.MustCompile(`/(\d+)/\d+/(\d+)\.m4s`)

type listedSegment struct {
	Sequence        uint64 `json:"sequence"`
	IsDiscontinuous bool   `json:"discontinuous,omitempty"`
}

type clip struct{ stream, id string }

// fetchRecording records the playlist at playlistURL as recording, and each segment for which shouldFetch holds. It
// reports whether every request was answered with 200.
func (c *cluster) fetchRecording(recording event, playlistURL string, shouldFetch func(count int) bool) bool {
	base, err := url.Parse(playlistURL)
	c.requireNoError(err)
	client := c.newHTTPClient() // a relay counts each connection as a player
	defer client.CloseIdleConnections()
	fetch := func(target string) (status int, body []byte) {
		if status, body = c.sendWithClient(client, "GET", target, "", ""); status != http.StatusOK {
			c.addEvent(event{Kind: kindReplayRefused, Stream: recording.Stream, Detail: fmt.Sprint(status),
				Message: string(body)})
		}
		return status, body
	}
	status, body := fetch(playlistURL)
	if status != http.StatusOK {
		return false
	}
	recording.Kind, recording.Node = kindRecording, c.getRelayID(base)
	entries := parsePlaylist(body)
	for _, entry := range entries {
		target, err := base.Parse(entry.uri)
		c.requireNoError(err)
		match := recordedSegmentPattern.FindStringSubmatch(target.Path)
		if match == nil || c.getRelayID(target) == "" {
			c.addEvent(event{Kind: kindMalformed, Node: recording.Node, Detail: "recorded segment " + entry.uri})
			return false
		}
		epoch, _ := strconv.ParseUint(match[1], 10, 32) // checkReplays reports a number that is out of range
		index, _ := strconv.ParseUint(match[2], 10, 32)
		recording.Listed = append(recording.Listed, listedSegment{epoch<<32 | index, entry.isDiscontinuous})
		if !shouldFetch(len(entries)) {
			continue
		}
		status, payload := fetch(target.String())
		if status != http.StatusOK {
			return false
		}
		c.addEvent(event{
			Kind: kindReplayed, Node: recording.Node, Stream: recording.Stream, Sequence: epoch<<32 | index,
			PayloadDigest: summarizeMedia(payload).getDigest(),
		})
	}
	c.addEvent(recording)
	return true
}

// rewindContinuously fetches the show's playlist and about three of its segments, from a random relay each time.
func (s *scenarioRun) rewindContinuously(stream string) {
	random, token := s.newRandom("rewind "+stream), s.signToken("replay", stream)
	for waitForDuration(s.videoContext, 2*time.Second) {
		playlistURL := fmt.Sprintf("%s/v1/streams/%s/recordings/%s/latest/event.m3u8", s.listCandidates(random)[0],
			stream, token)
		s.fetchRecording(event{Stream: stream, Detail: "rewind"}, playlistURL, func(count int) bool {
			return random.IntN(count) < 3
		})
	}
}

// makeClipsContinuously asks for a clip of the recent past every few seconds, and keeps those that were confirmed.
func (s *scenarioRun) makeClipsContinuously() {
	random := s.newRandom("clips")
	for waitForDuration(s.videoContext, 5*time.Second) {
		stream, now := formatVideoStreamName(random.IntN(len(encoderSettings))), time.Now()
		request, err := json.Marshal(map[string]time.Time{"start": now.Add(-9 * time.Second),
			"end": now.Add(-4 * time.Second)})
		s.requireNoError(err)
		adminURL := s.replicas[random.IntN(len(s.replicas))].publicURL
		status, body := s.fetchURLWithBody("POST", adminURL+"/v1/streams/"+stream+"/clips", s.publishToken,
			string(request))
		if status == http.StatusOK {
			var made struct{ ID string }
			s.requireNoError(json.Unmarshal(body, &made))
			s.clips = append(s.clips, clip{stream, made.ID})
		}
	}
}

// playClip requires that the clip plays whole with its own token.
func (c *cluster) playClip(made clip, random *rand.Rand) {
	var firstEpoch, firstIndex, lastEpoch, lastIndex uint64
	_, err := fmt.Sscanf(made.id, "%d.%d-%d.%d", &firstEpoch, &firstIndex, &lastEpoch, &lastIndex)
	c.requireNoError(err)
	recording := event{Stream: made.stream, Detail: "clip", Sequence: firstEpoch<<32 | firstIndex,
		Last: lastEpoch<<32 | lastIndex}
	token := c.signToken("clip", made.stream, made.id)
	target := fmt.Sprintf("/v1/streams/%s/recordings/%s/clip-%s/index.m3u8", made.stream, token, made.id)
	c.waitUntil("the clip "+made.id+" of "+made.stream+" plays", func() bool {
		return c.fetchRecording(recording, c.listCandidates(random)[0]+target, func(int) bool { return true })
	})
}
