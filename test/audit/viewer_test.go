package audit

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"
)

type viewerClass string

const (
	classNormal    viewerClass = "normal"
	classFlexible  viewerClass = "flexible"  // sends lower=1
	classSlow      viewerClass = "slow"      // reads one segment per 2.5 s
	classStalling  viewerClass = "stalling"  // stops reading for 9 s after every 8 segments
	classPinned    viewerClass = "pinned"    // joins one relay and ignores handoffs
	classDisplaced viewerClass = "displaced" // as normal, but the cluster cannot carry it, so its timeliness is not judged
)

const viewerSilenceTimeout, partSilenceTimeout = 1500 * time.Millisecond, 800 * time.Millisecond

var gapReasons = map[byte]string{1: "source", 2: "restart", 3: "slow_consumer", 4: "unavailable"}

// viewer implements docs/reference/viewer-protocol.md. It filters nothing: every record goes into the history.
type viewer struct {
	*cluster
	name, stream       string
	class              viewerClass
	requestedRendition int
	pinnedURL          string
	requestsParts      bool
	usesHTTP2          bool
	random             *rand.Rand
	onAccept           func() // if not nil, called for each accepted connection

	epoch            uint64                   // of the latest session record
	connection       atomic.Pointer[response] // nil while it has none, or after dropConnection
	session          sessionRecord            // its Ticket is a queue ticket until the first session record
	isAdmitted       bool
	hasParts         bool // by the latest session record
	partial          partialSegment
	currentRendition int
	segmentCount     int
	cursor           atomic.Uint64
	isFinished       atomic.Bool
	isInterrupted    atomic.Bool // the latest heartbeat said that the broadcaster is reconnecting
}

func (v *viewer) addOwnEvent(e event, current *response) {
	e.Client, e.Class, e.Stream, e.Node = v.name, v.class, v.stream, current.relayID
	v.addEvent(e)
}

func (v *viewer) buildRequest(handoffReason string) request {
	query := url.Values{"rendition": {renditionNames[v.requestedRendition]}}
	if v.class == classFlexible {
		query.Set("lower", "1")
	}
	if v.session.Ticket != "" {
		query.Set("ticket", v.session.Ticket)
	}
	if v.isAdmitted {
		query.Set("current", fmt.Sprint(v.currentRendition))
	} else {
		query.Set("token", v.playToken)
	}
	if cursor := v.cursor.Load(); cursor != 0 {
		query.Set("after", fmt.Sprint(cursor))
	}
	if v.requestsParts {
		query.Set("parts", "1")
	}
	if v.hasParts {
		query.Set("part", fmt.Sprint(v.partial.partCount))
	}
	if v.partial.partCount > 0 {
		query.Set("checksum", fmt.Sprint(v.partial.checksum))
		query.Set("current", fmt.Sprint(v.partial.rendition))
	}
	if handoffReason != "" {
		query.Set("handoff", handoffReason)
	}
	if v.class == classPinned {
		query.Set("pin", "1")
	}
	r := request{
		client: v.name, stream: v.stream, method: "GET", target: "/v1/streams/" + v.stream + "/live?" + query.Encode(),
		isResume: v.isAdmitted && handoffReason == "", hasSmallReceiveBuffer: v.class == classSlow || v.class == classStalling,
		usesHTTP2: v.usesHTTP2,
	}
	if !v.isAdmitted {
		r.class, r.queueTicket = v.class, v.session.Ticket
	}
	return r
}

// dropConnection closes the viewer's connection, as a change of its network would.
func (v *viewer) dropConnection() {
	if current := v.connection.Swap(nil); current != nil {
		current.connection.Close()
	}
}

// watchStream returns when ctx or the broadcast ends.
func (v *viewer) watchStream(ctx context.Context) {
	defer v.isFinished.Store(true)
	previousURL := ""
	for ctx.Err() == nil {
		candidateURLs := v.listCandidates(v.random, append(v.session.Fallbacks, previousURL)...)
		if v.class == classPinned {
			candidateURLs = []string{v.pinnedURL}
		}
		answer := v.raceRequests(ctx, v.buildRequest(""), candidateURLs, 250*time.Millisecond)
		switch {
		case answer.isAccepted():
			detail := map[bool]string{false: "join", true: "resume"}[v.isAdmitted]
			for answer != nil {
				previousURL = answer.relayURL
				accepted := event{Kind: kindAccepted, Detail: detail, Rendition: v.requestedRendition}
				accepted.Index = uint64(answer.redirectCount)
				v.addOwnEvent(accepted, answer)
				if v.onAccept != nil {
					v.onAccept()
				}
				var isEnded bool
				if answer, detail, isEnded = v.readConnection(ctx, answer); isEnded {
					return
				}
			}
			continue
		case answer == nil:
		case answer.status == http.StatusGone:
			if answer.Gap != nil {
				v.addOwnEvent(event{Kind: kindGap, Sequence: answer.Gap.First, Last: answer.Gap.Last, Detail: "410"}, answer)
			}
			v.addOwnEvent(event{Kind: kindEnded, Detail: "410"}, answer)
			return
		case answer.status == http.StatusBadRequest || answer.status == http.StatusUnauthorized:
			v.addOwnEvent(event{Kind: kindMalformed, Detail: "a valid request got " + answer.Code}, answer)
			return
		case answer.Ticket != "":
			v.session.Ticket = answer.Ticket
		}
		if v.isAdmitted && answer != nil && answer.Code == "queued" {
			v.addOwnEvent(event{Kind: kindDisplaced, Duration: answer.getRetryDelay()}, answer)
		}
		waitForDuration(ctx, answer.getRetryDelay())
	}
	v.addOwnEvent(event{Kind: kindStopped}, &response{})
}

