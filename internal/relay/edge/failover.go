package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// awaitVerdict finds out whether a native viewer's resume may be lowered, and reports whether it must wait for that.
// A viewer that cannot be lowered does not wait, but its relay is probed too.
func (c *Core) awaitVerdict(join *Join, now time.Time) (mustWait bool) {
	query := &join.query
	if !query.Resume || join.Price != nil {
		return false
	}
	verdict := c.Admission.JudgeFailover(now, &query.Client)
	query.MayBeLowered = verdict == admission.VerdictLower || join.Request.IsDisplaced
	if join.verdictDeadline.IsZero() {
		join.verdictDeadline = now.Add(admission.VerdictTimeout)
	}
	dependsOnVerdict := query.AcceptLower && query.Current > 0 && !query.MayBeLowered && !query.ReplacesSession
	if verdict == admission.VerdictPending && dependsOnVerdict && now.Before(join.verdictDeadline) {
		return true
	}
	join.verdictDeadline = time.Time{}
	return false
}

// pollVerdict decides join again after admission.VerdictPollInterval, unless x has closed by then.
func (e *Edge) pollVerdict(x *delivery.Exchange, join *Join, answer func(Outcome)) {
	worker := x.GetWorker()
	retry := &delivery.Task{Run: func(time.Time) {
		if !x.IsClosed() {
			e.AdmitJoin(x, join, answer)
		}
	}}
	worker.SetTimer(retry, worker.Now().Add(admission.VerdictPollInterval))
}
