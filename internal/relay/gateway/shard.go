package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// runShard keeps the links to both halls open until the gateway stops or removes shard.
func (g *Gateway) runShard(shard *forwarding.Shard) {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(g.lifetime)
	defer cancel()
	for hall := range topology.Halls {
		client := link.Client{
			PeerRole: topology.RoleOrigin, Service: link.ServiceIngest,
			Options:    link.Options{Keys: g.options.Keys, NodeID: g.nodeID, Limiter: g.options.Limiter},
			GetAddress: func() string { return shard.GetAddress(hall) },
			Serve:      func(conn *link.Conn) { g.serveLink(shard, hall, conn) },
		}
		clients.Go(func() { client.Run(ctx) })
	}
	ticker := alarm.NewTicker(forwarding.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if shard.Tick(time.Now()) {
				return
			}
		}
	}
}

func (g *Gateway) serveLink(shard *forwarding.Shard, hall int, conn *link.Conn) {
	logger := g.options.Logger.With("shard", shard.Index, "hall", topology.Halls[hall], "origin", conn.PeerID)
	err := shard.AddLink(hall, conn.PeerID, conn)
	if err != nil {
		logger.Warn("ingest link refused", "error", err)
		return
	}
	logger.Info("ingest link opened")
	for err == nil {
		var frame wire.Frame
		if frame, err = conn.Receive(); err == nil {
			err = shard.HandleFrame(time.Now(), hall, frame)
		}
	}
	shard.RemoveLink(hall)
	logger.Info("ingest link closed", "error", err)
}
