// Package directory runs one directory replica: the Raft node, the endpoints for relays and origins, the admin API,
// and, while it leads, lease maintenance and the autoscaler. See docs/internals/directory.md.
package directory

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/directory/webhook"
	"github.com/vokalo-live/vokalo/internal/experience"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	pathRaft         = "/raft/v1/envelopes"
	snapshotInterval = 20_000 // entries
	// maxCommandBytes fits a maintenance batch that names every node of the largest cluster.
	maxCommandBytes = 8 << 20
	// requestTimeout bounds the wait for a commit.
	requestTimeout = 10 * time.Second
)

// server is one running replica.
type server struct {
	settings          config.Node
	keys              *auth.Keys
	logger            *slog.Logger
	peerClient        *http.Client
	cloud             provider.Provider // nil if the autoscaler is off
	node              *replica.Node
	metrics           *metrics
	webhooks          *webhook.Sender
	certificate       *httpserver.Certificate // of the admin listener
	peers             peerTable
	journal           *health.Journal
	sharedKeyUsers    sharedKeyUsers
	experience        experience.Table
	callers           callerSet
	work              *workQueue
	sellerCalls       *semaphore.Weighted // of maxSellerCallCount
	medianClockOffset atomic.Int64        // a time.Duration; see followClusterClock

	// mutex guards state and the soft state of every term. Only the Raft goroutine modifies state.
	mutex timedMutex
	state *state.State
	term  atomic.Pointer[term] // nil unless this replica is serving as the leader
}

// Bootstrap makes the replica's data directory that of a founding member of a new cluster, and does nothing if it
// already has a log. Call it only when the cluster is created: a cluster that is founded a second time issues epochs and
// tokens again. A replacement replica needs no Bootstrap.
func Bootstrap(settings config.Node) error {
	store, _, err := openStore(settings)
	if err != nil {
		return err
	}
	disk, err := store.Load()
	if err == nil && disk.Snapshot == nil {
		update := replica.NewBootstrapUpdate(len(settings.Replicas))
		if disk.HardState != nil {
			update.HardState = nil // keeps the term and vote of an earlier start
		}
		err = store.Persist(update)
	}
	return errors.Join(err, store.Close())
}

// openStore validates the replica's settings and returns its disk and its ID.
func openStore(settings config.Node) (*replica.Store, uint8, error) {
	index, count := slices.Index(settings.Replicas, settings.Advertise), len(settings.Replicas)
	switch shardCount := settings.Directory.ShardCount; {
	case index < 0:
		return nil, 0, fmt.Errorf("advertise %q is not one of replicas %q", settings.Advertise, settings.Replicas)
	case count%2 == 0 || count > replica.MaxReplicas || len(slices.Compact(slices.Sorted(slices.Values(settings.Replicas)))) != count:
		return nil, 0, fmt.Errorf("replicas %q must be 1, 3, 5 or 7 distinct addresses", settings.Replicas)
	case shardCount < 0 || shardCount > topology.MaxShardCount:
		return nil, 0, fmt.Errorf("directory.shard_count %d is outside 1 to %d", shardCount, topology.MaxShardCount)
	}
	store, err := replica.OpenStore(settings.DataDirectory, fmt.Sprintf("replica %d of %d", index+1, count))
	return store, uint8(index + 1), err
}

