//go:build video

package app

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// TestOpenAPI calls every described operation on real processes, with every kind of token, and requires a description
// of every route that they have.
func TestOpenAPI(t *testing.T) {
	t.Parallel()
	contracts := map[string]*contract{}
	for _, name := range []string{"admin", "relay", "monitor"} {
		contracts[name] = loadContract(t, name)
	}
	t.Cleanup(func() {
		for _, c := range contracts {
			for id := range c.operations {
				if _, hasSucceeded := c.succeeded.Load(id); !hasSucceeded && !t.Failed() {
					t.Errorf("the test does not call %s", id)
				}
			}
		}
	})
	t.Run("cluster", func(t *testing.T) { t.Parallel(); callCluster(t, contracts) })
	t.Run("cdn", func(t *testing.T) { t.Parallel(); callCDNSource(t, contracts["relay"]) })
}

func decodeAnswer[T any](t *testing.T, got answer) (value T) {
	requireNoError(t, json.Unmarshal(got.body, &value))
	return value
}

// signTokens returns a token of every kind for stream. The clip token needs a clip.
func signTokens(t *testing.T, c *cluster.Cluster, stream string) map[string]string {
	tokens := map[string]string{"none": ""}
	for _, kind := range []string{"publish", "play", "replay"} {
		tokens[kind] = signToken(t, c, auth.Scope(kind+".v1"), stream)
		tokens[kind+" of another stream"] = signToken(t, c, auth.Scope(kind+".v1"), "other")
	}
	for _, kind := range []string{"read", "moderate", "admin"} {
		tokens[kind] = signToken(t, c, auth.Scope(kind+".v1"), "")
	}
	return tokens
}

// startReceiver returns the settings of a webhook receiver that checks each request, and counts them.
func startReceiver(t *testing.T, c *contract, requestCount *atomic.Int32) config.Webhook {
	operation := c.Webhooks["events"].Post
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var body any
		if json.NewDecoder(request.Body).Decode(&body) != nil {
			return // the cluster is stopping
		}
		signature := operation.Parameters[0].Value
		bodyErr := operation.RequestBody.Value.Content[request.Header.Get("Content-Type")].Schema.Value.VisitJSON(body)
		if err := signature.Schema.Value.VisitJSON(request.Header.Get(signature.Name)); err != nil || bodyErr != nil {
			t.Errorf("a webhook does not conform: %v, %v", err, bodyErr)
		}
		requestCount.Add(1)
	}))
	t.Cleanup(receiver.Close)
	return config.Webhook{URL: receiver.URL, Secret: strings.Repeat("s", 16)}
}

func callCluster(t *testing.T, contracts map[string]*contract) {
	var webhookCount atomic.Int32
	receiver := startReceiver(t, contracts["admin"], &webhookCount)
	c := harness.StartCluster(t, 2, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			node.LogLevel = "debug"
			if node.Directory.AdminListen != "" {
				node.Directory.Webhooks = []config.Webhook{receiver}
			} else if node.Relay.Tier != "" {
				node.Relay.RequirePlaybackToken, node.Relay.FFmpeg = true, "ffmpeg"
			}
		}
	})
	_, stop, err := c.StartNamedClip("shop")
	requireNoError(t, err)
	t.Cleanup(stop)
	tokens, values := signTokens(t, c, "shop"), map[string]string{"stream": "shop", "node": "edge-1-2"}
	operator := &caller{contracts["admin"], t, c.ListAdminURLs()[0], tokens, values}
	relay := &caller{contracts["relay"], t, getEdgeURL(c), tokens, values}
	waitForStatus(t, relay.baseURL+"/v1/streams/shop/preview.mp4?token="+tokens["play"], http.StatusOK)

	cue := decodeAnswer[admin.CueReceipt](t, operator.callOperation("postCue", input{body: `{"type":"sold"}`}))
	request := admin.ClipRequest{Cue: cue.ID, BeforeSeconds: 1, AfterSeconds: 0.5}
	var clip admin.Clip
	makeClip := func() {
		harness.WaitUntil(t, "the clip is made", func() bool {
			clip, err = c.Admin.CreateClip(t.Context(), "shop", request)
			return err == nil
		})
	}
	makeClip()
	tokens["clip"], err = c.GetKeys().SignClipToken("shop", clip.ID, time.Now(), time.Hour)
	requireNoError(t, err)
	operator.callOperation("postCue", input{body: `{"type":"sold"}`})
	operator.callOperation("createClip", input{body: fmt.Sprintf(`{"cue":%d,"before_seconds":1}`, cue.ID)})
	values["clip"], values["show"] = clip.ID, fmt.Sprint(clip.Show)

	callPlayback(relay)
	checkUnloggedRoutes(relay)
	callRecordings(relay, clip)
	callIngest(&caller{relay.contract, t, relay.baseURL, signTokens(t, c, "seller"),
		map[string]string{"stream": "seller"}},
		tokens["clip"])
	monitor := &caller{contracts["monitor"], t, c.ListAddresses(scenario.TierEdge, cluster.GetMonitorURL)[0], nil,
		map[string]string{"name": "heap"}}
	for id := range strings.FieldsSeq("getMetrics checkLiveness checkReadiness listSessions getProfile") {
		monitor.callOperation(id, input{})
	}
	monitor.callOperation("getCpuProfile", input{query: "seconds=1"})
	monitor.callOperation("getTrace", input{query: "seconds=0.01"})
	checkLoggedRoutes(t, c, contracts)
	operator.callOperation("releaseClip", input{prepare: makeClip})
	callOperations(operator, c)
	harness.WaitUntil(t, "a webhook has arrived", func() bool { return webhookCount.Load() > 0 })
}

