package audit

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"
)

func (p *publisher) checkConnection(ctx context.Context) {
	c := p.current
	if p.outcome.Load() != nil {
		return
	} else if c == nil {
		p.startAttach(ctx, "resume", p.listGateways(p.session.Fallbacks...))
		return
	}
	isUnread := c.receivedCount < uint64(len(c.chunkSendTimes)) && time.Since(c.chunkSendTimes[c.receivedCount]) > p.stallTimeout
	if (isUnread || time.Since(c.readTime) > p.stallTimeout) && !p.isAttaching && !c.isEndSent && p.pinnedURL == "" {
		if time.Since(c.attachTime) < 4*time.Second {
			p.stallTimeout = min(2*p.stallTimeout, 6*time.Second)
		} else {
			p.stallTimeout = publisherStallTimeout
		}
		p.startAttach(ctx, "resume", p.listGateways(p.session.Fallbacks...))
	}
	switch {
	case c.isEndSent:
	case p.isDone() && p.sendsEnd() && !p.isAttaching:
		c.isEndSent = true
		end := event{Kind: kindEndSent, Sequence: p.epoch.Load() << 32}
		if len(p.unacked) > 0 {
			end.Detail = "unacked"
		}
		p.addOwnEvent(end)
		p.sendRecord(encodeRecord(ingestEnd, nil))
	case time.Since(c.writeTime) > time.Second:
		p.sendRecord(encodePending(nil, nil))
	}
}

// startAttach resumes, or follows a handoff with that reason, while the capture continues.
func (p *publisher) startAttach(ctx context.Context, reason string, candidateURLs []string) {
	if p.isAttaching {
		return
	}
	p.isAttaching = true
	query, timeout := url.Values{"ticket": {p.session.Ticket}}, recoveryTimeout
	if reason != "resume" {
		query.Set("handoff", reason)
		if len(candidateURLs) == 1 {
			timeout = handoffTimeout
		}
	}
	r := p.buildAttachRequest(query)
	r.isResume = reason == "resume"
	results := p.attachResults
	go func() {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		answer := p.raceRequests(attemptContext, r, candidateURLs, 200*time.Millisecond)
		if r.isResume && (answer == nil || answer.status == http.StatusServiceUnavailable) {
			waitForDuration(ctx, answer.getRetryDelay())
		}
		select {
		case results <- attachResult{answer, reason}:
		case <-ctx.Done():
			if answer.isAccepted() {
				p.addEvent(event{Kind: kindAbandoned, Client: p.name, Node: answer.relayID})
				answer.connection.Close()
			}
		}
	}()
}

func (p *publisher) handleAttachResult(ctx context.Context, result attachResult) {
	p.isAttaching = false
	if !result.answer.isAccepted() {
		if result.answer != nil && result.answer.status != http.StatusServiceUnavailable {
			p.outcome.Store(&result.answer.Code)
		}
		return
	}
	p.closeConnection(event{Kind: kindLeft, Detail: result.reason})
	now := time.Now()
	c := &gatewayConnection{response: result.answer, output: make(chan []byte, 4096), attachTime: now, readTime: now, writeTime: now}
	p.current, p.previousURL = c, c.relayURL
	p.addOwnEvent(event{Kind: kindAccepted, Detail: result.reason})
	go func() {
		for record := range c.output {
			_, _ = c.connection.Write(record) // the reader reports a broken connection
		}
	}()
	records := p.records
	go func() {
		for record := (gatewayRecord{source: c}); record.err == nil; {
			record.recordType, record.body, record.err = readRecord(c.reader)
			select {
			case records <- record:
			case <-ctx.Done():
				return
			}
		}
	}()
	p.sendBacklog()
}

// sendBacklog performs steps 3 and 4 of a resume.
func (p *publisher) sendBacklog() {
	var skipped []uint64
	var backlog []chunk
	maxAge := 3 * time.Second
	for _, index := range slices.Sorted(maps.Keys(p.unacked)) {
		buffered := p.unacked[index]
		age := time.Since(buffered.chunks[0].captureTime) - segmentDuration
		if len(buffered.chunks) == chunksPerSegment && (buffered.isLive || p.isBackfill || age >= maxAge) {
			if skipped = append(skipped, index); !buffered.isLive {
				maxAge = 1500 * time.Millisecond
			}
		} else {
			backlog = append(backlog, buffered.chunks...)
		}
	}
	p.sendRecord(encodePending(skipped, nil))
	p.sendChunks(false, backlog...)
}
