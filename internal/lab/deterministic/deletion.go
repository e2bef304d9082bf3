package deterministic

import (
	"bytes"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// deletion is an operator's order that the directory has committed.
type deletion struct {
	grantKey
	// isConfirmed: every origin of the stream has had it, as when `vokalo stream delete-recordings` names none.
	isConfirmed bool
}

// scheduleDeletion deletes the recordings of a seller that is on air.
func (sim *simulation) scheduleDeletion(at time.Duration) {
	sim.Schedule(at, func() {
		if len(sim.broadcasters) == 0 {
			return
		}
		name := sim.broadcasters[sim.Random.IntN(len(sim.broadcasters))].planned.Name
		sim.commitResultAsOperator(state.Command{DeleteRecordings: &name}, func(result state.Result) {
			sim.trace("operator", "recordings deleted stream=%s epoch=%d error=%v", name, result.Epoch, result.Err)
			if result.Err == nil {
				sim.deletions = append(sim.deletions, &deletion{grantKey: grantKey{name, result.Epoch}})
			}
		})
	})
}

func (sim *simulation) listStreamOrigins(stream string) (origins []*node) {
	for _, assignment := range sim.getShardTable().ListAssignments(stream) {
		halls := sim.getHalls(assignment.Shard)
		origins = append(origins, halls[:]...)
	}
	return origins
}

// checkDeletions runs at the end of every second.
func (sim *simulation) checkDeletions() {
	for _, d := range sim.deletions {
		key, isEverywhere := history.NewKey(store.HashStream(d.stream), d.epoch, 0), true
		for _, n := range sim.listStreamOrigins(d.stream) {
			isDeleted := n.isUp() && n.origin.store.IsDeleted(key)
			if d.isConfirmed && n.isUp() && !isDeleted && n.origin.checkpoints.CheckDeletions() == nil {
				sim.addBreach(invariantDeletion, "%s would replay the deleted epoch %d of stream %q",
					n.getName(), d.epoch, d.stream)
			}
			isEverywhere = isEverywhere && isDeleted
		}
		d.isConfirmed = d.isConfirmed || isEverywhere
	}
}

// checkErasures searches the disks for the payloads of deleted epochs, once the halls are in sync.
func (sim *simulation) checkErasures() {
	for granted := range sim.invariants.isGranted {
		if !sim.isDeleted(granted, true) {
			continue
		}
		standIn := makeStandIn(granted.stream, granted.epoch, true)
		for _, n := range sim.listStreamOrigins(granted.stream) {
			n.disk.segments.ModifyFiles(func(name string, data []byte) []byte {
				if bytes.Contains(data, standIn) {
					sim.addBreach(invariantDeletion, "%s still has a deleted epoch in %s", n.getName(), name)
				}
				return data
			})
		}
	}
}

// isDeleted reports whether an operator has deleted an epoch, or with needsConfirmation was also told so.
func (sim *simulation) isDeleted(granted grantKey, needsConfirmation bool) bool {
	for _, d := range sim.deletions {
		if d.stream == granted.stream && granted.epoch <= d.epoch && (d.isConfirmed || !needsConfirmation) {
			return true
		}
	}
	return false
}
