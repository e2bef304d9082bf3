package whip

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/webrtcinput"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testToken   = "right"
	waitTimeout = time.Minute
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testServer reads every source that has testToken to its end.
type testServer struct {
	url        string
	udpAddress string
	frames     chan []byte
	requests   chan Request
	results    chan error
}

func listenOnOnePort(t *testing.T) (*net.UDPConn, net.Listener) {
	for {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		if udp, err := net.ListenPacket("udp", tcp.Addr().String()); err == nil {
			return udp.(*net.UDPConn), tcp
		}
		tcp.Close()
	}
}

func startServer(t *testing.T) *testServer {
	udp, tcp := listenOnOnePort(t)
	listener, err := webrtcinput.NewListener(udp, tcp, []netip.AddrPort{netip.MustParseAddrPort(tcp.Addr().String())})
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	s := &testServer{
		udpAddress: tcp.Addr().String(), frames: make(chan []byte, 1),
		requests: make(chan Request, 1000), results: make(chan error, 1000),
	}
	mux := http.NewServeMux()
	(&Server{
		Listener: listener, Publish: s.publish, ListRelays: func() []string { return []string{"http://a", "http://b"} },
		CheckReconnection: func(_ context.Context, _, _ string, lastEpoch uint32) *wire.Refusal {
			return &wire.Refusal{Code: wire.CodeEnded, Message: fmt.Sprint("ended ", lastEpoch)}
		},
		IsDraining: func() bool { return true }, CountViewers: func(string) int { return 7 },
	}).AddRoutes(t.Context(), mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *testServer) publish(ctx context.Context, request Request) error {
	if request.Token != testToken {
		return &wire.Refusal{Code: wire.CodeUnauthorized}
	}
	s.requests <- request
	for ctx.Err() == nil {
		sample, err := request.Source.ReadSample()
		if err != nil {
			s.results <- err
			if err == io.EOF {
				return nil
			}
			return err
		}
		select {
		case s.frames <- sample.Data:
		default:
		}
	}
	return ctx.Err()
}

// sendRequest takes headers as pairs of a name and a value.
func (s *testServer) sendRequest(t *testing.T, method, path, body string, headers ...string) (*http.Response, string) {
	t.Helper()
	request, err := http.NewRequest(method, s.url+path, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	request.Header.Set("Content-Type", map[string]string{"POST": offerType, "PATCH": fragmentType}[method])
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response, string(content)
}

func (s *testServer) fetchStatus(t *testing.T, path string) (status Status) {
	_, body := s.sendRequest(t, "GET", path, "")
	requireNoError(t, json.Unmarshal([]byte(body), &status))
	return status
}

// sender has one track, and only loopback addresses of one network type.
type sender struct {
	*webrtc.PeerConnection
	track *webrtc.TrackLocalStaticSample
}

func newSender(t *testing.T, network webrtc.NetworkType, mimeType string) sender {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetNetworkTypes([]webrtc.NetworkType{network})
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	track, err := webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mimeType}, "track", "stream")
	requireNoError(t, err)
	direction := webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}
	_, err = connection.AddTransceiverFromTrack(track, direction)
	requireNoError(t, err)
	return sender{connection, track}
}

func (s sender) createOffer(t *testing.T, options *webrtc.OfferOptions) string {
	offer, err := s.CreateOffer(options)
	requireNoError(t, err)
	gathered := webrtc.GatheringCompletePromise(s.PeerConnection)
	requireNoError(t, s.SetLocalDescription(offer))
	<-gathered
	return s.LocalDescription().SDP
}

func (s sender) setAnswer(t *testing.T, answer string) {
	requireNoError(t, s.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
}

// sendUntilReceived repeats an Opus frame that ends with text.
func (s sender) sendUntilReceived(t *testing.T, server *testServer, text string) {
	t.Helper()
	const interval = 20 * time.Millisecond
	frame := append(media.EncodeSilentFrame(media.OpusConfig), text...)
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		s.track.WriteSample(pionmedia.Sample{Data: frame, Duration: interval})
		select {
		case received := <-server.frames:
			if bytes.Equal(received, frame) {
				return
			}
		case <-time.After(interval):
		}
	}
	t.Fatalf("no frame with %q arrived in %v", text, waitTimeout)
}

var credentialsPattern = regexp.MustCompile(`a=ice-ufrag:\S+\r\na=ice-pwd:\S+\r\n`)

