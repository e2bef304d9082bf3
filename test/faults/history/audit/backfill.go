package main

import (
	"context"
	"fmt"
	"time"
)

// backfillTimeout is the time without an ack after which a backfill gives up, as the product's publisher does.
const backfillTimeout = 2 * time.Minute

// cancelAttach calls cancel, and discards the result of an attach that is in progress.
func (b *broadcast) cancelAttach(cancel context.CancelFunc) {
	cancel()
	if b.attaching {
		if result := <-b.attachResults; result.connection != nil {
			result.connection.Close()
		}
		b.attaching = false
	}
}

// sendBackfill implements "Backfill" of docs/ingest-protocol.md. Call it after sendMedia has returned.
func (b *broadcast) sendBackfill() error {
	delete(b.unacked, b.chunkCount/chunksPerSegment) // That segment is incomplete.
	if len(b.unacked) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer b.cancelAttach(cancel)
	b.isBackfill = true
	b.recordEvent(Event{Kind: kindBackfill, Sequence: b.getSequence(0)})
	deadline, unackedCount := time.Now().Add(backfillTimeout), len(b.unacked)
	if err := b.attachBackfill(ctx, deadline); err != nil {
		return err
	}
	defer func() { b.leaveGateway("local") }()
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	for len(b.unacked) > 0 && time.Now().Before(deadline) {
		select {
		case record := <-b.records:
			if err := b.handleRecord(ctx, record); err != nil {
				return err
			}
		case result := <-b.attachResults:
			if err := b.handleAttachResult(result); err != nil {
				return err
			}
		case <-ticker.C:
			if time.Since(b.gateway.lastSendAt) > time.Second {
				b.sendPending(nil)
			}
			b.resumeIfStalled(ctx)
		}
		if len(b.unacked) < unackedCount {
			deadline, unackedCount = time.Now().Add(backfillTimeout), len(b.unacked)
		}
	}
	return nil
}

func (b *broadcast) attachBackfill(ctx context.Context, deadline time.Time) error {
	relays := b.listCandidates()
	for b.gateway = nil; time.Now().Before(deadline); {
		result := b.requestIngest(ctx, "GET", "backfill", relays, b.buildQuery())
		if err := b.handleAttachResult(attachResult{result, "backfill"}); err != nil || b.gateway != nil {
			return err
		}
		waitForHint(ctx, result)
	}
	return fmt.Errorf("no relay accepted the backfill of epoch %d within %s", b.epoch, backfillTimeout)
}
