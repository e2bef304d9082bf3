package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"
)

// oversizedViewerCount viewers at the top of oversizedLadder need more than all relays' links together.
const oversizedViewerCount = 60

var (
	raisedLadder    = newLadder(30000, 60000, 120000)
	oversizedLadder = newLadder(24000, 48000, 1200000)
)

func (w *workload) takeOverStream(stream string, renditions ladder, random *rand.Rand) {
	previous := w.publishers[stream]
	w.publishers[stream] = w.startPublisherWithLadder(w.clientContext, stream, "", renditions)
	w.waitForOutcome(previous, "superseded")
	w.waitUntilAcked(w.publishers[stream])
	w.probeAttach("superseded grant", previous.stream, previous.grant, "superseded", random)
}

// declareOversizedBitrates requires that bitrates which the audience cannot get are queued as a takeover and accepted as
// a reconnect. The checks judge the viewers of all other streams meanwhile.
func (w *workload) declareOversizedBitrates(random *rand.Rand) {
	const stream = "oversized"
	ctx, stopClients := context.WithCancel(w.clientContext)
	defer stopClients()
	firstContext, stopFirst := context.WithCancel(ctx)
	defer stopFirst()
	first := w.startPublisher(firstContext, stream, "")
	w.waitUntilAcked(first)
	var viewers []*viewer
	for index := range oversizedViewerCount * w.scale {
		class := classDisplaced
		if index%6 == 0 {
			class = classFlexible
		}
		viewers = append(viewers, w.startViewer(ctx, stream, class, 2, "", time.Duration(random.Int64N(int64(time.Second)))))
	}
	w.waitUntil("the directory counts the viewers of "+stream, func() bool {
		var record struct {
			ViewerCount int `json:"viewer_count"`
		}
		return w.callAdmin("GET", "/v1/streams/"+stream, &record) && record.ViewerCount >= len(viewers)
	})

	granted := w.requestGrant(ctx, random, "probe", stream)
	var answer *response
	w.waitUntil("the oversized takeover is answered", func() bool {
		r := w.buildIngestRequest("probe", stream, granted.Grant, url.Values{})
		r.header.Set("Vokalo-Broadcast", oversizedLadder.formatHeader())
		answer = w.raceRequests(ctx, r, w.listCandidates(random), 400*time.Millisecond)
		return answer != nil && answer.Code != "unavailable"
	})
	if answer.connection != nil {
		answer.connection.Close()
	}
	if answer.Code != "queued" || !strings.Contains(answer.Message, "bit/s") {
		w.requireNoError(fmt.Errorf("oversized takeover got status %d, code %q and message %q, expected queued and a bitrate", answer.status, answer.Code, answer.Message))
	}
	w.waitUntilAcked(first)

	stopFirst()
	w.waitUntil("a viewer is told that the broadcaster is reconnecting", func() bool {
		return slices.ContainsFunc(viewers, func(v *viewer) bool { return v.isInterrupted.Load() })
	})
	second := w.startPublisherWithLadder(ctx, stream, "", oversizedLadder)
	w.waitUntilAcked(second)
	lastIndex := uint64(4)
	if *timelinessFlag {
		lastIndex = 40 // an overbooked link takes that long to fall 4 s behind
	}
	for _, v := range viewers {
		if v.class == classFlexible {
			w.waitUntil(v.name+" has its last oversized segment", func() bool { return v.cursor.Load() >= second.epoch.Load()<<32|lastIndex })
		}
	}
}

func (w *workload) endStreamAsOperator(random *rand.Rand) {
	p := w.startPublisher(w.clientContext, "moderated", "")
	w.waitUntilAcked(p)
	v := w.startViewer(w.clientContext, p.stream, classNormal, 2, "", 0)
	w.waitUntil(v.name+" has a segment", func() bool { return v.cursor.Load() != 0 })
	w.addEvent(event{Kind: kindEndSent, Stream: p.stream, Sequence: p.epoch.Load() << 32, Detail: "operator"})
	w.waitUntil("the operator has ended "+p.stream, func() bool { return w.callAdmin("POST", "/v1/streams/"+p.stream+"/end", nil) })
	w.waitForOutcome(p, "ended")
	w.waitUntil(v.name+" is told of the end", v.isFinished.Load)
	w.probeAttach("ended grant", p.stream, p.grant, "ended", random)
}

// endStreamLate ends a broadcast whose last segments are acked, but too old to be shown.
func (w *workload) endStreamLate(*rand.Rand) {
	p := w.startPublisher(w.clientContext, "late-end", "")
	w.waitUntilAcked(p)
	v := w.startViewer(w.clientContext, p.stream, classSlow, 0, "", 0)
	w.waitUntil(v.name+" has a segment", func() bool { return v.cursor.Load() != 0 })
	p.isLate.Store(true)
	w.waitUntilAcked(p)
	p.shouldEnd.Store(true)
	w.waitForOutcome(p, outcomeFinished)
	w.waitUntil(v.name+" is told of the end", v.isFinished.Load)
}

// restartHallsAfterLastAck restarts both halls after a broadcaster has left for good, so that only the relays can end
// the broadcast. Its last segments are acked, but too old to be shown.
func (w *workload) restartHallsAfterLastAck(random *rand.Rand) {
	ctx, stopPublisher := context.WithCancel(w.clientContext)
	defer stopPublisher()
	p := w.startPublisher(ctx, "forgotten", "")
	v := w.startViewer(w.clientContext, p.stream, classSlow, 0, "", 0)
	w.waitUntil(v.name+" has a segment", func() bool { return v.cursor.Load() != 0 })
	p.isLate.Store(true)
	w.waitUntilAcked(p)
	w.waitUntilAcked(p)
	stopPublisher()
	w.addEvent(event{Kind: kindEndSent, Stream: p.stream, Sequence: p.epoch.Load() << 32, Detail: "abandoned"})
	w.restartNodes(diskKept, random, w.origins...)
	w.waitUntil(v.name+" is told of the end", v.isFinished.Load)
}

// resumeAfterEnd disconnects a viewer, and resumes it after the broadcast has continued and ended.
func (w *workload) resumeAfterEnd(*rand.Rand) {
	p := w.startPublisher(w.clientContext, "resume-after-end", "")
	ctx, disconnect := context.WithCancel(w.clientContext)
	defer disconnect()
	v := w.startViewer(ctx, p.stream, classSlow, 0, "", 0)
	w.waitUntil(v.name+" has a segment", func() bool { return v.cursor.Load() != 0 })
	disconnect()
	w.waitUntil(v.name+" has disconnected", v.isFinished.Load)
	w.waitUntilAcked(p)
	p.shouldEnd.Store(true)
	w.waitForOutcome(p, outcomeFinished)
	time.Sleep(time.Second) // for the end to reach the relays, so that the answer is 410
	v.isFinished.Store(false)
	w.clients.Go(func() { v.watchStream(w.clientContext) })
	w.waitUntil(v.name+" is told of the end", v.isFinished.Load)
}

// requestGrantsContinuously gives the epoch check a history that spans every directory fault. The stream is on air,
// and must stay so, because a grant has no effect until it is attached.
func (w *workload) requestGrantsContinuously(name string) {
	random := w.newRandom(name)
	for waitForDuration(w.clientContext, 300*time.Millisecond) {
		w.requestGrant(w.clientContext, random, name, "stream-2")
	}
}