func TestSessionSurvivesBadPacketsAndAnICERestart(t *testing.T) {
	t.Parallel()
	for _, network := range []webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeTCP4} {
		t.Run(network.String(), func(t *testing.T) {
			t.Parallel()
			server, seller := startServer(t), newSender(t, network, webrtc.MimeTypeOpus)
			created, answer := server.sendRequest(t, "POST", FormatPath("shop"), seller.createOffer(t, nil))
			if created.StatusCode != http.StatusCreated || created.Header.Get(RelaysHeader) != "http://a,http://b" {
				t.Fatalf("got %s with %v: %s", created.Status, created.Header, answer)
			}
			path := created.Header.Get("Location")
			seller.setAnswer(t, answer)
			seller.sendUntilReceived(t, server, "first")

			stranger, err := net.Dial(network.String(), server.udpAddress)
			requireNoError(t, err)
			defer stranger.Close()
			for firstByte := range 256 {
				stranger.Write(append([]byte{byte(firstByte), 1, 0, 8, 0x21, 0x12, 0xa4, 0x42}, make([]byte, firstByte)...))
			}
			const candidate = "a=candidate:1 1 udp 1 127.0.0.1 9 typ host\r\n"
			if response, _ := server.sendRequest(t, "PATCH", path, candidate); response.StatusCode != http.StatusNoContent {
				t.Errorf("got %s for a candidate, expected 204", response.Status)
			}
			seller.sendUntilReceived(t, server, "second")

			fragment := credentialsPattern.FindString(seller.createOffer(t, &webrtc.OfferOptions{ICERestart: true}))
			restarted, answerFragment := server.sendRequest(t, "PATCH", path, fragment, "If-Match", `"*"`)
			credentials := credentialsPattern.FindString(answerFragment)
			if restarted.StatusCode != http.StatusOK || strings.Contains(answer, credentials) {
				t.Fatalf("got %s and no new credentials in %q", restarted.Status, answerFragment)
			}
			seller.setAnswer(t, credentialsPattern.ReplaceAllLiteralString(answer, credentials))
			seller.sendUntilReceived(t, server, "third")
			stale, _ := server.sendRequest(t, "PATCH", path, candidate, "If-Match", created.Header.Get("ETag"))
			if stale.StatusCode != http.StatusPreconditionFailed {
				t.Errorf("got %s for the first entity tag, expected 412", stale.Status)
			}

			server.sendRequest(t, "DELETE", path, "")
			if err := <-server.results; err != io.EOF {
				t.Errorf("the source ended with %v, expected io.EOF", err)
			}
		})
	}
}

func TestStatusHasTheQueuesHint(t *testing.T) {
	t.Parallel()
	server, seller := startServer(t), newSender(t, webrtc.NetworkTypeUDP4, webrtc.MimeTypeOpus)
	created, _ := server.sendRequest(t, "POST", FormatPath("shop"), seller.createOffer(t, nil))
	path, request := created.Header.Get("Location"), <-server.requests
	request.OnEvent(client.PublisherEvent{Kind: client.PublisherQueued, EstimatedWait: 12 * time.Second})
	status := server.fetchStatus(t, path)
	if status.State != stateQueued || status.Refusal.EstimatedWaitMillis != 12_000 || status.ViewerCount != 7 {
		t.Errorf("got %+v with %+v, expected a wait of 12 s and 7 viewers", status, status.Refusal)
	}
	request.OnEvent(client.PublisherEvent{Kind: client.PublisherConnected})
	if status := server.fetchStatus(t, path); status.State != stateLive || status.Refusal != nil || !status.IsDraining {
		t.Errorf("got %+v, expected a live session on a draining relay", status)
	}
	for _, other := range []string{path + "X", strings.Replace(path, "shop", "other", 1)} {
		if response, _ := server.sendRequest(t, "DELETE", other, ""); response.StatusCode != http.StatusNotFound {
			t.Errorf("got %s for %s, expected 404", response.Status, other)
		}
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	offer := newSender(t, webrtc.NetworkTypeUDP4, webrtc.MimeTypeH264).createOffer(t, nil)
	section := offer[strings.Index(offer, "m=video"):]
	for name, test := range map[string]struct {
		body, header, value string
		expectedStatus      int
		expectedText        string
	}{
		"token":          {offer, "Authorization", "Bearer wrong", 401, "unauthorized"},
		"ended":          {offer, previousEpochHeader, "256", 410, "ended 256"},
		"previous epoch": {offer, previousEpochHeader, "-1", 400, previousEpochHeader},
		"content type":   {offer, "Content-Type", "text/plain", 415, "application/sdp"},
		"size":           {body: offer + strings.Repeat("a=x\r\n", maxBodySize/5), expectedStatus: 413, expectedText: "KiB"},
		"empty":          {expectedStatus: 400, expectedText: "malformed SDP"},
		"text":           {body: "hello", expectedStatus: 400, expectedText: "malformed SDP"},
		"no fingerprint": {body: strings.ReplaceAll(offer, "a=fingerprint", "a=x"), expectedStatus: 400},
		"codec":          {body: strings.ReplaceAll(offer, "H264", "H266"), expectedStatus: 422, expectedText: "H.264"},
		"direction":      {body: strings.ReplaceAll(offer, "sendonly", "recvonly"), expectedStatus: 422},
		"two videos":     {body: offer + section, expectedStatus: 422, expectedText: "further"},
		"layers":         {body: offer + strings.Repeat("a=rid:a send\r\n", 9), expectedStatus: 422, expectedText: "limit 8"},
	} {
		header := cmp.Or(test.header, "X-Unused")
		response, body := server.sendRequest(t, "POST", FormatPath("shop"), test.body, header, test.value)
		if response.StatusCode != test.expectedStatus || !strings.Contains(body, test.expectedText) {
			t.Errorf("%s: got %s and %s, expected %d and %q", name, response.Status, body, test.expectedStatus, test.expectedText)
		}
	}
}

func TestFloodOfOffersIsBoundedAndSparesOtherStreams(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	offer := newSender(t, webrtc.NetworkTypeUDP4, webrtc.MimeTypeOpus).createOffer(t, nil)
	for createdCount := 0; ; createdCount++ {
		response, _ := server.sendRequest(t, "POST", FormatPath("flood"), offer)
		if response.StatusCode == http.StatusCreated && createdCount < maxStreamSessionCount {
			continue
		}
		isRefused := response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != ""
		if !isRefused || createdCount != maxStreamSessionCount {
			t.Fatalf("got %s after %d sessions, expected 503 after %d", response.Status, createdCount, maxStreamSessionCount)
		}
		break
	}
	if response, body := server.sendRequest(t, "POST", FormatPath("shop"), offer); response.StatusCode != 201 {
		t.Errorf("another stream got %s: %s", response.Status, body)
	}
}
