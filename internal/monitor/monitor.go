// Package monitor serves a node's metrics, liveness, readiness and profiles.
package monitor

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	maxConcurrentScrapes = 4
	maxWaitingCount      = 64
	maxRequestRate       = 200
	// writeTimeout leaves time for a CPU profile.
	writeTimeout = 2 * time.Minute
)

// Registry is the prometheus.Registerer of one node. It also holds the node's readiness check.
type Registry struct {
	*prometheus.Registry
	readinessCheck atomic.Pointer[func() error]
	sessions       atomic.Pointer[http.Handler]
}

// NewRegistry returns a registry with the process's own metrics.
func NewRegistry(role, version string) *Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "vokalo_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"role": role, "version": version},
	}).Set(1)
	return &Registry{Registry: registry}
}

// RegisterReadiness exports check as the gauge vokalo_ready and, if registerer is a *Registry, as /readyz. check returns
// why the node is not ready, or nil. registerer may be nil.
func RegisterReadiness(registerer prometheus.Registerer, check func() error) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "vokalo_ready", Help: "1 while /readyz succeeds."}, func() float64 {
		if check() != nil {
			return 0
		}
		return 1
	})
	if registry, ok := registerer.(*Registry); ok {
		registry.readinessCheck.Store(&check)
	}
}

// RegisterSessions serves handler as /sessions, if registerer is a *Registry.
func RegisterSessions(registerer prometheus.Registerer, handler http.Handler) {
	if registry, ok := registerer.(*Registry); ok {
		registry.sessions.Store(&handler)
	}
}

func (r *Registry) serveSessions(writer http.ResponseWriter, request *http.Request) {
	if handler := r.sessions.Load(); handler != nil {
		(*handler).ServeHTTP(writer, request)
	} else {
		http.Error(writer, "only a running relay has sessions", http.StatusNotFound)
	}
}

// CheckFaults returns an error for the first of faults with which a node is not ready.
func CheckFaults(faults []topology.Fault) error {
	if fault := topology.FindFault(faults, topology.FaultCertificateInvalid, topology.FaultIsolated, topology.FaultDiskLow, topology.FaultDiskFull); fault != nil {
		return errors.New("the node " + fault.Detail)
	}
	return nil
}

func (r *Registry) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	err := errors.New("the node is starting")
	if check := r.readinessCheck.Load(); check != nil {
		err = (*check)()
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// NewHandler returns the endpoints of the monitor listener.
func (r *Registry) NewHandler(logger *slog.Logger) http.Handler {
	mux := routing.NewMux("monitor", logger)
	mux.Handle("GET /metrics", promhttp.HandlerFor(r, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "alive") })
	mux.HandleFunc("GET /readyz", r.serveReadiness)
	mux.HandleFunc("GET /sessions", r.serveSessions)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

// Start serves NewHandler on address until stop is called.
func (r *Registry) Start(address string, logger *slog.Logger) (stop func() error, err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("monitor_listen: %w", err)
	}
	limits := httpserver.Limits{MaxWaitingCount: maxWaitingCount, MaxRequestRate: maxRequestRate}
	server := httpserver.New(r.NewHandler(logger), limits, logger)
	server.WriteTimeout = writeTimeout
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the monitor listener failed", "error", err)
		}
	}()
	return server.Close, nil
}
