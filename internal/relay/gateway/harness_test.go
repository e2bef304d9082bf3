package gateway_test

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/relay/gateway"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testTimeout  = 30 * time.Second
	testLinkRate = 1e9
)

var discardLogger = slog.New(slog.DiscardHandler)

var requireNoError = testutil.RequireNoError

var waitUntil = testutil.WaitUntil

// proxy forwards TCP connections, and can hold back either direction as a partition would.
type proxy struct {
	address                      string
	blocksUpload, blocksDownload atomic.Bool
}

func startProxy(t *testing.T, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	forward := func(destination, source net.Conn, isBlocked *atomic.Bool) {
		defer destination.Close()
		for buffer := make([]byte, 4096); ; {
			size, err := source.Read(buffer)
			for isBlocked.Load() && t.Context().Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
			if _, writeErr := destination.Write(buffer[:size]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", target)
			if err != nil {
				downstream.Close()
				continue
			}
			go forward(upstream, downstream, &p.blocksUpload)
			go forward(downstream, upstream, &p.blocksDownload)
		}
	}()
	return p
}

func (p *proxy) setBlocked(isBlocked bool) {
	p.blocksUpload.Store(isBlocked)
	p.blocksDownload.Store(isBlocked)
}

// testDirectory shows one node the origins at the addresses that this node should use.
type testDirectory struct {
	cluster   *testCluster
	addresses [2]string
}

func (d *testDirectory) GetView() *topology.View {
	d.cluster.mutex.Lock()
	defer d.cluster.mutex.Unlock()
	view := &topology.View{ShardCount: 1, Nodes: map[string]*topology.Node{}, Terminated: maps.Clone(d.cluster.terminated)}
	for hall, address := range d.addresses {
		node := d.cluster.describeOrigin(hall)
		node.Address = address
		view.Nodes[node.ID] = &node
	}
	return view
}

func (d *testDirectory) WatchChanges() <-chan struct{} {
	d.cluster.mutex.Lock()
	defer d.cluster.mutex.Unlock()
	return d.cluster.changed
}

func (*testDirectory) GetAudiences() map[string]int { return nil }

func (*testDirectory) GetInputlessShows() []string { return nil }

func (*testDirectory) RenewGrant(_ context.Context, grant string) (string, error) { return grant, nil }

func (d *testDirectory) AuthorizePublisher(_ context.Context, stream, token string) *wire.Refusal {
	if _, err := d.cluster.keys[topology.RoleDirectory].VerifyPublishToken(token, stream); err != nil {
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: err.Error()}
	}
	d.cluster.keys[topology.RoleRelay].ConfirmPublishToken(token, stream)
	return nil
}

func (d *testDirectory) RequestGrant(_ context.Context, request protocol.OpenRequest) (string, error) {
	stream := request.Stream
	c := d.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directoryErr != nil {
		return "", c.directoryErr
	}
	grant := auth.Grant{Stream: stream, Epoch: c.epochs[stream] + 1}
	if request.AcceptsRange {
		grant.LaterEpochCount = testRangeSize - 1
	}
	grant.TokenBitrate = auth.PeekPublishRight(request.Token).Bitrate
	c.epochs[stream] = grant.GetLastEpoch()
	return c.keys[topology.RoleDirectory].SignGrant(grant)
}

// testCapacity admits everything unless decide is set.
type testCapacity struct {
	mutex         sync.Mutex
	decide        func(forwarding.Request) forwarding.Decision
	fallbacks     []string
	reservedCount int
	move          func(time.Time, wire.Handoff)
}

func (c *testCapacity) Admit(request forwarding.Request) forwarding.Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	decision := forwarding.Decision{Admit: true}
	if c.decide != nil {
		decision = c.decide(request)
	}
	if decision.Admit {
		c.reservedCount++
		decision.Resize = func(float64) {}
		c.move, decision.Release = request.Move, c.release
	}
	return decision
}

// moveLatest hands off the latest broadcaster that was admitted.
func (c *testCapacity) moveLatest(handoff wire.Handoff) {
	c.mutex.Lock()
	move := c.move
	c.mutex.Unlock()
	move(time.Now(), handoff)
}

func (c *testCapacity) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservedCount--
}

func (c *testCapacity) PickFallbacks() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fallbacks
}

func (c *testCapacity) setDecide(decide func(forwarding.Request) forwarding.Decision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.decide = decide
}

type testGateway struct {
	*gateway.Gateway
	url       string
	capacity  *testCapacity
	public    *proxy
	hallLinks [2]*proxy
	stop      func()
}

type testHall struct {
	listener *net.TCPListener // outlives restarts, so that the address is never reused by another test
	disk     *storetest.Disk
	mutex    sync.Mutex
	accepted chan net.Conn // nil while the origin is down
	stop     func()
}

// hallListener is one origin process's view of testHall.listener.
type hallListener struct {
	net.Listener
	accepted chan net.Conn
	ctx      context.Context
}

