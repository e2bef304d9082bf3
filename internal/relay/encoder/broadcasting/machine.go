// Package broadcasting turns one input's packaged chunks into a show, as a state machine without I/O. It declares the
// peak bitrates, dates and numbers the segments, and changes the epoch whenever the chunks no longer fit it.
//
// It starts no goroutine, waits for nothing and reads no clock. Package encoder drives it with a media.Source and a
// client.Publisher, and the deterministic simulator with a publishing.Show.
package broadcasting

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Config describes one input.
type Config struct {
	// Bitrates, if set, replace the first declaration of each layout. TokenBitrate, unless 0, caps every rendition.
	Bitrates     []uint64
	TokenBitrate uint64
	// IsRecorded marks an input that can wait, such as a file. It is sent in real time.
	IsRecorded bool
	// ConfirmsStorage keeps what arrives before the first admission, since the sender is told that all is stored.
	ConfirmsStorage bool
	// Open starts a show with renditions, in place of any that is not admitted yet. The driver later calls
	// HandleOpened, and before that HandleQueued while the cluster makes it wait. Open must not call the Machine.
	Open   func(renditions []segment.Rendition)
	Logger *slog.Logger
}

// Publisher is a publishing.Show with Config.StoresAfterTakeover, and a clock. No method blocks.
type Publisher interface {
	GetStatus() publishing.Status
	// Write takes a chunk whose capture ended delay ago. Its Anchor is unset.
	Write(chunk segment.Chunk, delay time.Duration) error
	RestartTimeline(captureTime time.Time) error
	RequestLadder(publishing.LadderRequest) error
	CancelLadder()
	SwitchLadder() error
}

// Input is a chunk as the packager has returned it.
type Input struct {
	media.Chunk
	PackagedAt     time.Time
	FollowsSilence bool // the input was silent since the previous chunk
	IsFlushed      bool // the input has ended, and the packager returns what it holds
	IsInputLost    bool // with IsFlushed: it has ended with an error
}

// Machine sends one input's chunks, in as many epochs as they need. It is not safe for concurrent use.
type Machine struct {
	config    Config
	publisher Publisher // nil until the first epoch is admitted
	isOpening bool      // Config.Open has been called for current

	current       epoch
	next          *change       // nil unless another epoch is requested
	borrowRetryAt time.Time     // see borrowBurst
	refusedLayout *media.Layout // the latest that removeDerived has replaced

	backlog         []media.Chunk // starts with the first chunk of the oldest segment that is not sent whole
	sentCount       int           // chunks of backlog that the current epoch has taken
	splitOffset     time.Duration // by which restartSegment has moved the start of a segment that is still arriving
	droppedDuration time.Duration // of the segments that no epoch took

	// isInputLost forbids the first epoch, whose grant could supersede the same encoder's next connection.
	isInputLost  bool
	isInputEnded bool
	takeover     *takeover // nil unless the show is superseded

	clock        captureClock
	pauses       pauseTotal
	needsAnchor  bool // the next segment must state its capture time
	isStoredOnly bool // the segment that is being sent is of no use to viewers

	discontinuityNumber uint64 // media.Numbers.Discontinuity of current
	// numberOffset is added to the packager's media.Numbers.Sequence, modulo 2^64. It continues the previous input's
	// numbers, and counts the segments that restartSegment has added.
	numberOffset uint64
	firstNumber  uint64 // that the next segment which is shown must have, or 0
}

// New returns a machine that opens its show after the first segment.
func New(config Config) *Machine { return &Machine{config: config} }

// HasInput reports whether AddChunk has been called.
func (m *Machine) HasInput() bool { return !m.clock.origin.IsZero() }

// IsOpening reports whether the first epoch waits for its admission.
func (m *Machine) IsOpening() bool { return m.isOpening }

// IsAdmitted reports whether the epoch that takes the chunks is admitted. An input that can wait should, until then.
func (m *Machine) IsAdmitted() bool {
	if m.publisher == nil {
		return false
	}
	status := m.publisher.GetStatus()
	return status.IsAdmitted || status.Err != nil
}

// GetDelay returns how long the driver should hold chunk, to keep an input that is ahead within what a gateway allows.
func (m *Machine) GetDelay(now time.Time, chunk *media.Chunk) time.Duration {
	if m.takeover != nil {
		return 0
	}
	return m.clock.getDelay(chunk.GetEndTime(), now, m.config.IsRecorded)
}

// PostponeInput continues an input that the driver has left unread for delay where it was. After a short delay the
// input catches up instead.
func (m *Machine) PostponeInput(delay time.Duration) {
	if delay > maxLag {
		m.clock.postponeInput(delay)
	}
}

