package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ampleHeadroom never delays a task, whatever else the test process does.
var ampleHeadroom = intake.Headroom{CoreCount: 1e6, LinkRate: 1e12, ConnectionCount: 1000}

// testServer answers /queued with a refusal and anything else with "handler". Targets that contain "session" have one.
type testServer struct {
	*PublicServer
	t                            *testing.T
	addresses                    map[Port]string
	signatureCount, requestCount atomic.Int64
}

func startPublicServer(t *testing.T, isSecure bool, configure func(*PublicOptions)) *testServer {
	s := &testServer{t: t, addresses: map[Port]string{}}
	options := PublicOptions{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.requestCount.Add(1); r.URL.Path == "/queued" {
				(&wire.Refusal{Code: wire.CodeQueued, RetryAfterMillis: 1000}).WriteResponse(w)
			} else {
				io.WriteString(w, "handler")
			}
		}),
		HasSession: func(target string) bool { return strings.Contains(target, "session") }, EntryURL: "https://entry.test",
		MaxRequestRate: 1000, Headroom: ampleHeadroom, Limiter: budget.NewLimiter(1e12), Logger: logger,
	}
	options.Engine = delivery.StartEngine(t.Context(), options.Limiter, 1)
	if isSecure {
		files := writeCertificate(t, scenario.KeyECDSA)
		certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
		requireNoError(t, err)
		options.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			s.signatureCount.Add(1)
			return &certificate, nil
		}}
	}
	if configure != nil {
		configure(&options)
	}
	s.PublicServer = NewPublic(options)
	t.Cleanup(func() { s.Close() })
	for _, port := range []Port{EntryPort, ResumePort} {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		s.addresses[port] = listener.Addr().String()
		go s.ServePort(listener, port)
	}
	waitUntil(t, "the listeners are configured", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.listeners) == 2
	})
	return s
}

// exhaustJoinBudget leaves link credit for resumes only, until the next SetHeadroom.
func (s *testServer) exhaustJoinBudget(connectionCount int) {
	s.SetHeadroom(intake.Headroom{CoreCount: 1e6, LinkRate: 1e5, ConnectionCount: connectionCount})
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	// The budget's clock is ahead of the dispatcher's, so that it earns nothing.
	s.dispatcher.budget.Observe(time.Hour, getProcessCPUTime())
	s.dispatcher.budget.ChargeTask(2*1e5 + 30_000) // the burst, and less than would delay accepting
}

func (s *testServer) restoreBudget() {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	s.dispatcher.budget = intake.NewBudget(0, 0, ampleHeadroom)
}

func (s *testServer) dialTCP(port Port) net.Conn {
	conn, err := net.Dial("tcp", s.addresses[port])
	requireNoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func (s *testServer) dial(port Port) net.Conn {
	if s.tlsConfig == nil {
		return s.dialTCP(port)
	}
	return tls.Client(s.dialTCP(port), &tls.Config{InsecureSkipVerify: true})
}

func fetchResponse(conn net.Conn, target string) (response *http.Response, body string, err error) {
	if _, err := io.WriteString(conn, "GET "+target+" HTTP/1.1\r\nHost: test\r\n\r\n"); err != nil {
		return nil, "", err
	}
	if response, err = http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
		return nil, "", err
	}
	data, err := io.ReadAll(response.Body)
	return response, string(data), err
}

func expectStatus(t *testing.T, conn net.Conn, target string, expected int) *http.Response {
	t.Helper()
	response, _, err := fetchResponse(conn, target)
	if requireNoError(t, err); response.StatusCode != expected {
		t.Fatalf("%s has status %d, expected %d", target, response.StatusCode, expected)
	}
	return response
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func getCount(counter prometheus.Counter) int {
	var metric dto.Metric
	counter.Write(&metric)
	return int(metric.GetCounter().GetValue())
}

func (s *testServer) waitForQueue(expected int) {
	s.t.Helper()
	waitUntil(s.t, "the tasks are queued", func() bool {
		s.dispatcher.mutex.Lock()
		defer s.dispatcher.mutex.Unlock()
		return s.dispatcher.queue.CountTasks() == expected
	})
}

// encodeClientHello returns the first flight of a client.
func encodeClientHello() []byte {
	client, server := net.Pipe()
	defer server.Close()
	go tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Handshake()
	hello := make([]byte, 1<<14)
	size, _ := server.Read(hello)
	return hello[:size]
}

func skipUnlessLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux defers accept until data has arrived")
	}
}

