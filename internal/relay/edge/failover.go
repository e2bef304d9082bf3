package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// These are beyond a viewer's timeout for silence, and cover the delivery of its last media and its handshake.
const (
	// promptResumeMargin is below the second after which a lost SYN is repeated.
	promptResumeMargin = 900 * time.Millisecond
	// longPathResumeMargin also covers a silent first fallback, and a long round trip.
	longPathResumeMargin = 1500 * time.Millisecond
)

// classifyResume tells by a native viewer's cursor how long it has been without media. One whose relay has failed resumes
// at once. One whose own network has failed returns later, and says nothing about its relay.
func (c *Core) classifyResume(request *wire.WatchRequest, now time.Time) admission.FailureEvidence {
	endedAt, isKnown := c.Table.PeekCaptureEnd(request.Stream, request.After, request.PartCount)
	silenceTimeout := timing.ViewerSilenceTimeout
	if request.Parts {
		silenceTimeout = timing.PartSilenceTimeout
	}
	switch age := now.Sub(endedAt); {
	case request.IsDisplaced:
		return admission.StrongEvidence
	case !isKnown, request.Handoff != "":
		return admission.WeakEvidence
	case age <= silenceTimeout+promptResumeMargin:
		return admission.StrongEvidence
	case age <= silenceTimeout+longPathResumeMargin:
		return admission.WeakEvidence
	}
	return admission.NoEvidence
}
