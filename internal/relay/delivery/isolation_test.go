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
