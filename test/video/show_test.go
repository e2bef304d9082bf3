//go:build video

package video

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
)

func TestCleanStopContinuesTheShow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) { node.Relay.StopWindow = 5 * time.Second }
	})
	path := encodeFile(t, "input.mp4", standardInput+"-t 2")
	input, _ := decodeFrames(t, path, 0)
	for stream, publish := range map[string]publishFunc{"rtmp": publishRTMP(""), "post": publishPost(fmp4Output)} {
		t.Run(stream, func(t *testing.T) {
			t.Parallel()
			publish(t, c, stream, path)
			time.Sleep(2 * time.Second)
			publish(t, c, stream, path)
			c.readEndedStream(t, stream)
			publish(t, c, stream, path)
			c.readEndedStream(t, stream)
			for show, expected := range map[string][]frame{"1": slices.Concat(input, input), "3": input} {
				pictures, _ := decodeFrames(t, c.saveReplay(t, stream, "--show", show), 0)
				checkFrames(t, "show "+show, pictures, expected, false)
			}
		})
	}
}
