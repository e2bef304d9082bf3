package state

import (
	"maps"
	"slices"
	"time"
)

// MaxQueuedEvents bounds State.Events. It holds the starts and ends of the largest sale.
const MaxQueuedEvents = 100_000

// The values of Event.Type.
const (
	EventStarted   = "stream.started"
	EventUnhealthy = "stream.unhealthy"
	EventRecovered = "stream.recovered"
	EventEnded     = "stream.ended"
	// EventRecordingUpdated follows EventEnded. It needs Version4.
	EventRecordingUpdated = "recording.updated"
)

// The values of Event.Reason.
const (
	ReasonOpened             = "opened"              // EventStarted
	ReasonInputLost          = "input_lost"          // EventUnhealthy
	ReasonInputSlow          = "input_slow"          // EventUnhealthy
	ReasonOriginsUnreachable = "origins_unreachable" // EventUnhealthy
	ReasonResumed            = "resumed"             // EventRecovered, in the same epoch
	ReasonReconnected        = "reconnected"         // EventRecovered, in a later epoch
	ReasonPublisher          = "publisher"           // EventEnded
	ReasonOperator           = "operator"            // EventEnded
	ReasonTimeout            = "timeout"             // EventEnded
	ReasonBackfill           = "backfill"            // EventRecordingUpdated
)

// Show is a stream's consecutive epochs, from its first input until an explicit end or a timeout. Its ID is Stream.Show.
type Show struct {
	Epoch         uint32 `json:"e"` // of its latest event
	IsInterrupted bool   `json:"i,omitempty"`
	// RevocationCount counts the revocations of nodes while it has been open. It needs Version3.
	RevocationCount uint64 `json:"r,omitempty"`
	// CutGateway is that of the latest ShowChange. The origins report it for only 30 s.
	CutGateway string `json:"g,omitempty"`
}

// ListShowsOfReplacedKeys returns the IDs of the open shows, by stream, for each earlier Trust.Generation during them.
func (s *State) ListShowsOfReplacedKeys() map[uint64]map[string]uint32 {
	showsByGeneration := map[uint64]map[string]uint32{}
	for name, show := range s.Shows {
		for generation := s.Trust.Generation - show.RevocationCount; generation < s.Trust.Generation; generation++ {
			if showsByGeneration[generation] == nil {
				showsByGeneration[generation] = map[string]uint32{}
			}
			showsByGeneration[generation][name] = s.Streams[name].Show
		}
	}
	return showsByGeneration
}

func (s *State) countRevocation() {
	if !s.HasVersion(Version3) {
		return
	}
	for name, show := range s.Shows {
		show.RevocationCount++
		s.Shows[name] = show
	}
}

// Event is one change of one show.
type Event struct {
	Type   string    `json:"type"`
	Reason string    `json:"reason"`
	Stream string    `json:"stream"`
	Show   uint32    `json:"show"`
	Epoch  uint32    `json:"epoch"`
	Time   time.Time `json:"time"`
	// MissingCount is the number of segments that the broadcaster had at its end, and that no hall is known to store.
	// It needs Version4.
	MissingCount int `json:"missing_segments,omitempty"`
	// OriginalNumber is set by a restore, to the number that the event had when it occurred.
	OriginalNumber *uint64 `json:"original_number,omitempty"`
}

// ShowChange is an event that is skipped unless it follows from the show's state.
type ShowChange struct {
	Event
	// GrantedEpoch must still be Stream.Epoch for ReasonTimeout, since a later grant has continued the show.
	GrantedEpoch uint32 `json:"granted,omitempty"`
	// IsStoredShow: an origin stores Epoch under Show, so EventStarted sets Stream.Show. It needs State.IsUpgraded.
	IsStoredShow bool `json:"stored,omitempty"`
	// CutGateway, with EventUnhealthy, is topology.StreamReport.CutGateway. It needs Version3.
	CutGateway string `json:"cut_gateway,omitempty"`
}

// ShowUpdate is the leader's periodic batch of changes.
type ShowUpdate struct {
	Changes []ShowChange `json:"changes"`
	// Receivers are the keys of the leader's webhooks. A new one gets the events from this update on,
	// and from Version3 those that a removed one has not had.
	Receivers []string `json:"receivers,omitempty"`
	// Adopted has the epochs above Stream.GetLatestEpoch that the origins report: later ones of a range, or those under
	// grants of an earlier directory. EndsAdoption clears State.IsAdopting. Both need State.IsUpgraded.
	Adopted      map[string]uint32 `json:"adopted,omitempty"`
	EndsAdoption bool              `json:"ends_adoption,omitempty"`
	// SavesEvents adds the queued events to the checkpoint. It needs Version3.
	SavesEvents bool `json:"saves_events,omitempty"`
}

// Split returns u as updates of up to limit items, to be committed in order. It returns none for an empty u.
func (u *ShowUpdate) Split(limit int) (parts []*ShowUpdate) {
	for names := range slices.Chunk(slices.Sorted(maps.Keys(u.Adopted)), limit) {
		part := &ShowUpdate{Adopted: map[string]uint32{}, Receivers: u.Receivers}
		for _, name := range names {
			part.Adopted[name] = u.Adopted[name]
		}
		parts = append(parts, part)
	}
	for changes := range slices.Chunk(u.Changes, limit) {
		parts = append(parts, &ShowUpdate{Changes: changes, Receivers: u.Receivers})
	}
	if u.EndsAdoption {
		parts = append(parts, &ShowUpdate{EndsAdoption: true, Receivers: u.Receivers})
	}
	return parts
}

