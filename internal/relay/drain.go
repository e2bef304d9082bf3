package relay

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// shutdownTimeout bounds the drain after a signal. Clients left then resume elsewhere by themselves.
	shutdownTimeout = 60 * time.Second
	// drainRequestTimeout is how long a relay without clients waits for a directory that is down.
	drainRequestTimeout = 5 * time.Second
)

// requestDrain repeats the request while the relay has clients, which it keeps serving meanwhile.
func (r *relay) requestDrain(ctx context.Context) error {
	for {
		requestContext, cancel := context.WithTimeout(ctx, drainRequestTimeout)
		err := r.directory.RequestDrain(requestContext)
		hasClients := r.Admission.HasClients()
		if err == nil || !hasClients || ctx.Err() != nil {
			cancel()
			return err
		}
		<-requestContext.Done() // a refusal can come at once
		cancel()
	}
}

// drainForShutdown returns once the relay is sealed, or cannot be.
func (r *relay) drainForShutdown(serving context.Context) {
	r.logger.Info("draining before shutdown")
	ctx, cancel := context.WithTimeout(serving, shutdownTimeout)
	defer cancel()
	if err := r.requestDrain(ctx); err != nil {
		r.logger.Warn("stopping without a drain; clients will resume elsewhere", "error", err)
		return
	}
	for {
		if view := r.directory.GetView(); view != nil && (view.Nodes[r.self.ID] == nil || view.Nodes[r.self.ID].State == topology.StateSealed) {
			return
		}
		select {
		case <-time.After(admission.TickInterval):
		case <-ctx.Done():
			r.logger.Warn("stopping before the drain is complete; clients will resume elsewhere", "timeout", shutdownTimeout)
			return
		}
	}
}
