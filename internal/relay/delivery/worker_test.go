package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
)

// newBusyRelay returns a relay whose link of rate bytes per second has been charged for 100 ms.
func newBusyRelay(t *testing.T, rate int) *virtualRelay {
	limiter := budget.NewLimiter(float64(rate))
	r := newVirtualRelay(t, limiter)
	limiter.Charge(r.time, rate/10)
	return r
}

func TestResponsesLeaveInTheOrderOfTheirDeadlinesAtTheLinksRate(t *testing.T) {
	const size, rate = 2000, 10_000
	r := newBusyRelay(t, rate)
	var sockets []*fakeSocket
	for index, class := range []Class{ClassBackground, ClassSegment, ClassPart, ClassControl} {
		sockets = append(sockets, r.addSocket(false))
		sockets[index].send(formatRequest("/pending"))
		r.Do(func() { r.pending[index].Respond(newSizedResponse(size), class) })
	}
	if r.run(time.Second * 2 * size / rate); len(r.writeOrder) != 2 {
		t.Errorf("%d responses were written in the link's time for 2", len(r.writeOrder))
	}
	r.run(time.Second)
	if slices.Reverse(sockets); !slices.Equal(r.writeOrder, sockets) {
		t.Error("the order is not control, part, segment, background")
	}
}

func TestSmallResponseDoesNotWaitForTheLink(t *testing.T) {
	limiter := budget.NewLimiter(1000)
	r := newVirtualRelay(t, limiter)
	limiter.Charge(r.time, 1e6)
	c := r.addHTTP2Client(initialWindow)
	large, small := c.writeRequest("/5000", true), c.writeRequest("/500", true)
	if c.exchangeFrames(); !small.isEnded || len(large.body) > 0 {
		t.Errorf("the responses have %d and %d bytes, expected only the small one", len(small.body), len(large.body))
	}
}

type waiterFunc func()

func (f waiterFunc) Retry(time.Time) { f() }
func (f waiterFunc) Prefetch()       {}

func TestPartAndItsPlaylistLeaveInOneWrite(t *testing.T) {
	r := newVirtualRelay(t, budget.NewLimiter(1e9))
	c := r.addHTTP2Client(initialWindow)
	playlist, part := c.writeRequest("/playlist", true), c.writeRequest("/part", true)
	c.exchangeFrames()
	var signal Signal
	r.Do(func() {
		deadline := r.time.Add(time.Second)
		answerPlaylist := func() { r.pending[0].Respond(newSizedResponse(500), ClassControl) }
		answerPart := func() { r.pending[1].Respond(newSizedResponse(30_000), ClassPart) }
		signal.Wait(r.pending[0], waiterFunc(answerPlaylist), deadline)
		signal.Wait(r.pending[1], waiterFunc(answerPart), deadline)
	})
	c.writeCount = 0
	signal.Fire()
	if c.exchangeFrames(); !playlist.isEnded || !part.isEnded || c.writeCount != 1 {
		t.Errorf("isEnded is %v and %v after %d writes, expected one", playlist.isEnded, part.isEnded, c.writeCount)
	}
}

func TestWaiterIsRetriedOnceAtItsDeadline(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(initialWindow)
	c.writeRequest("/playlist", true)
	c.exchangeFrames()
	var signal Signal
	retryCount := 0
	r.Do(func() { signal.Wait(r.pending[0], waiterFunc(func() { retryCount++ }), r.time.Add(time.Second)) })
	r.run(time.Second - time.Millisecond)
	earlyCount := retryCount
	r.run(budget.WakeInterval)
	signal.Fire()
	if r.run(0); earlyCount != 0 || retryCount != 1 {
		t.Errorf("the waiter was retried %d times before its deadline, and %d in all", earlyCount, retryCount)
	}
}

func TestSocketIsTunedAgainWhenAPlayerOfPartsFallsBehind(t *testing.T) {
	r := newVirtualRelay(t, nil)
	s := r.addSocket(false)
	for index, step := range []struct {
		class      Class
		pacingRate float64
		isExpected bool
	}{
		{ClassPart, 1e6, true}, {ClassPart, 1e6, false},
		{ClassPart, 1e5, true}, {ClassPart, 1e5, false}, // within restartInterval
		{ClassSegment, 1e6, true}, {ClassSegment, 1e6, false}, {ClassPart, 1e6, false},
	} {
		s.isTuned = false
		s.pacingRate = step.pacingRate
		s.send(formatRequest("/media"))
		r.Do(func() { r.pending[index].Respond(newSizedResponse(64<<10), step.class) })
		if r.run(0); s.isTuned != step.isExpected {
			t.Errorf("at response %d, isTuned is %v", index, s.isTuned)
		}
	}
}

