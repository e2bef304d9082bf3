package repair

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A request is paced at one rate throughout, and new changes wait for it to end, so it must be short.
const (
	fetchDuration   = 250 * time.Millisecond
	maxFetchRecords = 48
	// minRecordWeight bounds the number of small records, which share the store's queue with live ingest.
	minRecordWeight = 8 << 10
	// maxQueueShare of the store's write queue pauses fetching, so that no copy makes the store refuse a live segment.
	maxQueueShare = 0.5
)

var errRetried = errors.New("the record will be fetched again")

// getFetchRecordCount returns how many records of recordSize take fetchDuration at rate. A
// recordSize of 0 means unknown.
func getFetchRecordCount(rate float64, recordSize int) int {
	if recordSize == 0 {
		return 1
	}
	return int(min(max(rate*fetchDuration.Seconds()/float64(recordSize), 1), maxFetchRecords))
}

// RequestKind names a method of history.Client.
type RequestKind uint8

// The kinds, and the method of Session that takes each answer.
const (
	RequestNothing    RequestKind = iota
	RequestStatus                 // HandleStatus
	RequestCheckpoint             // HandleCheckpoint
	RequestChanges                // HandleChanges
	RequestInventory              // HandleInventory
	RequestRecords                // HandleRecord, for each, and HandleUnavailable
	RequestExpired                // HandleExpired
)

// Request is what to ask the peer.
type Request struct {
	Kind RequestKind
	// Ranges are sent at up to Rate bytes per second, for RequestRecords.
	Ranges []store.Range
	Rate   float64
	// RetryAt, for RequestNothing, is when to call NextRequest again unless the session wakes its driver earlier.
	RetryAt time.Time
}

// Peer is the link of a Session.
type Peer struct {
	ID           string
	GetStaleness func() time.Duration
	// Wake asks for a call of NextRequest. It must not block.
	Wake func()
}

// Session decides the repair over one connection, one request at a time. It reads no clock and waits only for the
// local index. Calls of its methods must not overlap.
type Session struct {
	repairer *Repairer
	peer     Peer

	// inventory and changes take turns, so that neither delays the other for more than a request.
	inventory, changes copyTask
	latest             *copyTask // made the latest request

	requested []store.Key // by the latest RequestRecords, and not yet answered

	inventoryStep RequestKind               // RequestInventory, and then RequestExpired
	copiedPage    []store.Range             // of the inventory, until its digests have been compared
	fences        map[store.StreamID]uint32 // of the latest page of expired records, until that is durable

	hasPeerCheckpoint bool
	pollStep          RequestKind // the next of a poll; RequestRecords while its changes are copied
	pollAt            time.Time
	peerStatus        history.Status
	isLastPage        bool // of the peer's changes

	startedAt   time.Time
	countBefore uint64
	isCompared  atomic.Bool
	hasBacklog  atomic.Bool // changes are being copied
	failure     atomic.Pointer[error]
}

// copyTask copies what the hall lacks of one page of ranges.
type copyTask struct {
	ranges        []store.Range // not yet compared
	selectKeys    keySelector
	recordLimit   int // of the latest request
	largestSize   int // of recent records
	unsyncedCount atomic.Int64
}

func (t *copyTask) start(ranges []store.Range, selectKeys keySelector) {
	t.ranges, t.selectKeys, t.recordLimit, t.largestSize = ranges, selectKeys, 0, 0
}

// newRetryRange returns a range in which key, which a task has selected, is selected again.
func newRetryRange(key store.Key) store.Range {
	keys := key.Range()
	keys.Digest = 1 // visitMissing then also selects a record that was selected for a comparison
	return keys
}

func (t *copyTask) isDone() bool { return len(t.ranges) == 0 && t.unsyncedCount.Load() == 0 }

// StartSession replaces the previous session, which must have been closed.
func (r *Repairer) StartSession(peer Peer, now time.Time) *Session {
	s := &Session{repairer: r, peer: peer, pollStep: RequestStatus, inventoryStep: RequestInventory, startedAt: now, countBefore: r.GetRepairedCount()}
	if r.Damage.overflowed.Load() {
		r.hasUnrepairedDamage.Store(true)
		r.Damage.overflowed.Store(false)
	}
	r.current.Store(s)
	return s
}

