package encoder

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestBroadcastThatWasNeverAdmittedFails(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		loop, _ := clip.NewLoop()
		options := Options{Recorded: true, EndOnCancel: true, Logger: slog.New(slog.DiscardHandler)}
		err := publishThrough(ctx, loop, options, func(ctx context.Context, _ client.PublisherOptions) (showPublisher, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if err == nil || !strings.Contains(err.Error(), "nothing was published") {
			t.Errorf("error is %v, expected one that says that nothing was published", err)
		}
	})
}

type panickingSource struct{}

func (panickingSource) ReadSample() (media.Sample, error) { panic("malformed input") }

func TestPanicOfAParserFailsOnlyItsBroadcast(t *testing.T) {
	err := Publish(t.Context(), panickingSource{}, Options{Logger: slog.New(slog.DiscardHandler)})
	if err == nil || !strings.Contains(err.Error(), "malformed input") {
		t.Errorf("error is %v, expected the panic", err)
	}
}
