package directory

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	pathJournal        = "/raft/v1/journal"         // takes a health.Cursor from another replica, and answers a health.Batch
	pathJournalEntries = "/raft/v1/journal-entries" // takes a health.Batch from the leader
	// pushTimeout is the delay after which the followers have copied an entry by themselves.
	pushTimeout = peerPollInterval
	// A status has up to recentIncidentCount incidents that ended within recentIncidentAge.
	recentIncidentCount = 5
	recentIncidentAge   = time.Hour
	// firstMergeTimeout is how long a new leader waits for a replica's journal.
	firstMergeTimeout = time.Second
	// maxStreamIncidentCount bounds those of one stream's description.
	maxStreamIncidentCount = 32
)

func (s *server) serveJournal(writer http.ResponseWriter, request *http.Request) {
	var after health.Cursor
	if err := decodeAdminBody(request, &after); err != nil {
		writeError(writer, err)
		return
	}
	writeJSON(writer, http.StatusOK, s.journal.ReadBatch(after))
}

func (s *server) serveJournalEntries(writer http.ResponseWriter, request *http.Request) {
	var batch health.Batch
	if err := protocol.DecodeBody(request.Body, &batch); err != nil {
		writeError(writer, err)
		return
	}
	s.journal.ApplyBatch(batch)
	writeJSON(writer, http.StatusOK, struct{}{})
}

// pushEntries sends entries that no node would repeat to the other replicas. It returns once a majority has them, or
// after pushTimeout.
func (s *server) pushEntries(batch health.Batch) {
	body, _ := protocol.EncodeBody(batch) // a replica that refuses the body copies the entries later
	results := make(chan error, len(s.settings.Replicas))
	for _, address := range s.settings.Replicas {
		if address != s.settings.Advertise {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), pushTimeout)
				defer cancel()
				results <- s.callPeer(ctx, address, pathJournalEntries, body, &struct{}{})
			}()
		}
	}
	for pendingCount, neededCount := len(s.settings.Replicas)-1, len(s.settings.Replicas)/2; min(pendingCount, neededCount) > 0; pendingCount-- {
		if <-results == nil {
			neededCount--
		}
	}
}

// copyJournal keeps this replica's journal level with the leader's until ctx ends.
func (s *server) copyJournal(ctx context.Context) {
	var cursor health.Cursor
	ticker := time.NewTicker(peerPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		address := s.findOtherLeader()
		if address == "" {
			continue
		}
		batch, err := s.fetchBatch(ctx, address, cursor)
		if err != nil {
			s.logger.Debug("cannot copy the leader's journal", "error", err)
			continue
		}
		s.journal.ApplyBatch(batch)
		cursor = batch.Next
	}
}

func (s *server) fetchBatch(ctx context.Context, address string, after health.Cursor) (batch health.Batch, err error) {
	body, _ := json.Marshal(after) // it has only integers
	err = s.callPeer(ctx, address, pathJournal, body, &batch)
	return batch, err
}

// mergeJournals adds what the other replicas hold, which this one lacks if it has been down, and resumes their incidents.
func (t *term) mergeJournals(ctx context.Context) {
	var copiers sync.WaitGroup
	for _, address := range t.settings.Replicas {
		copiers.Go(func() {
			for cursor, timeout := (health.Cursor{}), firstMergeTimeout; address != t.settings.Advertise; timeout = peerTimeout {
				attemptContext, cancel := context.WithTimeout(ctx, timeout)
				batch, err := t.fetchBatch(attemptContext, address, cursor)
				cancel()
				if err != nil {
					return
				}
				t.journal.ApplyBatch(batch)
				if cursor = batch.Next; !batch.IsFull() {
					return
				}
			}
		})
	}
	copiers.Wait()
	t.timelineMutex.Lock()
	defer t.timelineMutex.Unlock()
	t.resumeIncidents()
	t.isJournalMerged.Store(true)
}

func (t *term) resumeIncidents() {
	t.timeline.Resume(t.journal.ListIncidents(), t.startedAt.Add(leader.FirstLeaseDuration))
}

