package audit

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"
)

const publisherStallTimeout = 700 * time.Millisecond

// publisher implements docs/ingest-protocol.md. The atomic fields are for other goroutines.
type publisher struct {
	*cluster
	name, stream string
	random       *rand.Rand
	pinnedURL    string // if set, the publisher attaches only there and ignores handoffs
	bitrates     []int  // one per entry of renditionNames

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

	epoch         atomic.Uint64 // set once the grant is attached
	capturedCount atomic.Uint64 // complete segments
	ackedCount    atomic.Uint64 // all segments below this index are acked
	isLate        atomic.Bool   // new chunks are too old to be shown
	shouldEnd     atomic.Bool
	silences      chan context.Context   // the publisher is silent until a received context ends, and then resumes at any relay
	outcome       atomic.Pointer[string] // "finished" after a clean end, else the code that ended the broadcast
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
		maps.Copy(r.header, http.Header{"Connection": {"Upgrade"}, "Upgrade": {"vokalo-ingest/1"}, "Vokalo-Grant": {grant}, "Vokalo-Broadcast": {formatBroadcastHeader(renditionBitrates)}})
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
	r := p.buildIngestRequest(p.name, p.stream, p.grant, query)
	r.header.Set("Vokalo-Broadcast", formatBroadcastHeader(p.bitrates))
	return r
}

// publishStream returns when ctx or the broadcast ends.
func (p *publisher) publishStream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	granted := p.requestGrant(ctx, p.random, p.name, p.stream)
	if !granted.isAccepted() {
		return
	}
	p.grant, p.stallTimeout = granted.Grant, publisherStallTimeout
	p.unacked, p.attachResults, p.records = map[uint64]*bufferedSegment{}, make(chan attachResult), make(chan gatewayRecord, 64)
	if slices.Compare(p.bitrates, renditionBitrates) > 0 {
		p.addOwnEvent(event{Kind: kindRaised, Sequence: granted.Epoch << 32})
	}
	attached := p.requestUntilAnswered(ctx, func() []string { return p.listGateways() }, p.buildAttachRequest)
	p.captureStart = time.Now()
	p.handleAttachResult(ctx, attachResult{attached, "join"})
	p.epoch.Store(granted.Epoch)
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
			p.captureChunks()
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
	return p.shouldEnd.Load() && p.chunkCount%chunksPerSegment == 0
}

func (p *publisher) captureChunks() {
	for time.Since(p.captureStart) >= time.Duration(p.chunkCount+1)*chunkDuration && !p.isCaptureOver() {
		next := chunk{index: uint64(p.chunkCount / chunksPerSegment), number: p.chunkCount % chunksPerSegment}
		next.captureTime = p.captureStart.Add(time.Duration(next.index) * segmentDuration)
		if p.isLate.Load() {
			next.extraAge = 10 * time.Second
		}
		for _, bitrate := range p.bitrates {
			part := make([]byte, bitrate/8/chunksPerSegment-p.random.IntN(32))
			for i := range part {
				part[i] = byte(p.random.Uint32())
			}
			next.parts = append(next.parts, part)
		}
		if next.number == 0 {
			p.unacked[next.index] = &bufferedSegment{}
		}
		buffered := p.unacked[next.index]
		buffered.chunks = append(buffered.chunks, next)
		recordSentChunks(p.addOwnEvent, p.epoch.Load()<<32|next.index, buffered.chunks, next.captureTime.Sub(p.start))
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
		p.outcome.Store(new("finished"))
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
		if index < p.capturedCount.Load() { // otherwise the ack is early, which the checks report
			delete(p.unacked, index)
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
