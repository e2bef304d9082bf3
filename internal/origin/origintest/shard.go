// Package origintest runs the two halls of one shard inside a test or benchmark process, on
// loopback and without a directory.
package origintest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"sync"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Keys holds the keys of every role that takes part in ingest.
type Keys struct{ Origin, Relay, Directory *auth.Keys }

// LoadKeys reads a directory written by auth.CreateKeys.
func LoadKeys(rootDirectory string) (Keys, error) {
	originKeys, originErr := auth.LoadRoleKeys(rootDirectory, topology.RoleOrigin)
	relayKeys, relayErr := auth.LoadRoleKeys(rootDirectory, topology.RoleRelay)
	directoryKeys, directoryErr := auth.LoadRoleKeys(rootDirectory, topology.RoleDirectory)
	return Keys{originKeys, relayKeys, directoryKeys}, errors.Join(originErr, relayErr, directoryErr)
}

// NewOpen returns a request with a valid grant.
func (k Keys) NewOpen(id uint64, stream string, broadcast segment.Broadcast) (wire.Open, error) {
	grant, err := k.Directory.SignGrant(auth.Grant{Stream: stream, Epoch: broadcast.Epoch})
	return wire.Open{ID: id, Grant: grant, Broadcast: broadcast}, err
}

// DialAsRelay connects to a service of an origin.
func (k Keys) DialAsRelay(ctx context.Context, address string, service link.Service) (*link.Conn, error) {
	return link.Dial(ctx, address, topology.RoleOrigin, service, link.Options{Keys: k.Relay, NodeID: "relay"})
}

// AppendChunkFrame appends the frame with which a gateway forwards chunk.
func AppendChunkFrame(buffer []byte, prefix wire.ChunkPrefix, chunk *segment.Chunk) []byte {
	e := wire.BeginFrame(nil, wire.TypeChunk)
	e.PutChunk(chunk)
	encoded := e.EndFrame()[wire.FrameHeaderSize:]
	return append(prefix.AppendPrefix(buffer, len(encoded)), encoded...)
}

// Shard is the origin.Directory of its halls.
type Shard struct {
	InputlessShows []string // must be set before a hall starts
	Keys           Keys

	mutex   sync.Mutex
	view    *topology.View
	changed chan struct{}
}

// NewShard returns a shard with no hall running.
func NewShard(keys Keys) *Shard {
	view := &topology.View{ShardCount: 1, Nodes: map[string]*topology.Node{}}
	return &Shard{Keys: keys, view: view, changed: make(chan struct{})}
}

// GetView implements origin.Directory.
func (s *Shard) GetView() *topology.View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view
}

// GetAudiences implements origin.Directory.
func (s *Shard) GetAudiences() map[string]int { return nil }

// GetInputlessShows implements origin.Directory.
func (s *Shard) GetInputlessShows() []string { return s.InputlessShows }

// WatchChanges implements origin.Directory.
func (s *Shard) WatchChanges() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

// UpdateView publishes a copy of the view after passing it to modify.
func (s *Shard) UpdateView(modify func(*topology.View)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := *s.view
	next.Nodes = maps.Clone(next.Nodes)
	modify(&next)
	close(s.changed)
	s.view, s.changed = &next, make(chan struct{})
}

// Hall is a running origin.
type Hall struct {
	*origin.Origin
	Address string
	// Stop ends the origin and returns the result of Serve. It may be called repeatedly.
	Stop func() error
}

// StartHall starts hall "a" or "b" on a new port. Of options it requires only FileSystem; the
// link rates default to 1 TB/s.
func (s *Shard) StartHall(hall string, options origin.Options) (*Hall, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	options.Keys, options.Logger = s.Keys.Origin, cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Node = topology.Node{
		ID: "origin-" + hall, Role: topology.RoleOrigin, Hall: hall, Address: listener.Addr().String(), Alive: true,
		IngressRate: cmp.Or(options.Node.IngressRate, 1e12), EgressRate: cmp.Or(options.Node.EgressRate, 1e12),
	}
	opened, err := origin.Open(options)
	if err != nil {
		listener.Close()
		return nil, err
	}
	s.UpdateView(func(view *topology.View) { view.Nodes[options.Node.ID] = &options.Node })
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- opened.Serve(ctx, listener, s) }()
	return &Hall{Origin: opened, Address: options.Node.Address, Stop: sync.OnceValue(func() error {
		cancel()
		return <-result
	})}, nil
}
