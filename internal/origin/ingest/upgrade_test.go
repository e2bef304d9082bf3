package ingest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const lowRate, fullRate = 1, 10

// openAcceptingLower opens a stream as a broadcaster that accepts starting low does, and reports whether it is on air.
func (t *table) openAcceptingLower(name string, now time.Time) bool {
	request := t.makeRequest(name, 1, fullRate, now)
	if request.ladder.AcceptLower, request.minimumRate = true, lowRate; t.open(request, now).Outcome == wire.OpenAccepted {
		return true
	}
	request = t.makeRequest(name, 2, lowRate, now)
	request.minimumRate, request.fullRate = lowRate, fullRate
	return t.open(request, now).Outcome == wire.OpenAccepted
}

// prepareUpgrade opens the epoch that follows stream's.
func (t *table) prepareUpgrade(stream *streamState, now time.Time) (*attachment, wire.OpenOutcome) {
	request := t.makeRequest(stream.name, stream.Broadcast.Epoch+1, fullRate, now)
	request.ladder.Continues = stream.Broadcast.Epoch
	return request, t.open(request, now).Outcome
}

func TestRushIsAdmittedLowAndUpgradedByAudience(t *testing.T) {
	const sellerCount, watchedCount = 1000, 500
	broadcasts, _ := newObservedTable(0.6 * sellerCount * fullRate)
	now, audiences := time.Unix(0, 0), map[string]int{}
	for seller := range sellerCount {
		if now = now.Add(15 * time.Millisecond); !broadcasts.openAcceptingLower(fmt.Sprint(seller), now) {
			t.Fatalf("seller %d is off air", seller)
		}
		if seller >= sellerCount-watchedCount {
			audiences[fmt.Sprint(seller)] = seller
		}
	}
	var upgradedAudiences []int
	runUpgrades := func(duration time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(TickInterval) {
			for _, stream := range broadcasts.pickUpgrades(now, audiences) {
				request, outcome := broadcasts.prepareUpgrade(stream, now)
				if outcome != wire.OpenAccepted {
					t.Fatalf("the upgrade that stream %s was offered has outcome %d", stream.name, outcome)
				}
				broadcasts.attach(request, now)
				upgradedAudiences = append(upgradedAudiences, -audiences[stream.name])
			}
		}
	}
	runUpgrades(2 * time.Minute)
	if share := broadcasts.reserved.rate / (ingestShare * broadcasts.capacity.ingressRate); share < 0.99 || share > 1 {
		t.Errorf("%.3f of the limit is reserved, expected 0.99 to 1", share)
	}
	if len(upgradedAudiences) < watchedCount/2 || !slices.IsSorted(upgradedAudiences) || slices.Contains(upgradedAudiences, 0) {
		t.Errorf("%d upgrades, expected at least %d, of watched streams only and in descending order of audience", len(upgradedAudiences), watchedCount/2)
	}
	for _, stream := range broadcasts.streams[sellerCount/2:] {
		broadcasts.detach(stream.attachments[0], true, now)
	}
	runUpgrades(10 * time.Second)
	if slices.ContainsFunc(broadcasts.streams, (*streamState).awaitsUpgrade) {
		t.Error("a stream is still low after the rush")
	}
}

func TestStandbyReservesWithoutFencing(t *testing.T) {
	broadcasts, observer := newObservedTable(100)
	now := time.Unix(0, 0)
	low := broadcasts.makeRequest("shop", 1, lowRate, now)
	broadcasts.open(low, now)
	check := func(step string, state wire.StreamState, epoch uint32, reservedRate float64) {
		t.Helper()
		if status := observer.statuses["shop"]; status.State != state || status.Broadcast.Epoch != epoch || broadcasts.reserved != (broadcastLoad{1, reservedRate}) {
			t.Fatalf("%s: status %+v and %+v reserved, expected state %d, epoch %d and rate %v", step, status, broadcasts.reserved, state, epoch, reservedRate)
		}
	}
	cancelled, _ := broadcasts.prepareUpgrade(low.stream, now)
	check("prepared", wire.StateLive, 1, fullRate)
	broadcasts.detach(cancelled, true, now)
	check("cancelled", wire.StateLive, 1, lowRate)
	next, _ := broadcasts.prepareUpgrade(low.stream, now)
	broadcasts.detach(low, false, now)
	check("previous epoch closed", wire.StateLive, 1, fullRate)
	broadcasts.attach(next, now)
	check("switched", wire.StateLive, 2, fullRate)

	overtaken := broadcasts.makeRequest("shop", 4, 2*fullRate, now)
	overtaken.ladder.Continues, observer.attached[overtaken] = 2, true
	broadcasts.open(overtaken, now)
	broadcasts.open(broadcasts.makeRequest("shop", 3, lowRate, now), now)
	if check("taken over", wire.StateLive, 3, lowRate); observer.attached[overtaken] || broadcasts.open(overtaken, now).Outcome != wire.OpenSuperseded {
		t.Error("the superseded broadcaster's next epoch is not fenced")
	}
}
