package relay

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/rtmp"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// rtmpServersPath answers with a relay's RTMP servers by scheme, while it takes encoders.
	rtmpServersPath = "/v1/rtmp-servers"
	// A relay looks for a drain every drainPollInterval, and repeats a request that an encoder has not followed.
	drainPollInterval        = time.Second
	reconnectRepeatInterval  = 10 * time.Second
	rtmpServersTimeout       = 2 * time.Second
	maxRTMPServersAnswerSize = 4 << 10
)

// serveRTMPServers tells draining relays where they can send their encoders.
func (r *relay) serveRTMPServers(settings config.Relay, mux routing.Registrar) {
	servers := map[string]string{}
	publicURL, err := url.Parse(r.self.PublicURL)
	for scheme, address := range map[string]string{"rtmp": settings.RTMPListen, "rtmps": settings.RTMPSListen} {
		if _, port, _ := net.SplitHostPort(address); err == nil && port != "" {
			servers[scheme] = scheme + "://" + net.JoinHostPort(publicURL.Hostname(), port)
		}
	}
	mux.HandleFunc("GET "+rtmpServersPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := r.checkReadiness(); err != nil {
			(&wire.Refusal{Code: wire.CodeUnavailable, Message: "this relay takes no encoders now"}).WriteResponse(w)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		json.NewEncoder(w).Encode(servers) // a write error means that the client has left
	})
}

// addReconnectRequests returns handler with a request to reconnect in a drain, for the encoders that offer that.
// scheme is that of the listener, so an encoder never moves from RTMPS to RTMP.
func (r *relay) addReconnectRequests(scheme string, handler rtmp.Handler) rtmp.Handler {
	return func(ctx context.Context, streamKey string, source media.Source) error {
		if requestReconnect := rtmp.GetReconnecter(source); requestReconnect != nil {
			connected, stop := context.WithCancel(ctx)
			defer stop()
			go r.followDrain(connected, scheme, requestReconnect)
		}
		return handler(ctx, streamKey, source)
	}
}

func (r *relay) followDrain(ctx context.Context, scheme string, requestReconnect func(server string)) {
	for delay := drainPollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if delay = drainPollInterval; !r.isDraining() {
			continue
		}
		delay = reconnectRepeatInterval
		for _, relayURL := range r.listIngestRelays() {
			if server := r.fetchRTMPServers(ctx, relayURL)[scheme]; server != "" {
				requestReconnect(server)
				break
			}
		}
	}
}

// fetchRTMPServers returns nil for a relay that does not answer or takes no encoders.
func (r *relay) fetchRTMPServers(ctx context.Context, relayURL string) (servers map[string]string) {
	ctx, cancel := context.WithTimeout(ctx, rtmpServersTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, relayURL+rtmpServersPath, nil)
	if err != nil {
		return nil
	}
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: r.keys.NewPublicClientConfig(request.URL.Hostname())}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxRTMPServersAnswerSize))
	if response.StatusCode != http.StatusOK || decoder.Decode(&servers) != nil {
		return nil
	}
	return servers
}
