package repair

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// scrubPause precedes each pass. It keeps the disk free for catch-up after a start.
const scrubPause = time.Hour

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
	for keys, err := range local.IterateInventory() {
		if err != nil {
			return recordCount, damagedCount, err
		}
		for listed, err := range local.IterateEntries(keys) {
			if err == nil {
				err = pacer.Wait(ctx, history.ClassReplay, listed.Size)
			}
			if err == nil {
				recordCount++
				_, err = local.Read(listed)
			}
			if errors.Is(err, store.ErrDamaged) {
				damagedCount++
			} else if err != nil && !errors.Is(err, store.ErrExpired) {
				return recordCount, damagedCount, err
			}
			if err := sleepContext(ctx, time.Duration(float64(max(listed.Size, store.BlockSize))/rate*float64(time.Second))); err != nil {
				return recordCount, damagedCount, err
			}
		}
	}
	return recordCount, damagedCount, nil
}
