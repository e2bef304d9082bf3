//go:build video

package app

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// playersScript plays each stream with the player of its name.
const playersScript = `
const relay = %q;
const { Player } = await import(relay + "/player/player.js");
const addVideo = () =>
	document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, width: 80 }));
globalThis.players = [
	new Player(addVideo(), { relays: [relay], stream: "native" }),
	new Player(addVideo(), { relays: [relay], stream: "library", Hls }),
	new Player(addVideo(), { relays: [relay], stream: "silent", sendsReports: false }),
];
for (const [stream, cmcd] of Object.entries({ query: {}, header: { useHeaders: true, version: 2 } })) {
	const [hls, video] = [new Hls({ cmcd }), addVideo()];
	video.autoplay = true;
	hls.on(Hls.Events.ERROR, (_, { fatal }) => fatal && setTimeout(() => hls.loadSource(hls.url), 500));
	hls.attachMedia(video);
	hls.loadSource(relay + "/v1/streams/" + stream + "/index.m3u8");
}`

// This test runs alone: its five players fill two cores, and the other tests' thumbnails get only idle CPU time.
func TestPlayersReportWhatTheyExperience(t *testing.T) {
	c := harness.StartCluster(t, 1)
	for _, stream := range []string{"native", "library", "silent", "query", "header"} {
		_, stop, err := c.StartNamedClip(stream)
		requireNoError(t, err)
		t.Cleanup(stop)
	}
	site := http.NewServeMux()
	site.Handle("/", http.FileServer(http.Dir("../../web/node_modules/hls.js/dist")))
	site.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `<!doctype html><script src="hls.min.js"></script><body>`)
	})
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	p := openPage(t, server.URL)
	runScript[chromedp.Void](p, playersScript, getEdgeURL(c))
	p.waitUntil(`players.map((player) => player.getStats()).every((s) => s.firstFrameMs > 0 && s.watchedMs > 0 &&
		s.bitrate > 0 && s.delayMs > 0 && /^[0-9a-f]{32}$/.test(s.sessionId))`)

	reader := admin.NewClient(c.ListAdminURLs(), signToken(t, c, auth.ScopeRead, ""))
	// A report omits what the player does not know at that moment, so the first one may lack a value.
	harness.WaitUntil(t, "four streams have each value that their players send", func() bool {
		summary, _ := reader.GetExperience(t.Context(), 0)
		completeCount := 0
		for _, stream := range summary.Streams {
			isComplete := stream.Bitrate != nil && stream.Bitrate.Median > 50_000 && stream.StallsPerMinute != nil
			switch stream.Name {
			case "native", "library":
				isComplete = stream.Bitrate != nil && stream.FirstFrameSeconds != nil && stream.DelaySeconds != nil
			case "silent":
				t.Fatalf("a player with sendsReports false has reported %+v", stream)
			}
			if isComplete {
				completeCount++
			}
		}
		return completeCount == 4
	})

	// The picture stands still while both halls are paused. Closing the player sends a report.
	stallCount := runScript[int](p, "return players[0].getStats().stallCount")
	for _, node := range c.ListNodes() {
		if node.Tier == scenario.TierOrigin {
			defer node.Pause()()
		}
	}
	p.waitUntil("players[0].getStats().stallCount > %d && players[0].getStats().stalledMs > 2000", stallCount)
	runScript[chromedp.Void](p, "players[0].close()")
	for _, url := range c.ListAdminURLs() { // the leader's too
		replica := admin.NewClient([]string{url}, signToken(t, c, auth.ScopeRead, ""))
		harness.WaitUntil(t, url+" reports the stall", func() bool {
			stream, err := replica.GetStreamExperience(t.Context(), "native")
			return err == nil && len(stream.Regions) > 0 && stream.Total.StallShare != nil &&
				stream.Total.StallShare.P95 > 0
		})
	}
	pattern := regexp.MustCompile(`vokalo_experience_stall_ratio\{quantile="0.95",region="",stream="native"\} [\d.]+`)
	harness.WaitUntil(t, "a replica exports the stall", func() bool {
		var metrics []byte
		for _, url := range c.ListAddresses(scenario.TierDirectory, cluster.GetMonitorURL) {
			metrics = append(metrics, requireStatus(t, url+"/metrics", http.StatusOK).body...)
		}
		return pattern.Match(metrics)
	})
}