// findLastPath returns the path segments from the end of the last URI in a playlist.
func findLastPath(playlist answer) []string {
	uris := regexp.MustCompile(`(?m)^[^#\s?]+`).FindAllString(string(playlist.body), -1)
	segments := strings.Split(uris[len(uris)-1], "/")
	slices.Reverse(segments)
	return segments
}

func callPlayback(relay *caller) {
	for id := range strings.FieldsSeq(`listEntries getHealth listRtmpServers checkWatchToken checkHlsToken getThumbnail
		getPreview getWatchPage getBroadcastPage`) {
		relay.callOperation(id, input{})
	}
	relay.callOperation("getPreview",
		input{header: []string{"Range", "bytes=0-1"}, expectedStatus: http.StatusPartialContent})
	relay.callOperation("watchStream", input{query: "lower=1&pin=1"})
	relay.callOperation("sendReport",
		input{query: "session=a&first_frame_ms=300&watched_ms=2000&stalled_ms=0&stall_count=0"})
	relay.callOperation("sendReport", input{query: "session=a&bitrate=-1", expectedStatus: http.StatusBadRequest})
	relay.values["name"] = "player.js"
	relay.callOperation("getPlayerModule", input{})

	multivariant := relay.callOperation("joinByHls", input{query: "pin=1"})
	uri := regexp.MustCompile(`/hls/([^/]+)/(\d+)/live.m3u8`).FindSubmatch(multivariant.body)
	relay.values["session"], relay.values["rendition"] = string(uri[1]), string(uri[2])
	relay.callOperation("getSessionPlaylist", input{})
	relay.callOperation("getSessionSteering", input{})
	relay.values["name"] = findLastPath(relay.callOperation("getSessionMediaPlaylist", input{}))[0]
	relay.callOperation("getSessionMedia", input{query: "CMCD=" + url.QueryEscape(`br=300,sid="a"`)})
}

func callRecordings(relay *caller, clip admin.Clip) {
	relay.callOperation("listBroadcasts", input{})
	for _, prefix := range []string{"getRecording", "getShared"} {
		relay.values["selection"] = "clip-" + clip.ID
		for name := range strings.FieldsSeq("Renditions Rewind File Cues Thumbnail Preview") {
			relay.callOperation(prefix+name, input{})
		}
		eventStatus := map[string]int{"getRecording": http.StatusTemporaryRedirect}[prefix]
		relay.callOperation(prefix+"Event", input{expectedStatus: eventStatus})
		path := findLastPath(relay.callOperation(prefix+"Playlist", input{}))
		relay.values["name"], relay.values["rendition"], relay.values["selection"] = path[0], path[1], path[2]
		relay.callOperation(prefix+"Media", input{})
	}
}

func callIngest(relay *caller, clipToken string) {
	t := relay.t
	relay.tokens["clip"] = clipToken
	grant := decodeAnswer[struct{ Grant string }](t, relay.callOperation("getGrant", input{query: "range=1&pin=1"}))
	relay.callOperation("attachBroadcast", input{query: "pin=1", header: []string{
		"Connection", "Upgrade", "Upgrade", "vokalo-ingest/1", "Vokalo-Grant", grant.Grant,
		"Vokalo-Broadcast", `{"format":"synthetic","renditions":[{"name":"low","bitrate":400000}]}`,
	}})
	const arguments = "-v error -f lavfi -i color=s=64x64:d=0.3 -c:v libx264 " +
		"-movflags frag_keyframe+empty_moov -f mp4 -"
	video, err := exec.Command("ffmpeg", strings.Fields(arguments)...).Output()
	requireNoError(t, err)
	relay.callOperation("postVideo", input{body: string(video)})
	relay.callOperation("putVideo", input{body: string(video)})

	peer, err := webrtc.NewPeerConnection(webrtc.Configuration{})
	requireNoError(t, err)
	defer peer.Close()
	sendOnly := webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}
	for _, codec := range []string{webrtc.MimeTypeH264, webrtc.MimeTypeOpus} {
		track, err := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: codec}, codec[:5], "camera")
		requireNoError(t, err)
		_, err = peer.AddTransceiverFromTrack(track, sendOnly)
		requireNoError(t, err)
	}
	offer, err := peer.CreateOffer(nil)
	requireNoError(t, err)
	relay.callOperation("probeWhip", input{})
	location := relay.callOperation("publishByWhip", input{body: offer.SDP}).Header.Get("Location")
	relay.values["session"] = location[strings.LastIndex(location, "/")+1:]
	relay.callOperation("getWhipStatus", input{})
	relay.callOperation("updateWhipIce",
		input{body: "a=ice-ufrag:abcd\r\na=ice-pwd:" + strings.Repeat("p", 24) + "\r\n"})
	relay.callOperation("endWhipSession", input{})
}