// Close follows the end of the connection.
func (s *Session) Close() { s.repairer.current.CompareAndSwap(s, nil) }

// NextRequest follows the complete answer to the previous request. After an error the connection must be closed.
func (s *Session) NextRequest(now time.Time) (Request, error) {
	if failure := s.failure.Load(); failure != nil {
		return Request{}, *failure
	}
	if s.repairer.Damage.overflowed.Load() {
		return Request{}, errors.New("a log file is missing, or more records are damaged than the queue holds")
	}
	tasks := [...]*copyTask{&s.changes, &s.inventory}
	if s.latest == &s.changes && s.pollStep == RequestRecords {
		tasks[0], tasks[1] = tasks[1], tasks[0]
	}
	for _, task := range tasks {
		if request, err := s.planTask(task, now); err != nil || request.Kind != RequestNothing {
			s.latest = task
			return request, err
		}
	}
	if s.pollStep == RequestStatus {
		return Request{RetryAt: s.pollAt}, nil
	}
	return Request{RetryAt: now.Add(pollInterval)}, nil
}

func (s *Session) planTask(task *copyTask, now time.Time) (Request, error) {
	request, err := s.planFetch(task, now)
	switch {
	case err != nil || request.Kind != RequestNothing:
		s.hasBacklog.Store(s.hasBacklog.Load() || task == &s.changes)
		return request, err
	case !task.isDone():
		return Request{}, nil
	case task == &s.changes:
		return s.planPoll(now), nil
	case !s.isCompared.Load():
		return s.planInventory(now)
	}
	return Request{}, nil
}

func (s *Session) planPoll(now time.Time) Request {
	if s.pollStep == RequestRecords {
		s.pollStep = RequestStatus
		if s.isLastPage {
			s.hasBacklog.Store(false)
			if s.isCompared.Load() {
				s.repairer.hasUnrepairedDamage.Store(false)
			}
			s.pollAt = now.Add(pollInterval)
		}
	}
	if now.Before(s.pollAt) {
		return Request{}
	}
	return Request{Kind: s.pollStep}
}

// planFetch stays within what live work leaves of the link, the CPU and the disk.
func (s *Session) planFetch(task *copyTask, now time.Time) (Request, error) {
	r := s.repairer
	freeBytes := maxUnsyncedBytes - r.unsyncedBytes.Load()
	if len(task.ranges) == 0 || freeBytes < maxUnsyncedBytes/2 {
		return Request{}, nil
	}
	if r.Store.GetActivity().QueueShare >= maxQueueShare {
		return Request{}, s.skipPresentKeys(task)
	}
	rate := min(r.Budget.GetSpareRate(now), r.Pacer.GetRate(now, history.ClassRepair))
	// Requests grow gradually, since the first records may be metadata and so understate the size.
	limit := getFetchRecordCount(min(rate, float64(freeBytes)/fetchDuration.Seconds()), task.largestSize)
	task.recordLimit, task.largestSize = min(max(2*task.recordLimit, 1), limit), task.largestSize*7/8
	missing, rest, err := findKeys(r.Store, task.ranges, task.recordLimit, task.selectKeys)
	if task.ranges = rest; len(missing) == 0 {
		return Request{}, err
	}
	request := Request{Kind: RequestRecords, Rate: rate}
	for _, key := range missing {
		request.Ranges = store.AppendToRanges(request.Ranges, key)
	}
	s.requested = missing
	return request, err
}

// skipPresentKeys advances a paused task to its first missing key, so that IsInSync stays true only if there is none.
func (s *Session) skipPresentKeys(task *copyTask) error {
	missing, rest, err := findKeys(s.repairer.Store, task.ranges, 1, task.selectKeys)
	if task.ranges = rest; len(missing) > 0 {
		task.ranges = append([]store.Range{newRetryRange(missing[0])}, rest...)
		s.hasBacklog.Store(s.hasBacklog.Load() || task == &s.changes)
	}
	return err
}

