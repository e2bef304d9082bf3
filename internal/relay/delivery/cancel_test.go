package delivery

import (
	"testing"

	"golang.org/x/net/http2"
)

func TestCancelledDownloadIsDiscardedOnlyIfMuchOfItIsLeft(t *testing.T) {
	for backlog, isClosingExpected := range map[int]bool{maxCancelledSize: false, maxCancelledSize + 1: true} {
		c := newVirtualRelay(t, nil).addHTTP2Client(initialWindow)
		c.writeRequest("/100", true)
		c.exchangeFrames()
		c.backlog = backlog
		c.WriteRSTStream(c.lastStreamID, http2.ErrCodeCancel)
		if c.exchangeFrames(); c.isClosed != isClosingExpected {
			t.Errorf("with a backlog of %d bytes, isClosed is %t", backlog, c.isClosed)
		}
	}
}
