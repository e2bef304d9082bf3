package fanout

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxPromptSilence after its latest segment, a viewer has had two prompt heartbeats. They cover the failover of a parent
// or a gateway, which leaves the viewer no time for the usual timeout if this relay stalls too.
const maxPromptSilence = timing.ViewerHeartbeatInterval + 3*timing.PartHeartbeatInterval/2

func (w *Worker) scheduleSweep() {
	w.SetTimer(&w.sweeper, alarm.Align(w.Now(), delivery.SweepInterval))
}

func (w *Worker) listSilentViewers(now time.Time) {
	clear(w.silent)
	w.silent = w.silent[:0]
	for _, v := range w.viewers {
		if now.Sub(v.wroteAt) > v.getHeartbeatInterval()-delivery.SweepInterval {
			w.silent = append(w.silent, v)
		}
	}
	if len(w.viewers) > 0 {
		w.scheduleSweep()
	}
	w.sendHeartbeats(now)
}

func (v *Viewer) getHeartbeatInterval() time.Duration {
	if v.cursor.hasParts || v.isCatchingUp || v.isPrompt {
		return timing.PartHeartbeatInterval
	}
	return timing.ViewerHeartbeatInterval
}

// sendHeartbeats writes to the silent viewers that cannot wait for another wake-up. A segment that is slightly late
// thus saves a packet and its acknowledgement.
func (w *Worker) sendHeartbeats(now time.Time) {
	mode := w.GetHeartbeatMode(now)
	if mode == healthscore.HeartbeatsOff {
		return
	}
	w.silent = slices.DeleteFunc(w.silent, func(v *Viewer) (isDone bool) {
		dueAt := v.wroteAt.Add(v.getHeartbeatInterval() - budget.WakeInterval)
		if v.exchange.IsBlocked() || v.exchange.HasBacklog() || dueAt.Sub(now) > delivery.SweepInterval {
			return true
		}
		if dueAt.After(now) {
			w.SetTimer(&w.heartbeatTask, dueAt)
			return false
		}
		if w.GetHeartbeatMode(w.table.Now()) == healthscore.HeartbeatsOff { // the process has stalled within this batch
			return true
		}
		v.isPrompt = mode == healthscore.HeartbeatsPrompt && !v.cursor.hasParts && now.Sub(v.mediaAt) < maxPromptSilence
		heartbeat := wire.Heartbeat{Interrupted: v.feed.status.State == wire.StateInterrupted, IsPrompt: v.isPrompt}
		w.records, v.deferred = heartbeat.AppendFrame(append(w.records[:0], v.deferred...)), nil
		w.write(v, w.records, false, now)
		return true
	})
}
