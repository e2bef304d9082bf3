//go:build video

package dashboard

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func TestSignInAndOut(t *testing.T) {
	c := harness.StartCluster(t, 2)
	const markup = `<img src=x onerror="document.title='run'">`
	_, err := c.Admin.AddSale(t.Context(), admin.Sale{ID: markup, Stream: "shop", Opens: time.Now().Add(time.Hour), Ends: time.Now().Add(2 * time.Hour), ExpectedViewers: 1234})
	harness.RequireNoError(t, err)
	status, err := c.Admin.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	nodes := c.ListNodes()
	follower := nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Tier == scenario.TierDirectory && node.ID != status.Leader })]

	p := openPage(t, cluster.GetPublicURL(follower.Link.GetEndpoint()))
	p.waitForText("sign-in", "Admin token")
	p.submitInput("token", "wrong")
	p.waitForText("error", "not a whole admin token")
	p.requireTrue("document.getElementById('main').hidden")
	token, err := c.SignToken(auth.ScopeAdmin, "")
	harness.RequireNoError(t, err)
	p.submitInput("token", token)
	p.waitForText("readiness", "^Healthy")

	p.waitForText("sales", "<img src=x onerror")
	p.setInput("stream-search", markup+"/../nodes")
	p.waitForText("stream", "No stream is named “<img src=x")
	p.requireTrue("document.images.length === 0 && document.title === 'Vokalo'")

	const isOffered = "document.getElementById('announce-sale').checkVisibility() || document.querySelector('#sales button').checkVisibility()"
	p.requireTrue(isOffered)
	p.clickButton("navigation", "Sign out")
	readToken, err := c.SignToken(auth.ScopeRead, "")
	harness.RequireNoError(t, err)
	p.submitInput("token", readToken)
	p.waitForText("readiness", "^Healthy")
	p.waitForText("sales", "<img src=x onerror")
	p.requireTrue("!document.getElementById('main').hidden && !(" + isOffered + ")")

	p.clickButton("navigation", "Sign out")
	p.waitForText("sign-in", "Admin token")
	p.requireTrue("document.getElementById('main').hidden && !Object.values(sessionStorage).some(Boolean)")
	playToken, err := c.SignToken(auth.ScopePlay, "shop")
	harness.RequireNoError(t, err)
	p.submitInput("token", playToken)
	p.waitForText("error", "^This token is for publishing, playback or replay")
}

// TestSurge follows the demo's flash sale. docs/images/dashboard.png is its screenshot "scaled-out".
func TestSurge(t *testing.T) {
	demo, err := simulate.LoadDemo()
	harness.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	started, finished := make(chan *cluster.Cluster, 1), make(chan struct{})
	options := simulate.Options{
		Scenario: demo, OutputDirectory: t.TempDir(), NodeExecutable: harness.GetBinary(), UseLoopback: true,
		Progress: t.Output(), ProgressInterval: 10 * time.Second, Operate: func(_ context.Context, c *cluster.Cluster) { started <- c },
	}
	var runError error
	go func() {
		defer close(finished)
		runError = simulate.Run(ctx, options)
	}()
	defer func() {
		cancel()
		<-finished
	}()
	var c *cluster.Cluster
	select {
	case c = <-started:
	case <-finished:
		t.Fatal(runError)
	}
	opens := time.Now().Add(3 * time.Hour)
	_, err = c.Admin.AddSale(ctx, admin.Sale{ID: "evening", Stream: "star", Opens: opens, Ends: opens.Add(time.Hour), ExpectedViewers: 1500})
	harness.RequireNoError(t, err)

	p := openPage(t, c.Admin.GetDashboardURL())
	p.waitForText("totals", `Queued viewers\s+[1-9]\d`)
	p.requireTrue("location.hash === ''")
	p.waitForText("autoscaler", `booting(?s).*Last action`)
	p.clickButton("streams", "star")
	p.waitForText("stream", `star live, epoch 1(?s).*origin-a0.*token \d+.*edge-`)
	p.waitForText("problems", "Viewers in the queue")
	p.saveScreenshot("queueing")
	p.waitForText("relays", `cloud \(\d\)\s+[1-9]\d+ viewers`)
	p.waitForText("chart-instances", `booting 0`)
	p.waitForText("totals", `Queued viewers\s+0`)
	p.waitForText("halls", `a\s+1 up`)
	p.saveScreenshot("scaled-out")
}
