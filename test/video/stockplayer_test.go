//go:build video

package video

import (
	"bufio"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/camera"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

//go:embed stockpage.js
var stockPageScript string

// stockPlayer is an unmodified player of newCamera's video. The capture time in its picture tells what it shows.
type stockPlayer struct {
	name    string
	process *process

	mutex      sync.Mutex
	capturedAt time.Time // of the newest picture that it has shown
	advancedAt time.Time
	// longestFreeze is the longest time without a newer picture since takeLongestFreeze.
	longestFreeze time.Duration
	messages      []string
}

// stockPlayers start each player on the URL of a multivariant playlist.
var stockPlayers = map[string]func(t *testing.T, p *stockPlayer, address string){
	"hls.js":  func(t *testing.T, p *stockPlayer, address string) { p.startChromium(t, "hls.js", address) },
	"Shaka":   func(t *testing.T, p *stockPlayer, address string) { p.startChromium(t, "shaka", address) },
	"Chrome":  func(t *testing.T, p *stockPlayer, address string) { p.startChromium(t, "element", address) },
	"Firefox": func(t *testing.T, p *stockPlayer, address string) { p.startFirefox(t, "hls.js", address) },
	"ffmpeg": func(t *testing.T, p *stockPlayer, address string) {
		p.startDecoder(t, newFFmpeg("-i "+address+" -an -fps_mode passthrough -pix_fmt yuv420p -flush_packets 1 -f yuv4mpegpipe", "-"))
	},
	"GStreamer": func(t *testing.T, p *stockPlayer, address string) {
		p.startDecoder(t, exec.Command("gst-launch-1.0", "-q", "playbin3", "uri="+address, "audio-sink=fakesink sync=true",
			"video-sink=videoconvert ! video/x-raw,format=I420 ! fdsink sync=true"))
	},
	"VLC": func(t *testing.T, p *stockPlayer, address string) {
		command := exec.Command("cvlc", strings.Fields("--no-dbus --ignore-config --aout dummy --vout yuv --yuv-file /dev/stdout --yuv-yuv4mpeg2 --avcodec-hw none --no-osd "+address)...)
		if os.Geteuid() == 0 { // VLC is for unprivileged users only
			const nobody = 65534
			command.SysProcAttr, command.Dir = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}, "/"
		}
		p.startDecoder(t, command)
	},
}

func startStockPlayer(t *testing.T, name, address string) *stockPlayer {
	p := &stockPlayer{name: name}
	stockPlayers[name](t, p, address)
	t.Cleanup(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if len(p.messages) > 0 {
			t.Logf("%s reported %q", name, p.messages)
		}
	})
	return p
}

func (p *stockPlayer) recordStamp(stamp int64) {
	now := time.Now()
	age := time.Duration((now.UnixMilli()-stamp)%(1<<camera.StampBitCount)) * time.Millisecond
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An older stamp is that of a picture that is not decoded yet.
	if capturedAt := now.Add(-age); age < time.Minute && capturedAt.Sub(p.capturedAt) > 5*time.Millisecond {
		if !p.advancedAt.IsZero() {
			p.longestFreeze = max(p.longestFreeze, now.Sub(p.advancedAt))
		}
		p.capturedAt, p.advancedAt = capturedAt, now
	}
}

// hasShown reports whether the player has shown a picture that was captured after instant.
func (p *stockPlayer) hasShown(instant time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.capturedAt.After(instant)
}

func (p *stockPlayer) takeLongestFreeze() (freeze, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	freeze, p.longestFreeze = p.longestFreeze, 0
	return freeze, p.advancedAt.Sub(p.capturedAt)
}

// startDecoder runs a player that writes I420 pictures, raw or as YUV4MPEG2, to its standard output.
func (p *stockPlayer) startDecoder(t *testing.T, command *exec.Cmd) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, writer.Chmod(0o666)) // VLC opens it again, as another user
	command.Stdout = writer
	p.process = startProcess(t, command)
	go func() {
		defer reader.Close()
		input, picture := bufio.NewReader(reader), make([]byte, camera.Width*camera.Height*3/2)
		for {
			for head, _ := input.Peek(5); string(head) == "YUV4M" || string(head) == "FRAME"; head, _ = input.Peek(5) {
				input.ReadString('\n')
			}
			if _, err := io.ReadFull(input, picture); err != nil {
				return
			}
			p.recordStamp(readStamp(picture[2*camera.Width:]))
		}
	}()
}

// servePage returns the URL of a page, on an origin of its own, that plays address with the player of stockpage.js called kind.
func (p *stockPlayer) servePage(t *testing.T, kind, address string) string {
	mux := http.NewServeMux()
	mux.Handle("GET /modules/", http.StripPrefix("/modules", http.FileServer(http.Dir(filepath.Join(webDirectory, "node_modules")))))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><video autoplay muted crossorigin></video><script src="modules/hls.js/dist/hls.min.js"></script>`+
			`<script src="modules/shaka-player/dist/shaka-player.compiled.js"></script><script>%s</script>`, stockPageScript)
	})
	mux.HandleFunc("POST /report", func(_ http.ResponseWriter, r *http.Request) {
		if stamp, err := strconv.ParseInt(r.FormValue("stamp"), 10, 64); err == nil {
			p.recordStamp(stamp)
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.messages = append(p.messages, r.FormValue("message"))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/?" + url.Values{"player": {kind}, "stream": {address}}.Encode()
}

func (p *stockPlayer) startChromium(t *testing.T, kind, address string) {
	openPage(t, p.servePage(t, kind, address))
}

// startFirefox sends everything but loopback to a proxy that refuses it, such as update checks.
func (p *stockPlayer) startFirefox(t *testing.T, kind, address string) {
	proxy := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(proxy.Close)
	profile, port := harness.CreateDirectory(t), proxy.URL[strings.LastIndex(proxy.URL, ":")+1:]
	var preferences []byte
	for name, value := range map[string]string{
		"network.proxy.type": "1", "network.proxy.http": `"127.0.0.1"`, "network.proxy.http_port": port, "network.proxy.ssl": `"127.0.0.1"`, "network.proxy.ssl_port": port,
		"network.proxy.failover_direct": "false", "network.captive-portal-service.enabled": "false", "network.connectivity-service.enabled": "false", "media.autoplay.default": "0",
	} {
		preferences = fmt.Appendf(preferences, "user_pref(%q, %s);\n", name, value)
	}
	requireNoError(t, os.WriteFile(filepath.Join(profile, "user.js"), preferences, 0o600))
	command := exec.Command("firefox-esr", "--headless", "--no-remote", "--profile", profile, p.servePage(t, kind, address))
	command.Env = append(os.Environ(), "HOME="+profile, "TMPDIR="+profile)
	p.process = startProcess(t, command)
}
