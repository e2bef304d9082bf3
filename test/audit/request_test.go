package audit

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	attemptTimeout = 3 * time.Second
	// smallBufferSize is the receive buffer of a slow viewer's socket, and its HTTP/2 window.
	smallBufferSize = 4096
)

// request is one client request, which may be tried at several relays.
type request struct {
	client, method, target string // target is the path and query
	header                 http.Header
	isResume               bool
	hasSmallReceiveBuffer  bool
	usesHTTP2              bool
	// A viewer's request has its stream. A newcomer's also has its class, and the ticket that it sends.
	stream, queueTicket string
	class               viewerClass
}

// response is the answer at the end of a redirect chain. Only an open stream of records has a connection.
type response struct {
	status        int
	relayURL      string
	relayID       string
	redirectCount int
	connection    net.Conn
	reader        *bufio.Reader
	Code          string `json:"code"`
	Message       string `json:"message"`
	RetryAfterMS  int64  `json:"retry_after_ms"`
	EstimateMS    int64  `json:"estimated_wait_ms"`
	Ticket        string `json:"ticket"`
	Epoch         uint64 `json:"epoch"`
	Grant         string `json:"grant"`
	Gap           *struct {
		First uint64 `json:"first,string"`
		Last  uint64 `json:"last,string"`
	} `json:"gap"`
}

func (r *response) isAccepted() bool { return r != nil && (r.status == 200 || r.status == 101) }

// getRetryDelay returns the hint, or a short delay if no relay answered.
func (r *response) getRetryDelay() time.Duration {
	if r == nil {
		return 100 * time.Millisecond
	}
	return max(100*time.Millisecond, time.Duration(r.RetryAfterMS)*time.Millisecond)
}

// getRelayID returns "" if no relay has the scheme, host and port of target.
func (c *cluster) getRelayID(target *url.URL) string {
	return c.findRelayID(target.Scheme + "://" + target.Host)
}

func (c *cluster) findRelayID(baseURL string) string {
	value, _ := c.relayIDs.Load(baseURL)
	id, _ := value.(string)
	return id
}

// checkRedirect keeps an http.Client at this cluster's nodes.
func (c *cluster) checkRedirect(next *http.Request, previous []*http.Request) error {
	isReplica := slices.ContainsFunc(c.replicas, func(n *node) bool { return n.publicURL == "http://"+next.URL.Host })
	if c.getRelayID(next.URL) == "" && !isReplica || len(previous) > 10 {
		c.addEvent(event{Kind: kindMalformed, Detail: fmt.Sprintf("redirect %d is to %s", len(previous), next.URL)})
		return http.ErrUseLastResponse
	}
	return nil
}

// sendRequest follows redirects, and returns nil if a relay does not answer. It dials only this cluster's relays.
func (c *cluster) sendRequest(ctx context.Context, r request, relayURL string) *response {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	url := relayURL + r.target
	for redirectCount := range 6 {
		answer, location := c.exchangeHeaders(ctx, r, url)
		if answer != nil {
			answer.redirectCount = redirectCount
		}
		if location == "" {
			return answer
		}
		url = location
	}
	c.addEvent(event{Kind: kindMalformed, Client: r.client, Detail: "more than 5 redirects, the last to " + url})
	return nil
}

func (c *cluster) exchangeHeaders(ctx context.Context, r request, url string) (answer *response, location string) {
	httpRequest, err := http.NewRequest(r.method, url, nil)
	if err != nil || c.getRelayID(httpRequest.URL) == "" {
		c.addEvent(event{Kind: kindMalformed, Client: r.client, Detail: "URL of no relay: " + url})
		return nil, ""
	}
	maps.Copy(httpRequest.Header, r.header)
	answer = &response{relayURL: httpRequest.URL.Scheme + "://" + httpRequest.Host, relayID: c.getRelayID(httpRequest.URL)}
	var dialer net.Dialer
	var windowSize int
	if r.hasSmallReceiveBuffer {
		windowSize = smallBufferSize
		dialer.Control = func(_, _ string, socket syscall.RawConn) (err error) {
			if controlErr := socket.Control(func(fd uintptr) {
				err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, smallBufferSize)
			}); controlErr != nil {
				return controlErr
			}
			return err
		}
	}
	connection, err := dialer.DialContext(ctx, "tcp", httpRequest.Host)
	if err != nil {
		return nil, ""
	}
	socket := connection
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	var reader *bufio.Reader
	var httpResponse *http.Response
	if r.usesHTTP2 {
		if httpResponse, err = c.sendOverHTTP2(socket, httpRequest, windowSize); err == nil {
			connection = &http2Stream{Conn: socket, body: httpResponse.Body}
			reader = bufio.NewReader(connection)
		}
	} else {
		if c.tlsConfig != nil {
			connection = tls.Client(socket, c.tlsConfig)
		}
		reader = bufio.NewReader(connection)
		if err = httpRequest.Write(connection); err == nil {
			httpResponse, err = http.ReadResponse(reader, httpRequest)
		}
	}
	isStream := err == nil && r.method == "GET" && (httpResponse.StatusCode == 200 || httpResponse.StatusCode == 101)
	if isStream && stopClosing() {
		answer.status, answer.connection, answer.reader = httpResponse.StatusCode, connection, reader
		return answer, ""
	}
	defer connection.Close()
	if err != nil || isStream {
		c.addEvent(event{Kind: kindAbandoned, Client: r.client, Node: answer.relayID})
		return nil, ""
	}
	if answer.status = httpResponse.StatusCode; answer.status == http.StatusTemporaryRedirect {
		location = httpResponse.Header.Get("Location")
		if next, err := httpResponse.Location(); err == nil && c.getRelayID(next) == answer.relayID && (r.isResume || httpRequest.URL.Query().Has("handoff")) {
			c.addEvent(event{Kind: kindMalformed, Client: r.client, Node: answer.relayID, Detail: "an admitted client was redirected from " + answer.relayURL + " to " + location})
		}
		return nil, location
	}
	body, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return nil, ""
	}
	c.parseAnswer(r, answer, httpResponse.Header, body)
	return answer, ""
}

