//go:build video

package dashboard

import (
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func TestStreamHealthExplainsSellers(t *testing.T) {
	f := startFixture(t, 1)
	encoder, publisher := f.startEncoder("camera", f.signPublishToken("camera")), f.startPublisher("shop")
	f.page.setInput("stream-search", "camera")
	f.page.waitForText("stream", `camera live(?s).*Gateway\s+central-1\s+Bitrate\s+[3-6]\d\d kbit/s\s+Frames/s\s+25\s+Keyframe interval\s+2 s`)
	f.waitForEvent("shop", `Bitrate +(9\d|10\d) kbit/s`)

	for _, seller := range []*process{encoder, publisher} {
		harness.RequireNoError(t, seller.Process.Signal(syscall.SIGSTOP))
	}
	f.waitForEvent("shop", "input stalled")
	f.waitForEvent("camera", "the encoder sends no media")
	harness.RequireNoError(t, encoder.Process.Signal(syscall.SIGCONT))
	f.waitForEvent("camera", `the encoder was silent.*duration=\d`)
	f.waitForEvent("shop", "broadcaster disconnected.*reason=idle_timeout")

	f.startEncoder("camera", f.signPublishToken("other"))
	f.page.waitForText("stream", `central-1 broadcaster refused protocol=rtmp reason=.*is for stream`)
	f.startEncoder(f.signPublishToken("camera"), "camera") // the harness fails the test if a token is logged
	harness.WaitUntil(t, "both refusals are logged", func() bool {
		return strings.Count(harness.ReadLog(f.Cluster, f.FindNode("central-1")), "broadcaster refused") == 2
	})
	f.page.saveScreenshot("events")
	f.startProcess(harness.GetBinary(), "publish", "shop", "--relay", f.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[1], "--token", "wrong")
	f.waitForEvent("shop", "central-2 +broadcaster refused +protocol=native")
}

func TestSessionsHaveClosingRecords(t *testing.T) {
	f := startFixture(t, 1)
	publisher := f.startPublisher("shop")
	viewer := f.startProcess(harness.GetBinary(), "watch", "shop", "--relay", f.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)[0])
	relay := f.findBusiestRelay("shop")
	stream, err := f.Admin.GetStream(t.Context(), "shop")
	harness.RequireNoError(t, err)
	waitForClosing := func(id, kind, reason string) {
		harness.WaitUntil(t, id+" has a closing record", func() bool {
			var closing diagnosis.Closing
			_, body := f.fetchMonitor(id, "/sessions?stream=shop")
			json.NewDecoder(strings.NewReader(body)).Decode(&closing) // it stays empty without a record
			return closing.Kind == kind && closing.Reason == reason && closing.EndedAt.After(closing.StartedAt)
		})
	}
	harness.RequireNoError(t, viewer.Process.Kill())
	waitForClosing(relay.ID, diagnosis.KindViewer, "peer_closed")
	harness.WaitUntil(t, "the closing is logged", func() bool { return strings.Contains(harness.ReadLog(f.Cluster, relay), "session closed") })
	harness.WaitUntil(t, "the gateway is known", func() bool {
		stream, _ = f.Admin.GetStream(t.Context(), "shop")
		return stream.Ingest != nil
	})
	harness.RequireNoError(t, publisher.Process.Signal(syscall.SIGINT))
	waitForClosing(stream.Ingest.Gateway, diagnosis.KindBroadcaster, "finished")
}