func (t *term) serveIncidents(request *http.Request) (any, error) {
	err := t.pollState(request.Context(), t.startedAt, func(time.Duration) bool { return t.isJournalMerged.Load() })
	return t.journal.ListIncidents(), err
}

// listRecentIncidents returns admin.Status.RecentIncidents.
func (t *term) listRecentIncidents(now time.Time) []admin.Incident {
	recent := slices.DeleteFunc(t.journal.ListIncidents(), func(incident admin.Incident) bool {
		return incident.Until.IsZero() || now.Sub(incident.Until) > recentIncidentAge
	})
	return recent[:min(len(recent), recentIncidentCount)]
}

// recordChanges logs the problems that have started or ended, and enters them in the journal. It takes server.mutex.
func (t *term) recordChanges(changes health.Changes, now time.Time) {
	var started health.Batch
	for _, problem := range changes.Started {
		t.logger.Warn("problem started", "kind", problem.Kind, "node", problem.Node, "summary", problem.Summary)
		var streams []topology.StreamReport
		for id := range strings.SplitSeq(problem.Node, ",") {
			streams = append(streams, t.listCarriedStreams(id)...)
		}
		started.Incidents = append(started.Incidents, health.NewIncident(problem, streams))
	}
	if t.journal.ApplyBatch(started); len(started.Incidents) > 0 { // the next leader ends them if it has to
		go t.pushEntries(started)
	}
	for _, problem := range changes.Grown {
		t.journal.RaiseIncident(problem)
	}
	t.mutex.Lock()
	outage, hasOutage := t.outages.TakeIncident(now)
	t.mutex.Unlock()
	if hasOutage {
		t.journal.AddIncident(outage)
	}
	for _, problem := range changes.Ended {
		t.logger.Info("problem ended", "kind", problem.Kind, "node", problem.Node, "since", problem.Since)
		t.journal.EndIncident(problem, now)
	}
}

// listCarriedStreams returns the streams that a node last reported. An origin has no viewers of its own, so its streams
// get those of the whole cluster. It takes server.mutex.
func (t *term) listCarriedStreams(id string) (streams []topology.StreamReport) {
	t.mutex.Lock()
	node, totals := t.state.Nodes[id], t.tracker.GetStreamTotals()
	if node != nil && t.tracker.GetSession(node) != nil {
		streams = t.tracker.GetSession(node).LastStreams
	}
	isOrigin := node != nil && node.Role == topology.RoleOrigin
	t.mutex.Unlock()
	if isOrigin {
		streams = slices.Clone(streams)
		for index, stream := range scan.Locking(&t.mutex, slices.All(streams)) {
			streams[index].Viewers = totals.Get(stream.Stream).ViewerCount
		}
	}
	return streams
}

// recordHeartbeatArrival passes heartbeat to the meter of the directory's outages. It takes server.mutex.
func (t *term) recordHeartbeatArrival(heartbeat *protocol.Heartbeat) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.outages.AddHeartbeat(time.Now(), heartbeat.NodeID, heartbeat.AnswerGap)
}

// recordPause enters a pause that heartbeat is the first to report. It precedes the heartbeat's other effects,
// which replace the streams that the node had before. It takes server.mutex.
func (t *term) recordPause(heartbeat *protocol.Heartbeat) {
	pause := heartbeat.Report.Pause
	if pause == nil {
		return
	}
	t.mutex.Lock()
	node := t.state.Nodes[heartbeat.NodeID]
	isCurrentProcess := node != nil && node.BootID == heartbeat.BootID
	isNew := isCurrentProcess && t.reportedPauses[node.ID] != *pause
	if isNew {
		t.reportedPauses[node.ID] = *pause
	}
	t.mutex.Unlock()
	if !isNew {
		return
	}
	if t.journal.AddIncident(health.NewPauseIncident(heartbeat.NodeID, *pause, t.listCarriedStreams(heartbeat.NodeID))) {
		t.logger.Warn("node was paused", "node", heartbeat.NodeID, "duration", pause.Duration)
	}
}
