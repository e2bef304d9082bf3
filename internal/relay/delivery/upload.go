package delivery

import (
	"errors"
	"io"
	"net/http/httputil"
	"os"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// maxUploadSize bounds the bytes of request bodies that one connection holds. It allows 28 Mbit/s at 300 ms.
const maxUploadSize = 1 << 20

var errExchangeClosed = errors.New("the client has closed the connection or reset the stream")

// upload is the input of an exchange on its way to an http.Handler. The worker's lock guards it.
type upload struct {
	data    []byte
	err     error // follows data
	arrived chan struct{}
	// cancelHandler ends the request's context.
	cancelHandler func()

	// HTTP/2 only.
	declaredSize, totalSize int64 // declaredSize is -1 without Content-Length
	releasedSize            int   // not yet added to the stream's window
}

func newUpload() *upload {
	return &upload{arrived: make(chan struct{}, 1), cancelHandler: func() {}}
}

func (u *upload) add(data []byte) {
	u.data = append(u.data, data...)
	u.totalSize += int64(len(data))
	alarm.Signal(u.arrived)
}

func (u *upload) end(err error) {
	if u.err == nil {
		u.err = err
		alarm.Signal(u.arrived)
	}
}

func (x *Exchange) hasBody() bool { return x.contentLength != 0 }

// isReceiving reports whether the client may send more of the request's body.
func (x *Exchange) isReceiving() bool { return x.hasBody() && x.upload.err == nil }

// uploadReader reads an upload on the handler's goroutine.
type uploadReader struct {
	exchange *Exchange
	taken    []byte
	deadline time.Time
	// expectsContinue is set while the client waits for 100 Continue.
	expectsContinue bool
}

// newBody returns the body of r's request, without HTTP/1.1's framing.
func (r *uploadReader) newBody() io.Reader {
	x := r.exchange
	r.expectsContinue = strings.EqualFold(findField(x.Fields, "Expect"), "100-continue")
	switch {
	case x.IsMultiplexed():
		return r
	case x.contentLength < 0:
		return httputil.NewChunkedReader(r)
	}
	return &sizedReader{io.LimitedReader{R: r, N: x.contentLength}}
}

func (r *uploadReader) Read(data []byte) (int, error) {
	for len(r.taken) == 0 {
		if err := r.takeInput(); err != nil {
			return 0, err
		}
		if len(r.taken) == 0 && !waitForSignal(r.exchange.upload.arrived, r.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
	}
	size := copy(data, r.taken)
	r.taken = r.taken[size:]
	return size, nil
}

// takeInput returns the upload's error once it has no data left.
func (r *uploadReader) takeInput() (err error) {
	x := r.exchange
	x.GetWorker().Do(func() {
		if r.expectsContinue && !x.hasResponse && !x.isClosed {
			x.connection.framer.sendContinue(x)
		}
		r.expectsContinue = false
		r.taken, x.upload.data = x.upload.data, nil
		if len(r.taken) == 0 {
			err = x.upload.err
		} else if !x.isClosed {
			x.connection.framer.releaseInput(x, len(r.taken))
		}
	})
	return err
}

// waitForSignal returns false at deadline, unless that is zero.
func waitForSignal(signal <-chan struct{}, deadline time.Time) bool {
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-signal:
		return true
	case <-expired:
		return false
	}
}

// sizedReader fails if its source ends early.
type sizedReader struct{ io.LimitedReader }

func (r *sizedReader) Read(data []byte) (int, error) {
	size, err := r.LimitedReader.Read(data)
	if err == io.EOF && r.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return size, err
}