// parseAnswer fills answer from its JSON body, and records it if it is a refusal.
func (c *cluster) parseAnswer(r request, answer *response, header http.Header, body []byte) {
	hintSeconds, _ := strconv.ParseInt(header.Get("Retry-After"), 10, 64)
	err := json.Unmarshal(body, answer)
	if err != nil || hintSeconds != (answer.RetryAfterMS+999)/1000 || answer.Code == "queued" && answer.Ticket == "" {
		detail := fmt.Sprintf("status %d, Retry-After %d, body %s", answer.status, hintSeconds, body)
		c.addEvent(event{Kind: kindMalformed, Client: r.client, Node: answer.relayID, Detail: detail})
	}
	if answer.isAccepted() {
		return
	}
	c.addEvent(event{
		Kind: kindRefused, Client: r.client, Class: r.class, Stream: r.stream, Node: answer.relayID,
		Detail: answer.Code, Message: answer.Message, IsResume: r.isResume,
		Duration: time.Duration(answer.RetryAfterMS) * time.Millisecond,
		Estimate: time.Duration(answer.EstimateMS) * time.Millisecond,
		Ticket:   computeDigest(0, 0, []byte(answer.Ticket)), SentTicket: computeDigest(0, 0, []byte(r.queueTicket)),
	})
}

// raceRequests starts the next candidate whenever an attempt fails or delay passes. It returns the first acceptance
// or final refusal, else the last refusal, preferring "queued", else nil. After the last candidate, a viewer that has
// a refusal waits for a silent relay no longer than delay.
func (c *cluster) raceRequests(ctx context.Context, r request, candidateURLs []string, delay time.Duration) (result *response) {
	ctx, cancel := context.WithCancel(ctx)
	answers := make(chan *response, len(candidateURLs))
	runningCount := 0
	defer func() {
		cancel()
		for range runningCount {
			if answer := <-answers; answer != nil && answer.connection != nil {
				c.addEvent(event{Kind: kindAbandoned, Client: r.client, Node: answer.relayID})
				answer.connection.Close()
			}
		}
	}()
	for len(candidateURLs) > 0 || runningCount > 0 {
		var nextStart <-chan time.Time
		if len(candidateURLs) > 0 {
			relayURL := candidateURLs[0]
			go func() { answers <- c.sendRequest(ctx, r, relayURL) }()
			candidateURLs, nextStart = candidateURLs[1:], time.After(delay)
			runningCount++
		}
		var giveUp <-chan time.Time
		if len(candidateURLs) == 0 && result != nil && r.stream != "" {
			nextStart, giveUp = nil, time.After(delay)
		}
		select {
		case <-nextStart:
		case <-giveUp:
			return result
		case answer := <-answers:
			runningCount--
			if answer == nil {
				continue
			}
			if answer.Code != "unavailable" && (!r.isResume || answer.Code != "queued" && answer.Code != "unknown_stream") {
				return answer
			}
			if result == nil || result.Code != "queued" {
				result = answer
			}
		}
	}
	return result
}

// listCandidates returns the preferred URLs and then the entry relays in random order, each once.
func (c *cluster) listCandidates(random *rand.Rand, preferredURLs ...string) (urls []string) {
	preferredURLs = slices.Clone(preferredURLs)
	for _, index := range random.Perm(len(c.entryURLs)) {
		preferredURLs = append(preferredURLs, c.entryURLs[index])
	}
	for _, url := range preferredURLs {
		if url = strings.TrimSuffix(url, "/"); url != "" && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

// sessionRecord and handoffRecord hold the keys that both protocols share.
type sessionRecord struct {
	Ticket    string
	Fallbacks []string
}

type handoffRecord struct{ URL, Reason string }

const handoffTimeout = 700 * time.Millisecond
