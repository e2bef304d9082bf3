package playback

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var testLadder = []segment.Rendition{
	{Name: "low", Bitrate: 400e3}, {Name: "mid", Bitrate: 1200e3}, {Name: "high", Bitrate: 2560e3},
}

// pacedRelay answers a harness's requests, and sends the requested rendition at pathBitrate.
type pacedRelay struct {
	*harness
	pathBitrate float64
	partCount   int // of each segment
	// fastPartCount parts of each segment arrive at once.
	fastPartCount int
	requests      []wire.WatchRequest
}

func newPacedRelay(t *testing.T, stepsDown bool, partCount int) *pacedRelay {
	request := wire.WatchRequest{Parts: true, After: segment.NewSequence(1, 0)}
	r := &pacedRelay{harness: newHarness(t, Config{StepsDown: stepsDown, Request: request}), partCount: partCount}
	r.advanceBy(0)
	return r
}

// sendSegment sends the segment after the cursor, until the viewer closes its connection.
func (r *pacedRelay) sendSegment() {
	connection := r.open[0]
	request := r.parseRequest(connection)
	rendition := (&segment.Broadcast{Renditions: testLadder}).FindRendition(request.Rendition)
	if rendition < 0 {
		rendition = len(testLadder) - 1
	}
	if r.machine.GetRelay() == "" {
		r.requests = append(r.requests, request)
		r.machine.HandleResponse(r.now, connection, Response{Status: http.StatusOK})
		session := wire.Session{Ticket: "resume", Broadcast: segment.Broadcast{Renditions: testLadder}}
		r.machine.HandleData(r.now, connection, session.AppendFrame(nil))
	}
	part := segment.Part{
		Sequence: r.machine.config.Request.After + 1, Rendition: uint8(rendition),
		Duration: time.Second / time.Duration(r.partCount),
		Payload:  make([]byte, int(testLadder[rendition].Bitrate)/8/r.partCount),
	}
	for index := range r.partCount {
		part.Index, part.Last = uint8(index), index == r.partCount-1
		part.Checksum = segment.ExtendChecksum(part.Checksum, part.Payload)
		for packet := range slices.Chunk(wire.AppendPart(nil, &part), 1448) {
			if index >= r.fastPartCount {
				r.now += time.Duration(8 * float64(len(packet)) / r.pathBitrate * float64(time.Second))
			}
			r.machine.HandleData(r.now, connection, packet)
		}
	}
}

func (r *pacedRelay) sendSegments(count int, pathBitrate float64) {
	for r.pathBitrate = pathBitrate; count > 0; count-- {
		r.sendSegment()
	}
}

func (r *pacedRelay) listRequestedNames() (names []string) {
	for _, request := range r.requests {
		names = append(names, request.Rendition)
	}
	return names
}

func TestViewerStepsDownAndUpWithItsPath(t *testing.T) {
	for _, partCount := range []int{1, 5} {
		r := newPacedRelay(t, true, partCount)
		r.sendSegments(10, 3e6)
		r.sendSegments(10, 2e6)
		r.sendSegments(70, 20e6)
		if names, expected := r.listRequestedNames(), []string{"", "mid", ""}; !slices.Equal(names, expected) {
			t.Errorf("with %d parts, the requests were for %q, expected %q", partCount, names, expected)
		}
		if slices.ContainsFunc(r.requests, func(request wire.WatchRequest) bool { return request.PartCount > 0 }) {
			t.Errorf("with %d parts, a segment was abandoned: %+v", partCount, r.requests)
		}
	}
}

func TestStepDownOnACollapsedPathKeepsThePartCursor(t *testing.T) {
	r := newPacedRelay(t, true, 5)
	r.fastPartCount = 1
	r.sendSegments(1, 600e3)
	if request := r.parseRequest(r.open[0]); request.Rendition != "low" || request.PartCount == 0 {
		t.Errorf("the request is %+v, expected low and the parts that were delivered", request)
	}
}

func TestViewerKeepsItsRenditionWithoutStepsDown(t *testing.T) {
	r := newPacedRelay(t, false, 5)
	if r.sendSegments(10, 2e6); len(r.requests) != 1 {
		t.Errorf("the requests were %+v, expected one", r.requests)
	}
}
