package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"
)

// sendProbe returns the first answer that is neither "unavailable" nor "queued".
func (w *workload) sendProbe(random *rand.Rand, build func(query url.Values) request) (answer *response) {
	w.waitUntil("a probe is answered", func() bool {
		answer = w.raceRequests(w.clientContext, build(url.Values{}), w.listCandidates(random), 400*time.Millisecond)
		return answer != nil && answer.status != 503
	})
	return answer
}

// readIngestError returns the code of the error record, or "" if the connection ends or 5 s pass without one.
// It returns "acked" if stopsAtAck is set and an ack comes first.
func readIngestError(answer *response, stopsAtAck bool) string {
	_ = answer.connection.SetReadDeadline(time.Now().Add(5 * time.Second)) // the read fails too if this does
	for {
		recordType, body, err := readRecord(answer.reader)
		if err != nil {
			return ""
		}
		if recordType == ingestError {
			return parseErrorCode(body)
		}
		if status, _ := parseStatus(body); stopsAtAck && recordType == ingestStatus && len(status.acked) > 0 {
			return "acked"
		}
	}
}

func parseErrorCode(body []byte) string {
	var refusal struct{ Code string }
	if err := json.Unmarshal(body, &refusal); err != nil {
		return err.Error()
	}
	return refusal.Code
}

// probeAttach attaches a grant that must be refused, at once or by an error record.
func (w *workload) probeAttach(name, stream, grant, expected string, random *rand.Rand) {
	w.waitUntil(name+" is refused", func() bool {
		answer := w.sendProbe(random, func(query url.Values) request { return w.buildIngestRequest("probe", stream, grant, query) })
		if answer.connection != nil {
			defer answer.connection.Close()
			answer.Code = readIngestError(answer, false)
		}
		if answer.Code != "" {
			w.addExpectation(name, answer.Code, expected)
		}
		return answer.Code != ""
	})
}

type probeSession struct {
	sessionRecord
	Rendition int
}

// requestResumeTicket joins stream-3 at a rendition that does not exist, and leaves after the session record.
func (w *workload) requestResumeTicket(random *rand.Rand) (session probeSession) {
	w.waitUntil("a probe has a resume ticket", func() bool {
		answer := w.sendProbe(random, func(url.Values) request { return buildViewerRequest("stream-3", "rendition=none&token="+w.playToken) })
		if !answer.isAccepted() {
			return false
		}
		defer answer.connection.Close()
		_, body, err := readRecord(silenceReader{answer, viewerSilenceTimeout})
		return err == nil && json.Unmarshal(body, &session) == nil
	})
	return session
}

func buildViewerRequest(stream, query string) request {
	return request{method: "GET", target: "/v1/streams/" + stream + "/live?" + query}
}

