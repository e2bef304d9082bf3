//go:build video

package video

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/web/player"
)

//go:embed playerpage.js
var playerPageScript string

const webDirectory = "../../web"

// loadHLSLibrary installs the players that web/package-lock.json pins, and returns hls.js.
var loadHLSLibrary = sync.OnceValues(func() ([]byte, error) {
	path := filepath.Join(webDirectory, "node_modules/hls.js/dist/hls.min.js")
	if _, err := os.Stat(filepath.Join(webDirectory, "node_modules/shaka-player")); err != nil {
		output, err := exec.Command("npm", "--prefix", webDirectory, "ci", "--ignore-scripts").CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("the HLS tests need npm, to install hls.js and Shaka: %w\n%s", err, output)
		}
	}
	return os.ReadFile(path)
})

// playerOptions are those of the class Player. UsesHLS passes it hls.js.
type playerOptions struct {
	Relays    []string `json:"relays"`
	Stream    string   `json:"stream"`
	Token     string   `json:"token,omitempty"`
	Mode      string   `json:"mode,omitempty"`
	Rendition string   `json:"rendition,omitempty"`
	Replay    string   `json:"replay,omitempty"`
	UsesHLS   bool     `json:"usesHls"`
}

// playerKinds are the transports and modes of the product's player.
var playerKinds = map[string]playerOptions{
	"native":          {},
	"native-realtime": {Mode: "realtime"},
	"hls":             {UsesHLS: true},
	"hls-realtime":    {UsesHLS: true, Mode: "realtime"},
}

// observation is what playerpage.js has seen.
type observation struct {
	Relay          string
	States, Causes []string // of the events "status" and "connect"
	Cues           []firedCue
	Errors         []string // of hls.js
	FatalError     string
}

// firedCue is an event "cue", and the stamp of the picture that was on the screen.
type firedCue struct {
	ID    uint32
	Data  json.RawMessage
	Stamp int64
}

// openShopPage opens a page of another origin that has a video element, hls.js and a copy of the player.
// preamble runs before the page's scripts.
func openShopPage(t *testing.T, preamble string, options ...chromedp.ExecAllocatorOption) *page {
	t.Helper()
	library, err := loadHLSLibrary()
	requireNoError(t, err)
	mux := http.NewServeMux()
	player.AddRoutes(mux)
	mux.HandleFunc("/hls.min.js", func(w http.ResponseWriter, _ *http.Request) { w.Write(library) })
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		const html = `<!doctype html><video playsinline></video><script>%s</script>` +
			`<script src="hls.min.js"></script><script>%s</script>`
		fmt.Fprintf(w, html, preamble, playerPageScript)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	p := newPage(t, "", options...)
	p.navigate(t, server.URL)
	t.Cleanup(func() {
		observed := p.getObservation(t)
		t.Logf("states %q, connections %q, errors %q", observed.States, observed.Causes, slices.Compact(observed.Errors))
		if observed.FatalError != "" {
			t.Errorf("hls.js failed: %s", observed.FatalError)
		}
	})
	return p
}

// startPlayer plays stream, entering at the cluster's first edge unless options names relays.
func (p *page) startPlayer(t *testing.T, c *testCluster, stream string, options playerOptions) *page {
	t.Helper()
	if options.Stream = stream; options.Relays == nil {
		options.Relays = c.edgeURLs[:1]
	}
	encoded, err := json.Marshal(options)
	requireNoError(t, err)
	evaluateScript[bool](t, p, fmt.Sprintf("startPlayer(%s).then(() => true)", encoded))
	if options.UsesHLS {
		t.Cleanup(func() {
			if evaluateScript[int](t, p, "listPlaylists().length") == 0 {
				t.Error("the page has no playlist to check")
			}
		})
	}
	return p
}

func openPlayer(t *testing.T, c *testCluster, stream string, options playerOptions) *page {
	t.Helper()
	return openShopPage(t, "").startPlayer(t, c, stream, options)
}

func (p *page) getObservation(t *testing.T) observation {
	return evaluateScript[observation](t, p, "getObservation()")
}

func (p *page) waitForState(t *testing.T, state string) {
	t.Helper()
	p.waitForCondition(t, fmt.Sprintf("player.status.state === %q", state))
}

// acceptFatalError is for a test that cuts off every relay. hls.js then gives up, and the player starts another.
func (p *page) acceptFatalError(t *testing.T) {
	evaluateScript[string](t, p, `observed.fatalError = ""`)
}
