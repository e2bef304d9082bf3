package audit

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// requirePlaybackTokens changes the cluster's policy, which no relay's config repeats, and waits until every relay applies it.
func (w *workload) requirePlaybackTokens() {
	waitUntilAllAnswer := func(expectedStatus int) {
		for _, relay := range slices.Concat(w.centrals, w.edges) {
			w.waitUntil(fmt.Sprintf("%s answers %d without a token", relay.id, expectedStatus), func() bool {
				status, _ := w.fetchURL("GET", relay.publicURL+"/v1/streams/nobody/live?pin=1", "")
				return status == expectedStatus
			})
		}
	}
	waitUntilAllAnswer(http.StatusNotFound)
	w.waitUntil("the policy is set", func() bool {
		status, _ := w.fetchURLWithBody("PATCH", w.findLeader().publicURL+"/v1/policy", w.adminToken, `{"playback":"token"}`)
		return status == http.StatusOK
	})
	waitUntilAllAnswer(http.StatusUnauthorized)
}

// probeAccessContinuously requires that no relay serves a request without the right token, whatever disk it or a replica returns with.
func (w *workload) probeAccessContinuously() {
	replayToken, otherReplayToken := w.signToken("replay", "*"), w.signToken("replay", "stream-3")
	probes := []struct{ name, path string }{
		{"native without a token", "live?pin=1"},
		{"parts without a token", "live?parts=1"},
		{"HLS without a token", "index.m3u8"},
		{"HLS with a replay token", "index.m3u8?token=" + replayToken},
		{"replay without a token", "broadcasts"},
		{"replay with a play token", "broadcasts?token=" + w.playToken},
		{"replay playlist with a play token", "broadcasts/latest/index.m3u8?token=" + w.playToken},
		{"replay file with another stream's token", "broadcasts/latest/video.mp4?token=" + otherReplayToken},
	}
	for _, relay := range slices.Concat(w.centrals, w.edges) {
		random := w.newRandom("access " + relay.id)
		w.clients.Go(func() {
			for waitForDuration(w.clientContext, 200*time.Millisecond) {
				probe, baseURL := probes[random.IntN(len(probes))], relay.publicURL
				if w.tlsConfig != nil && random.IntN(2) == 0 {
					baseURL = formatResumeURL(relay)
				}
				answer := w.sendRequest(w.clientContext, request{client: "probe", method: "GET", target: "/v1/streams/stream-0/" + probe.path}, baseURL)
				if answer == nil || answer.Code == "unavailable" {
					continue
				} else if answer.connection != nil {
					answer.connection.Close()
				}
				w.addExpectation(probe.name+" at "+relay.id, fmt.Sprint(answer.status), "401")
			}
		})
	}
}

// probeReplayToken shows that the refusals of probeAccessContinuously are due to the token.
func (w *workload) probeReplayToken() {
	token := w.signToken("replay", "stream-0")
	w.waitUntil("a replay token lists the broadcasts", func() bool {
		status, _ := w.fetchURL("GET", w.centrals[0].publicURL+"/v1/streams/stream-0/broadcasts", token)
		return status == http.StatusOK
	})
}
