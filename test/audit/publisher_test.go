package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"
)

const publisherStallTimeout = 700 * time.Millisecond

const (
	outcomeFinished  = "finished"  // after the end record
	outcomeContinued = "continued" // the next epoch has another ladder
	outcomeLeft      = "left"      // without an end record
	outcomeStopped   = "stopped"   // by its context
)

// raiseKind says whether an epoch has higher bitrates than its predecessor.
type raiseKind string

const (
	raiseAny     raiseKind = "any"
	raiseFitting raiseKind = "fitting" // the cluster has ample capacity, so nobody may be lowered further or queued
)

// publisher implements docs/reference/ingest-protocol.md. The atomic fields are for other goroutines.
type publisher struct {
	*cluster
	name, stream string
	random       *rand.Rand
	pinnedURL    string // if set, the publisher attaches only there and ignores handoffs
	ladder       ladder
	raise        raiseKind
	succession

	grant            string
	session          sessionRecord
	current          *gatewayConnection
	previousURL      string
	isAttaching      bool
	attachResults    chan attachResult
	records          chan gatewayRecord
	stallTimeout     time.Duration
	lastUpstreamLoss time.Time
	captureStart     time.Time
	chunkCount       int
	unacked          map[uint64]*bufferedSegment
	isBackfill       bool
	ackTime          time.Time // of the latest new ack, or of the start of the backfill

	epoch         atomic.Uint64 // set once the grant is attached
	capturedCount atomic.Uint64 // complete segments
	ackedCount    atomic.Uint64 // all segments below this index are acked
	isLate        atomic.Bool   // new chunks are too old to be shown
	shouldEnd     atomic.Bool
	silences      chan context.Context   // the publisher is silent until a received context ends, and then resumes at any relay
	outcome       atomic.Pointer[string] // an outcome constant, or the code that ended the broadcast
}

type bufferedSegment struct {
	chunks []chunk
	isLive bool
}

type gatewayConnection struct {
	*response
	output                          chan []byte
	chunkSendTimes                  []time.Time
	receivedCount                   uint64
	attachTime, readTime, writeTime time.Time
	isEndSent                       bool
}

type gatewayRecord struct {
	source     *gatewayConnection
	recordType byte
	body       []byte
	err        error
}

type attachResult struct {
	answer *response
	reason string
}

func (c *cluster) buildIngestRequest(client, stream, grant string, query url.Values) request {
	r := request{client: client, method: "POST", target: "/v1/streams/" + stream + "/ingest?" + query.Encode(), header: http.Header{"Authorization": {"Bearer " + c.publishToken}}}
	if grant != "" {
		r.method = "GET"
		maps.Copy(r.header, http.Header{"Connection": {"Upgrade"}, "Upgrade": {"vokalo-ingest/1"},
			"Vokalo-Grant": {grant}, "Vokalo-Broadcast": {defaultLadder.formatHeader()}})
	}
	return r
}

// requestUntilAnswered waits through the queue and outages. It returns nil if ctx ends.
func (c *cluster) requestUntilAnswered(ctx context.Context, listCandidates func() []string, build func(query url.Values) request) *response {
	query := url.Values{}
	for {
		answer := c.raceRequests(ctx, build(query), listCandidates(), 400*time.Millisecond)
		if answer != nil && answer.status != http.StatusServiceUnavailable {
			return answer
		}
		if answer != nil && answer.Ticket != "" {
			query.Set("ticket", answer.Ticket)
		}
		if !waitForDuration(ctx, answer.getRetryDelay()) {
			return nil
		}
	}
}

func (c *cluster) requestGrant(ctx context.Context, random *rand.Rand, client, stream string) *response {
	start := c.getElapsed()
	answer := c.requestUntilAnswered(ctx, func() []string { return c.listCandidates(random) }, func(query url.Values) request {
		return c.buildIngestRequest(client, stream, "", query)
	})
	if answer.isAccepted() {
		c.addEvent(event{Kind: kindGranted, Client: client, Stream: stream, Sequence: answer.Epoch, Since: start})
	}
	return answer
}

func (p *publisher) addOwnEvent(e event) {
	e.Client, e.Stream = p.name, p.stream
	if p.current != nil {
		e.Node = p.current.relayID
	}
	p.addEvent(e)
}

