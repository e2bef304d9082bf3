package load

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// finalAckTimeout is how long a broadcaster that leaves waits for its last acks.
const finalAckTimeout = 3 * time.Second

// errKilled is the cause with which a fault cancels a session.
var errKilled = errors.New("killed by a fault")

// broadcastSession is one client.Publisher, from its first attempt to its end.
type broadcastSession struct {
	worker  *worker
	planned *demand.Broadcaster
	record  *verify.Broadcaster
	uplink  *uplink
	cancel  context.CancelCauseFunc

	// Guarded by worker.mutex. relay is empty while the session is not attached.
	relay      string
	isAdmitted bool
}

func (w *worker) ownsBroadcaster(id int) bool {
	hosts := w.config.BroadcasterHosts
	return hosts[id%len(hosts)] == w.config.HostIndex && id/len(hosts)%w.localCount == w.localIndex
}

// listOwnBroadcasters returns this worker's broadcasters by their start.
func (w *worker) listOwnBroadcasters() (owned []*demand.Broadcaster) {
	for id := range w.plan.Broadcasters {
		if w.ownsBroadcaster(id) {
			owned = append(owned, &w.plan.Broadcasters[id])
		}
	}
	slices.SortStableFunc(owned, func(a, b *demand.Broadcaster) int { return cmp.Compare(a.Start, b.Start) })
	return owned
}

// startBroadcasters starts each of owned at its time.
func (w *worker) startBroadcasters(ctx context.Context, owned []*demand.Broadcaster) {
	for _, planned := range owned {
		if w.waitUntil(ctx, planned.Start) {
			w.startBroadcast(ctx, planned, planned.Start)
		}
	}
}

// startBroadcast runs a new session of planned from the given instant.
func (w *worker) startBroadcast(ctx context.Context, planned *demand.Broadcaster, start time.Duration) {
	w.group.Go(func() {
		if start >= planned.End || !w.waitUntil(ctx, start) {
			return
		}
		now := w.getNow()
		w.recordDelay(start, now)
		sessionContext, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		session := &broadcastSession{worker: w, planned: planned, cancel: cancel, record: w.recorder.NewBroadcaster(now, int64(planned.ID), planned.Name)}
		session.record.RecordPath(planned.PathClass, planned.AcceptLower)
		session.uplink = newUplink(w, planned)
		w.mutex.Lock()
		w.broadcasts[planned.ID] = append(w.broadcasts[planned.ID], session)
		w.mutex.Unlock()

		shouldReopen := session.publish(sessionContext)
		session.record.Finish(w.getNow())
		w.mutex.Lock()
		if w.broadcasts[planned.ID] = slices.DeleteFunc(w.broadcasts[planned.ID], func(other *broadcastSession) bool { return other == session }); len(w.broadcasts[planned.ID]) == 0 {
			delete(w.broadcasts, planned.ID)
		}
		w.mutex.Unlock()
		if shouldReopen {
			w.startBroadcast(ctx, planned, w.getNow()+rejoinDelay)
		}
	})
}

// publish broadcasts until the planned end. It returns true if the cluster ended
// the session early for another reason than a takeover.
func (s *broadcastSession) publish(ctx context.Context) (shouldReopen bool) {
	w := s.worker
	liveContext, cancel := context.WithDeadline(ctx, w.start.Add(s.planned.End))
	defer cancel()
	publisher, err := client.OpenPublisher(liveContext, s.buildOptions())
	if err != nil {
		if _, isRefusal := errors.AsType[*client.Refusal](err); liveContext.Err() == nil && !isRefusal {
			w.recordError(err)
		} else if liveContext.Err() == nil && !errors.Is(err, client.ErrSuperseded) {
			s.record.RecordRefusal(w.getNow(), getAddress(w.config.EdgeURLs[s.planned.Entries[0]]), false)
			<-liveContext.Done()
		}
		return false
	}
	defer publisher.Abort()
	err = publisher.WriteSyntheticShape(liveContext, w.scenario.Broadcasters.GetShape(), func(sequence client.Sequence, captureTime time.Time) {
		s.recordCapture(sequence, captureTime)
		if s.planned.AcceptLower {
			s.record.RecordRenditionCount(w.getNow(), len(publisher.GetRenditions()))
		}
	})
	if liveContext.Err() == nil {
		return !errors.Is(err, client.ErrSuperseded)
	}
	if ctx.Err() == nil {
		closeContext, cancel := context.WithTimeout(ctx, finalAckTimeout)
		defer cancel()
		publisher.Close(closeContext) // the record shows what stayed unacked
	}
	return false
}