// Every kind of response must tell the ledger when the link no longer keeps up.
func TestEveryKindOfMediaGivesEvidenceAndGetsBBR(t *testing.T) {
	const segmentSize, seconds = 100_000, 8
	for _, test := range []struct {
		class     Class
		partCount int
	}{{ClassSegment, 1}, {ClassPart, 5}} {
		r := newVirtualRelay(t, nil)
		c := r.addHTTP2Client(1 << 30)
		c.addWindow(0, 1<<30)
		for index := range seconds * test.partCount {
			c.writeRequest("/media", true)
			c.exchangeFrames()
			r.Do(func() { r.pending[index].Respond(newSizedResponse(segmentSize/test.partCount), test.class) })
			r.run(0)
			c.backlog += segmentSize / test.partCount
			for range 10 {
				r.run(time.Second / time.Duration(10*test.partCount))
				c.backlog -= segmentSize / test.partCount / 20 // the link carries half
			}
		}
		evidence := r.TakeEvidence()
		if evidence.SampleCount < seconds/2 || evidence.Lateness < evidence.SampleCount/2 || !c.isTuned {
			t.Errorf("%+v: %v samples have a lateness of %v in all, and isTuned is %v",
				test, evidence.SampleCount, evidence.Lateness, c.isTuned)
		}
	}
}

func TestPathIsSlowOnlyIfSegmentsKeepTakingLongerThanTheyLast(t *testing.T) {
	const fast, slow = 600 * time.Millisecond, 1500 * time.Millisecond
	for name, test := range map[string]struct {
		deliveryTimes []time.Duration
		isSlow        bool
	}{
		"a long path":  {[]time.Duration{fast, fast, fast, fast, fast, fast}, false},
		"one stall":    {[]time.Duration{fast, fast, slow, fast, fast, fast}, false},
		"a narrow one": {[]time.Duration{slow, slow, slow, slow, slow, slow}, true},
	} {
		r := newVirtualRelay(t, nil)
		c := r.addHTTP2Client(1 << 30)
		c.addWindow(0, 1<<30)
		for index, deliveryTime := range test.deliveryTimes {
			c.writeRequest("/v1/streams/shop/segment", true)
			c.exchangeFrames()
			r.Do(func() { r.pending[index].Respond(newSizedResponse(10_000), ClassSegment) })
			r.run(0)
			c.backlog = 10_000
			r.run(deliveryTime)
			c.backlog, c.busyTime = 0, c.busyTime+deliveryTime
			r.run(max(time.Second-deliveryTime, 0))
		}
		slowTimes := r.TakeEvidence().SlowTimes
		if test.isSlow && slowTimes["shop"] < 3*slow || !test.isSlow && len(slowTimes) > 0 {
			t.Errorf("%s: the slow times are %v, expected isSlow = %v", name, slowTimes, test.isSlow)
		}
	}
}

func TestLongSegmentsOnABusyPathAreNotSlow(t *testing.T) {
	const busyTime = 1400 * time.Millisecond
	for segmentDuration, isSlow := range map[time.Duration]bool{time.Second: true, busyTime: false} {
		r := newVirtualRelay(t, nil)
		c := r.addHTTP2Client(1 << 30).connection
		r.Do(func() {
			for index := range time.Duration(5) {
				now := r.Now().Add(index * busyTime)
				c.probe.slowPath.recordSegment(&Media{Stream: "shop", SegmentDuration: segmentDuration})
				c.probe.path.Observe(now, (index+1)*busyTime, 0, false)
				c.recordSlowPath(now)
			}
		})
		if slowTime := r.TakeEvidence().SlowTimes["shop"]; slowTime > 0 != isSlow {
			t.Errorf("the slow time is %v with segments of %v, expected isSlow = %v", slowTime, segmentDuration, isSlow)
		}
	}
}

func TestOverdueSegmentsLeaveOldestFirst(t *testing.T) {
	const size, rate = 2000, 10_000
	r := newBusyRelay(t, rate)
	var sockets []*fakeSocket
	for index, age := range []time.Duration{0, overdueAge, overdueAge + time.Second} {
		sockets = append(sockets, r.addSocket(false))
		sockets[index].send(formatRequest("/pending"))
		r.Do(func() { r.pending[index].RespondWithMedia(newSizedResponse(size), ClassSegment, r.time.Add(-age)) })
	}
	r.run(time.Second)
	if slices.Reverse(sockets); !slices.Equal(r.writeOrder, sockets) {
		t.Error("the segments were not written in descending age")
	}
}

func TestRestOfAWriteGoesBeforeOverdueSegments(t *testing.T) {
	const size, rate, overdueCount = 2000, 10_000, 10
	r := newBusyRelay(t, rate)
	viewer := r.addSocket(false)
	viewer.send(formatRequest("/pending"))
	r.Do(func() { r.pending[0].StartStream(nil, nil) })
	viewer.room = size / 2
	r.Do(func() { r.pending[0].Write(newBody(size), true) })
	for range overdueCount {
		r.addSocket(false).send(formatRequest("/pending"))
		endedAt := r.time.Add(-overdueAge - time.Second)
		r.Do(func() { r.pending[len(r.pending)-1].RespondWithMedia(newSizedResponse(size), ClassSegment, endedAt) })
	}
	viewer.room = size
	viewer.notify()
	if r.run(400 * time.Millisecond); viewer.output.Len() != size {
		t.Errorf("the viewer has %d bytes of its record after 400 ms, expected %d", viewer.output.Len(), size)
	}
}
