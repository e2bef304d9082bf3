// Package client publishes to and watches streams of a Vokalo cluster. Both the
// Publisher and the Viewer follow redirects and handoffs, wait in the queue, and
// resume at another relay when theirs fails.
//
// The protocols are in docs/reference/ingest-protocol.md and docs/reference/viewer-protocol.md.
package client

import (
	"context"
	"net"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Sequence orders a stream's segments: the broadcast's epoch in the high 32 bits
// and the segment's index in the low 32.
type Sequence = segment.Sequence

// Rendition is one quality level of a broadcast. Its Bitrate is the peak in bit/s, which the cluster enforces.
type Rendition = segment.Rendition

// Refusal is an error that a relay sent. Its Code is stable.
type Refusal = wire.Refusal

// DialFunc opens a TCP connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Payload formats that players and adapters understand.
const (
	FormatSynthetic = segment.FormatSynthetic
	FormatFMP4      = segment.FormatFMP4
)
