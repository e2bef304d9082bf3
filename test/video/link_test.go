//go:build video

package video

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// queueSize is what each connection can have waiting for the downlink: 0.9 s at 600 kbit/s.
const queueSize = 64 << 10

// viewerLink is a proxy for a browser's HTTPS connections to loopback, which share one downlink. Unlike a browser's
// own throttling, it applies to running requests, and a relay feels it.
type viewerLink struct {
	roundTrip time.Duration
	url       string

	mutex   sync.Mutex
	bitrate float64
	idleAt  time.Time
}

func startViewerLink(t *testing.T, bitrate float64, roundTrip time.Duration) *viewerLink {
	link := &viewerLink{bitrate: bitrate, roundTrip: roundTrip}
	server := httptest.NewServer(link)
	t.Cleanup(server.Close)
	link.url = server.URL
	return link
}

func (l *viewerLink) listBrowserOptions() []chromedp.ExecAllocatorOption {
	return []chromedp.ExecAllocatorOption{
		chromedp.ProxyServer("https=" + l.url), chromedp.Flag("proxy-bypass-list", "<-loopback>"),
	}
}

func (l *viewerLink) setBitrate(bitrate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bitrate = bitrate
}

// reserve returns when the downlink has sent size more bytes.
func (l *viewerLink) reserve(size int) time.Time {
	const sleepOvershoot = 3 * time.Millisecond
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earliest := time.Now().Add(-sleepOvershoot); l.idleAt.Before(earliest) {
		l.idleAt = earliest
	}
	l.idleAt = l.idleAt.Add(time.Duration(8 * float64(size) / l.bitrate * float64(time.Second)))
	return l.idleAt
}

func (l *viewerLink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect || r.URL.Hostname() != "127.0.0.1" {
		http.Error(w, "only CONNECT to loopback is served", http.StatusForbidden)
		return
	}
	relay, err := net.Dial("tcp", r.URL.Host)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer relay.Close()
	relay.(*net.TCPConn).SetReadBuffer(queueSize / 2) // Linux doubles it
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	time.Sleep(l.roundTrip)
	io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		io.Copy(relay, client)
		relay.Close()
	}()
	l.sendPackets(client, relay)
}

// sendPackets copies relay to client at the link's rate, with all of the round trip as the delay, and closes client.
func (l *viewerLink) sendPackets(client, relay net.Conn) {
	const packetSize, maxPacketCount = 4096, 1024
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	packets := make(chan packet, maxPacketCount)
	defer close(packets)
	go func() {
		defer client.Close()
		for p := range packets {
			time.Sleep(time.Until(p.dueAt))
			client.Write(p.data)
		}
	}()
	for {
		data := make([]byte, packetSize)
		size, err := relay.Read(data)
		if err != nil {
			return
		}
		sentAt := l.reserve(size)
		time.Sleep(time.Until(sentAt))
		packets <- packet{data[:size], sentAt.Add(l.roundTrip)}
	}
}