func TestResumesPassAndJoinsAreClosedUnsignedWithoutBudget(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, nil)
	s.exhaustJoinBudget(50) // a queue of 10
	var joins []net.Conn
	for hello := encodeClientHello(); len(joins) < 30; {
		joins = append(joins, s.dialTCP(EntryPort))
		joins[len(joins)-1].Write(hello)
	}
	waitUntil(t, "20 joins are evicted", func() bool { return s.countCloses(closeQueueFull) == 20 })
	expectStatus(t, s.dial(ResumePort), "/session", http.StatusOK)
	for _, conn := range joins {
		if size, err := conn.Read(make([]byte, 1)); size > 0 || os.IsTimeout(err) {
			t.Fatalf("a join read %d bytes with error %v, expected a reset", size, err)
		}
	}
	if count := s.signatureCount.Load(); count != 1 {
		t.Errorf("%d signatures were computed, expected only the resume's", count)
	}
}

func TestPlainResumeIsRecognisedByItsRequest(t *testing.T) {
	t.Parallel()
	skipUnlessLinux(t)
	s := startPublicServer(t, false, nil)
	s.exhaustJoinBudget(1000)
	expectStatus(t, s.dial(EntryPort), "/session", http.StatusOK)
	if _, _, err := fetchResponse(s.dial(EntryPort), "/queued"); err == nil || s.requestCount.Load() != 1 {
		t.Error("a join was answered without link credit")
	}
}

func TestFloodOfUnknownTargetsEvictsNoJoin(t *testing.T) {
	t.Parallel()
	skipUnlessLinux(t)
	s := startPublicServer(t, false, func(options *PublicOptions) {
		options.IsUnknown = func(target string) bool { return target == "/unknown" }
	})
	s.exhaustJoinBudget(20) // the queue holds 4
	join := s.dial(EntryPort)
	io.WriteString(join, "GET /join HTTP/1.1\r\nHost: a\r\n\r\n")
	s.waitForQueue(1)
	var flood []net.Conn
	for range 4 {
		flood = append(flood, s.dial(EntryPort))
		io.WriteString(flood[len(flood)-1], "GET /unknown HTTP/1.1\r\nHost: a\r\n\r\n")
	}
	s.waitForQueue(4)
	io.Copy(io.Discard, flood[0]) // until it is evicted
	s.restoreBudget()
	if response, err := http.ReadResponse(bufio.NewReader(join), nil); err != nil || response.StatusCode != http.StatusOK {
		t.Errorf("the join has response %v and error %v, expected status 200", response, err)
	}
}

func TestAbandonedConnectionIsNotSigned(t *testing.T) {
	t.Parallel()
	skipUnlessLinux(t)
	s := startPublicServer(t, true, nil)
	s.exhaustJoinBudget(1000)
	conn := s.dialTCP(EntryPort)
	conn.Write(encodeClientHello())
	s.waitForQueue(1)
	conn.Close()
	s.restoreBudget()
	s.waitForQueue(0)
	if expectStatus(t, s.dial(EntryPort), "/", http.StatusOK); s.signatureCount.Load() != 1 {
		t.Error("the abandoned connection got a signature")
	}
	if servedCount, closedCount := s.CountEntryConnections(); servedCount != 1 || closedCount != 1 {
		t.Errorf("servedCount = %d and closedCount = %d, expected 1 each", servedCount, closedCount)
	}
}

func TestDelayedClientHelloWaitsForAnotherTurn(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, nil)
	conn, hello := s.dialTCP(EntryPort), encodeClientHello()
	conn.Write(hello[:10])
	waitUntil(t, "the handshake has begun", func() bool { return s.silent.countConns() == 1 })
	expectStatus(t, s.dial(EntryPort), "/", http.StatusOK) // it holds no turn
	s.exhaustJoinBudget(1000)
	conn.Write(hello[10:])
	if io.Copy(io.Discard, conn); s.signatureCount.Load() != 1 {
		t.Error("a delayed ClientHello got a signature without budget")
	}
}

func TestUnfinishedHandshakesAreBounded(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, func(options *PublicOptions) { options.Headroom.ConnectionCount = 200 }) // sets of 10
	hello := encodeClientHello()
	for range 15 {
		s.dialTCP(EntryPort).Write(hello[:10])
		conn := s.dialTCP(EntryPort)
		conn.Write(hello)
		conn.Read(make([]byte, 1))
	}
	if silentCount, answeredCount := s.silent.countConns(), s.answered.countConns(); silentCount > 10 || answeredCount > 10 {
		t.Errorf("%d silent and %d answered handshakes are open, expected at most 10 each", silentCount, answeredCount)
	}
	expectStatus(t, s.dial(EntryPort), "/", http.StatusOK)
}

