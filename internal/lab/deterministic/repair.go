package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
)

// Package repair blocks on its link and its store, so this file models its effect: a hall copies what only its peer has,
// at the rate of the product's repair.Budget.
const (
	repairPollInterval = 250 * time.Millisecond
	// repairBatchTime of the spare rate is requested at once.
	repairBatchTime = 30 * time.Millisecond
	// After repairStalenessLimit without an answer, gateways are told not to rely on repair.
	repairStalenessLimit = 2 * time.Second
	repairMessageSize    = 100
)

// repairRequest asks for the records from position in the peer's log that requester lacks.
type repairRequest struct {
	requester *segmentStore
	position  int
	maxSize   int
}

type repairReply struct {
	records    []*storedRecord
	size       int
	position   int
	hasBacklog bool
}

// repairer pulls from the peer hall over one connection at a time. Each connection compares the whole log.
type repairer struct {
	origin     *originProcess
	socket     *model.Socket
	timer      *model.Timer
	position   int
	isAwaiting bool
	hasBacklog bool
	answeredAt time.Duration // model.Never before the connection's first answer
}

func startRepairer(o *originProcess) *repairer {
	r := &repairer{origin: o, answeredAt: model.Never}
	r.timer = o.process.NewTimer(r.sendRequest)
	r.timer.Set(o.sim.Now() + repairPollInterval)
	return r
}

func (r *repairer) isPeerReachable() bool {
	return r.answeredAt != model.Never && r.origin.sim.Now()-r.answeredAt < repairStalenessLimit
}

func (r *repairer) isInSync() bool { return r.isPeerReachable() && !r.hasBacklog }

func (r *repairer) sendRequest() {
	o := r.origin
	if r.isAwaiting {
		r.socket.Reset()
		r.HandleClose(nil)
		return
	}
	if r.socket == nil {
		for _, peer := range o.sim.nodes {
			if peer.origin != nil && peer.description.Shard == o.description.Shard && peer != o.node {
				r.socket, r.position = o.process.Dial(peer.host, 2, r), 0
			}
		}
	}
	if r.socket == nil {
		r.HandleClose(nil)
		return
	}
	r.isAwaiting = true
	r.socket.Send(&repairRequest{o.disk.segments, r.position, int(o.budget.GetSpareRate(o.process.Now()) * repairBatchTime.Seconds())}, repairMessageSize)
	r.timer.Set(o.sim.Now() + repair.LinkTimeout)
}

func (r *repairer) HandleClose(error) {
	r.socket, r.isAwaiting, r.answeredAt = nil, false, model.Never
	r.timer.Set(r.origin.sim.Now() + repairPollInterval)
}

func (r *repairer) Receive(message model.Message) {
	o, reply := r.origin, message.Value.(*repairReply)
	r.position, r.isAwaiting, r.answeredAt = reply.position, false, o.sim.Now()
	r.hasBacklog = reply.hasBacklog || len(reply.records) > 0
	for _, record := range reply.records {
		o.writer.appendStored(record, func(err error) {
			if err == nil {
				o.hall.ApplyRepairedRecord(record.restoreParts(o.sim.scenario))
			}
		})
	}
	delay := repairPollInterval
	if reply.hasBacklog {
		delay = time.Duration(float64(reply.size) / o.budget.GetSpareRate(o.process.Now()) * float64(time.Second))
	}
	r.timer.Set(o.sim.Now() + delay)
}

func (o *originProcess) serveRepair(socket *model.Socket, request *repairRequest) {
	own, reply := o.disk.segments, &repairReply{position: request.position, size: repairMessageSize}
	for ; reply.position < len(own.log) && o.sim.Now()-own.durableAt[reply.position] >= history.ChangeDelay; reply.position++ {
		if reply.hasBacklog = len(reply.records) > 0 && reply.size >= request.maxSize; reply.hasBacklog {
			break
		}
		if record := own.log[reply.position]; len(request.requester.listRecords(record.key.Range())) == 0 {
			reply.records, reply.size = append(reply.records, record), reply.size+record.size
		}
	}
	o.limiter.Charge(o.process.Now(), reply.size)
	socket.Send(reply, reply.size)
}