func (w *workload) sendBadRequests(random *rand.Rand) {
	probe := func(name string, r request, expected string) {
		r.client = "probe"
		answer := w.sendProbe(random, func(url.Values) request { return r })
		if answer.connection != nil {
			answer.connection.Close()
		}
		w.addExpectation(name, fmt.Sprint(answer.status, " ", answer.Code), expected)
	}
	session := w.requestResumeTicket(random)
	w.addExpectation("unknown rendition", fmt.Sprint(session.Rendition), fmt.Sprint(len(renditionNames)-1))
	alteredTicket := []byte(session.Ticket)
	alteredTicket[len(alteredTicket)/2] = map[bool]byte{false: 'A', true: 'B'}[alteredTicket[len(alteredTicket)/2] == 'A']
	const badRequest, unauthorized = "400 bad_request", "401 unauthorized"
	for _, c := range []struct{ name, stream, query, expected string }{
		{"unknown stream", "nobody", "token=" + w.playToken, "404 unknown_stream"},
		{"no token", "stream-0", "", unauthorized},
		{"truncated token", "stream-0", "token=" + w.playToken[:len(w.playToken)-8], unauthorized},
		{"token of another stream", "stream-0", "token=" + w.signToken("play", "stream-3"), unauthorized},
		{"publish token for viewing", "stream-0", "token=" + w.publishToken, unauthorized},
		{"replay token for viewing", "stream-0", "token=" + w.signToken("replay", "*"), unauthorized},
		{"altered ticket", "stream-3", "ticket=" + string(alteredTicket), unauthorized},
		{"ticket of another stream", "stream-0", "ticket=" + session.Ticket, unauthorized},
		{"cursor that is no number", "stream-0", "after=x&token=" + w.playToken, badRequest},
		{"negative current", "stream-3", "current=-1&ticket=" + session.Ticket, badRequest},
		{"long stream name", strings.Repeat("n", 129), "token=" + w.playToken, badRequest},
	} {
		probe(c.name, buildViewerRequest(c.stream, c.query), c.expected)
	}

	granted := w.requestGrant(w.clientContext, random, "probe", "bad-requests")
	for _, c := range []struct{ name, stream, grant, header, value, expected string }{
		{"grant without a token", "stream-0", "", "Authorization", "", unauthorized},
		{"grant with a play token", "stream-0", "", "Authorization", "Bearer " + w.playToken, unauthorized},
		{"attach without a token", "bad-requests", granted.Grant, "Authorization", "", unauthorized},
		{"truncated grant", "bad-requests", granted.Grant[:len(granted.Grant)-8], "Accept", "*/*", unauthorized},
		{"grant of another stream", "stream-0", granted.Grant, "Accept", "*/*", unauthorized},
		{"description that is no JSON", "bad-requests", granted.Grant, "Vokalo-Broadcast", "{", badRequest},
		{"description without renditions", "bad-requests", granted.Grant, "Vokalo-Broadcast", `{"format":"synthetic"}`, badRequest},
		{"bitrate over the limit", "bad-requests", granted.Grant, "Vokalo-Broadcast", `{"format":"x","renditions":[{"name":"a","bitrate":32000001}]}`, badRequest},
	} {
		r := w.buildIngestRequest("probe", c.stream, c.grant, nil)
		r.header.Set(c.header, c.value)
		probe(c.name, r, c.expected)
	}
	w.waitUntil("the admin API answers", func() bool {
		status, _ := w.fetchURL("POST", w.replicas[random.IntN(len(w.replicas))].publicURL+"/v1/streams/stream-0/end", w.publishToken)
		if status != 0 && status != 503 {
			w.addExpectation("publish token at the admin API", fmt.Sprint(status), "401")
		}
		return status != 0 && status != 503
	})
}

// sendFutureCursor makes a client with a cursor that the stream will never reach the first viewer of a new stream.
// A viewer that joins the same relay after it must still get segments.
func (w *workload) sendFutureCursor() {
	ctx, cancel := context.WithCancel(w.clientContext)
	defer cancel()
	p := w.startPublisher(ctx, "future-cursor", "")
	w.waitUntilAcked(p)
	startViewer := func(cursor uint64) *viewer {
		v := w.createViewer(p.stream, classPinned, 2, w.entryURLs[0])
		v.cursor.Store(cursor)
		w.clients.Go(func() { v.watchStream(ctx) })
		return v
	}
	first := startViewer(p.epoch.Load()<<32 | 1<<30)
	w.waitUntil(first.name+" is accepted", func() bool { return w.wasAccepted(first) })
	time.Sleep(time.Second)
	second := startViewer(0)
	w.waitUntil(second.name+" has a segment although "+first.name+" sent a future cursor", func() bool { return second.cursor.Load() != 0 })
}

// encodeProbeSegment returns the chunk records of segment 0, whose parts hold partSize times the byte filler.
func encodeProbeSegment(captureTime time.Time, filler byte, partSize int, extraAge time.Duration) (records []byte, digest uint64) {
	part := slices.Repeat([]byte{filler}, partSize)
	for number := range chunksPerSegment {
		records = append(records, chunk{captureTime: captureTime, number: number, parts: [][]byte{part, part, part}, extraAge: extraAge}.encodeRecord(false)...)
	}
	return records, computeDigest(uint64(captureTime.UnixMicro()), uint64(segmentDuration.Microseconds()), slices.Repeat(part, chunksPerSegment))
}