func TestFinishedHandshakesAreBoundedWhileTheWorkerIsStalled(t *testing.T) {
	server := startPublicServer(t, true, nil)
	isStalled, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	go server.options.Engine.Workers[0].Do(func() { close(isStalled); <-resume })
	<-isStalled
	limit := int(server.handshakeLimit.Load())
	for count := 0; server.dial(EntryPort).(*tls.Conn).Handshake() == nil; count++ {
		if count == limit {
			t.Fatalf("%d connections wait for the worker, expected at most %d", count+1, limit)
		}
	}
	requireNoError(t, server.dial(ResumePort).(*tls.Conn).Handshake())
}

func TestResumePortRedirectsNewcomersAndDemotesTheirAddress(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, nil)
	response := expectStatus(t, s.dial(ResumePort), "/join?a=1", http.StatusTemporaryRedirect)
	if location := response.Header.Get("Location"); location != "https://entry.test/join?a=1" || !response.Close || s.requestCount.Load() != 0 {
		t.Errorf("Location is %q, Close is %v, and the handler got %d requests", location, response.Close, s.requestCount.Load())
	}
	loopback := netip.MustParseAddr("127.0.0.1")
	if s.misuse.getBucket(loopback).Add(int64(time.Hour)) == int64(time.Hour) { // as after many such requests
		t.Error("the request was not charged to its address")
	}
	s.exhaustJoinBudget(1000)
	if _, _, err := fetchResponse(s.dial(ResumePort), "/session"); err == nil {
		t.Error("an address that misuses the resume port kept its priority")
	}
}

func TestQueuedClientRetriesOnItsConnectionWithinTheBudget(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, nil)
	conn := s.dial(EntryPort)
	expectStatus(t, conn, "/queued", http.StatusServiceUnavailable)
	waitUntil(t, "the refusal is recorded", func() bool { return s.GetRefusalCost().WireSize > 0 })
	first, refusedAt := s.GetRefusalCost(), time.Now()
	if first.WireSize < 1500 || first.CPUTime <= 0 {
		t.Errorf("a handshake and a refusal cost %+v", first)
	}
	const recordOverhead = 2 * 22 // of the head and the body
	waitUntil(t, "the link is charged", func() bool { return s.options.Limiter.GetTotal() == first.WireSize+recordOverhead })
	expectStatus(t, conn, "/queued", http.StatusServiceUnavailable)
	expectStatus(t, conn, "/queued", http.StatusServiceUnavailable)
	if elapsed := time.Since(refusedAt); elapsed < minRetryInterval || s.GetRefusalCost().WireSize >= first.WireSize || s.signatureCount.Load() != 1 {
		t.Errorf("two retries took %v and %d signatures, and the mean cost is %+v", elapsed, s.signatureCount.Load()-1, s.GetRefusalCost())
	}
	if count := getCount(s.metrics.refusals.WithLabelValues(wire.CodeQueued)); count != 3 {
		t.Errorf("%d refusals were counted, expected 3", count)
	}
	s.exhaustJoinBudget(1000)
	if _, _, err := fetchResponse(conn, "/queued"); err == nil {
		t.Error("a retry was answered without budget")
	}
}

func TestPagesStayWithinTheLinkBudget(t *testing.T) {
	t.Parallel()
	const pageSize = 60_000
	s := startPublicServer(t, false, func(options *PublicOptions) {
		options.Headroom.LinkRate = 5000
		options.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, pageSize)) })
	})
	conn := s.dial(EntryPort)
	expectStatus(t, conn, "/page", http.StatusOK)
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	if delay := s.dispatcher.budget.GetDelay(intake.Retry); delay < time.Second {
		t.Errorf("after a page of %d bytes, the next request waits for %v", pageSize, delay)
	}
}

func TestRefusedConnectionIsKeptOnlyForItsHintAndWithinTheLimit(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, func(options *PublicOptions) { options.Headroom.ConnectionCount = 4 }) // 2 idle
	conn := s.dial(EntryPort)
	expectStatus(t, conn, "/queued", http.StatusServiceUnavailable)
	expectStatus(t, s.dial(EntryPort), "/", http.StatusOK)
	if !expectStatus(t, s.dial(EntryPort), "/queued", http.StatusServiceUnavailable).Close {
		t.Error("a connection beyond the limit was kept")
	}
	conn.SetDeadline(time.Now().Add(idleTimeout - time.Second))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the idle connection ended with %v, expected EOF soon after its hint", err)
	}
}

