package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"
)

const maxPartCount = 13

// partialSegment is the parts of one segment that a viewer has.
type partialSegment struct {
	partCount, rendition                      int
	checksum                                  uint32
	captureMicroseconds, durationMicroseconds uint64
	payload                                   []byte
}

// addPart parses a part record. A part with index 0 starts the segment again, which checkPartOrder reports.
func (s *partialSegment) addPart(body []byte, stream string) (received event, isLast bool, err error) {
	const headerSize = 27
	if len(body) < headerSize {
		return event{}, false, fmt.Errorf("%w: part of %d bytes", errMalformed, len(body))
	}
	received = event{Kind: kindPart, Sequence: binary.BigEndian.Uint64(body), Rendition: int(body[8]), Index: uint64(body[26])}
	captureMicroseconds := binary.BigEndian.Uint64(body[10:])
	next := *s
	if received.Index == 0 {
		next = partialSegment{rendition: received.Rendition, captureMicroseconds: captureMicroseconds}
	}
	next.checksum = crc32.Update(next.checksum, castagnoliTable, body[headerSize:])
	hasWrongKeyframeFlag := (body[9]&1 != 0) != (received.Index == 0) && !isVideoStream(stream)
	if next.checksum != binary.BigEndian.Uint32(body[22:]) ||
		captureMicroseconds != next.captureMicroseconds+next.durationMicroseconds || hasWrongKeyframeFlag {
		return event{}, false, fmt.Errorf("%w: the checksum, capture time or keyframe flag of part %d of sequence %d does not continue %d parts", errMalformed, received.Index, received.Sequence, next.partCount)
	}
	next.partCount++
	next.durationMicroseconds += uint64(binary.BigEndian.Uint32(body[18:]))
	next.payload = append(next.payload, body[headerSize:]...)
	*s, received.Digest = next, computeDigest(next.captureMicroseconds, next.durationMicroseconds, next.payload)
	return received, body[9]&2 != 0, nil
}

// checkPartOrder requires each part to follow the previous one, across connections, and a half-shown segment to end
// with its last part or a gap.
func checkPartOrder(history []event, report reportFunc) {
	cursors, openParts := map[string]uint64{}, map[string]event{}
	for _, e := range history {
		previous, isOpen := openParts[e.Client]
		switch e.Kind {
		case kindPart:
			cursor, hasCursor := cursors[e.Client]
			if isOpen && (e.getKey() != previous.getKey() || e.Index != previous.Index+1) || !isOpen && (e.Index != 0 || hasCursor && e.Sequence != cursor+1) {
				report(e, "repeated, skipped or foreign part after cursor %d and part %v", cursor, previous)
			}
			if e.Index >= maxPartCount {
				report(e, "expected at most %d parts", maxPartCount)
			}
			openParts[e.Client] = e
		case kindSegment, kindGap, kindEnded:
			if isOpen && (e.Sequence != previous.Sequence || e.Kind == kindSegment && e.Detail != "parts") {
				report(e, "a half-shown segment is repeated or not marked, after part %v", previous)
			}
			cursors[e.Client] = max(e.Sequence, e.Last)
			delete(openParts, e.Client)
		}
	}
}

// checkPartContent requires the parts that a viewer has of a segment to be the start of one content that was sent, and of
// the content that was acked, unless both halls have lost their record of those parts.
func checkPartContent(history []event, report reportFunc) {
	sent, prefixDigests := indexSentSegments(history), map[segmentKey][]uint64{}
	isAcked, isRecordLost := map[segmentKey]bool{}, map[segmentKey]bool{}
	for _, e := range history {
		switch e.Kind {
		case kindChunkSent:
			prefixDigests[e.getKey()] = append(prefixDigests[e.getKey()], e.Digest)
		case kindAcked:
			isAcked[e.getKey()] = true
		case kindRecordLost:
			isRecordLost[e.getKey()] = true
		}
	}
	for _, e := range history {
		switch key := (segmentKey{stream: e.Stream, sequence: e.Sequence}); {
		case e.Kind != kindPart || isVideoStream(e.Stream): // checkContent compares those once they are complete
		case !slices.Contains(prefixDigests[e.getKey()], e.Digest):
			report(e, "parts that are the start of no sent content")
		case isAcked[key] && !isRecordLost[key] && !slices.Contains(sent[e.getKey()].PrefixDigests, e.Digest):
			report(e, "other bytes were acked than were shown")
		}
	}
}

// halfShownSegment is a broadcast whose viewers have two of the four parts of its first segment.
type halfShownSegment struct {
	*workload
	stream        string
	random        *rand.Rand
	granted       *response
	gateway       *response
	captureTime   time.Time
	viewers       []*viewer
	stopKeepAlive func()
}

func (w *workload) showHalfSegment(ctx context.Context, stream string) *halfShownSegment {
	h := &halfShownSegment{workload: w, stream: stream, random: w.newRandom(stream)}
	h.granted = w.requestGrant(ctx, h.random, "probe", stream)
	h.attachGrant(ctx)
	for range 3 {
		v := w.createViewer(stream, classDisplaced, 2, "")
		v.requestsParts = true
		w.clients.Go(func() { v.watchStream(ctx) })
		w.waitUntil(v.name+" is accepted", func() bool { return w.wasAccepted(v) })
		h.viewers = append(h.viewers, v)
	}
	h.captureTime = time.Now()
	h.sendChunks('a', 0, 2)
	for _, v := range h.viewers {
		w.waitUntil(v.name+" has two parts of "+stream, func() bool {
			return slices.ContainsFunc(w.getEvents(), func(e event) bool { return e.Kind == kindPart && e.Client == v.name && e.Index == 1 })
		})
	}
	return h
}

