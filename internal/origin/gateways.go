package origin

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/ingest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// tlsRecordOverhead is added to each received frame when the link's load is measured.
	tlsRecordOverhead = 22
	// maxIndexReadCount bounds the threads that wait for the disk on behalf of gateways.
	maxIndexReadCount = 32
)

func (o *Origin) serveIngest(conn *link.Conn) {
	gateway := o.hall.AddGateway(conn.PeerID, conn)
	defer gateway.Close()
	o.readBatcher.addConn(conn)
	defer o.readBatcher.removeConn(conn)
	for {
		frame, err := conn.Receive()
		if err == nil {
			o.budget.AddLiveBytes(budget.GetWireSize(wire.FrameHeaderSize + len(frame.Body) + tlsRecordOverhead))
			err = gateway.HandleFrame(frame)
		}
		if err != nil {
			o.logger.Debug("gateway disconnected", "gateway", conn.PeerID, "error", err)
			return
		}
	}
}

// asynchronousStore implements ingest.Store.
type asynchronousStore struct {
	*store.Store
	slots    chan struct{}
	outlines *history.OutlineWriter
}

func newAsynchronousStore(opened *store.Store, outlines *history.OutlineWriter) asynchronousStore {
	return asynchronousStore{opened, make(chan struct{}, maxIndexReadCount), outlines}
}

func (s asynchronousStore) Append(record *store.Record, done func(error)) error {
	s.outlines.AddRecord(record, time.Now())
	return s.Store.Append(record, done)
}

func (s asynchronousStore) ReadIndex(read func(ingest.Index)) {
	go func() {
		s.slots <- struct{}{}
		defer func() { <-s.slots }()
		read(s.Store)
	}()
}
