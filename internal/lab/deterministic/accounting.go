package deterministic

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// These compare each relay's ledger with what its clients receive and send.
const (
	invariantLedger   = "ledger_matches_what_is_carried"
	invariantFailover = "failover_raises_no_cost"
)

const (
	// A client must be in the ledger at an instant if the relay carries it from settleTime before until settleTime after.
	// That exceeds the time for which a listed segment or a socket's backlog outlasts a move.
	settleTime = 3 * time.Second
	// maxServiceGap between two segments ends a viewer's service.
	maxServiceGap = 2500 * time.Millisecond
	// Within leakWindowS seconds, a relay has noticed every native viewer that has gone.
	leakWindowS = 20
	// An HLS session must be closed closedForgetTime after its last connection, and abandonedForgetTime after its
	// client has vanished.
	closedForgetTime, abandonedForgetTime = 20 * time.Second, 45 * time.Second
	// hlsSampleCount is the number of consecutive samples, within settleTime, of which one must cover the HLS viewers.
	hlsSampleCount = 3
	// rateTolerance covers the rounding of sums.
	rateTolerance = 1e-6
)

// service is an interval in which one process of a relay has carried a client without a break.
type service struct {
	relay    *relayProcess
	from, to time.Duration
	// rate is the wire rate of the client's media. A fall starts a new service, so it holds for all of one.
	rate float64
}

// extend records that relay carries the client at now, at rate.
func (s *service) extend(now time.Duration, relay *relayProcess, rate float64) {
	if s.relay != relay || rate != s.rate || now-s.to > maxServiceGap {
		*s = service{relay: relay, from: now, rate: rate}
	}
	s.to = now
}

// covers reports whether the service has lasted from settleTime before instant until settleTime after it.
func (s *service) covers(instant time.Duration) bool {
	return s.relay != nil && s.from <= instant-settleTime && s.to >= instant+settleTime
}

// ledgerSample is a relay's ledger at one instant, by duty.
type ledgerSample struct {
	at                   time.Duration
	native, hls, sellers ledger.Total
}

// relayAccount is the evidence about one process of a relay.
type relayAccount struct {
	// samples holds those of the last seconds, oldest first.
	samples []ledgerSample
	// sockets lists the viewers' connections that may still have an entry.
	sockets []*clientSocket
	// entryCounts and clientCounts are those of native viewers in the latest seconds without a fault at the relay.
	entryCounts, clientCounts []int
}

// checkLedgers runs at the end of every second.
func (sim *simulation) checkLedgers() {
	now := sim.Now()
	checkedAt := now - settleTime - 2*time.Second // every service that lasts has been extended since
	carried := map[*relayProcess]*ledgerSample{}
	for _, n := range sim.nodes {
		if n.relay != nil && n.isUp() {
			carried[n.relay] = &ledgerSample{}
		}
	}
	addService := func(s *service, getTotal func(*ledgerSample) *ledger.Total) {
		if sample := carried[s.relay]; sample != nil && s.covers(checkedAt) {
			getTotal(sample).Count++
			getTotal(sample).Rate += s.rate
		}
	}
	nativeCounts := map[*node]int{}
	for _, v := range sim.viewers {
		if v.session.Player.IsHLS() {
			addService(&v.service, func(s *ledgerSample) *ledger.Total { return &s.hls })
			continue
		}
		addService(&v.service, func(s *ledgerSample) *ledger.Total { return &s.native })
		for _, open := range v.sockets {
			if open.connection.HasRequest() {
				nativeCounts[sim.nodesByName[open.connection.Relay]]++
			}
		}
	}
	for _, b := range sim.broadcasters {
		addService(&b.gatewayService, func(s *ledgerSample) *ledger.Total { return &s.sellers })
		addService(&b.encoderService, func(s *ledgerSample) *ledger.Total { return &s.sellers })
	}
	for _, n := range sim.nodes {
		if sample := carried[n.relay]; sample != nil {
			n.relay.compareLedger(checkedAt, sample)
			n.relay.checkNativeLeaks(nativeCounts[n])
			n.relay.checkHLSLeaks()
		}
	}
}