func (s *broadcastSession) buildOptions() client.PublisherOptions {
	w := s.worker
	options := client.PublisherOptions{
		BackupEntries: w.listBackupEntries(s.planned.Entries),
		Entries:       w.listEntries(s.planned.Entries), Stream: s.planned.Name, Token: w.config.PublishToken, Format: client.FormatSynthetic,
		// The option's zero would mean the default.
		ResendBuffer: max(time.Nanosecond, scenario.Seconds(w.scenario.Broadcasters.ResendBufferS)),
		Dial:         s.uplink.dial, OnEvent: s.recordEvent, AcceptLower: s.planned.AcceptLower,
		IgnoreUplink: s.planned.KeepsLadder(w.scenario),
	}
	if w.scenario.Topology.TLS != nil {
		// Relays may share an IP address, under which the publisher would keep one session for all of them.
		options.TLSConfig = newTLSConfig()
		options.TLSConfig.ClientSessionCache = nil
	}
	for index, rendition := range w.scenario.Renditions {
		options.Renditions = append(options.Renditions, client.Rendition{Name: rendition.Name, Bitrate: uint64(w.scenario.GetBitrate(index))})
	}
	return options
}

func (s *broadcastSession) recordCapture(sequence client.Sequence, captureTime time.Time) {
	w := s.worker
	s.record.RecordCapture(uint64(sequence), w.convertWallTime(captureTime))
	w.recordDelay(captureTime.Sub(w.start)+verify.SegmentDuration, w.getNow())
	if sequence.Index() == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.newlyOnAir = append(w.newlyOnAir, s.planned.ID)
	}
}

func (s *broadcastSession) recordEvent(event client.PublisherEvent) {
	now := s.worker.getNow()
	switch event.Kind {
	case client.PublisherAcked:
		s.record.RecordAck(now, uint64(event.First), uint64(event.Last))
	case client.PublisherConnected, client.PublisherLadderChanged:
		s.record.RecordAccept(now, getAddress(event.Relay))
		s.setRelay(event.Relay)
	case client.PublisherDisconnected:
		s.record.RecordDisconnect(now)
		s.setRelay("")
	case client.PublisherQueued, client.PublisherUnavailable:
		// A publisher that looks for a better gateway keeps its connection meanwhile.
		if event.Relay != "" && (!s.isAttached() || event.RetryAfter <= 0) {
			s.record.RecordRefusal(now, getAddress(event.Relay), event.RetryAfter > 0)
		}
	case client.PublisherHandoffDeclined:
		s.record.RecordDeclinedHandoff()
	case client.PublisherStopped:
		s.record.RecordEnd(now, errors.Is(event.Err, client.ErrSuperseded))
	}
}

func (s *broadcastSession) setRelay(relay string) {
	s.worker.mutex.Lock()
	defer s.worker.mutex.Unlock()
	s.relay, s.isAdmitted = relay, true
}

func (s *broadcastSession) isAttached() bool {
	s.worker.mutex.Lock()
	defer s.worker.mutex.Unlock()
	return s.relay != ""
}

// startFault applies a fault that has just fired. ctx is the worker's.
func (s *broadcastSession) startFault(ctx context.Context, fault *activeFault) {
	now := s.worker.getNow()
	s.record.MarkTargeted(now, fault.index, fault.repetitionIndex)
	switch fault.Action {
	case scenario.ActionKill:
		s.record.Finish(now)
		s.cancel(errKilled)
		s.worker.startBroadcast(ctx, s.planned, max(now, fault.end))
	case scenario.ActionTakeover:
		s.worker.startBroadcast(ctx, s.planned, now)
	default:
		s.uplink.addFault(fault)
	}
}