// AddChunk takes the next chunk and sends what it can. After an error, only EndInput and Advance may follow.
func (m *Machine) AddChunk(now time.Time, input Input) error {
	m.isInputLost = input.IsInputLost
	if err := m.checkTakeover(now, &input); err != nil {
		return err
	}
	m.clock.addChunk(now, &input, m.config.IsRecorded)
	m.backlog = append(m.backlog, input.Chunk)
	m.continueSplitSegment(&m.backlog[len(m.backlog)-1])
	if input.Layout == m.refusedLayout {
		m.removeDerived(input.Layout)
	}
	return m.Advance(now)
}

// EndInput says that no chunk follows. The driver then calls Advance for as long as IsBlocked holds.
func (m *Machine) EndInput() { m.isInputEnded = true }

// HandleOpened puts the first epoch on air. Advance must follow.
func (m *Machine) HandleOpened(now time.Time, publisher Publisher) {
	status := publisher.GetStatus()
	m.publisher, m.isOpening, m.needsAnchor = publisher, false, true
	m.discontinuityNumber = cmp.Or(status.FirstDiscontinuity, uint64(status.Epoch))
	m.firstNumber = status.FirstNumber
	if m.config.IsRecorded {
		end := m.backlog[len(m.backlog)-1].GetEndTime()
		m.clock = captureClock{origin: now.Add(-end), earlySince: now}
		m.clock.startPacing(end, now)
	}
	m.config.Logger.Info("broadcast opened",
		"epoch", status.Epoch, "renditions", m.current.renditions, "dropped", m.droppedDuration)
}

// HandleQueued gives up the first epoch's transcoded renditions, since its source alone may fit. Advance must follow.
func (m *Machine) HandleQueued() {
	if m.isOpening && m.current.derivedCount > 0 {
		m.removeDerived(m.current.layout)
		m.isOpening = false
	}
}

// Advance sends the backlog as far as it can. AddChunk calls it too.
func (m *Machine) Advance(now time.Time) error {
	if m.publisher == nil {
		return m.openShow()
	}
	if m.takeover != nil && !m.isInputEnded {
		return nil
	}
	m.reviewBorrowing(now)
	for m.sentCount < len(m.backlog) {
		chunk := &m.backlog[m.sentCount]
		if err := m.advanceLowering(now, chunk); err != nil {
			return err
		}
		if m.current.chargeChunk(chunk) {
			if err := m.writeChunk(now, chunk); err != nil {
				return err
			}
		} else if hasChanged, err := m.changeEpoch(now); !hasChanged {
			return err
		}
	}
	return nil
}

// openShow declares the first epoch, which is measured on a whole segment.
func (m *Machine) openShow() error {
	firstSegment, isComplete := m.getFirstSegment()
	if m.isOpening || m.isInputLost || !isComplete {
		return nil
	}
	declared, err := newDeclaration(firstSegment, m.config.Bitrates, m.config.TokenBitrate)
	if err != nil {
		return err
	}
	m.current, m.isOpening = newEpoch(firstSegment[0].Layout, declared), true
	m.config.Open(declared.renditions)
	return nil
}

func (m *Machine) writeChunk(now time.Time, chunk *media.Chunk) error {
	if chunk.Offset == 0 {
		if err := m.startSegment(now, chunk); err != nil {
			return err
		}
	}
	var delay time.Duration
	if m.isStoredOnly {
		delay = wire.IngestLiveWindow
	}
	err := m.publisher.Write(chunk.Chunk, delay)
	if err == nil {
		err = m.borrowBurst(now, chunk)
	}
	m.sentCount++
	if chunk.EndsSegment() {
		m.current.usage.addSegment(m.backlog[:m.sentCount])
		m.backlog, m.sentCount = slices.Delete(m.backlog, 0, m.sentCount), 0
	}
	return err
}

// startSegment dates and numbers the segment that begins with first.
func (m *Machine) startSegment(now time.Time, first *media.Chunk) error {
	if err := m.numberSegment(first); err != nil {
		return err
	}
	isLive, hasMoved := m.clock.startSegment(first.StartTime, now)
	m.isStoredOnly = !isLive || m.GetBacklogDuration() > maxLiveBacklog
	pause := m.pauses.startSegment(m.clock.advance, first.Keyframe)
	for _, part := range first.Parts {
		if err := media.SetPause(part, pause); err != nil {
			return err
		}
	}
	if !hasMoved && !m.needsAnchor {
		return nil
	}
	m.needsAnchor = false
	return m.publisher.RestartTimeline(m.clock.getCaptureTime(first.StartTime, now))
}