// sendConflictToViewer stores a segment that is too old to be shown, and repeats its index with other, fresh bytes.
// checkContent reports a viewer that gets them.
func (w *workload) sendConflictToViewer(random *rand.Rand) {
	const stream = "conflict"
	ctx, stopViewer := context.WithCancel(w.clientContext)
	defer stopViewer()
	granted := w.requestGrant(ctx, random, "probe", stream)
	answer := w.sendProbe(random, func(query url.Values) request { return w.buildIngestRequest("probe", stream, granted.Grant, query) })
	if !answer.isAccepted() {
		w.requireNoError(fmt.Errorf("attach for %s: status %d", stream, answer.status))
	}
	defer answer.connection.Close()
	v := w.startViewer(ctx, stream, classSlow, 0, "", 0)
	records, digest := encodeProbeSegment(time.Now(), 'a', 100, 10*time.Second)
	for rendition := range renditionNames {
		w.addEvent(event{Kind: kindSent, Stream: stream, Sequence: granted.Epoch << 32, Rendition: rendition,
			Digest: digest, Ladder: defaultLadder})
	}
	_, _ = answer.connection.Write(records) // a failed write ends the read too
	w.addExpectation(stream+", first bytes", readIngestError(answer, true), "acked")
	w.waitUntil(v.name+" is accepted", func() bool {
		_, _ = answer.connection.Write(encodePending(nil, nil))
		return w.wasAccepted(v)
	})
	w.addEvent(event{Kind: kindEndSent, Stream: stream, Sequence: granted.Epoch << 32, Detail: "conflict"})
	records, _ = encodeProbeSegment(time.Now(), 'b', 100, 0)
	_, _ = answer.connection.Write(records)
	w.addExpectation(stream+", other bytes", readIngestError(answer, false), "bad_request")
	time.Sleep(time.Second)
}

func (w *workload) wasAccepted(v *viewer) bool {
	return slices.ContainsFunc(w.getEvents(), func(e event) bool { return e.Kind == kindAccepted && e.Client == v.name })
}

// sendBadRecords sends each bad input on a broadcast of its own, after one good segment that must stay stored.
func (w *workload) sendBadRecords(random *rand.Rand) {
	captureTime := time.Now()
	goodRecords, digest := encodeProbeSegment(captureTime, 'a', 100, 0)
	conflictingRecords, _ := encodeProbeSegment(captureTime, 'b', 100, 0)
	for _, c := range []struct {
		name    string
		records []byte
	}{
		{"truncated-chunk", encodeRecord(ingestChunk, []byte{0, 0x80})},
		{"record-of-4-GiB", []byte{ingestChunk, 0xff, 0xff, 0xff, 0xff}},
		{"over-the-bitrate", chunk{index: 1, captureTime: captureTime, parts: [][]byte{make([]byte, 20000), {1}, {1}}}.encodeRecord(false)},
		{"missing-rendition", chunk{index: 1, captureTime: captureTime, parts: [][]byte{{1}}}.encodeRecord(false)},
		{"metadata-index", chunk{index: 1<<32 - 1, captureTime: captureTime, parts: [][]byte{{1}, {1}, {1}}}.encodeRecord(false)},
		{"huge-pending-range", encodeRecord(ingestPending, appendUints(nil, 1, 0, 1<<40, 0))},
		{"conflicting-bytes", conflictingRecords},
	} {
		w.waitUntil(c.name+" is refused", func() bool {
			granted := w.requestGrant(w.clientContext, random, "probe", c.name)
			answer := w.sendProbe(random, func(query url.Values) request { return w.buildIngestRequest("probe", c.name, granted.Grant, query) })
			if !answer.isAccepted() {
				w.requireNoError(fmt.Errorf("attach for %s: status %d", c.name, answer.status))
			}
			defer answer.connection.Close()
			for rendition := range renditionNames {
				w.addEvent(event{Kind: kindSent, Stream: c.name, Sequence: granted.Epoch << 32, Rendition: rendition,
					Digest: digest, Ladder: defaultLadder})
			}
			// A failed write ends the read too, and the probe is repeated: its gateway may have been killed.
			_, _ = answer.connection.Write(append(encodeRecord(200, []byte("an unknown type")), goodRecords...))
			code := readIngestError(answer, true)
			w.addExpectation(c.name+", good segment", cmp.Or(code, "acked"), "acked")
			if code != "acked" {
				return false
			}
			w.addEvent(event{Kind: kindAcked, Stream: c.name, Sequence: granted.Epoch << 32})
			_, _ = answer.connection.Write(c.records)
			if code = readIngestError(answer, false); code != "" {
				w.addExpectation(c.name, code, "bad_request")
			}
			return code != ""
		})
	}
}
