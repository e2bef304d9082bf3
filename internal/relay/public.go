package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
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
		Engine: r.Engine, ServeSession: r.serveSession, Serve: r.ServeRequest, Handler: answerPreflights(handler),
		HasSession: r.HasSession, IsUnknown: r.ranksLast, EntryURL: settings.PublicURL,
		TLS: keys.AddNodeCertificate(listeners.certificate.NewConfig()), GetTicketKeys: keys.DeriveTLSTicketKeys,
		MaxRequestRate: cmp.Or(settings.MaxRequestRate, defaultMaxRequestRate),
		Headroom:       r.getIntakeHeadroom(resource.Sample{CoreLimit: 1, DescriptorLimit: resource.GetDescriptorLimit()}), Limiter: r.Limiter, Logger: r.logger, Registerer: registerer,
	})
}

// ranksLast reports whether a request for target waits behind every join.
func (r *relay) ranksLast(target string) bool {
	return replay.IsPictureTarget(target) || strings.Contains(target, "/"+reportsName+"?") ||
		r.Edge.IsUnknownTarget(target)
}

// updateIntake keeps the server's budget at what admitted clients leave, and tells admission what refusals cost.
func (r *relay) updateIntake(sample resource.Sample, refusalCores float64) {
	headroom, cost := r.getIntakeHeadroom(sample), r.public.GetRefusalCost()
	r.public.SetHeadroom(headroom)
	r.Admission.SetRefusalCost(cost.CPUTime.Seconds()/refusalCores, cost.WireSize)
}

func (r *relay) getIntakeHeadroom(sample resource.Sample) intake.Headroom {
	coreCount, memoryLimit, descriptorLimit := sample.CoreLimit, sample.GetProcessMemoryLimit(), sample.DescriptorLimit
	linkRate, clientCount := r.Admission.GetIntakeHeadroom()
	count := max(usableDescriptorShare*descriptorLimit-float64(descriptorsPerClient*clientCount), minIntakeDescriptorShare*descriptorLimit)
	if memoryLimit > 0 {
		count = min(count, intakeMemoryShare*memoryLimit/intakeConnectionSize)
	}
	return intake.Headroom{CoreCount: coreCount, LinkRate: linkRate, ConnectionCount: min(int(count), maxIntakeCount*runtime.GOMAXPROCS(0))}
}
