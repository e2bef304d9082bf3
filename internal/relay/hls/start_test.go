package hls

import (
	"testing"
	"time"
)

func TestFirstPlaylistWaitsForTheDateOfItsTicket(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0")
	for delay, expectsWait := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		issuedAt := time.Now().Add(delay)
		name := sessionName{ticket: claim{issuedAt: issuedAt}.signTicket(c.keys, "shop"), holders: "x", segmentRelay: formatNodeHash(&c.relays["cloud-0"].Self)}
		c.listURIs(formatPlaylistURL(c.relays["edge-0"].url, "shop", name, 0))
		if early := time.Until(issuedAt); expectsWait != (early < 10*time.Millisecond) {
			t.Errorf("with a ticket dated %v ahead, the playlist came %v before that date", delay, early)
		}
	}
}

func TestCloudRelayHoldsReservationsUntilTheirStarts(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0")
	c.setBroadcast(0.8 * testLinkRate) // each viewer reserves a tenth of the link
	c.publish(4)
	r := c.relays["cloud-0"]
	for range 4 {
		c.join("cloud-0", "")
	}
	var lastStartAt time.Time
	r.mutex.Lock()
	for _, current := range r.listSessions() {
		lastStartAt = current.claim.issuedAt
	}
	r.mutex.Unlock()
	if delay := lastStartAt.Sub(c.start); delay < 500*time.Millisecond {
		t.Fatalf("the fourth session starts after %v, expected at least 500 ms", delay)
	}
	if r.sweep(time.Until(lastStartAt) + reservationTimeout - 250*time.Millisecond); r.getReport().Viewers == 0 {
		t.Error("the last reservation was released within reservationTimeout of its start")
	}
	if r.sweep(sessionTimeout); r.getReport().Viewers != 0 {
		t.Error("a reservation did not expire")
	}
}
