package edge

import (
	"github.com/vokalo-live/vokalo/internal/wire"
)

// IsRetriedHere reports whether the viewer has to wait. It then retries on the same connection, which spares a handshake.
func (o Outcome) IsRetriedHere() bool {
	return o.Refusal != nil && (o.Refusal.Code == wire.CodeQueued || o.Refusal.Code == wire.CodeUnknownStream)
}
