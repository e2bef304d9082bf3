package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/resource"
)

const (
	// defaultMaxRequestRate is far above what the viewers behind one carrier's NAT address send to one relay.
	defaultMaxRequestRate = 20_000

	// Connections that are not admitted get what admitted clients leave of usableDescriptorShare of the descriptor
	// limit, but at least minIntakeDescriptorShare of it. An HLS client holds up to descriptorsPerClient.
	usableDescriptorShare    = 0.95
	minIntakeDescriptorShare = 0.06
	descriptorsPerClient     = 3
	// They get at most maxIntakeCount per processor, and intakeMemoryShare of the memory limit at intakeConnectionSize bytes each.
	maxIntakeCount       = 8192
	intakeMemoryShare    = 0.2
	intakeConnectionSize = 32 << 10
)

// publicListeners are a relay's open ports for clients.
type publicListeners struct {
	byPort      map[httpserver.Port]*net.TCPListener
	certificate *httpserver.Certificate
}

func listenPublic(settings config.Relay, logger *slog.Logger) (listeners publicListeners, err error) {
	if listeners.certificate, err = httpserver.LoadCertificate(settings.TLS, logger); err != nil {
		return listeners, fmt.Errorf("relay.tls: %w", err)
	}
	listeners.byPort = map[httpserver.Port]*net.TCPListener{}
	if err := listeners.listen(httpserver.EntryPort, settings.PublicListen); err != nil {
		return listeners, fmt.Errorf("relay.public_listen: %w", err)
	}
	if resumeURL, address := settings.GetResumeEndpoint(); resumeURL != "" {
		if err := listeners.listen(httpserver.ResumePort, address); err != nil {
			listeners.close()
			return listeners, fmt.Errorf("relay.resume_listen, for %s: %w", resumeURL, err)
		}
	}
	return listeners, nil
}

func (l publicListeners) listen(port httpserver.Port, address string) error {
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err == nil {
		l.byPort[port] = listener.(*net.TCPListener)
	}
	return err
}

func (l publicListeners) close() {
	for _, listener := range l.byPort {
		listener.Close()
	}
}

func (r *relay) newPublicServer(handler http.Handler, listeners publicListeners, settings config.Relay, keys *auth.Keys, registerer prometheus.Registerer) *httpserver.PublicServer {
	return httpserver.NewPublic(httpserver.PublicOptions{
		Engine: r.engine, ServeSession: r.hls.ServeSession, Handler: answerPreflights(handler),
		Serve:     func(x *delivery.Exchange) bool { return r.edge.ServeViewer(x) || r.hls.ServeResource(x) },
		IsUnknown: r.edge.IsUnknownTarget, EntryURL: settings.PublicURL,
		HasSession: func(target string) bool { return hasSession(keys, target, time.Now()) },
		TLS:        listeners.certificate.NewConfig(), GetTicketKeys: keys.DeriveTLSTicketKeys,
		MaxRequestRate: cmp.Or(settings.MaxRequestRate, defaultMaxRequestRate),
		Headroom:       r.getIntakeHeadroom(resource.Sample{CoreLimit: 1, DescriptorLimit: resource.GetDescriptorLimit()}), Limiter: r.limiter, Logger: r.logger, Registerer: registerer,
	})
}

// hasSession reports whether target has a valid ticket of an admitted client: in its ticket parameter, or in the path
// of an HLS resource.
func hasSession(keys *auth.Keys, target string, now time.Time) bool {
	path, rawQuery, _ := strings.Cut(target, "?")
	path, isStream := strings.CutPrefix(path, "/v1/streams/")
	stream, resourcePath, _ := strings.Cut(path, "/")
	encoded := hls.FindTicket(target)
	if encoded == "" {
		query, _ := url.ParseQuery(rawQuery) // the handler refuses a malformed one
		encoded = query.Get("ticket")
	}
	if !isStream || encoded == "" {
		return false
	} else if resourcePath == "ingest" {
		return forwarding.IsResumeTicket(keys, encoded, stream, now)
	}
	ticket, err := keys.VerifyTicket(encoded, stream, now)
	return err == nil && ticket.Kind != auth.TicketQueue
}

// updateIntake keeps the server's budget at what admitted clients leave, and tells admission what refusals cost.
func (r *relay) updateIntake(sample resource.Sample) {
	headroom, cost := r.getIntakeHeadroom(sample), r.public.GetRefusalCost()
	r.public.SetHeadroom(headroom)
	r.admission.SetRefusalCost(cost.CPUTime.Seconds()/headroom.CoreCount, cost.WireSize)
}

func (r *relay) getIntakeHeadroom(sample resource.Sample) intake.Headroom {
	coreCount, memoryLimit, descriptorLimit := sample.CoreLimit, sample.MemoryLimit, sample.DescriptorLimit
	linkRate, clientCount := r.admission.GetIntakeHeadroom()
	count := max(usableDescriptorShare*descriptorLimit-float64(descriptorsPerClient*clientCount), minIntakeDescriptorShare*descriptorLimit)
	if memoryLimit > 0 {
		count = min(count, intakeMemoryShare*memoryLimit/intakeConnectionSize)
	}
	return intake.Headroom{CoreCount: coreCount, LinkRate: linkRate, ConnectionCount: min(int(count), maxIntakeCount*runtime.GOMAXPROCS(0))}
}
