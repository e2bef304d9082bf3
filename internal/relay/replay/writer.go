package replay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
)

const (
	// minRate, in wire bytes per second, keeps downloads connected while live traffic has the whole link.
	minRate = 2000
	// writeTimeout applies to each piece of a response.
	writeTimeout = 30 * time.Second
	maxPieceSize = 64 << 10
	// A segment or a playlist is refused while those that are being written would take maxBacklogTime at the spare
	// rate, or have maxBacklogSize bytes. The first maxShortRequestCount are never refused.
	maxBacklogTime = 2 * time.Second
	maxBacklogSize = 256 << 20
)

// writeBacklog counts the responses that are in memory and not yet written.
type writeBacklog struct{ count, size atomic.Int64 }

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

// setShow takes 0 for an unknown show.
func (w *pacedWriter) setShow(id uint32) {
	if id != 0 {
		w.response.Header().Set(ShowHeader, fmt.Sprint(id))
	}
}

// reserveBacklog calls write, which has size bytes, unless it would delay the players that are being served.
func (w *pacedWriter) reserveBacklog(size int, write func() error) error {
	backlog := &w.server.backlog
	count, totalSize := backlog.count.Add(1), backlog.size.Add(int64(size))
	defer backlog.count.Add(-1)
	defer backlog.size.Add(-int64(size))
	limit := min(w.server.GetSpareRate()*maxBacklogTime.Seconds(), maxBacklogSize)
	if count > maxShortRequestCount && float64(totalSize) > limit {
		return errors.New("this relay's capacity for replay is in use")
	}
	return write()
}

func (w *pacedWriter) extendDeadline() {
	http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(writeTimeout)) // a writer without deadlines cannot block
}

func (w *pacedWriter) Write(data []byte) (size int, err error) {
	s := w.server
	for size < len(data) {
		s.limiter.SetRate(max(s.GetSpareRate(), minRate))
		piece := data[size:min(len(data), size+min(s.limiter.GetBatchSize(), maxPieceSize))]
		if err := w.chargePiece(len(piece)); err != nil {
			return size, err
		}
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

// chargePiece waits its turn, and then until the limiter's queue has room for a batch.
func (w *pacedWriter) chargePiece(size int) error {
	s := w.server
	select {
	case s.writeTurn <- struct{}{}:
		defer func() { <-s.writeTurn }()
	case <-w.ctx.Done():
		return w.ctx.Err()
	}
	for {
		_, delay := s.limiter.GetAllowance(time.Now())
		if delay == 0 {
			s.limiter.Charge(time.Now(), budget.GetWireSize(size))
			return w.ctx.Err()
		}
		select {
		case <-time.After(delay + time.Millisecond):
		case <-w.ctx.Done():
			return w.ctx.Err()
		}
	}
}