// attachGrant replaces the connection with one to another gateway, and keeps that alive until ctx ends.
func (h *halfShownSegment) attachGrant(ctx context.Context) {
	candidateURLs := h.listCandidates(h.random)
	if h.gateway != nil {
		h.stopKeepAlive()
		h.gateway.connection.Close()
		candidateURLs = slices.DeleteFunc(candidateURLs, func(url string) bool {
			return h.findRelayID(url) == h.gateway.relayID
		})
	}
	gateway := h.requestUntilAnswered(ctx, func() []string { return candidateURLs }, func(query url.Values) request {
		return h.buildIngestRequest("probe", h.stream, h.granted.Grant, query)
	})
	if !gateway.isAccepted() {
		h.requireNoError(fmt.Errorf("attach for %s: %+v", h.stream, gateway))
	}
	ctx, h.stopKeepAlive = context.WithCancel(ctx)
	h.gateway = gateway
	h.clients.Go(func() {
		defer gateway.connection.Close()
		for waitForDuration(ctx, time.Second) {
			_, _ = gateway.connection.Write(encodePending(nil, nil)) // a failed write ends the read too
		}
	})
}

// sendChunks sends the chunks from start to before end of the segment whose bytes are all filler.
func (h *halfShownSegment) sendChunks(filler byte, start, end int) {
	part := slices.Repeat([]byte{filler}, 100)
	var chunks []chunk
	for number := range end {
		chunks = append(chunks, chunk{captureTime: h.captureTime, number: number, parts: [][]byte{part, part, part}, isFresh: true})
		if number >= start {
			recordSentChunks(h.addOwnEvent, h.granted.Epoch<<32, defaultLadder, chunks, 0)
			_, _ = h.gateway.connection.Write(chunks[number].encodeRecord(false))
		}
	}
}

func (h *halfShownSegment) addOwnEvent(e event) {
	e.Stream, e.Sequence = h.stream, h.granted.Epoch<<32
	h.addEvent(e)
}

// waitForAnswer resends the segment if the gateway requests it, and returns "acked", an error code, or "" after 10 s.
func (h *halfShownSegment) waitForAnswer(filler byte) string {
	_ = h.gateway.connection.SetReadDeadline(time.Now().Add(10 * time.Second))
	for {
		recordType, body, err := readRecord(h.gateway.reader)
		status, _ := parseStatus(body)
		switch {
		case err != nil:
			return ""
		case recordType == ingestError:
			return parseErrorCode(body)
		case recordType != ingestStatus:
		case len(status.acked) > 0:
			h.addOwnEvent(event{Kind: kindAcked})
			return "acked"
		case len(status.resend) > 0:
			part := slices.Repeat([]byte{filler}, 100)
			for number := range chunksPerSegment {
				_, _ = h.gateway.connection.Write(chunk{captureTime: h.captureTime, number: number, parts: [][]byte{part, part, part}}.encodeRecord(true))
			}
		}
	}
}

// restartHallsWithinSegment restarts one hall and then the other while viewers have half of a segment. After each restart, some
// broadcasters complete that segment, and some send it again with the same or other bytes.
func (w *workload) restartHallsWithinSegment(random *rand.Rand) {
	ctx, stopClients := context.WithCancel(w.clientContext)
	defer stopClients()
	cases := []struct {
		name       string
		reconnects bool
		filler     byte
		firstChunk int
	}{{"continued", false, 'a', 2}, {"repeated", true, 'a', 0}, {"changed", false, 'b', 0}, {"reconnected-changed", true, 'b', 0}}
	var running sync.WaitGroup
	broadcasts := [2][]*halfShownSegment{make([]*halfShownSegment, len(cases)), make([]*halfShownSegment, len(cases))}
	for restartIndex := range broadcasts {
		for index, c := range cases {
			running.Go(func() {
				broadcasts[restartIndex][index] = w.showHalfSegment(ctx, fmt.Sprintf("%s-after-%d", c.name, restartIndex+1))
			})
		}
	}
	running.Wait()
	for restartIndex, originIndex := range random.Perm(len(w.origins)) {
		if w.t.Failed() {
			return
		}
		origin := w.origins[originIndex]
		w.killNodes(origin)
		w.startNode(origin)
		w.waitUntilCaughtUp(origin)
		w.waitUntilAcked(w.publishers["stream-0"])
		for index, c := range cases {
			running.Go(func() {
				h, expected := broadcasts[restartIndex][index], "acked"
				isRecordLost := c.filler != 'a' && c.reconnects && restartIndex == 1
				if c.filler != 'a' {
					expected = "bad_request"
					h.addOwnEvent(event{Kind: kindEndSent, Detail: "conflict"})
				}
				if isRecordLost {
					h.addOwnEvent(event{Kind: kindRecordLost})
				}
				if c.reconnects {
					h.attachGrant(ctx)
				}
				h.sendChunks(c.filler, c.firstChunk, chunksPerSegment)
				if answer := h.waitForAnswer(c.filler); !isRecordLost || answer != "acked" {
					w.addExpectation(h.stream, answer, expected)
				}
			})
		}
		running.Wait()
	}
	time.Sleep(time.Second) // for the viewers to get what follows
}