// HandleStatus takes the answer to RequestStatus.
func (s *Session) HandleStatus(status history.Status, now time.Time) {
	s.peerStatus, s.pollStep = status, RequestChanges
	// Also at an equal version, the peer may have terminations and revocations that the directory has pruned.
	if s.repairer.Checkpoints.HandlePeerStatus(status, now) || !s.hasPeerCheckpoint && status.CheckpointVersion > 0 {
		s.pollStep = RequestCheckpoint
	}
}

// HandleCheckpoint takes the answer to RequestCheckpoint.
func (s *Session) HandleCheckpoint(checkpoint *topology.Checkpoint) {
	s.repairer.Checkpoints.FollowPeer(s.peerStatus, checkpoint)
	s.pollStep, s.hasPeerCheckpoint = RequestChanges, true
}

// HandleChanges takes the answer to RequestChanges.
func (s *Session) HandleChanges(ranges []store.Range) {
	s.pollStep, s.isLastPage = RequestRecords, len(ranges) < history.MaxRangeCount
	for damage := s.repairer.Damage.keys; len(damage) > 0; {
		s.hasBacklog.Store(true)
		s.repairer.hasUnrepairedDamage.Store(true)
		ranges = append(ranges, (<-damage).Range())
	}
	s.changes.start(ranges, visitMissing)
}

// HandleRecord takes one record of the answer to RequestRecords, and starts its append.
func (s *Session) HandleRecord(record *store.Record, now time.Time) {
	r, task, size := s.repairer, s.latest, record.Size()
	s.requested = s.requested[slices.Index(s.requested, record.Key())+1:]
	record.IsPeerCopy = task == &s.inventory
	r.Pacer.Charge(now, history.ClassRepair, size)
	task.largestSize = max(task.largestSize, size)
	weight := int64(max(size, minRecordWeight))
	r.unsyncedBytes.Add(weight)
	task.unsyncedCount.Add(1)
	complete := func(err error) {
		s.recordResult(record, err)
		r.unsyncedBytes.Add(-weight)
		task.unsyncedCount.Add(-1)
		s.peer.Wake()
	}
	if err := r.Store.Append(record, complete); errors.Is(err, store.ErrBusy) {
		task.ranges = append(task.ranges, newRetryRange(record.Key()))
		complete(errRetried)
	} else if err != nil {
		complete(err)
	}
}

func (s *Session) recordResult(record *store.Record, err error) {
	switch r := s.repairer; {
	case err == nil:
		r.repairedCount.Add(1)
		r.OnRepaired(record)
	case errors.Is(err, errRetried):
	case errors.Is(err, store.ErrExpired): // deleted since it was requested
	case errors.Is(err, store.ErrConflict):
		// A broadcaster sent the halls different bytes. Neither copy was acknowledged.
		r.Logger.Warn("the halls differ", "stream", record.Stream, "sequence", record.Sequence)
	default:
		s.recordFailure(err)
	}
}

// recordFailure ends the session, unless err is nil.
func (s *Session) recordFailure(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
}

// HandleUnavailable takes the answer for consecutive keys of RequestRecords. A hall has stored each of them, so unless
// they are gone, neither has a readable copy.
func (s *Session) HandleUnavailable(result history.Result) {
	if result.Availability == history.Gone && s.isCompared.Load() {
		s.repairer.reportPeerExpiry()
	}
	count := min(uint64(result.Last-result.First)+1, uint64(len(s.requested)))
	for _, key := range s.requested[:count] {
		if result.Availability != history.Gone {
			s.appendPlaceholder(s.latest, store.NewLostPlaceholder(key, result.DigestTag))
		} else if uint32(key.Sequence) <= history.MaxSegmentIndex {
			s.appendPlaceholder(s.latest, store.NewGonePlaceholder(key))
		}
	}
	s.requested = s.requested[count:]
}

func (s *Session) appendPlaceholder(task *copyTask, placeholder store.Placeholder) {
	task.unsyncedCount.Add(1)
	complete := func(err error) {
		s.recordFailure(err)
		task.unsyncedCount.Add(-1)
		s.peer.Wake()
	}
	if err := s.repairer.Store.AppendPlaceholder(placeholder, complete); err != nil {
		complete(err)
	}
}
