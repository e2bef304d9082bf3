package hls

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// epochJumps are 0, and what restores of the directory can add: values in each quarter of a ticket's 16 bits.
var epochJumps = []uint32{0, 100_000, 120_000, 135_000, 160_000}

// startShowAfterJump names the show as a hall does that has seen the previous one end.
func (c *testCluster) startShowAfterJump(jump uint32) {
	c.show, c.epoch, c.discontinuity = c.epoch+1, c.epoch+jump, c.discontinuity+1
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	c.publish(4)
}

// reissueTicket returns address with the ticket that another relay has issued in epoch, age ago.
func (c *testCluster) reissueTicket(id, address string, epoch uint32, age time.Duration) string {
	r := c.relays[id]
	request, err := parseTarget(strings.TrimPrefix(address, r.url))
	requireNoError(c.t, err)
	reissued, err := verifyClaim(r.Keys, &request, r.Now())
	requireNoError(c.t, err)
	reissued.epoch, reissued.clusterTime = uint16(epoch), reissued.clusterTime.Add(-age)
	return strings.Replace(address, request.ticket, reissued.signTicket(r.Keys, request.stream), 1)
}

func TestEachSessionGetsItsOwnShowAfterTheEpochHasJumped(t *testing.T) {
	for _, jump := range epochJumps {
		t.Run(fmt.Sprint(jump), func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "edge-1")
			earlierVariant := c.join("edge-0", "?rendition=low")[1]
			c.setState(wire.StateEnded)
			c.startShowAfterJump(jump)
			laterVariants := c.join("edge-0", "?rendition=low")
			c.beginRequest("edge-1", earlierVariant)
			c.beginRequest("edge-1", laterVariants[1])
			for _, r := range c.relays {
				r.advanceFeeds(endDelay)
			}
			c.requireEpoch(earlierVariant, 1, true)
			c.requireEpoch(laterVariants[0], c.epoch, false)
			c.requireEpoch(laterVariants[1], c.epoch, false)
		})
	}
}

func TestRelayWhoseStatusLagsDoesNotEndASessionOfALaterEpoch(t *testing.T) {
	for _, state := range []wire.StreamState{wire.StateLive, wire.StateEnded} {
		for _, jump := range epochJumps {
			t.Run(fmt.Sprint(state, "/", jump), func(t *testing.T) {
				c := startEmptyCluster(t, "", "edge-0", "edge-1")
				c.epoch += 100_000
				c.startNextShow()
				variant := c.reissueTicket("edge-1", c.join("edge-0", "?rendition=low")[1], c.epoch+jump+1, 0)
				c.setState(state)
				r, e := c.relays["edge-1"], c.beginRequest("edge-1", variant)
				r.advanceFeeds(endDelay)
				answer := r.answer(e, e.receivedAt+reloadTimeout)
				if answer.Status != http.StatusServiceUnavailable {
					c.requireEpoch(variant, c.epoch, false)
				}
				c.setState(wire.StateEnded)
				c.startShowAfterJump(jump)
				c.requireEpoch(variant, c.epoch, false)
			})
		}
	}
}

func TestOldSessionOfAShowFarBelowThePresentEpochEnds(t *testing.T) {
	c := startEmptyCluster(t, "", "edge-0", "edge-1")
	c.epoch += 100_000
	c.startNextShow()
	variant := c.reissueTicket("edge-1", c.join("edge-0", "?rendition=low")[1], 7, auth.MaxStatusLag)
	if _, text := c.fetch(variant, http.StatusOK); text != playlist.Header+endTag {
		t.Errorf("expected an empty final playlist, got\n%s", text)
	}
}
