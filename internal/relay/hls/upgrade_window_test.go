package hls

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestUpgradeToARenditionThatHasNotArrivedKeepsListedSegments(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	variant := c.joinEarlier("edge-0", "edge-0")
	c.play(variant, "edge-0", 0)
	c.publishRenditions(3, 0, 1)
	before := c.play(variant, "edge-0", 0)
	c.allowUpgrades()
	c.relays["edge-0"].sweep(0)
	if after := c.listURIs(variant); !slices.Equal(after, before) {
		t.Errorf("the playlist has %d segments after the upgrade, expected the same %d", len(after), len(before))
	}
}

// publishRenditions publishes count segments of which the renditions below first and from end on are lost.
func (c *testCluster) publishRenditions(count, first, end int) {
	for range count {
		c.stream.PublishParts(segment.NewSingleParts(c.buildSet(true)[first:end]), 0)
	}
}

// requireAppended requires that the playlist at address begins with before, both while lost segments are awaited and afterwards.
func (c *testCluster) requireAppended(address string, before []string, rendition int) {
	c.t.Helper()
	if after := c.listURIs(address); len(after) < len(before) || !slices.Equal(after[:len(before)], before) {
		c.t.Errorf("the playlist changed from %q to %q", before, after)
	}
	time.Sleep(timing.HoleTimeout + 100*time.Millisecond)
	c.relays["edge-0"].Tick(false)
	if after := c.play(address, "edge-0", rendition); !slices.Equal(after[:len(after)-1], before) {
		c.t.Errorf("the playlist changed from %q to %q", before, after)
	}
}

func TestLeadingGapsOfANewRenditionRemoveNoListedSegment(t *testing.T) {
	c := startEmptyCluster(t, "", "edge-0")
	c.publishRenditions(4, 0, 1)
	variant := c.joinEarlier("edge-0", "edge-0")
	before := c.play(variant, "edge-0", 0)
	c.allowUpgrades()
	c.relays["edge-0"].sweep(0)
	c.publish(1)
	c.requireAppended(variant, before, 1)
}

func TestNewLadderRemovesNoListedSegment(t *testing.T) {
	for name, join := range map[string]func(*testCluster) string{
		"basic player": func(c *testCluster) string {
			c.userAgent = "Lavf/60"
			return c.join("edge-0", "")[1]
		},
		"CDN": func(c *testCluster) string {
			c.changeView(func(view *topology.View) { view.Policy.CDNURL = c.relays["edge-0"].url })
			c.fill("edge-0", -0.02*testLinkRate)
			return c.join("edge-0", "")[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startEmptyCluster(t, "", "edge-0")
			c.publishRenditions(4, 1, 2)
			variant := join(c)
			before := c.play(variant, "edge-0", 1)
			c.names, c.show = []string{"high"}, 1
			c.setBroadcast(16 * testSegmentSize)
			c.publish(1)
			c.requireAppended(variant, before, 0)
		})
	}
}

func TestAdjustmentOfTheTicketClockDoesNotUpgradeASession(t *testing.T) {
	c, now := startCluster(t, "", "edge-0"), time.Now()
	signAndVerify := func(signed claim) claim {
		verified, err := verifyClaim(c.keys, &request{stream: "shop", sessionName: sessionName{ticket: signed.signTicket(c.keys, "shop")}}, now)
		if err != nil {
			t.Fatal(err)
		}
		return verified
	}
	held := signAndVerify(claim{requested: 1, issuedAt: now})
	c.keys.TicketClock.Synchronize(now, now.Add(-2*time.Second))
	for name, current := range map[string]claim{"held": held, "renewed": signAndVerify(held)} {
		if ceiling := current.getCeiling(now.Add(-time.Second)); ceiling != 0 {
			t.Errorf("ceiling of the %s claim is %d, expected 0", name, ceiling)
		}
	}
}

func TestRelayThatHasJustStartedDoesNotLowerAnUpgradedSession(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, variant := c.relays["edge-0"], c.joinEarlier("edge-0", "edge-0")
	c.keys.TicketClock.Start(time.Now())
	request, err := parseTarget(strings.TrimPrefix(variant, r.url))
	requireNoError(t, err)
	if answer := r.begin(new(exchange), request, false, startInstant+time.Second); answer == nil || answer.Status != http.StatusServiceUnavailable {
		t.Errorf("before the first hint the playlist is not refused: %+v", answer)
	}
	c.allowUpgrades()
	c.keys.TicketClock.Synchronize(time.Now(), time.Now())
	c.play(variant, "edge-0", 1)
}

func TestSessionRisesOnlyAsANewcomerAndOnlyOnce(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	variant := c.join("edge-0", "?rendition=low")[0]
	c.play(variant, "edge-0", 0)
	entry := strings.TrimSuffix(variant, "0/live.m3u8") + entryName
	release := c.fill("edge-0", -0.02*testLinkRate)
	if variants := c.listURIs(entry + "?rendition=high"); len(variants) != 1 {
		t.Errorf("a full relay lists %q, expected one variant", variants)
	}
	release()
	if variants := c.listURIs(entry); len(variants) != 1 {
		t.Errorf("without a rendition got %q, expected one variant", variants)
	}
	raised := c.listURIs(entry + "?rendition=high")
	if len(raised) != 2 {
		t.Fatalf("got %q, expected two variants", raised)
	}
	c.play(raised[1], "edge-0", 1)
	if repeated := c.listURIs(entry + "?rendition="); !slices.Equal(repeated, raised) || c.relays["edge-0"].getReport().Viewers != 2 {
		t.Errorf("a repeat lists %q, expected %q and no further viewer", repeated, raised)
	}
}

func TestRelayThatRestartsWithoutTheDirectoryKeepsAnUpgrade(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	c.keys.TicketClock.Start(time.Now())
	c.relays["edge-0"].RestoreUpgradeTime(time.Now().Add(-time.Second))
	c.play(c.joinEarlier("edge-0", "edge-0"), "edge-0", 1)
}