// Run serves until ctx ends, and then returns nil. It returns an error if it cannot start or its disk fails.
func Run(ctx context.Context, settings config.Node, logger *slog.Logger, registerer prometheus.Registerer) error {
	keys, err := loadKeys(settings)
	if err != nil {
		return err
	}
	s := &server{settings: settings, keys: keys, logger: logger, peerClient: protocol.NewHTTPClient(keys), state: state.New()}
	s.callers.byName = map[string]*caller{}
	s.work = newWorkQueue(max(runtime.GOMAXPROCS(0)-1, 1)) // leaves a core to Raft and the connections
	s.sellerCalls = semaphore.NewWeighted(maxSellerCallCount)
	s.journal = health.NewJournal(rand.Uint64())
	defer s.peerClient.CloseIdleConnections()
	if s.cloud, err = newProvider(settings.Directory.Cloud, keys.SignLaunchToken); err != nil {
		return fmt.Errorf("directory.cloud: %w", err)
	}
	if s.certificate, err = httpserver.LoadCertificate(settings.Directory.TLS, logger); err != nil {
		return fmt.Errorf("directory.tls: %w", err)
	}
	s.peers.startedAt, s.peers.peers = time.Now(), make([]peer, len(settings.Replicas))
	store, id, err := openStore(settings)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := store.PinClusterID(keys.ClusterID); err != nil {
		return fmt.Errorf("data_directory and key_directory belong to different clusters: %w", err)
	}
	var peerURLs []string
	for _, address := range settings.Replicas {
		peerURLs = append(peerURLs, "https://"+address+pathRaft)
	}
	transport := replica.NewTransport(s.peerClient, peerURLs, logger)
	s.node, err = replica.NewNode(replica.Config{
		ID: id, ReplicaCount: len(settings.Replicas), SnapshotInterval: snapshotInterval, Random: newRandom(), Logger: logger,
	}, store, s, transport.Send)
	if err != nil {
		return err
	}
	s.webhooks = webhook.NewSender(settings.Directory.Webhooks, logger, registerer)
	s.metrics = newMetrics(s, registerer)
	s.registerMonitoring(registerer)

	savedJournal := loadJournalFile(settings.DataDirectory, s.journal)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { s.runJournalWriter(ctx, savedJournal); return nil })
	peerContext, closePeerConnections := context.WithCancel(context.WithoutCancel(ctx)) // outlasts ctx for RecordStop
	defer closePeerConnections()
	group.Go(func() error { return s.serveNodes(peerContext) })
	if settings.Directory.AdminListen != "" {
		group.Go(func() error { return s.serveAdmin(ctx) })
	}
	group.Go(func() error { s.pollPeers(ctx); return nil })
	group.Go(func() error { s.followClusterClock(ctx); return nil })
	group.Go(func() error { s.copyJournal(ctx); return nil })
	group.Go(func() error { transport.Run(peerContext); return nil })
	group.Go(func() error {
		defer closePeerConnections()
		if err := s.runReplica(ctx); err != nil {
			return err
		}
		if err := s.node.RecordStop(); err != nil {
			logger.Warn("cannot record the stop; the next start needs every replica", "error", err)
		}
		return nil
	})
	return group.Wait()
}

func loadKeys(settings config.Node) (*auth.Keys, error) {
	return auth.LoadNodeKeys(settings.KeyDirectory, auth.Identity{Role: topology.RoleDirectory, NodeID: settings.ID})
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// runReplica runs the Raft node, and a term for each period of leadership.
func (s *server) runReplica(ctx context.Context) error {
	var terms sync.WaitGroup
	defer terms.Wait()
	endTerm := func() {}
	defer func() { endTerm() }()
	return s.node.Run(ctx, func(status replica.Status) {
		endTerm()
		if status.Leading {
			termContext, cancel := context.WithCancel(ctx)
			current := s.newTerm(status.Term)
			current.end = func() { cancel(); s.term.CompareAndSwap(current, nil) }
			endTerm = current.end
			s.term.Store(current)
			terms.Go(func() { current.runLeader(termContext) })
		}
	})
}

// serveNodes runs the mutual-TLS listener until ctx ends.
func (s *server) serveNodes(ctx context.Context) error {
	listener, err := net.Listen("tcp", s.settings.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	httpServer := trackConnections(s.newNodeServer())
	return serveHTTP(ctx, "listen", queueHandshakes(listener, httpServer.TLSConfig, s.work), httpServer)
}

func (s *server) newNodeServer() *http.Server {
	tlsConfig := s.keys.NewServerConfig()
	tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven // for protocol.PathEnroll; every other endpoint requires a role
	return &http.Server{
		Handler: s.newNodeHandler(), TLSConfig: tlsConfig, ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1024, SendPingTimeout: 15 * time.Second, WriteByteTimeout: 15 * time.Second},
	}
}

// serveHTTP runs httpServer on listener until ctx ends. key names the setting in errors.
func serveHTTP(ctx context.Context, key string, listener net.Listener, httpServer *http.Server) (err error) {
	defer httpServer.Close()
	defer context.AfterFunc(ctx, func() { httpServer.Close() })()
	if httpServer.TLSConfig == nil {
		err = httpServer.Serve(listener)
	} else {
		err = httpServer.ServeTLS(listener, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("%s: %w", key, err)
}

func (s *server) getConfiguredShardCount() int { return cmp.Or(s.settings.Directory.ShardCount, 1) }

// Apply implements replica.StateMachine.
func (s *server) Apply(data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.state.Apply(command)
	s.keys.SetTrust(s.state.Trust)
	return result, nil
}

// CaptureSnapshot implements replica.StateMachine. It needs no lock, because it runs in the only writer's goroutine.
func (s *server) CaptureSnapshot() func() ([]byte, error) { return s.state.CaptureSnapshot() }

// RestoreSnapshot implements replica.StateMachine.
func (s *server) RestoreSnapshot(data []byte) error {
	restored, err := state.DecodeSnapshot(data)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = restored
	s.keys.SetTrust(restored.Trust)
	return nil
}

// getState returns the present state, whose fields need mutex.
func (s *server) getState() *state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}
