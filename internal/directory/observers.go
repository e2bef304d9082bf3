package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/monitor"
)

var adminLimits = httpserver.Limits{MaxWaitingCount: 1024, MaxRequestRate: 5000}

// serveOperators serves handler on the admin listener until ctx ends.
func (s *server) serveOperators(ctx context.Context, handler http.Handler) error {
	httpServer := httpserver.New(handler, adminLimits, s.logger).Server
	httpServer.TLSConfig, httpServer.ConnContext = s.certificate.NewConfig(), addSocket
	listener, err := net.Listen("tcp", s.settings.Directory.AdminListen)
	if err != nil {
		return fmt.Errorf("directory.admin_listen: %w", err)
	}
	return serveHTTP(ctx, "directory.admin_listen", listener, httpServer)
}

// registerMonitoring exports the replica's readiness and, while it leads, the cluster's totals. registerer may be nil.
func (s *server) registerMonitoring(registerer prometheus.Registerer) {
	monitor.RegisterReadiness(registerer, func() error {
		self := s.describeSelf()
		switch {
		case self.Phase != admin.PhaseCaughtUp:
			return fmt.Errorf("the replica is in phase %s", self.Phase)
		case self.LeaderAddress == "":
			return errors.New("the replica knows no leader")
		}
		return monitor.CheckFaults(s.listFaults(self.Time))
	})
	monitor.RegisterExperience(registerer, func() admin.ExperienceSummary {
		return s.experience.DescribeCluster(time.Now(), defaultExperienceStreamCount)
	})
	monitor.RegisterClusterStatus(registerer, func() (admin.Status, bool) {
		current, err := s.getTerm()
		if err != nil {
			return admin.Status{}, false
		}
		return current.getStatus(), true
	})
}

// runObservers records the history until ctx ends.
func (t *term) runObservers(ctx context.Context) {
	ticker := time.NewTicker(admin.SampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := t.getStatus()
		if status.Partial {
			continue
		}
		t.mutex.Lock()
		t.history.AddSample(time.Now().UTC().Truncate(time.Millisecond), status)
		t.mutex.Unlock()
	}
}

func (t *term) serveHistory(request *http.Request) (any, error) {
	query := request.URL.Query()
	termNumber, termError := strconv.ParseUint(cmp.Or(query.Get("term"), "0"), 10, 64)
	index, indexError := strconv.ParseUint(cmp.Or(query.Get("after"), "0"), 10, 31)
	if termError != nil || indexError != nil {
		return nil, fmt.Errorf("%w: term is %q and after is %q, expected unsigned integers", state.ErrInvalid, query.Get("term"), query.Get("after"))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history.SelectAfter(termNumber, int(index)), nil
}