// callOperations ends with the changes that destroy what others need.
func callOperations(operator *caller, c *cluster.Cluster) {
	t := operator.t
	const sale = `{"id":"s","stream":"shop","opens":"2099-03-01T20:00:00Z",` +
		`"ends":"2099-03-01T20:30:00Z","expected_viewers":9}`
	operator.values["sale"] = "s"
	operator.callOperation("addSale", input{body: sale})
	operator.callOperation("changePolicy", input{body: `{"reserve":"relay"}`})
	operator.callOperation("growShards", input{body: `{"target_count":1}`})
	operator.callOperation("growShards", input{body: `{"count":1}`, expectedStatus: http.StatusBadRequest})
	operator.callOperation("undrainNode", input{})
	operator.callOperation("drainNode", input{})
	c.FindNode("edge-1-2").Kill()
	harness.WaitUntil(t, "the report has reached the replica", func() bool {
		summary, err := c.Admin.GetExperience(t.Context(), 0)
		return err == nil && len(summary.Streams) > 0
	})
	for query, hasHolders := range map[string]bool{"search=shop": true, "search=shop&holders=false": false} {
		page := decodeAnswer[admin.StreamPage](t, operator.callOperation("listStreams", input{query: query}))
		if len(page.Streams) != 1 || hasHolders != (len(page.Streams[0].Holders) > 0) {
			t.Errorf("%s: got %+v", query, page)
		}
	}
	for id := range strings.FieldsSeq(`getStatus listIncidents getHistory getReplica getRequestId getExperience
		listNodes getNode listStreams getStream listStreamRelays getStreamExperience listRecordings getPolicy getTrust
		getShards listSales getDashboard removeSale endStream`) {
		operator.callOperation(id, input{})
	}
	harness.WaitUntil(t, "the show has ended", func() bool {
		var show uint32
		fmt.Sscan(operator.values["show"], &show)
		_, err := c.Admin.KeepShow(t.Context(), "shop", show)
		return err == nil
	})
	for id := range strings.FieldsSeq("keepShow releaseShow deleteShow deleteRecordings getDeletion") {
		operator.callOperation(id, input{})
	}
	harness.WaitUntil(t, "the killed relay can be removed", func() bool {
		got := operator.sendUntilAvailable(operator.operations["removeNode"], input{}, operator.tokens["admin"])
		return got.StatusCode == http.StatusOK
	})
	operator.callOperation("removeNode", input{expectedStatus: http.StatusNotFound})
	operator.callOperation("withdrawCredentials", input{body: `{"node":"edge-1-2","force":true}`})
}

// callCDNSource fills a small cluster, which then names the show's directory at its CDN.
func callCDNSource(t *testing.T, relayContract *contract) {
	c := harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Scenario.Topology.Edges.Mbps, options.Scenario.Topology.Central.Mbps = []float64{12}, 12
	})
	_, stop, err := c.StartNamedClip("shop")
	requireNoError(t, err)
	t.Cleanup(stop)
	_, err = c.Admin.ChangePolicy(t.Context(), map[string]string{"cdn_url": getEdgeURL(c)})
	requireNoError(t, err)
	relay := &caller{relayContract, t, getEdgeURL(c), nil, map[string]string{
		"stream": "shop", "rendition": "0", "cohort": "0", "nonce": "1",
	}}
	var refusal struct{ CDN string }
	var viewers []io.Closer
	harness.WaitUntil(t, "a viewer is sent to the CDN", func() bool {
		response, err := http.Get(relay.baseURL + "/v1/streams/shop/live?cdn=1")
		requireNoError(t, err)
		if viewers = append(viewers, response.Body); response.StatusCode == http.StatusOK {
			go io.Copy(io.Discard, response.Body)
			return false
		}
		return json.NewDecoder(response.Body).Decode(&refusal) == nil && refusal.CDN != ""
	})
	var uri [][]byte
	harness.WaitUntil(t, "an HLS viewer is sent to the CDN", func() bool {
		multivariant := sendRequest(t, http.MethodGet, relay.baseURL+"/v1/streams/shop/index.m3u8", "")
		uri = regexp.MustCompile(`/cdn/([^/]+)/0/live-([\d-]+).m3u8`).FindSubmatch(multivariant.body)
		return uri != nil
	})
	for _, viewer := range viewers {
		viewer.Close()
	}
	relay.values["cdnTicket"], relay.values["anchor"] = string(uri[1]), string(uri[2])
	for id := range strings.FieldsSeq("getCdnListing getCdnSteering probeCdn") {
		relay.callOperation(id, input{})
	}
	relay.callOperation("answerCdnChallenge", input{expectedStatus: http.StatusServiceUnavailable})
	relay.values["name"] = findLastPath(relay.callOperation("getCdnPlaylist", input{}))[0]
	relay.callOperation("getCdnMedia", input{})
}
