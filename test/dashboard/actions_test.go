//go:build video

package dashboard

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func TestDrainNeedsConfirmation(t *testing.T) {
	f := startFixture(t, 2)
	before := f.getStatus().Tiers["central"]
	f.page.setInput("node-search", "TRAL-2")
	f.page.waitForText("nodes", `^Node.*\s+central-2\s+active[^\n]*Drain\s*$`)
	f.page.clickButton("nodes", "Drain")
	f.page.waitForText("confirmation", `Drain central-2\?`)
	f.page.saveScreenshot("drain")
	f.page.clickButton("confirmation", "Cancel")
	if node, err := f.Admin.GetNode(t.Context(), "central-2"); err != nil || node.State != admin.StateActive {
		t.Errorf("after a cancelled dialog, the node is %s, %v", node.State, err)
	}
	f.page.clickButton("nodes", "Drain")
	f.page.clickButton("confirmation", "Drain")
	f.page.waitForText("nodes", `central-2\s+sealed`)
	f.page.waitForText("totals", `Live relays\s+3`)
	remaining, err := f.Admin.GetNode(t.Context(), "central-1")
	harness.RequireNoError(t, err)
	if after := f.getStatus().Tiers["central"]; before.LiveCount != 2 || after.LiveCount != 1 || after.Limit > 1.2*remaining.LastReport.Limit {
		t.Errorf("the tier went from %+v to %+v, expected one relay's capacity", before, after)
	}
}

func TestAnnounceAndRemoveSale(t *testing.T) {
	f := startFixture(t, 1)
	f.page.setTimeZone("Asia/Tokyo")
	year := time.Now().Year() + 1
	announce := func(stream string) {
		f.page.clickButton("sales-panel", "Announce a sale")
		f.page.waitForText("sale-zone", "Asia/Tokyo")
		for id, value := range map[string]string{"sale-stream": stream, "sale-opens": fmt.Sprint(year, "-03-01T20:00"), "sale-viewers": "2M", "sale-bitrate": "3M"} {
			f.page.setInput(id, value)
		}
		f.page.saveScreenshot("sale-form")
		f.page.clickButton("sale-dialog", "Review")
		f.page.waitForText("confirmation", fmt.Sprintf(`1 Mar %d, 20:00 GMT\+9, for 2,000,000 viewers. The autoscaler is off`, year))
		f.page.clickButton("confirmation", "Announce")
	}
	announce("no spaces")
	f.page.waitForText("confirmation-result", "^Refused: ")
	f.page.clickButton("confirmation", "Cancel")
	announce("a-stream-with-a-name-that-is-far-wider-than-the-screen-of-a-phone")
	f.page.waitForText("confirmation-result", "^Done, with a warning")
	f.page.clickButton("confirmation", "Close")
	sales, err := f.Admin.ListSales(t.Context())
	if err != nil || len(sales) != 1 || sales[0].ExpectedViewers != 2e6 || !sales[0].Opens.Equal(time.Date(year, 3, 1, 11, 0, 0, 0, time.UTC)) {
		t.Errorf("sales are %+v, %v", sales, err)
	}
	f.page.waitForText("sales", fmt.Sprintf(`1 Mar %d, 20:00 GMT\+9`, year))
	f.page.requireNoOverflow()
	f.page.clickButton("sales", "Remove")
	f.page.clickButton("confirmation", "Remove")
	f.page.waitForText("sales", "No sale is announced")
}

func TestFindAndEndBroadcast(t *testing.T) {
	f := startFixture(t, 1)
	var publishers []*process
	for index := range 17 {
		publishers = append(publishers, f.startPublisher(fmt.Sprintf("shop-%02d", index)))
	}
	f.page.setInput("stream-order", "name")
	f.page.waitForText("streams", `shop-14\s+live\s+0\s+1 to 15 of 17`)
	f.page.clickButton("streams", "Next")
	f.page.waitForText("streams", `shop-16\s+live\s+0\s+16 to 17 of 17`)
	f.page.setInput("stream-search", "P-03")
	f.page.waitForText("streams", `^Stream.*\s+shop-03\s+live\s+0\s*$`)
	f.startViewers("shop-03", 1)
	f.page.clickButton("streams", "shop-03")
	f.page.waitForText("stream", `Relays \(1\)\s+`+f.findBusiestRelay("shop-03").ID)
	f.page.clickButton("stream", "End broadcast")
	f.page.waitForText("confirmation", `End the broadcast of shop-03\?`)
	f.page.clickElement("document.getElementById('confirmation-checkbox')")
	f.page.clickButton("confirmation", "End broadcast")
	harness.WaitUntil(t, "the publisher is stopped", publishers[3].hasExited.Load)
	f.page.waitForText("stream", `shop-03 ended(?s).*stream ended by an operator epoch=\d+ revoked=true`)
	f.startPublisher("shop-031")
	f.page.setInput("stream-search", "shop-0")
	f.page.waitForText("streams", `shop-031\s+live`)
	f.page.setInput("stream-search", "shop-03")
	f.page.waitForText("streams", `^Stream.*\s+shop-031\s+live\s+0\s*$`)
	f.page.waitForText("stream", `^shop-03 ended`)
	f.page.requireTrue("scrollTo(0, 9999), scrollY > 0 && readiness.getBoundingClientRect().top >= 0")
	if publishers[4].hasExited.Load() {
		t.Error("another publisher has stopped")
	}
}

func TestSentActionCannotBeCancelledAndKeepsItsTarget(t *testing.T) {
	f := startFixture(t, 1, func(options *cluster.Options) { options.Scenario.Topology.Directory.Replicas = 1 })
	publisher := f.startPublisher("small")
	f.page.waitForText("stream", `^small live`)
	f.startPublisher("popular")
	f.startViewers("popular", 1)
	f.page.waitForText("streams", `popular\s+live\s+1\s+small`)
	f.page.clickButton("stream", "End broadcast")
	f.page.waitForText("confirmation", `End the broadcast of small\?`)

	resume := f.FindNode("directory-1").Pause()
	f.page.clickButton("confirmation", "End broadcast")
	f.page.clickButton("confirmation", "Cancel")
	harness.RequireNoError(t, chromedp.Do(f.page.tab, chromedp.KeyEvent(kb.Escape)))
	f.page.waitForText("confirmation-result", "can no longer be cancelled")
	resume()
	f.page.waitForText("confirmation", "^$")
	harness.WaitUntil(t, "the publisher is stopped", publisher.hasExited.Load)
}
