package directory

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (t *term) serveRecordingDeletion(request *http.Request) (any, error) {
	name, start := request.PathValue("name"), time.Now()
	result, err := t.commitRequest(request, state.Command{DeleteRecordings: &name})
	if err != nil {
		return nil, err
	}
	t.logger.Info("recordings deleted by an operator", "stream", name, "epoch", result.Epoch)
	return t.awaitDeletion(name, start)
}

// awaitDeletion returns once every origin has confirmed it, or confirmationTimeout after start.
func (t *term) awaitDeletion(name string, start time.Time) (admin.Deletion, error) {
	for {
		deletion, err := t.describeDeletion(name)
		if len(deletion.UnconfirmedOrigins) == 0 || time.Since(start) > confirmationTimeout {
			return deletion, err
		}
		time.Sleep(confirmationInterval)
	}
}

func (t *term) serveDeletion(request *http.Request) (any, error) {
	return t.describeDeletion(request.PathValue("name"))
}

func (t *term) describeDeletion(name string) (admin.Deletion, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ordered, found := t.state.Deletions[name]
	found = found && ordered.Epoch+uint32(len(ordered.GetOrders().DeletedShows)) > 0
	if !found && t.state.PrunedVersion != 0 {
		return admin.Deletion{}, fmt.Errorf("%w: stream %q has no deletion after checkpoint %d; all earlier ones are erased",
			state.ErrNotFound, name, t.state.PrunedVersion)
	} else if !found {
		return admin.Deletion{}, fmt.Errorf("%w: no recording of stream %q has been deleted", state.ErrNotFound, name)
	}
	deletion := admin.Deletion{Stream: name, Epoch: ordered.Epoch, UnconfirmedOrigins: []string{}, UnerasedOrigins: []string{}}
	for _, show := range ordered.GetOrders().DeletedShows {
		deletion.Shows = append(deletion.Shows, show.Show)
	}
	addOrigin := func(id string, report topology.CheckpointReport) {
		if report.Version < ordered.Version {
			deletion.UnconfirmedOrigins = append(deletion.UnconfirmedOrigins, id)
		}
		if report.ErasedVersion < ordered.Version {
			deletion.UnerasedOrigins = append(deletion.UnerasedOrigins, id)
		}
	}
	for _, assignment := range t.state.GetShardTable().ListAssignments(name) {
		for _, hall := range topology.Halls {
			id, report := fmt.Sprintf("hall %s of shard %d", hall, assignment.Shard), topology.CheckpointReport{}
			for _, node := range t.state.Nodes {
				if node.Role != topology.RoleOrigin || node.Hall != hall || node.Shard != assignment.Shard {
					continue
				}
				id = node.ID
				if t.tracker.GetSession(node) != nil && t.tracker.GetSession(node).Report.Checkpoint != nil {
					report = *t.tracker.GetSession(node).Report.Checkpoint
				}
			}
			addOrigin(id, report)
		}
	}
	slices.Sort(deletion.UnconfirmedOrigins)
	slices.Sort(deletion.UnerasedOrigins)
	return deletion, nil
}
