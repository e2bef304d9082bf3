package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	maxIngestRedirects    = 5
	maxIngestResponseSize = 64 << 10
)

// ingestAnswer is the outcome of one request to one relay, redirects included.
type ingestAnswer struct {
	relay string // base URL of the relay that answered
	err   error  // a *Refusal, or a transport error

	grant wire.IngestGrant // answers a request for a grant

	socket  net.Conn // these answer a request to attach
	frames  *wire.FrameReader
	session wire.IngestSession
}

func (a *ingestAnswer) getRefusal() *Refusal {
	refusal, _ := errors.AsType[*Refusal](a.err)
	return refusal
}

func (a *ingestAnswer) hasCode(code string) bool {
	refusal := a.getRefusal()
	return refusal != nil && refusal.Code == code
}

// isFinal reports a refusal that no retry and no other relay would change.
func (a *ingestAnswer) isFinal() bool {
	return a.getRefusal() != nil && !a.hasCode(wire.CodeQueued) && !a.hasCode(wire.CodeUnavailable)
}

// ingestRace says how one request is tried at several relays.
type ingestRace struct {
	relays       []string
	stagger      time.Duration // until the next relay is tried in parallel
	timeout      time.Duration // of each attempt
	refusalDelay time.Duration // mean delay from a refusal until the next relay is tried
	stopOnQueue  bool          // a queued refusal is an answer; otherwise the other relays are tried first
}

// raceRelays returns the first acceptance or final refusal. Failing that, it
// returns the most informative failure once every relay has been tried.
func (o *PublisherOptions) raceRelays(ctx context.Context, race ingestRace, request wire.IngestRequest) ingestAnswer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var relays []string
	for _, relay := range race.relays {
		if !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	answers := make(chan ingestAnswer)
	attempt := func(relay string) {
		answer := o.requestWithRedirects(ctx, relay, race.timeout, &request)
		select {
		case answers <- answer:
		case <-ctx.Done():
			if answer.socket != nil {
				answer.socket.Close()
			}
		}
	}
	best := ingestAnswer{err: errors.New("no other relay is known")}
	stagger := time.NewTimer(race.stagger)
	defer stagger.Stop()
	for runningCount, isDue := 0, true; runningCount > 0 || len(relays) > 0; {
		if isDue && len(relays) > 0 {
			go attempt(relays[0])
			relays, runningCount = relays[1:], runningCount+1
			stagger.Reset(race.stagger)
		}
		select {
		case <-ctx.Done():
			return ingestAnswer{err: ctx.Err()}
		case <-stagger.C:
			isDue = true
		case answer := <-answers:
			runningCount--
			if answer.err == nil || answer.isFinal() || race.stopOnQueue && answer.hasCode(wire.CodeQueued) {
				return answer
			}
			if best.getRefusal() == nil || answer.hasCode(wire.CodeQueued) {
				best = answer
			}
			if isDue = race.refusalDelay == 0 || answer.getRefusal() == nil; !isDue {
				stagger.Reset(race.refusalDelay/2 + rand.N(race.refusalDelay))
			}
		}
	}
	return best
}

func (o *PublisherOptions) requestWithRedirects(ctx context.Context, relay string, timeout time.Duration, request *wire.IngestRequest) ingestAnswer {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	location := relay + request.FormatTarget()
	for range maxIngestRedirects + 1 {
		httpRequest, err := request.NewHTTPRequest(location)
		if err != nil {
			return ingestAnswer{relay: relay, err: err}
		}
		answer := ingestAnswer{relay: httpRequest.URL.Scheme + "://" + httpRequest.URL.Host}
		var redirect *url.URL
		if redirect, answer.err = o.sendRequest(ctx, httpRequest, &answer); answer.err != nil || redirect == nil {
			return answer
		}
		location = redirect.String()
	}
	return ingestAnswer{relay: relay, err: fmt.Errorf("more than %d redirects from %s", maxIngestRedirects, relay)}
}

// sendRequest makes one request on a new connection, which stays open only as answer.socket.
func (o *PublisherOptions) sendRequest(ctx context.Context, request *http.Request, answer *ingestAnswer) (redirect *url.URL, err error) {
	port := request.URL.Port()
	if port == "" {
		port = request.URL.Scheme
	}
	tcp, err := o.Dial(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), port))
	if err != nil {
		return nil, err
	}
	stopWatching := context.AfterFunc(ctx, func() { tcp.Close() })
	socket := tcp
	if request.URL.Scheme == "https" {
		config := &tls.Config{}
		if o.TLSConfig != nil {
			config = o.TLSConfig.Clone()
		}
		if config.ServerName == "" {
			config.ServerName = request.URL.Hostname()
		}
		socket = abortingConn{Conn: tls.Client(tcp, config), transport: tcp}
	}
	if err = request.Write(socket); err == nil {
		redirect, err = readIngestResponse(socket, request, answer)
	}
	if !stopWatching() {
		redirect, err = nil, fmt.Errorf("no answer from %s: %w", answer.relay, ctx.Err())
	}
	if err != nil || answer.frames == nil {
		tcp.Close()
	} else {
		answer.socket = socket
	}
	return redirect, err
}

// abortingConn closes a TLS connection without the closing alert, whose write can block on a stalled link.
type abortingConn struct {
	net.Conn
	transport net.Conn
}

func (c abortingConn) Close() error { return c.transport.Close() }

func readIngestResponse(socket net.Conn, request *http.Request, answer *ingestAnswer) (redirect *url.URL, err error) {
	limited := &io.LimitedReader{R: socket, N: maxIngestResponseSize}
	reader := bufio.NewReaderSize(limited, 1024)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, fmt.Errorf("response from %s: %w", answer.relay, err)
	}
	switch {
	case response.StatusCode == http.StatusTemporaryRedirect:
		return response.Location()
	case response.StatusCode == http.StatusOK && request.Method == http.MethodPost:
		if err := json.NewDecoder(response.Body).Decode(&answer.grant); err != nil || answer.grant.Grant == "" {
			return nil, fmt.Errorf("response from %s contains no grant", answer.relay)
		}
		return nil, nil
	case response.StatusCode == http.StatusSwitchingProtocols && request.Method == http.MethodGet:
		answer.frames = wire.NewFrameReader(reader)
		frame, err := answer.frames.ReadFrame()
		if err != nil || frame.Type != wire.TypeIngestSession {
			return nil, errors.Join(fmt.Errorf("%s sent no session record", answer.relay), err)
		}
		limited.N = 1 << 62
		answer.session, err = wire.ParseJSONFrame[wire.IngestSession](frame)
		return nil, err
	}
	refusal := new(Refusal)
	if err := json.NewDecoder(response.Body).Decode(refusal); err != nil || refusal.Code == "" {
		return nil, fmt.Errorf("%s answered with status %d and no refusal body", answer.relay, response.StatusCode)
	}
	return nil, refusal
}
