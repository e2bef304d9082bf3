package health

import (
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

const (
	// Beyond these counts, which bound the incidents at about 40 MB, the oldest ended ones are dropped.
	maxIncidentCount = 2000
	maxTouchedCount  = 400_000
	// maxLoggedEventCount events are kept for the other replicas to copy.
	maxLoggedEventCount = 50_000
	// maxBatchSize bounds the events, and the touched streams, of one Batch.
	maxBatchSize = 5000
	// summaryStreamCount streams of each incident are in a list of incidents.
	summaryStreamCount = 5
)

// Journal is a replica's record of incidents and of streams' events. The leader writes its own, and the other replicas
// copy that, so it outlasts a change of leader without entering the Raft log. It is safe for concurrent use.
type Journal struct {
	id uint64

	mutex        sync.Mutex
	incidents    []journalIncident // by ascending version
	version      uint64
	touchedCount int
	events       EventStore
	eventLog     []StreamEvent
	eventCount   uint64 // ever logged
}

// journalIncident is immutable, so that it can be read without the mutex.
type journalIncident struct {
	*admin.Incident
	version uint64
}

// StreamEvent is an event with the name of its stream.
type StreamEvent struct {
	Stream string `json:"stream"`
	admin.Event
}

// Cursor is how much of one Journal another has copied. Its zero value is the start of any.
type Cursor struct {
	JournalID  uint64 `json:"journal"`
	Version    uint64 `json:"version"`
	EventCount uint64 `json:"event_count"`
}

// Batch is what a Journal has gained after a Cursor, up to Next.
type Batch struct {
	Incidents []admin.Incident `json:"incidents,omitempty"`
	Events    []StreamEvent    `json:"events,omitempty"`
	Next      Cursor           `json:"next"`
}

// IsFull reports whether more may follow b.
func (b Batch) IsFull() bool {
	touchedCount := 0
	for _, incident := range b.Incidents {
		touchedCount += len(incident.Streams)
	}
	return max(touchedCount, len(b.Events)) >= maxBatchSize
}

// NewJournal returns an empty journal. id must differ from that of any other.
func NewJournal(id uint64) *Journal { return &Journal{id: id} }

// AddEvent ignores an event that it already has.
func (j *Journal) AddEvent(stream string, event admin.Event) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if event.Time = event.Time.UTC(); j.events.Add(stream, event) {
		retained := j.eventLog[max(len(j.eventLog)+1-maxLoggedEventCount, 0):]
		j.eventLog = append(retained, StreamEvent{stream, event})
		j.eventCount++
	}
}

// ListEvents returns stream's events, the latest first.
func (j *Journal) ListEvents(stream string) []admin.Event {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.events.List(stream)
}

// AddIncident adds incident, or replaces the active one of the same problem if it has ended or grown.
// It reports whether that changed anything.
func (j *Journal) AddIncident(incident admin.Incident) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if index := j.findIncident(incident.Problem); index >= 0 {
		known := j.incidents[index]
		if !known.Until.IsZero() || incident.Until.IsZero() && incident.Size <= known.Size {
			return false
		}
		j.removeIncident(index)
	}
	j.version++
	j.incidents = append(j.incidents, journalIncident{&incident, j.version})
	j.touchedCount += len(incident.Streams)
	for len(j.incidents) > maxIncidentCount || j.touchedCount > maxTouchedCount {
		oldestEnded := slices.IndexFunc(j.incidents, func(other journalIncident) bool { return !other.Until.IsZero() })
		j.removeIncident(max(oldestEnded, 0))
	}
	return true
}

// RaiseIncident gives the incident of problem its summary, unless that has had a higher size.
func (j *Journal) RaiseIncident(problem admin.Problem) {
	raised := j.getIncident(problem)
	raised.Problem = problem
	j.AddIncident(raised)
}

// getIncident returns a copy of the incident of problem, or else a new one.
func (j *Journal) getIncident(problem admin.Problem) admin.Incident {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if index := j.findIncident(problem); index >= 0 {
		return *j.incidents[index].Incident
	}
	return admin.Incident{Problem: problem}
}

// EndIncident ends the incident of problem at now.
func (j *Journal) EndIncident(problem admin.Problem, now time.Time) {
	ended := j.getIncident(problem)
	ended.Until = now.UTC().Truncate(time.Second)
	j.AddIncident(ended)
}

func (j *Journal) findIncident(problem admin.Problem) int {
	return slices.IndexFunc(j.incidents, func(other journalIncident) bool {
		return other.Kind == problem.Kind && other.Node == problem.Node && other.Since.Equal(problem.Since)
	})
}

func (j *Journal) removeIncident(index int) {
	j.touchedCount -= len(j.incidents[index].Streams)
	j.incidents = slices.Delete(j.incidents, index, index+1)
}

// selectIncidents returns, the latest first, the incidents that keep returns true for. keep may change its argument.
func (j *Journal) selectIncidents(keep func(*admin.Incident) bool) []admin.Incident {
	j.mutex.Lock()
	all := slices.Clone(j.incidents)
	j.mutex.Unlock()
	selected := []admin.Incident{}
	for _, entry := range slices.Backward(all) {
		if incident := *entry.Incident; keep(&incident) {
			selected = append(selected, incident)
		}
	}
	slices.SortStableFunc(selected, func(a, b admin.Incident) int { return b.Since.Compare(a.Since) })
	return selected
}

// ListIncidents returns every incident, the latest first, with only its most watched streams.
func (j *Journal) ListIncidents() []admin.Incident {
	return j.selectIncidents(func(incident *admin.Incident) bool {
		incident.Streams = incident.Streams[:min(len(incident.Streams), summaryStreamCount)]
		return true
	})
}

// ListStreamIncidents returns the incidents that touched stream, the latest first, each with only that stream.
func (j *Journal) ListStreamIncidents(stream string) []admin.Incident {
	return j.selectIncidents(func(incident *admin.Incident) bool {
		index := slices.IndexFunc(incident.Streams, func(touched admin.TouchedStream) bool { return touched.Name == stream })
		if index >= 0 {
			incident.Streams = incident.Streams[index : index+1]
		}
		return index >= 0
	})
}

// ReadBatch returns what follows after, or its beginning if there is much.
func (j *Journal) ReadBatch(after Cursor) Batch {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if after.JournalID != j.id {
		after = Cursor{JournalID: j.id}
	}
	batch := Batch{Next: after}
	touchedCount := 0
	for _, entry := range j.incidents {
		if entry.version > after.Version && touchedCount < maxBatchSize {
			batch.Incidents = append(batch.Incidents, *entry.Incident)
			batch.Next.Version = entry.version
			touchedCount += len(entry.Streams)
		}
	}
	unreadCount := int(min(j.eventCount-after.EventCount, uint64(len(j.eventLog))))
	unread := j.eventLog[len(j.eventLog)-unreadCount:]
	batch.Events = slices.Clone(unread[:min(unreadCount, maxBatchSize)])
	batch.Next.EventCount = j.eventCount - uint64(unreadCount-len(batch.Events))
	return batch
}

// ApplyBatch adds what another journal has returned from ReadBatch.
func (j *Journal) ApplyBatch(batch Batch) {
	for _, incident := range batch.Incidents {
		j.AddIncident(incident)
	}
	for _, event := range batch.Events {
		j.AddEvent(event.Stream, event.Event)
	}
}
