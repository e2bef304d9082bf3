package replay

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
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

// writeBacklog counts the responses that are in memory and not yet written. Those with one body count its size once.
type writeBacklog struct {
	mutex       sync.Mutex
	count, size int
	byBody      map[*byte]int
}

// addResponse adds sign, 1 or -1, responses with body, which is not empty.
func (b *writeBacklog) addResponse(body []byte, sign int) (count, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byBody == nil {
		b.byBody = map[*byte]int{}
	}
	previousCount := b.byBody[&body[0]]
	b.byBody[&body[0]], b.count = previousCount+sign, b.count+sign
	if previousCount == 0 {
		b.size += len(body)
	} else if previousCount+sign == 0 {
		b.size -= len(body)
		delete(b.byBody, &body[0])
	}
	return b.count, b.size
}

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

// reserveBacklog calls write, which writes body, unless it would delay the players that are being served.
func (w *pacedWriter) reserveBacklog(body []byte, write func() error) error {
	if len(body) == 0 {
		return write()
	}
	count, size := w.server.backlog.addResponse(body, 1)
	defer w.server.backlog.addResponse(body, -1)
	isLong := count > maxShortRequestCount && size > len(body)
	if isLong && float64(size) > min(w.server.GetSpareRate()*maxBacklogTime.Seconds(), maxBacklogSize) {
		return errNoCapacity
	}
	return write()
}

// sendShared answers with the header so far and with body, which never changes.
func (w *pacedWriter) sendShared(body []byte) error {
	response := delivery.RecordResponse(func(head http.ResponseWriter) {
		maps.Copy(head.Header(), w.response.Header())
	})
	response.Body = body
	return w.sendResponse(response)
}

// sendResponse sends response in its turn among the players.
func (w *pacedWriter) sendResponse(response *delivery.Response) error {
	return w.reserveBacklog(response.Body, func() error {
		err := w.server.players.awaitTurn(w.ctx, budget.GetWireSize(len(response.Body)), maxTurnDelay)
		if err == nil {
			delivery.SendShared(w.response, response)
		}
		return err
	})
}

func (w *pacedWriter) extendDeadline() {
	http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(writeTimeout)) // a writer without deadlines cannot block
}

func (w *pacedWriter) Write(data []byte) (size int, err error) {
	s := w.server
	for size < len(data) {
		s.limiter.SetRate(max(min(s.GetSpareRate(), s.Ledger.GetChildReplayRate()), minRate))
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
			s.players.chargeDownload(budget.GetWireSize(size))
			return w.ctx.Err()
		}
		select {
		case <-time.After(delay + time.Millisecond):
		case <-w.ctx.Done():
			return w.ctx.Err()
		}
	}
}
