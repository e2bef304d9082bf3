package audit

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	streamCount      = 8
	baseViewerCount  = 110 // about a third of the capacity at scale 1
	crowdViewerCount = 350
)

// workload is the clients of one run.
type workload struct {
	*cluster
	seed          uint64
	scale         int
	clientContext context.Context
	stopClients   context.CancelFunc
	clients       sync.WaitGroup
	viewers       []*viewer // those that stay for the whole run

	mutex       sync.Mutex
	clientCount int
	publishers  map[string]*publisher // the latest of each stream that is on air for the whole run
}

// newRandom returns the generator that the seed determines for one name.
func (w *workload) newRandom(name string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return rand.New(rand.NewPCG(w.seed, hash.Sum64()))
}

func (w *workload) createClientName(prefix string) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clientCount++
	return fmt.Sprintf("%s-%d", prefix, w.clientCount)
}

func (w *workload) startPublisher(ctx context.Context, stream, pinnedURL string) *publisher {
	return w.startPublisherWithLadder(ctx, stream, pinnedURL, defaultLadder)
}

func (w *workload) createPublisher(stream string, renditions ladder) *publisher {
	name := w.createClientName("publisher")
	return &publisher{
		cluster: w.cluster, name: name, stream: stream, random: w.newRandom(name), ladder: renditions,
		silences: make(chan context.Context, 1),
	}
}

func (w *workload) startPublisherWithLadder(
	ctx context.Context, stream, pinnedURL string, renditions ladder,
) *publisher {
	p := w.createPublisher(stream, renditions)
	p.pinnedURL = pinnedURL
	if !slices.Equal(renditions, defaultLadder) {
		p.raise = raiseAny
	}
	w.clients.Go(func() { p.publishStream(ctx, ctx) })
	return p
}

func (w *workload) waitUntilAcked(p *publisher) {
	segmentCount := p.capturedCount.Load() + 1
	w.waitUntil(fmt.Sprintf("%s has acks for %d segments", p.name, segmentCount), func() bool { return p.ackedCount.Load() >= segmentCount })
}

func (w *workload) waitForOutcome(p *publisher, expected string) {
	w.waitUntil(p.name+" is told "+expected, func() bool { return p.outcome.Load() != nil })
	w.addExpectation(p.name+" outcome", *p.outcome.Load(), expected)
}

func (w *workload) createViewer(stream string, class viewerClass, rendition int, pinnedURL string) *viewer {
	name := w.createClientName("viewer")
	return &viewer{cluster: w.cluster, name: name, stream: stream, class: class, requestedRendition: rendition, pinnedURL: pinnedURL, random: w.newRandom(name)}
}

// startViewer starts a viewer that requests parts with a probability of a half, and with -tls uses HTTP/2 likewise.
func (w *workload) startViewer(ctx context.Context, stream string, class viewerClass, rendition int, pinnedURL string, delay time.Duration) *viewer {
	v := w.createViewer(stream, class, rendition, pinnedURL)
	v.requestsParts = v.random.IntN(2) == 0
	v.usesHTTP2 = w.usesTLS && v.random.IntN(2) == 0
	w.clients.Go(func() {
		waitForDuration(ctx, delay)
		v.watchStream(ctx)
	})
	return v
}

// startClients starts the publishers, and viewers of whom half watch stream-0, a quarter stream-1, and so on.
func (w *workload) startClients() {
	for index := range streamCount {
		stream := fmt.Sprintf("stream-%d", index)
		w.publishers[stream] = w.startPublisher(w.clientContext, stream, "")
	}
	for _, p := range w.publishers {
		w.waitUntilAcked(p)
	}
	random := w.newRandom("viewers")
	for index := range baseViewerCount * w.scale {
		streamIndex, class, rendition := 0, classNormal, 2
		for streamIndex < streamCount-1 && random.IntN(2) == 0 {
			streamIndex++
		}
		switch index % 20 {
		case 0:
			class = classSlow
		case 1:
			class = classStalling
		case 2, 3, 4:
			class = classFlexible
		case 5, 6:
			rendition = random.IntN(2)
		}
		delay := time.Duration(random.Int64N(int64(time.Second)))
		w.viewers = append(w.viewers, w.startViewer(w.clientContext, fmt.Sprintf("stream-%d", streamIndex), class, rendition, "", delay))
	}
	w.waitUntil("all base viewers have a segment", func() bool {
		return !slices.ContainsFunc(w.viewers, func(v *viewer) bool { return v.cursor.Load() == 0 })
	})
}

// startCrowd adds viewers of stream-0 until newcomers are queued. They leave when ctx ends.
func (w *workload) startCrowd(ctx context.Context, random *rand.Rand) {
	startIndex := len(w.getEvents())
	for index := range crowdViewerCount * w.scale {
		class := classNormal
		if index%4 == 0 {
			class = classFlexible
		}
		w.startViewer(ctx, "stream-0", class, 2, "", time.Duration(random.Int64N(int64(3*time.Second))))
	}
	time.Sleep(4 * time.Second)
	w.waitUntilQueued(ctx, startIndex)
}

// waitUntilQueued adds viewers of stream-0 until the history from startIndex has a queued newcomer.
func (w *workload) waitUntilQueued(ctx context.Context, startIndex int) {
	w.waitUntil("a newcomer is queued", func() bool {
		w.startViewer(ctx, "stream-0", classFlexible, 2, "", 0)
		return slices.ContainsFunc(w.getEvents()[startIndex:], func(e event) bool { return e.Kind == kindRefused && e.Detail == "queued" })
	})
}

// waitUntilRecovered requires, after the last fault, acks for everything captured and progress of every base viewer.
// It then ends every second broadcast, whose viewers must be told.
func (w *workload) waitUntilRecovered() {
	liveSequences := map[string]uint64{}
	for stream, p := range w.publishers {
		liveSequences[stream] = p.epoch.Load()<<32 | p.capturedCount.Load()
	}
	for _, p := range w.publishers {
		w.waitUntilAcked(p)
	}
	for _, v := range w.viewers {
		if v.class == classNormal || v.class == classFlexible {
			w.waitUntil(v.name+" is at the live edge", func() bool { return v.cursor.Load() >= liveSequences[v.stream] })
		}
	}
	for index := 1; index < streamCount; index += 2 {
		w.publishers[fmt.Sprintf("stream-%d", index)].shouldEnd.Store(true)
	}
	for _, p := range w.publishers {
		if p.shouldEnd.Load() {
			w.waitForOutcome(p, outcomeFinished)
		}
	}
	for _, v := range w.viewers {
		if w.publishers[v.stream].shouldEnd.Load() {
			w.waitUntil(v.name+" is told of the end", v.isFinished.Load)
		}
	}
}