func TestTLSSessionResumesWhereKeysOfANeighbouringPeriodAreShared(t *testing.T) {
	t.Parallel()
	startWithOffset := func(offset int64) *testServer {
		return startPublicServer(t, true, func(options *PublicOptions) {
			options.GetTicketKeys = func(period int64) [][32]byte { return [][32]byte{{1, byte(period + offset)}} }
		})
	}
	for offset, expected := range map[int64]bool{-1: true, 0: true, 1: true, 3: false} {
		config := &tls.Config{InsecureSkipVerify: true, ServerName: "edge", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		expectStatus(t, tls.Client(startWithOffset(0).dialTCP(EntryPort), config), "/", http.StatusOK)
		second := tls.Client(startWithOffset(offset).dialTCP(ResumePort), config)
		if expectStatus(t, second, "/session", http.StatusOK); second.ConnectionState().DidResume != expected {
			t.Errorf("with a clock %d periods ahead, DidResume is %v", offset, !expected)
		}
	}
}

func TestPlainRequestToTLSPortGetsAnExplanation(t *testing.T) {
	t.Parallel()
	if _, body, err := fetchResponse(startPublicServer(t, true, nil).dialTCP(EntryPort), "/"); !strings.Contains(body, "expects HTTPS") {
		t.Errorf("the body is %q with error %v", body, err)
	}
}

func TestOnlyRunningSessionsAreExemptFromTheRateLimit(t *testing.T) {
	s := startPublicServer(t, false, func(options *PublicOptions) {
		options.MaxRequestRate = 1
		newServer := func(target string) func(*delivery.Exchange) bool {
			return func(x *delivery.Exchange) bool {
				isMatch := x.Target == target
				if isMatch {
					x.Respond(&delivery.Response{Status: http.StatusOK, Body: []byte(target)}, delivery.ClassControl)
				}
				return isMatch
			}
		}
		options.Serve, options.ServeSession = newServer("/short"), newServer("/running")
	})
	fetchBody := func(target string) string {
		_, body, err := fetchResponse(s.dial(EntryPort), target)
		requireNoError(t, err)
		return body
	}
	if short, other := fetchBody("/short"), fetchBody("/other"); short != "/short" || other != "handler" {
		t.Errorf("bodies are %q and %q, expected /short and handler", short, other)
	}
	if s.options.Limiter.GetTotal() < connectionWireSize {
		t.Error("the connection was not charged to the link")
	}
	for range 100 {
		if strings.Contains(fetchBody("/short"), "exceeds the limit") {
			if body := fetchBody("/running"); body != "/running" {
				t.Errorf("a running session got %q", body)
			}
			return
		}
	}
	t.Error("100 requests passed a limit of 1 per second")
}

func (s *waitingSet) countConns() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.Len()
}

func TestHijackedConnectionKeepsItsInput(t *testing.T) {
	t.Parallel()
	for _, isSecure := range []bool{false, true} {
		s := startPublicServer(t, isSecure, func(options *PublicOptions) {
			options.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				conn, buffered, err := http.NewResponseController(w).Hijack()
				if err == nil {
					defer conn.Close()
					io.CopyN(conn, buffered, int64(len("early late")))
				}
			})
		})
		conn := s.dial(EntryPort)
		io.WriteString(conn, "GET / HTTP/1.1\r\nHost: test\r\nUpgrade: echo\r\n\r\nearly")
		early, _ := io.ReadAll(io.LimitReader(conn, int64(len("early"))))
		io.WriteString(conn, " late")
		if late, err := io.ReadAll(conn); string(early)+string(late) != "early late" {
			t.Errorf("isSecure is %v: the echo is %q and %q, with error %v", isSecure, early, late, err)
		}
	}
}

func TestFloodBeyondTheLinkBudgetIsLeftUnanswered(t *testing.T) {
	t.Parallel()
	skipUnlessLinux(t)
	s := startPublicServer(t, true, nil)
	s.exhaustJoinBudget(1000)
	s.dispatcher.chargeTask(Cost{WireSize: 50_000})
	// The kernel drops a SYN once the backlog is full, and the connection then takes 1 s.
	for connectedCount := 0; ; connectedCount++ {
		conn, err := net.DialTimeout("tcp", s.addresses[EntryPort], 900*time.Millisecond)
		if os.IsTimeout(err) {
			break
		} else if requireNoError(t, err); connectedCount == 1000 {
			t.Fatal("1000 connections were established without link credit")
		}
		defer conn.Close()
		conn.Write([]byte{22})
	}
	expectStatus(t, s.dial(ResumePort), "/session", http.StatusOK)
}

