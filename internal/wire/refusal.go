package wire

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Stable codes of a Refusal.
const (
	CodeBadRequest    = "bad_request"    // 400; do not retry
	CodeUnauthorized  = "unauthorized"   // 401; do not retry with the same token
	CodeUnknownStream = "unknown_stream" // 404; nobody is broadcasting now
	CodeNotFound      = "not_found"      // 404; an HLS or replay resource is not here
	CodeSuperseded    = "superseded"     // 409; a newer broadcast took over
	CodeEnded         = "ended"          // 410; the broadcast being resumed is over
	CodeQueued        = "queued"         // 503; no capacity
	CodeUnavailable   = "unavailable"    // 503; this relay cannot serve now, another may
)

var statusByCode = map[string]int{
	CodeBadRequest: http.StatusBadRequest, CodeUnauthorized: http.StatusUnauthorized, CodeUnknownStream: http.StatusNotFound,
	CodeNotFound: http.StatusNotFound, CodeSuperseded: http.StatusConflict, CodeEnded: http.StatusGone,
	CodeQueued: http.StatusServiceUnavailable, CodeUnavailable: http.StatusServiceUnavailable,
}

// ReasonSharedFault is the Refusal.Reason of a gateway that does no better than the one that a broadcaster would leave.
const ReasonSharedFault = "shared_fault"

// Refusal is the JSON body of every error response to a viewer or broadcaster.
type Refusal struct {
	Code                string `json:"code"`
	Message             string `json:"message,omitempty"`
	Reason              string `json:"reason,omitempty"` // for a broadcaster, what it waits for
	RetryAfterMillis    int64  `json:"retry_after_ms,omitempty"`
	EstimatedWaitMillis int64  `json:"estimated_wait_ms,omitempty"`
	Ticket              string `json:"ticket,omitempty"` // queue ticket
	// CDN, with CodeQueued, is the show's directory at a CDN, where the viewer can watch instead of waiting.
	CDN string `json:"cdn,omitempty"`
	// Gap, with CodeEnded, marks the stored segments after the viewer's cursor. It is nil if there are none.
	Gap *FinalGap `json:"gap,omitempty"`
}

// FinalGap is an inclusive range of sequences. They are decimal strings in JSON, whose numbers may lose bits above 2^53.
type FinalGap struct {
	First segment.Sequence `json:"first,string"`
	Last  segment.Sequence `json:"last,string"`
}

func (r *Refusal) Error() string {
	if r.Message == "" {
		return r.Code
	}
	return fmt.Sprintf("%s: %s", r.Code, r.Message)
}

// GetRetryAfter returns the retry hint, or 0 if a retry is pointless.
func (r *Refusal) GetRetryAfter() time.Duration {
	return time.Duration(r.RetryAfterMillis) * time.Millisecond
}

// RefusalRecorder is an http.ResponseWriter that counts refusals by their code.
type RefusalRecorder interface{ RecordRefusal(code string) }

// WriteResponse sends r with its status code and, if it has a hint, a Retry-After header.
func (r *Refusal) WriteResponse(w http.ResponseWriter) {
	if recorder, ok := w.(RefusalRecorder); ok {
		recorder.RecordRefusal(r.Code)
	}
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", "no-store")
	if r.RetryAfterMillis > 0 {
		header.Set("Retry-After", strconv.FormatInt((r.RetryAfterMillis+999)/1000, 10))
	}
	status, known := statusByCode[r.Code]
	if !known {
		status = http.StatusBadRequest
	}
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(r) // a write error means that the client has left
}
