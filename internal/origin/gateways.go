package origin

import (
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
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
	slots chan struct{}
}

func newAsynchronousStore(opened *store.Store) asynchronousStore {
	return asynchronousStore{opened, make(chan struct{}, maxIndexReadCount)}
}

func (s asynchronousStore) ReadIndex(read func(ingest.Index)) {
	go func() {
		s.slots <- struct{}{}
		defer func() { <-s.slots }()
		read(s.Store)
	}()
}
