package operations

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/wire"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// partitionedConn holds back every byte and every error while isPartitioned is set.
type partitionedConn struct {
	net.Conn
	isPartitioned *atomic.Bool
}

func (c partitionedConn) waitUntilHealed() {
	for c.isPartitioned.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c partitionedConn) Read(buffer []byte) (int, error) {
	defer c.waitUntilHealed()
	return c.Conn.Read(buffer)
}

func (c partitionedConn) Write(data []byte) (int, error) {
	c.waitUntilHealed()
	return c.Conn.Write(data)
}

func TestDrainWaitsForPartitionedBroadcaster(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, 1)
	gateway := c.FindNode("central-1")
	var isPartitioned atomic.Bool
	defer isPartitioned.Store(false)
	publisher, err := client.OpenPublisher(t.Context(), client.PublisherOptions{
		Entries: []string{cluster.GetPublicURL(gateway.Link.GetEndpoint())}, Pinned: true, Stream: "shop",
		Token: signToken(t, c.GetKeys(), auth.ScopePublish, "shop", time.Now()), Format: client.FormatSynthetic, Renditions: renditions,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if isPartitioned.Load() {
				return nil, errors.New("partitioned")
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return partitionedConn{conn, &isPartitioned}, err
		},
	})
	requireNoError(t, err)
	t.Cleanup(publisher.Abort)
	isPartitioned.Store(true)
	_, err = c.Admin.DrainNode(t.Context(), gateway.ID)
	requireNoError(t, err)
	isSealed := func() bool {
		node, err := c.Admin.GetNode(t.Context(), gateway.ID)
		return err == nil && node.State == admin.StateSealed
	}
	time.Sleep(wire.IngestIdleTimeout + 3*time.Second)
	if isSealed() {
		t.Fatal("the gateway was sealed while its broadcaster was partitioned")
	}
	isPartitioned.Store(false)
	harness.WaitUntil(t, "the gateway is sealed", isSealed)
}
