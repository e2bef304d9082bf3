package encoder

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

func TestRemainderOpensBeforeTheNextConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var continuedEpochs []uint32
		var lastOpenedAt time.Time
		start, ended := time.Now(), make(chan time.Time, 3)
		returnsAt := start.Add(30 * time.Second)
		adapter := Adapter{
			Logger: slog.New(slog.DiscardHandler),
			Admit:  func(string, string) (func(), error) { return func() {}, nil },
			open: func(ctx context.Context, options client.PublisherOptions) (epochPublisher, error) {
				var delay time.Duration
				if time.Since(start) > 5*time.Second { // the directory is down, and a continuation is the last to retry
					delay = time.Until(returnsAt) + time.Duration(options.Continues)*time.Second
				}
				select {
				case <-time.After(delay):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				mutex.Lock()
				defer mutex.Unlock()
				continuedEpochs, lastOpenedAt = append(continuedEpochs, options.Continues), time.Now()
				return suspendableEpoch{closeRecorder{ended: ended}}, nil
			},
		}
		for _, source := range []*testRun{{modify: padVideo(10*time.Second, 1_000_000)}, {}} {
			source.start, source.duration = time.Now(), runDuration
			source.loop, _ = clip.NewLoop()
			if err := adapter.HandleRTMP(t.Context(), "shop?token=t&bitrate=400k", source); err != nil {
				t.Fatal(err)
			}
		}
		adapter.Shutdown(t.Context())
		if delay := lastOpenedAt.Sub(returnsAt); !slices.Equal(continuedEpochs, []uint32{0, 1, 0}) || delay >= continuationDelay {
			t.Errorf("the epochs continue %v, and the last opens %v after the directory's return; expected [0 1 0], within continuationDelay", continuedEpochs, delay)
		}
	})
}

type suspendableEpoch struct{ closeRecorder }

func (suspendableEpoch) Epoch() uint32                 { return 1 }
func (suspendableEpoch) Err() error                    { return nil }
func (suspendableEpoch) Suspend(context.Context) error { return nil }
func (suspendableEpoch) inheritCues(epochPublisher)    {}
