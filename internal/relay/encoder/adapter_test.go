package encoder

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestPostThatGivesNoFrameTimesOut(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		body, sender := net.Pipe()
		start, failed := time.Now(), make(chan time.Duration, 1)
		go func() {
			newPostSource(body, body).ReadSample()
			failed <- time.Since(start)
			body.Close()
		}()
		for range 2 * postFrameTimeout / time.Second {
			io.WriteString(sender, "\x00\x00\x00\x08free")
			time.Sleep(time.Second)
		}
		if elapsed := <-failed; elapsed < postFrameTimeout || elapsed > postFrameTimeout+time.Second {
			t.Errorf("the request failed after %v, expected %v", elapsed, postFrameTimeout)
		}
	})
}