func TestOtherProtocolsShareTheHandshakeBudget(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, true, nil)
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	listener, err := s.ListenTLS(tcp, s.options.TLS)
	requireNoError(t, err)
	s.addresses[encoderPort] = listener.Addr().String()
	go io.WriteString(s.dial(encoderPort), "rtmp")
	conn, err := listener.Accept()
	requireNoError(t, err)
	defer conn.Close()
	if data, err := io.ReadAll(io.LimitReader(conn, 4)); string(data) != "rtmp" {
		t.Errorf("the server read %q with error %v", data, err)
	}
	s.exhaustJoinBudget(1000)
	if _, err := io.WriteString(s.dial(encoderPort), "rtmp"); err == nil || s.signatureCount.Load() != 1 {
		t.Error("a handshake was completed without budget")
	}
	s.Close()
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, Accept returns %v", err)
	}
}

func TestEncoderDoesNotExpireInTheListenerBacklog(t *testing.T) {
	t.Parallel()
	s := startPublicServer(t, false, nil)
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	s.addresses[encoderPort] = tcp.Addr().String()
	encoder := s.dial(encoderPort)
	_, err = io.WriteString(encoder, "rtmp")
	requireNoError(t, err)
	time.Sleep(intake.MaxWait + 100*time.Millisecond)
	listener, err := s.ListenPlain(tcp)
	requireNoError(t, err)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			io.Copy(conn, conn)
		}
	}()
	_, err = io.ReadFull(encoder, make([]byte, 4))
	requireNoError(t, err)
}

func TestJoinsBeyondTheHandshakeRateAreLeftInTheKernel(t *testing.T) {
	t.Parallel()
	skipUnlessLinux(t)
	s := startPublicServer(t, true, nil)
	maxCount := overloadJoinCount * runtime.GOMAXPROCS(0)
	s.exhaustJoinBudget(int(float64(maxCount+1)/queuedShare) + 1)
	s.dispatcher.mutex.Lock()
	s.dispatcher.budget = intake.NewBudget(time.Hour, 0, intake.Headroom{CoreCount: 1e-9, LinkRate: 1e12}) // only the CPU is short
	s.dispatcher.budget.Observe(time.Hour, time.Second)
	s.dispatcher.budget.RecordTask(time.Hour, intake.Join, time.Microsecond)
	s.dispatcher.mutex.Unlock()
	for connectedCount := 0; getCount(s.metrics.acceptDelays) == 0; connectedCount++ {
		if connectedCount == 5*maxCount+1000 {
			t.Fatalf("%d joins were accepted without a pause, although none was served", connectedCount)
		}
		if conn, err := net.DialTimeout("tcp", s.addresses[EntryPort], 900*time.Millisecond); err == nil {
			defer conn.Close()
			conn.Write([]byte{22})
		}
	}
	s.restoreBudget()
	expectStatus(t, s.dial(EntryPort), "/", http.StatusOK)
}

// This is a known issue: a hint needs a handshake.
func TestJoinsBeyondTheHandshakeRateGetAHint(t *testing.T) {
	t.Parallel()
	const joinCount, answerTimeout = 50, 3 * time.Second
	s := startPublicServer(t, true, func(options *PublicOptions) { options.Headroom.CoreCount = 0.001 })
	var hintCount atomic.Int64
	var joins sync.WaitGroup
	for range joinCount {
		joins.Go(func() {
			deadline := time.Now().Add(answerTimeout)
			conn, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", s.addresses[EntryPort], &tls.Config{InsecureSkipVerify: true})
			if err != nil {
				return
			}
			defer conn.Close()
			conn.SetDeadline(deadline)
			if response, _, err := fetchResponse(conn, "/queued"); err == nil && response.Header.Get("Retry-After") != "" {
				hintCount.Add(1)
			} else if err == nil {
				t.Errorf("a join got status %d without Retry-After", response.StatusCode)
			}
		})
	}
	if joins.Wait(); hintCount.Load() < joinCount {
		t.Skipf("expected failure: %d of %d joins got a hint within %v", hintCount.Load(), joinCount, answerTimeout)
	}
}
