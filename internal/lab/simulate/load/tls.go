package load

import (
	"crypto/tls"
	"iter"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
)

// sessionCacheSize is the number of relays for which a client keeps a TLS session.
const sessionCacheSize = 8

// newTLSConfig returns the settings of one client. The relays' root is private to each host of a run, and checking
// the chain costs a relay nothing, so only the handshake's signature is verified.
func newTLSConfig() *tls.Config {
	return &tls.Config{
		InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1"},
		ClientSessionCache: tls.NewLRUClientSessionCache(sessionCacheSize),
	}
}

// offerHTTP2 changes the settings of a connection to port into a browser's.
func offerHTTP2(config *tls.Config, port uint16) {
	config.NextProtos = []string{"h2", "http/1.1"}
	config.ClientSessionCache = portSessionCache{config.ClientSessionCache, ":" + strconv.Itoa(int(port))}
}

// portSessionCache keeps the sessions of a host's ports apart.
type portSessionCache struct {
	cache  tls.ClientSessionCache
	suffix string
}

func (c portSessionCache) Get(key string) (*tls.ClientSessionState, bool) {
	return c.cache.Get(key + c.suffix)
}
func (c portSessionCache) Put(key string, state *tls.ClientSessionState) {
	c.cache.Put(key+c.suffix, state)
}

// getHostName returns the name of the relay with the given public address. A client keeps TLS sessions under it.
func getHostName(public netip.AddrPort) string {
	return strings.NewReplacer(".", "-", ":", "-").Replace(public.String()) + ".relay.test"
}

// tlsClient runs crypto/tls without blocking, on bytes that the loop reads and writes.
type tlsClient struct {
	// Conn is nil: crypto/tls calls only the methods below.
	net.Conn
	session *tls.Conn
	// input is ciphertext that session has yet to read. output receives what it writes.
	input  []byte
	output *[]byte

	// The handshake is a coroutine, because crypto/tls cannot continue one after a failed read. These are nil after it.
	resumeHandshake func() (struct{}, bool)
	stopHandshake   func()
	yieldHandshake  func(struct{}) bool
	handshakeErr    error
}

// startTLS appends the ClientHello to output.
func startTLS(config *tls.Config, output *[]byte) *tlsClient {
	client := &tlsClient{output: output}
	client.session = tls.Client(client, config)
	client.resumeHandshake, client.stopHandshake = iter.Pull(func(yield func(struct{}) bool) {
		client.yieldHandshake = yield
		client.handshakeErr = client.session.Handshake()
	})
	client.resumeHandshake()
	return client
}

func (c *tlsClient) isEstablished() bool { return c.resumeHandshake == nil }

func (c *tlsClient) selectedHTTP2() bool {
	return c.session.ConnectionState().NegotiatedProtocol == "h2"
}

// continueHandshake consumes input until the handshake ends or needs more.
func (c *tlsClient) continueHandshake() error {
	if _, isRunning := c.resumeHandshake(); !isRunning && c.handshakeErr == nil {
		c.resumeHandshake, c.stopHandshake, c.yieldHandshake = nil, nil, nil
	}
	return c.handshakeErr
}

// decrypt consumes input, and fills plaintext as far as whole records have arrived.
func (c *tlsClient) decrypt(plaintext []byte) (count int, err error) {
	for count < len(plaintext) && err == nil {
		var added int
		added, err = c.session.Read(plaintext[count:])
		count += added
	}
	if err == os.ErrDeadlineExceeded {
		return count, nil
	}
	return count, err
}

// stop releases the coroutine of an unfinished handshake.
func (c *tlsClient) stop() {
	if !c.isEstablished() {
		c.stopHandshake()
	}
}

// Read returns a timeout when input is empty, which is the one error after which crypto/tls reads on.
func (c *tlsClient) Read(buffer []byte) (int, error) {
	for len(c.input) == 0 {
		if c.isEstablished() || !c.yieldHandshake(struct{}{}) {
			return 0, os.ErrDeadlineExceeded
		}
	}
	count := copy(buffer, c.input)
	c.input = c.input[count:]
	return count, nil
}

func (c *tlsClient) Write(data []byte) (int, error) {
	*c.output = append(*c.output, data...)
	return len(data), nil
}