func (p *publisher) listGateways(preferredURLs ...string) []string {
	if p.pinnedURL != "" {
		return []string{p.pinnedURL}
	}
	candidateURLs := slices.DeleteFunc(p.listCandidates(p.random, preferredURLs...), func(url string) bool { return url == p.previousURL })
	if p.previousURL != "" {
		candidateURLs = append(candidateURLs, p.previousURL)
	}
	return candidateURLs
}

func (p *publisher) buildAttachRequest(query url.Values) request {
	if p.pinnedURL != "" {
		query.Set("pin", "1")
	}
	if p.incoming != nil && !p.isBackfill {
		query.Set("continues", fmt.Sprint(p.incoming.previousEpoch))
	}
	r := p.buildIngestRequest(p.name, p.stream, p.grant, query)
	r.header.Set("Vokalo-Broadcast", p.ladder.formatHeader())
	if p.isBackfill {
		r.header.Del("Vokalo-Grant")
		r.header.Set("Vokalo-Backfill", p.grant)
	}
	return r
}

// publishStream returns when ctx or the broadcast ends. It gives up opening the broadcast when openContext ends.
func (p *publisher) publishStream(ctx, openContext context.Context) {
	granted := p.requestGrant(openContext, p.random, p.name, p.stream)
	if granted == nil {
		return
	} else if !granted.isAccepted() {
		p.outcome.Store(&granted.Code)
		return
	}
	p.grant, p.stallTimeout, p.unacked = granted.Grant, publisherStallTimeout, map[uint64]*bufferedSegment{}
	if p.raise != "" {
		p.addOwnEvent(event{Kind: kindRaised, Sequence: granted.Epoch << 32, Detail: string(p.raise), Ladder: p.ladder})
	}
	attached := p.requestUntilAnswered(openContext, func() []string { return p.listGateways() }, p.buildAttachRequest)
	if attached == nil {
		return
	}
	p.captureStart = time.Now()
	p.epoch.Store(granted.Epoch)
	if attached.isAccepted() && p.onAccept != nil {
		p.onAccept()
	}
	p.runConnections(ctx, attached)
	p.addOwnEvent(event{Kind: kindFinished, Sequence: granted.Epoch << 32, Detail: p.getOutcome()})
}

func (p *publisher) getOutcome() string {
	return *cmp.Or(p.outcome.Load(), new(outcomeStopped))
}

// runConnections resumes and follows handoffs until there is an outcome or ctx ends. attached may be nil.
func (p *publisher) runConnections(ctx context.Context, attached *response) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.attachResults, p.records = make(chan attachResult), make(chan gatewayRecord, 64)
	p.handleAttachResult(ctx, attachResult{attached, "join"})
	ticker := time.NewTicker(50 * time.Millisecond)
	defer ticker.Stop()
	for p.outcome.Load() == nil && ctx.Err() == nil {
		select {
		case result := <-p.attachResults:
			p.handleAttachResult(ctx, result)
		case record := <-p.records:
			p.handleRecord(ctx, record)
		case silence := <-p.silences:
			p.staySilent(silence)
		case <-ticker.C:
			p.advanceLadderChanges()
			p.captureChunks()
			p.leaveWhenDone()
			p.checkConnection(ctx)
		}
	}
	p.closeConnection(event{Kind: kindLeft, Detail: "finished"})
}

// staySilent behaves as a publisher whose uplink is partitioned: it sends nothing, and does not notice a close.
func (p *publisher) staySilent(ctx context.Context) {
	if p.current != nil {
		p.addOwnEvent(event{Kind: kindSilent, Since: p.current.writeTime.Sub(p.start)})
	}
	<-ctx.Done()
	p.closeConnection(event{Kind: kindLeft, Detail: "silence"})
	p.pinnedURL = ""
}

func (p *publisher) isCaptureOver() bool {
	isAtLimit := p.segmentLimit > 0 && p.chunkCount >= p.segmentLimit*chunksPerSegment
	return p.isBackfill || (p.shouldEnd.Load() || isAtLimit || p.isContinued()) && p.chunkCount%chunksPerSegment == 0
}

