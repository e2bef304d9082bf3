package relay

import (
	"context"
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// newPeerProber returns a prober whose connections end with ctx.
func newPeerProber(ctx context.Context) admission.Prober {
	return func(address string, report func(now time.Time, isAnswered bool)) {
		go func() {
			probeContext, cancel := context.WithTimeout(ctx, admission.ProbeTimeout)
			defer cancel()
			if err := link.Probe(probeContext, address); err == nil || errors.Is(err, link.ErrProbeRefused) {
				report(time.Now(), err == nil)
			}
		}()
	}
}
