package upstream

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

type channelSink chan *live.Entry

func (channelSink) HandleStatus(wire.Status)          {}
func (s channelSink) HandleSegment(entry *live.Entry) { s <- entry }

func TestManagerPullsOverARealLinkAndReportsItsLoss(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	if err := auth.CreateKeys(directory); err != nil {
		t.Fatal(err)
	}
	loadKeys := func(role topology.Role) *auth.Keys {
		keys, err := auth.LoadRoleKeys(directory, role)
		if err != nil {
			t.Fatal(err)
		}
		return keys
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	table, originKeys := live.NewOriginTable(), loadKeys(topology.RoleOrigin)
	server := live.NewServer(table, live.ServerOptions{Admit: func(wire.Subscribe, live.Load) bool { return true }})
	handler := link.Handler{Options: link.Options{Keys: originKeys, NodeID: "hall"}, Roles: []topology.Role{topology.RoleRelay}, Serve: server.Serve}
	go link.Serve(t.Context(), listener, originKeys, map[link.Service]link.Handler{link.ServiceLive: handler}, logger)
	stream, payload := table.Acquire(testStream), make([]byte, largeDeliverySize)
	stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: testBroadcast})
	stream.PublishParts(segment.NewSingleParts(segment.Set{{Sequence: segment.NewSequence(1, 0), Payload: payload, Checksum: segment.ComputeChecksum(payload)}}), 0)

	lost := make(chan []string, 1000)
	manager := NewManager(t.Context(), Options{
		Self: topology.Node{ID: "edge"}, Keys: loadKeys(topology.RoleRelay), Logger: logger, BatchReads: true,
		HandleLost: func(streams []string) { lost <- streams },
	})
	setOrigin := func(address string) {
		hall := &topology.Node{ID: "hall", Role: topology.RoleOrigin, Hall: "a", Address: address}
		manager.SetView(&topology.View{ShardCount: 1, Nodes: map[string]*topology.Node{hall.ID: hall}})
	}
	setOrigin(listener.Addr().String())
	sink := make(channelSink, 1)
	manager.Table.Subscribe(testStream, live.Lease{}, sink).Request(0, 0)
	select {
	case entry := <-sink:
		if len(entry.Payload) != len(payload) {
			t.Errorf("the segment has %d bytes, expected %d", len(entry.Payload), len(payload))
		}
	case <-time.After(20 * time.Second):
		t.Fatal("no segment arrived")
	}
	for len(lost) > 0 {
		<-lost
	}
	setOrigin("") // the hall has moved, and its address is not known
	select {
	case <-lost:
	case <-time.After(20 * time.Second):
		t.Fatal("the stream was not reported as lost")
	}
}