func (p *publisher) captureChunks() {
	if p.isHeld() {
		return
	}
	for time.Since(p.captureStart) >= time.Duration(p.chunkCount+1)*chunkDuration && !p.isCaptureOver() {
		next := chunk{index: uint64(p.chunkCount / chunksPerSegment), number: p.chunkCount % chunksPerSegment}
		next.captureTime = p.captureStart.Add(time.Duration(next.index) * segmentDuration)
		if p.isLate.Load() {
			next.extraAge = 10 * time.Second
		}
		sequence := p.epoch.Load()<<32 | next.index
		for _, rendition := range p.ladder {
			part := make([]byte, rendition.Bitrate/8/chunksPerSegment-p.random.IntN(32))
			for offset := 0; offset+8 <= len(part); offset += 8 {
				binary.LittleEndian.PutUint64(part[offset:], p.random.Uint64())
			}
			if next.number == 0 {
				copy(part, formatLabel(p.stream, sequence))
			}
			next.parts = append(next.parts, part)
		}
		if next.number == 0 {
			p.unacked[next.index] = &bufferedSegment{}
		}
		buffered := p.unacked[next.index]
		buffered.chunks = append(buffered.chunks, next)
		recordSentChunks(p.addOwnEvent, sequence, p.ladder, buffered.chunks, next.captureTime.Sub(p.start))
		if p.chunkCount++; len(buffered.chunks) == chunksPerSegment {
			p.capturedCount.Add(1)
		}
		p.sendChunks(false, next)
	}
}

func (p *publisher) sendChunks(isRequested bool, chunks ...chunk) {
	for _, c := range chunks {
		if p.current != nil {
			p.current.chunkSendTimes = append(p.current.chunkSendTimes, time.Now())
			p.sendRecord(c.encodeRecord(isRequested))
		}
	}
}

func (p *publisher) sendRecord(record []byte) {
	if p.current == nil {
		return
	}
	p.current.writeTime = time.Now()
	select {
	case p.current.output <- record:
	default:
		p.closeConnection(event{Kind: kindLeft, Detail: "output queue full"})
	}
}

func (p *publisher) closeConnection(outcome event) {
	if p.current != nil {
		p.addOwnEvent(outcome)
		p.current.connection.Close()
		close(p.current.output)
		p.current = nil
	}
}

func (p *publisher) handleRecord(ctx context.Context, record gatewayRecord) {
	if record.source != p.current {
		return
	}
	if record.err != nil && p.current.isEndSent {
		p.outcome.Store(new(outcomeFinished))
		return
	} else if record.err != nil {
		p.closeConnection(event{Kind: kindClosedByNode, Detail: record.err.Error(), Since: p.current.writeTime.Sub(p.start)})
		return
	}
	p.current.readTime = time.Now()
	var err error
	switch record.recordType {
	case ingestSession:
		p.session = sessionRecord{}
		err = json.Unmarshal(record.body, &p.session)
	case ingestStatus:
		var status gatewayStatus
		if status, err = parseStatus(record.body); err == nil {
			p.handleStatus(status)
		}
	case ingestHandoff:
		var handoff handoffRecord
		if err = json.Unmarshal(record.body, &handoff); err != nil || p.pinnedURL != "" {
			break
		}
		candidateURLs := []string{handoff.URL}
		if handoff.Reason == "upstream_lost" {
			if time.Since(p.lastUpstreamLoss) > 8*time.Second {
				candidateURLs = p.listGateways(append(candidateURLs, p.session.Fallbacks...)...)
			}
			p.lastUpstreamLoss = time.Now()
		}
		p.startAttach(ctx, handoff.Reason, candidateURLs)
	case ingestError:
		var refusal struct{ Code, Message string }
		err = json.Unmarshal(record.body, &refusal)
		p.closeConnection(event{Kind: kindLeft, Detail: refusal.Code + ": " + refusal.Message})
		p.outcome.Store(&refusal.Code)
	}
	if err != nil {
		p.addOwnEvent(event{Kind: kindMalformed, Detail: err.Error()})
	}
}

func (p *publisher) handleStatus(status gatewayStatus) {
	p.current.receivedCount = status.receivedCount
	for _, index := range status.acked {
		p.addOwnEvent(event{Kind: kindAcked, Sequence: p.epoch.Load()<<32 | index})
		if index < p.capturedCount.Load() && p.unacked[index] != nil { // the checks report an early ack
			delete(p.unacked, index)
			p.ackTime = time.Now()
		}
	}
	for p.ackedCount.Load() < p.capturedCount.Load() && p.unacked[p.ackedCount.Load()] == nil {
		p.ackedCount.Add(1)
	}
	for _, index := range status.live {
		if buffered := p.unacked[index]; buffered != nil {
			buffered.isLive = true
		}
	}
	for _, index := range status.resend {
		if buffered := p.unacked[index]; buffered != nil {
			p.sendChunks(true, buffered.chunks...)
		} else {
			p.sendRecord(encodePending(nil, []uint64{index}))
		}
	}
}