// compareLedger takes the present sample, and checks the one of checkedAt against what was carried then.
func (r *relayProcess) compareLedger(checkedAt time.Duration, carried *ledgerSample) {
	account := &r.account
	account.samples = slices.DeleteFunc(account.samples, func(s ledgerSample) bool { return s.at < checkedAt })
	account.samples = append(account.samples, ledgerSample{
		at: r.sim.Now(), native: r.Admission.GetTotal(ledger.KindViewer), hls: r.Admission.GetTotal(ledger.KindHLS),
		sellers: r.Admission.GetTotal(ledger.KindSeller, ledger.KindEncoder),
	})
	entered := account.samples[0]
	if entered.at != checkedAt {
		return
	}
	// A relay may guess that an HLS player has left, and then reserves again at its next request.
	for _, later := range account.samples[:min(len(account.samples), hlsSampleCount)] {
		entered.hls.Count, entered.hls.Rate = max(entered.hls.Count, later.hls.Count), max(entered.hls.Rate, later.hls.Rate)
	}
	compare := func(duty string, entered, carried ledger.Total) {
		if entered.Count < carried.Count || entered.Rate*(1+rateTolerance) < carried.Rate {
			r.sim.addBreach(invariantLedger, "at %.0f s %s carried %d %s at %.0f bytes/s, and its ledger had %d at %.0f",
				checkedAt.Seconds(), r.getName(), carried.Count, duty, carried.Rate, entered.Count, entered.Rate)
		}
	}
	compare("native viewers", entered.native, carried.native)
	compare("HLS viewers", entered.hls, carried.hls)
	compare("sellers", entered.sellers, carried.sellers)
}

// checkNativeLeaks fails a relay that has had more entries than clients throughout leakWindowS.
func (r *relayProcess) checkNativeLeaks(clientCount int) {
	account := &r.account
	if len(r.effects) > 0 {
		account.entryCounts, account.clientCounts = nil, nil
		return
	}
	account.entryCounts = append(account.entryCounts, r.Admission.GetTotal(ledger.KindViewer).Count)
	account.clientCounts = append(account.clientCounts, clientCount)
	start := len(account.entryCounts) - leakWindowS
	if start < 0 {
		return
	}
	minEntryCount, maxClientCount := slices.Min(account.entryCounts[start:]), slices.Max(account.clientCounts[start:])
	if minEntryCount > maxClientCount {
		r.sim.addBreach(invariantLedger, "%s has had entries for at least %d native viewers for %d s, and at most %d viewers",
			r.getName(), minEntryCount, leakWindowS, maxClientCount)
	}
}

// checkHLSLeaks compares the viewers' entries with the connections that are, or lately were, open.
func (r *relayProcess) checkHLSLeaks() {
	now, account := r.sim.Now(), &r.account
	account.sockets = slices.DeleteFunc(account.sockets, func(s *clientSocket) bool {
		if s.closedAt == 0 && s.socket.IsClosed() {
			s.closedAt = now
		}
		if s.peerClosedAt == 0 && s.socket.IsPeerClosed() {
			s.peerClosedAt = now
		}
		isClosed := s.closedAt > 0 && now-s.closedAt >= closedForgetTime
		isAbandoned := s.peerClosedAt > 0 && now-s.peerClosedAt >= abandonedForgetTime
		return isClosed || isAbandoned
	})
	count := r.Admission.GetTotal(ledger.KindViewer, ledger.KindHLS, ledger.KindPlaylist).Count
	if count > len(account.sockets) && !r.sim.hasFault(r.node) {
		r.sim.addBreach(invariantLedger, "the ledger of %s has %d viewers, and only %d connections have lately been open",
			r.getName(), count, len(account.sockets))
	}
}

// checkFailover follows the accept of a native viewer that had lost its connection.
func (v *viewer) checkFailover(relay string, rendition int) {
	if previous := max(v.rendition, v.grantedRendition, v.partRendition); rendition > previous {
		v.sim.addBreach(invariantFailover, "viewer-%d had rendition %d, and resumed at %s with %d", v.id, previous, relay, rendition)
	}
}

// recordAckService follows an ack. The gateway sends a copy to each hall. If that is not the relay of the
// broadcaster's stock encoder, that relay sends it one. A backfill is not sent at its bitrate.
func (b *broadcaster) recordAckService() {
	if b.relay == nil || b.isOffAir && b.backfill != nil || b.relay.process != b.relayProcess {
		return
	}
	now, broadcast := b.sim.Now(), segment.Broadcast{Renditions: b.machine.GetRenditions()}
	copyRate := float64(budget.GetWireSize(int(broadcast.SumBitrates() / 8)))
	b.gatewayService.extend(now, b.relay.relay, float64(len(topology.Halls))*copyRate)
	if b.encoder != nil && b.encoder.relay != b.relay.relay {
		b.encoderService.extend(now, b.encoder.relay, copyRate)
	}
}