func (l hallListener) Close() error { return nil }

func (l hallListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *testHall) acceptConnections() {
	for {
		conn, err := h.listener.Accept()
		if err != nil {
			return
		}
		h.mutex.Lock()
		select {
		case h.accepted <- conn:
		default:
			conn.Close()
		}
		h.mutex.Unlock()
	}
}

// testCluster is two real origins and two real gateways, with a proxy on every link.
type testCluster struct {
	t           *testing.T
	keys        map[topology.Role]*auth.Keys
	ingressRate float64
	halls       [2]*testHall
	peerLinks   [2]*proxy // to each hall from the other
	gateways    [2]*testGateway

	mutex        sync.Mutex
	epochs       map[string]uint32
	terminated   map[string]uint32
	directoryErr error
	changed      chan struct{}
}

func startCluster(t *testing.T, ingressRate float64) *testCluster {
	t.Parallel()
	c := &testCluster{
		t: t, keys: map[topology.Role]*auth.Keys{}, ingressRate: ingressRate,
		epochs: map[string]uint32{}, terminated: map[string]uint32{}, changed: make(chan struct{}),
	}
	keyDirectory := t.TempDir() + "/keys"
	requireNoError(t, auth.CreateKeys(keyDirectory))
	signer, signerErr := auth.LoadSigningKeys(keyDirectory)
	requireNoError(t, signerErr)
	c.keys[topology.RoleAdmin] = signer
	for _, role := range []topology.Role{topology.RoleDirectory, topology.RoleOrigin, topology.RoleRelay} {
		keys, err := auth.LoadRoleKeys(keyDirectory, role)
		requireNoError(t, err)
		c.keys[role] = keys
	}
	for hall := range c.halls {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		c.halls[hall], c.peerLinks[hall] = &testHall{listener: listener}, startProxy(t, listener.Addr().String())
		go c.halls[hall].acceptConnections()
	}
	for index := range 2 {
		c.startHall(index, storetest.NewDisk())
		c.gateways[index] = c.startGateway()
	}
	for index, g := range c.gateways {
		g.capacity.fallbacks = []string{c.gateways[1-index].url}
	}
	return c
}

func (c *testCluster) describeOrigin(hall int) topology.Node {
	return topology.Node{
		ID: "origin-" + topology.Halls[hall], Role: topology.RoleOrigin, Hall: topology.Halls[hall],
		IngressRate: c.ingressRate, EgressRate: testLinkRate, State: topology.StateActive, Alive: true,
	}
}

func (c *testCluster) startHall(hall int, disk *storetest.Disk) {
	o, err := origin.Open(origin.Options{Node: c.describeOrigin(hall), Keys: c.keys[topology.RoleOrigin], FileSystem: disk, Logger: discardLogger})
	requireNoError(c.t, err)
	h, accepted := c.halls[hall], make(chan net.Conn, 64)
	ctx, cancel := context.WithCancel(context.Background())
	directory := &testDirectory{cluster: c, addresses: [2]string{c.peerLinks[0].address, c.peerLinks[1].address}}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := o.Serve(ctx, hallListener{h.listener, accepted, ctx}, directory); err != nil {
			c.t.Errorf("hall %d: %v", hall, err)
		}
	})
	setAccepted := func(accepted chan net.Conn) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.accepted = accepted
	}
	setAccepted(accepted)
	h.disk, h.stop = disk, func() {
		setAccepted(nil)
		cancel()
		serving.Wait()
	}
	c.t.Cleanup(h.stop)
}

func (c *testCluster) startGateway() *testGateway {
	g := &testGateway{capacity: &testCapacity{}}
	directory := &testDirectory{cluster: c}
	for hall, h := range c.halls {
		g.hallLinks[hall] = startProxy(c.t, h.listener.Addr().String())
		directory.addresses[hall] = g.hallLinks[hall].address
	}
	g.Gateway = gateway.New("relay", directory, forwarding.Options{
		Keys: c.keys[topology.RoleRelay], Capacity: g.capacity, Logger: discardLogger,
	})
	mux := http.NewServeMux()
	mux.Handle(gateway.Pattern, g.Gateway)
	server := httptest.NewServer(mux)
	g.public = startProxy(c.t, server.Listener.Addr().String())
	g.url = "http://" + g.public.address
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { g.Run(ctx) })
	g.stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(func() {
		g.stop()
		server.Close()
		if g.capacity.reservedCount != 0 {
			c.t.Errorf("%d reservations remain after the gateway stopped", g.capacity.reservedCount)
		}
	})
	return g
}

// updateDirectory changes the directory's state, and notifies its watchers.
func (c *testCluster) updateDirectory(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *testCluster) signToken(stream string) string {
	token, err := c.keys[topology.RoleAdmin].SignToken(auth.ScopePublish, stream, time.Now(), time.Hour)
	requireNoError(c.t, err)
	return token
}

var errDirectoryDown = errors.New("no leader")
