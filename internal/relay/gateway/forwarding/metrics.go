package forwarding

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// admissionError is why a request cannot be served now.
type admissionError struct {
	reason  string // the metric's label
	message string
}

const reasonCredentials = "credentials"

var (
	errNoView          = &admissionError{"no_view", "this relay has not heard from the directory yet"}
	errNoDirectory     = &admissionError{"no_directory", "the directory is unavailable, so a new broadcast cannot start yet"}
	errNoHall          = &admissionError{"no_hall", "this relay reaches neither hall of the stream's origin shard"}
	errNotAccepting    = &admissionError{"not_accepting", "this relay is draining or not activated"}
	errNoBetter        = &admissionError{wire.ReasonSharedFault, "this relay shares the fault, so a move would only add load"}
	errPaused          = &admissionError{"paused", "this relay has just stalled, and takes no broadcaster that can go elsewhere"}
	errShuttingDown    = &admissionError{"shutdown", "this relay is shutting down"}
	errRelaysFull      = &admissionError{"relays_full", "no relay has capacity for this broadcast"}
	errLinkFull        = &admissionError{"link_full", "a link or host that broadcasts share is full, and those on air are late"}
	errEarlyRetry      = &admissionError{"early_retry", "the stream's origin shard is full, and the retry hint has not passed"}
	errTooManySessions = &admissionError{"connection_limit", fmt.Sprintf("the stream has reached the limit of %d connections at this relay", maxSessionsPerStream)}
)

// CloseReason is why an upgraded connection ended. A session that was stopped with an error record has its code as the reason.
type CloseReason string

// Reasons that a driver passes to Session.Close. A reason that the session has recorded itself takes precedence.
const (
	CloseDisconnected CloseReason = "disconnected"
	CloseShutdown     CloseReason = "shutdown"

	closeFinished    CloseReason = "finished" // by an end record
	closeIdleTimeout CloseReason = "idle_timeout"
)

type metrics struct {
	acks, resends                       prometheus.Counter
	accepts, refusals, closes, handoffs *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	addCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Namespace: "vokalo", Subsystem: "gateway", Name: name, Help: help}, labels)
	}
	return metrics{
		acks:     addCounters("acked_segments_total", "Segments that both halls have stored.").WithLabelValues(),
		resends:  addCounters("requested_segments_total", "Segments requested again from broadcasters.").WithLabelValues(),
		accepts:  addCounters("accepts_total", "Accepted connections.", "kind"),
		refusals: addCounters("refusals_total", "Refused requests and stopped broadcasts.", "code", "reason"),
		closes:   addCounters("closes_total", "Accepted connections that have ended.", "reason"),
		handoffs: addCounters("handoffs_total", "Handoff records sent.", "reason"),
	}
}
