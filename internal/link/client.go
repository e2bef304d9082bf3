package link

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// Client keeps one connection to a peer open.
type Client struct {
	// GetAddress returns the peer's current address, or "" while it is unknown.
	GetAddress func() string
	PeerRole   topology.Role
	Service    Service
	Options    Options
	// Serve uses one connection, calling Receive until it fails. The connection is closed when it returns.
	Serve func(*Conn)
}

// Run dials, serves and redials with backoff until ctx ends.
func (c Client) Run(ctx context.Context) {
	failureCount := 0
	for ctx.Err() == nil {
		if address := c.GetAddress(); address != "" {
			if conn, err := Dial(ctx, address, c.PeerRole, c.Service, c.Options); err == nil {
				stop := context.AfterFunc(ctx, conn.Close)
				c.Serve(conn)
				stop()
				conn.Close()
				failureCount = 0
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(ComputeRedialDelay(failureCount, rand.Float64())):
		}
		failureCount++
	}
}

// ComputeRedialDelay returns the delay before the next dial, after failureCount earlier delays without a
// connection. jitter is uniform in [0, 1).
func ComputeRedialDelay(failureCount int, jitter float64) time.Duration {
	return time.Duration(float64(min(minRedialDelay<<min(failureCount, 8), maxRedialDelay)) * (1 + jitter) / 2)
}