// silenceReader fails a read after timeout without a byte.
type silenceReader struct {
	*response
	timeout time.Duration
}

func (r silenceReader) Read(buffer []byte) (int, error) {
	if err := r.connection.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}

// readConnection reads until the connection is over, and closes it. After a handoff it returns the next connection.
func (v *viewer) readConnection(ctx context.Context, current *response) (next *response, reason string, isEnded bool) {
	outcome := event{Kind: kindLeft, Detail: "finished"}
	v.connection.Store(current)
	defer func() {
		v.connection.Store(nil)
		v.addOwnEvent(outcome, current)
		current.connection.Close()
	}()
	for recordCount := 0; ctx.Err() == nil; recordCount++ {
		reader := silenceReader{current, viewerSilenceTimeout}
		if v.hasParts {
			reader.timeout = partSilenceTimeout
		}
		recordType, body, err := readRecord(reader)
		if err == nil && recordCount == 0 && recordType != viewerSession {
			err = fmt.Errorf("%w: the first record has type %d", errMalformed, recordType)
		}
		var handoff handoffRecord
		if err == nil {
			handoff, err = v.handleRecord(ctx, current, recordType, body)
		}
		switch {
		case errors.Is(err, errMalformed):
			outcome = event{Kind: kindMalformed, Detail: err.Error()}
		case errors.Is(err, os.ErrDeadlineExceeded):
			outcome.Detail = "silence"
		case err != nil && v.connection.Load() == nil:
			outcome.Detail = "dropped"
		case err != nil:
			outcome = event{Kind: kindClosedByNode, Detail: err.Error()}
		case recordType == viewerEnd:
			outcome = event{Kind: kindEnded}
			return nil, "", true
		case handoff.URL != "" && v.class != classPinned:
			attemptContext, cancel := context.WithTimeout(ctx, handoffTimeout)
			next = v.sendRequest(attemptContext, v.buildRequest(handoff.Reason), handoff.URL)
			cancel()
			if next.isAccepted() {
				outcome.Detail = handoff.Reason
				return next, handoff.Reason, false
			}
		}
		if err != nil {
			break
		}
	}
	return nil, "", false
}

func (v *viewer) handleRecord(ctx context.Context, current *response, recordType byte, body []byte) (handoff handoffRecord, err error) {
	switch recordType {
	case viewerSession:
		var session struct {
			sessionRecord
			Rendition int
			Parts     bool
			Broadcast struct{ Epoch uint64 }
		}
		if err = json.Unmarshal(body, &session); err == nil {
			if !v.isAdmitted {
				v.addOwnEvent(event{Kind: kindJoined, Sequence: session.Broadcast.Epoch << 32}, current)
			} else if session.Broadcast.Epoch != v.epoch {
				v.addOwnEvent(event{Kind: kindSession, Sequence: session.Broadcast.Epoch << 32}, current)
			}
			v.epoch = session.Broadcast.Epoch
			v.session, v.currentRendition, v.hasParts, v.isAdmitted = session.sessionRecord, session.Rendition, session.Parts, true
		}
	case viewerHeartbeat:
		v.isInterrupted.Store(len(body) > 0 && body[0]&1 != 0)
	case viewerHandoff:
		err = json.Unmarshal(body, &handoff)
	case viewerGap:
		if len(body) < 17 || gapReasons[body[16]] == "" {
			return handoff, fmt.Errorf("%w: gap %x", errMalformed, body)
		}
		gap := event{Kind: kindGap, Sequence: binary.BigEndian.Uint64(body), Last: binary.BigEndian.Uint64(body[8:]), Detail: gapReasons[body[16]]}
		v.addOwnEvent(gap, current)
		v.cursor.Store(gap.Last)
		v.partial = partialSegment{}
	case viewerPart:
		if !v.hasParts {
			return handoff, fmt.Errorf("%w: a part in a session without parts", errMalformed)
		}
		received, isLast, err := v.partial.addPart(body, v.stream)
		if err != nil {
			return handoff, err
		}
		v.addOwnEvent(received, current)
		if !isLast {
			v.cursor.Store(received.Sequence - 1)
			break
		}
		received.Detail = "parts"
		v.handleSegment(ctx, current, received)
	case viewerSegment:
		received, err := parseSegment(body, v.stream)
		if err != nil {
			return handoff, err
		}
		v.handleSegment(ctx, current, received)
	}
	if err != nil {
		err = fmt.Errorf("%w: type %d: %v", errMalformed, recordType, err)
	}
	return handoff, err
}

func (v *viewer) handleSegment(ctx context.Context, current *response, received event) {
	v.partial = partialSegment{}
	received.Kind = kindSegment
	v.addOwnEvent(received, current)
	v.cursor.Store(received.Sequence)
	v.currentRendition = received.Rendition
	if v.segmentCount++; v.class == classSlow {
		waitForDuration(ctx, 2500*time.Millisecond)
	} else if v.class == classStalling && v.segmentCount%8 == 0 {
		waitForDuration(ctx, 9*time.Second)
	}
}
