package cluster

import (
	"context"
	"log/slog"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/web/player"
)

const (
	clipStream          = "clip"
	clipAckTimeout      = 200 * time.Millisecond
	productCardInterval = 10 * time.Second
	cueRetryInterval    = 500 * time.Millisecond
)

var productCards = []string{
	`{"type":"product","title":"Linen shirt","price":"$39.00"}`,
	`{"type":"product","title":"Stoneware mug","price":"$12.00"}`,
	`{"type":"product","title":"Canvas bag","price":"$19.00"}`,
}

// StartClip loops the built-in video clip as a stream of its own, and returns
// the address of the page that plays it. Call stop before the nodes are stopped.
func (c *Cluster) StartClip() (watchURL string, stop func(), err error) {
	return c.StartNamedClip(clipStream)
}

// StartNamedClip is StartClip for any stream.
func (c *Cluster) StartNamedClip(stream string) (watchURL string, stop func(), err error) {
	token, err := c.SignToken(auth.ScopePublish, stream)
	if err != nil {
		return "", nil, err
	}
	relays := append(c.ListAddresses(scenario.TierCentral, GetPublicURL), c.ListAddresses(scenario.TierEdge, GetPublicURL)...)
	options := encoder.Options{
		Publisher: client.PublisherOptions{Entries: relays, Stream: stream, Token: token, AckTimeout: clipAckTimeout},
		Logger:    slog.New(slog.DiscardHandler), EndOnCancel: true,
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go c.postProductCards(ctx, stream)
	go func() {
		defer close(stopped)
		if err := encoder.PublishClip(ctx, options); ctx.Err() == nil {
			c.Logger.Warn("the video clip stopped", "error", err)
		}
	}()
	return relays[0] + player.FormatWatchPath(stream), func() { cancel(); <-stopped }, nil
}

// postProductCards posts productCards in turn to stream, as a shop's backend would, until ctx ends.
func (c *Cluster) postProductCards(ctx context.Context, stream string) {
	for index := 0; ; {
		delay := cueRetryInterval // the stream is not open yet
		if _, err := c.Admin.PostCue(ctx, stream, []byte(productCards[index])); err == nil {
			delay, index = productCardInterval, (index+1)%len(productCards)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}