// EventDelivery records that Receiver needs no event numbered below Next.
type EventDelivery struct {
	Receiver string `json:"receiver"`
	Next     uint64 `json:"next"`
}

// ListEvents returns a copy of up to limit events that receiver has not had, the number of the
// first, and how many before it were discarded because the queue was full.
func (s *State) ListEvents(receiver string, limit int) (events []Event, first, lostCount uint64) {
	next, isKnown := s.Receivers[receiver]
	if !isKnown {
		return nil, 0, 0
	}
	first = min(max(next, s.FirstEvent), s.GetEventEnd())
	events = s.Events[first-s.FirstEvent:]
	return slices.Clone(events[:min(len(events), limit)]), first, first - min(next, first)
}

// HasReceivers reports whether the receivers are exactly keys, which are distinct.
func (s *State) HasReceivers(keys []string) bool {
	return slices.Equal(slices.Sorted(maps.Keys(s.Receivers)), slices.Sorted(slices.Values(keys)))
}

// setReceivers takes a key that appears while another disappears for a changed URL.
func (s *State) setReceivers(keys []string) {
	start := s.GetEventEnd()
	for key, next := range s.Receivers {
		if slices.Contains(keys, key) {
			continue
		}
		delete(s.Receivers, key)
		if s.HasVersion(Version3) {
			start = min(start, next)
		}
	}
	s.recordCursorChange(start)
	for _, key := range keys {
		if _, isKnown := s.Receivers[key]; !isKnown {
			s.setCursor(key, start)
		}
	}
}

func (s *State) setCursor(key string, next uint64) {
	if s.Receivers == nil {
		s.Receivers = map[string]uint64{}
	}
	s.Receivers[key] = next
}

func (s *State) updateShows(update *ShowUpdate) {
	s.setReceivers(update.Receivers)
	for name, epoch := range update.Adopted {
		stream, _ := s.findStream(name)
		stream.recordUsedEpoch(epoch)
		s.setStream(name, stream)
	}
	s.IsAdopting = s.IsAdopting && !update.EndsAdoption
	for _, change := range update.Changes {
		if s.changeShow(change) {
			change.Epoch = s.GetUsedEpoch(change.Stream, change.Epoch)
			s.Events = append(s.Events, change.Event)
		}
	}
	s.trimEvents()
	if update.SavesEvents {
		s.saveEvents()
	}
}

// changeShow reports whether change applies. A repeated one does not.
func (s *State) changeShow(change ShowChange) bool {
	if change.Type == EventRecordingUpdated {
		return s.updateRecording(change.Event)
	}
	stream, isKnown := s.Streams[change.Stream]
	show, isOpen := s.Shows[change.Stream]
	isOtherShow := stream.Show != 0 && stream.Show != change.Show && !change.IsStoredShow
	if !isKnown || change.Show == 0 || isOtherShow || isOpen == (change.Type == EventStarted) {
		return false
	}
	switch change.Type {
	case EventStarted:
		stream.Show = change.Show
		if change.Epoch < s.InheritedEpochBound && s.Terminated[change.Stream].Epoch >= s.InheritedEpochBound && s.HasVersion(Version3) {
			stream.UsedEpoch = max(stream.UsedEpoch, change.Epoch) // the operator's end preceded this adoption
		}
		if s.Shows == nil {
			s.Shows = map[string]Show{}
		}
		s.Shows[change.Stream] = Show{Epoch: change.Epoch}
	case EventUnhealthy, EventRecovered:
		if show.IsInterrupted == (change.Type == EventUnhealthy) {
			return false
		}
		show.Epoch, show.IsInterrupted, show.CutGateway = change.Epoch, !show.IsInterrupted, change.CutGateway
		s.Shows[change.Stream] = show
	case EventEnded:
		if change.Reason == ReasonTimeout && change.GrantedEpoch != stream.Epoch {
			return false
		}
		stream.Show = max(change.Show, change.Epoch) + 1
		delete(s.Shows, change.Stream)
	default:
		return false
	}
	s.setStream(change.Stream, stream)
	return true
}

// updateRecording is changeShow for EventRecordingUpdated. Events of one time come by ascending show.
func (s *State) updateRecording(event Event) bool {
	stream, isKnown := s.Streams[event.Stream]
	isRepeat := stream.RecordingUpdatedAt == event.Time.UnixMilli() && event.Show <= stream.UpdatedShow
	if !isKnown || isRepeat {
		return false
	}
	stream.RecordingUpdatedAt, stream.UpdatedShow = event.Time.UnixMilli(), event.Show
	s.setStream(event.Stream, stream)
	return true
}

func (s *State) recordDelivery(delivery EventDelivery) {
	if next, isKnown := s.Receivers[delivery.Receiver]; isKnown {
		s.Receivers[delivery.Receiver] = max(next, delivery.Next)
		s.recordCursorChange(next)
		s.trimEvents()
	}
}

// trimEvents discards what every receiver has had, and the oldest events beyond MaxQueuedEvents.
func (s *State) trimEvents() {
	first := s.GetEventEnd()
	for _, next := range s.Receivers {
		first = min(first, max(next, s.FirstEvent))
	}
	count := max(int(first-s.FirstEvent), len(s.Events)-MaxQueuedEvents)
	if s.Events, s.FirstEvent = s.Events[count:], s.FirstEvent+uint64(count); len(s.Events) == 0 {
		s.Events = nil
	}
}
