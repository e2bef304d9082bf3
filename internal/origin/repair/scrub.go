package repair

import (
	"context"
	"log/slog"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// scrubPause precedes each pass. It keeps the disk free for catch-up after a start.
const scrubPause = time.Hour

// minScrubSleep is above the resolution of a timer.
const minScrubSleep = 5 * time.Millisecond

// RunScrubber reads every stored record again and again at up to rate bytes per second, until ctx ends. The
// store reports a damaged record as it does for any read, so that it is repaired while the peer's copy
// still exists.
func RunScrubber(ctx context.Context, local *store.Store, pacer *history.Pacer, rate float64, logger *slog.Logger) {
	for sleepContext(ctx, scrubPause) == nil {
		recordCount, damagedCount, err := scrubRecords(ctx, local, pacer, rate)
		if ctx.Err() == nil {
			logger.Info("scrub pass ended", "records", recordCount, "damaged", damagedCount, "error", err)
		}
	}
}

func scrubRecords(ctx context.Context, local *store.Store, pacer *history.Pacer, rate float64) (recordCount, damagedCount int, err error) {
	var unsleptTime time.Duration
	result, err := local.Scrub(func(size int) error {
		unsleptTime += time.Duration(float64(max(size, store.BlockSize)) / rate * float64(time.Second))
		if unsleptTime >= minScrubSleep {
			if err := sleepContext(ctx, unsleptTime); err != nil {
				return err
			}
			unsleptTime = 0
		}
		return pacer.Wait(ctx, history.ClassReplay, size)
	})
	return result.RecordCount, result.DamagedCount, err
}
