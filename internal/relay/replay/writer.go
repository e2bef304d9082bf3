package replay

import (
	"context"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
)

const (
	// minRate, in wire bytes per second, keeps downloads connected while live traffic has the whole link.
	minRate = 2000
	// writeTimeout applies to each piece of a response.
	writeTimeout = 30 * time.Second
	maxPieceSize = 64 << 10
)

// pacedWriter writes a response at the spare rate. The delivery engine sends live media first.
type pacedWriter struct {
	server     *Server
	ctx        context.Context
	response   http.ResponseWriter
	hasStarted bool
}

func (w *pacedWriter) setContentType(contentType string) {
	w.response.Header().Set("Content-Type", contentType)
}

func (w *pacedWriter) extendDeadline() {
	http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(writeTimeout)) // a writer without deadlines cannot block
}

func (w *pacedWriter) Write(data []byte) (size int, err error) {
	s := w.server
	for size < len(data) {
		s.limiter.SetRate(max(s.GetSpareRate(), minRate))
		piece := data[size:min(len(data), size+min(s.limiter.GetBatchSize(), maxPieceSize))]
		if err := w.awaitAllowance(s.limiter); err != nil {
			return size, err
		}
		s.limiter.Charge(time.Now(), budget.GetWireSize(len(piece)))
		w.extendDeadline()
		w.hasStarted = true
		written, err := w.response.Write(piece)
		size += written
		if err != nil {
			return size, err
		}
	}
	return size, nil
}

// awaitAllowance waits until limiter's queue has room for a batch.
func (w *pacedWriter) awaitAllowance(limiter *budget.Limiter) error {
	for {
		_, delay := limiter.GetAllowance(time.Now())
		if delay == 0 {
			return w.ctx.Err()
		}
		select {
		case <-time.After(delay + time.Millisecond):
		case <-w.ctx.Done():
			return w.ctx.Err()
		}
	}
}
