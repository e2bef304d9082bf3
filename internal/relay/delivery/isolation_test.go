package delivery

import (
	"bytes"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

type panickingHandler struct{ *virtualRelay }

func (panickingHandler) ServeExchange(*Exchange) { panic("malformed input") }

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	r := newVirtualRelay(t, nil)
	var log bytes.Buffer
	options := ConnectionOptions{Handler: panickingHandler{r}, Logger: slog.New(slog.NewTextHandler(&log, nil))}
	failing, other := &fakeSocket{relay: r, room: math.MaxInt}, r.addSocket(false)
	r.Do(func() { failing.connection = r.AddConnection(failing, options) })
	failing.send(formatRequest("/1"))
	if other.send(formatRequest("/1")); !failing.isClosed || other.listStatuses() != "200" || !strings.Contains(log.String(), "malformed input") {
		t.Errorf("isClosed is %v and %v, and the log is %q", failing.isClosed, other.isClosed, log.String())
	}
}

func TestUnreadSharedBodyIsChargedAndNotCopied(t *testing.T) {
	r, body := newVirtualRelay(t, nil), newBody(2*maxBufferedSize)
	c := r.addHTTP2Client(0)
	c.writeRequest("/page", true)
	c.exchangeFrames()
	x, chargedSize := r.pending[0], 0
	r.Do(func() {
		x.ServeHandler(&HandlerOptions{
			Handler:        http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { WriteSharedBody(w, body) }),
			ChargeResponse: func(size int) { chargedSize = size },
		})
	})
	var queued []byte
	var isEnding bool
	testutil.WaitUntil(t, "the body is queued", func() bool {
		r.Do(func() { queued, isEnding = x.body, x.isEnding })
		return queued != nil
	})
	if isShared := &queued[0] == &body[0]; !isShared || !isEnding || chargedSize < len(body) {
		t.Errorf("isShared is %v, isEnding %v and chargedSize %d", isShared, isEnding, chargedSize)
	}
}

func TestPagesBehindAnUnreadOneAreChargedAsTheyAreSent(t *testing.T) {
	const pageSize = 10_000
	r, chargedSize := newVirtualRelay(t, nil), 0
	c := r.addHTTP2Client(0)
	options := &HandlerOptions{
		Handler:        http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(newBody(pageSize)) }),
		ChargeResponse: func(size int) { chargedSize += size },
	}
	for index := range 3 {
		c.writeRequest("/page", true)
		c.exchangeFrames()
		r.Do(func() { r.pending[index].ServeHandler(options) })
		testutil.WaitUntil(t, "the page is queued", func() (hasResponse bool) {
			r.Do(func() { hasResponse = r.pending[index].hasResponse })
			return hasResponse
		})
	}
	unreadSize := chargedSize
	c.addWindow(3, pageSize)
	if c.exchangeFrames(); unreadSize/pageSize != 1 || chargedSize != unreadSize+pageSize {
		t.Errorf("%d bytes were charged for three unread pages, and %d once the second was sent", unreadSize, chargedSize)
	}
}
