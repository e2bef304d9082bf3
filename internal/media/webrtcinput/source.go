package webrtcinput

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/transport/v5/packetio"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/rtpinput"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

const (
	// idleTimeout ends a connection that gives no frame, which includes one that is never established.
	idleTimeout = 15 * time.Second
	// tickInterval is how often feedback is sent while no packet arrives.
	tickInterval = 100 * time.Millisecond
	// feedbackInterval bounds how often packets make the receiver look for feedback that is due.
	feedbackInterval = 10 * time.Millisecond
	// A sender's goodbye may overtake its last packets, so the input ends only after quietTickCount ticks without any,
	// or after maxEndTickCount. Unlike a deadline, a count is not used up by a pause of the process.
	quietTickCount, maxEndTickCount = 3, 20
	// maxQueuedSize bounds the samples that wait for ReadSample. A sender cannot be slowed down.
	maxQueuedSize  = 32 << 20
	sampleOverhead = 128
	// maxStreamCount bounds the SSRCs of RTP and of RTCP together. Eight layers with retransmissions use 36.
	maxStreamCount = 128
)

// source gives an rtpinput.Receiver its packets and its clock.
type source struct {
	writeFeedback func([]rtcp.Packet) error
	origin        time.Time
	// changed has an element when there may be samples or an error.
	changed chan struct{}

	packetCount atomic.Uint64
	endOnce     sync.Once

	mutex        sync.Mutex
	receiver     *rtpinput.Receiver
	feedbackTime time.Duration
	queue        []media.Sample
	queuedSize   int
	streamCount  int
	lastSample   time.Time
	err          error

	// These belong to the goroutine that calls ReadSample.
	batch     []media.Sample
	nextIndex int
	timer     *time.Timer
}

func newSource(description rtpinput.Description) *source {
	now := time.Now()
	return &source{
		origin: now.Add(-time.Second), lastSample: now, changed: make(chan struct{}, 1),
		receiver: rtpinput.NewReceiver(description), timer: time.NewTimer(tickInterval),
	}
}

// ReadSample returns io.EOF after End, or after the sender has closed its connection.
func (s *source) ReadSample() (media.Sample, error) {
	for s.nextIndex == len(s.batch) {
		if err := s.takeBatch(); len(s.batch) > 0 {
			break
		} else if err != nil {
			return media.Sample{}, err
		}
		s.timer.Reset(tickInterval)
		select {
		case <-s.changed:
		case <-s.timer.C:
			s.updateReceiver(s.checkIdleTimeout)
		}
	}
	s.nextIndex++
	return s.batch[s.nextIndex-1], nil
}

func (s *source) takeBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.batch)
	s.batch, s.queue = s.queue, s.batch[:0]
	s.nextIndex, s.queuedSize = 0, 0
	return s.err
}

// updateReceiver calls update under the mutex, and then queues the samples and sends the feedback that result.
func (s *source) updateReceiver(update func(now time.Duration)) {
	defer panics.Recover(func(recovered *panics.Error) { s.Abort(recovered) })
	for _, feedback := range s.applyUpdate(update) {
		s.writeFeedback([]rtcp.Packet{feedback}) // it fails only while the connection is down
	}
}

func (s *source) applyUpdate(update func(now time.Duration)) (feedback []rtcp.Packet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil
	}
	now := time.Since(s.origin)
	update(now)
	if now-s.feedbackTime >= feedbackInterval {
		s.feedbackTime = now
		feedback = s.receiver.TakeFeedback(now)
	}
	previousCount := len(s.queue)
	var err error
	s.queue, err = s.receiver.TakeSamples(s.queue)
	for _, sample := range s.queue[previousCount:] {
		s.queuedSize += sampleOverhead + len(sample.Data)
		s.lastSample = s.origin.Add(now)
	}
	if s.queuedSize > maxQueuedSize {
		err = media.NewInputError("over %d MiB arrived ahead of real time: send a file at its own speed", maxQueuedSize>>20)
	}
	s.err = cmp.Or(err, s.err)
	if len(s.queue) > previousCount || s.err != nil {
		s.notifyReader()
	}
	return feedback
}

// checkIdleTimeout is called under the mutex.
func (s *source) checkIdleTimeout(time.Duration) {
	switch {
	case time.Since(s.lastSample) <= idleTimeout:
		return
	case s.streamCount == 0:
		s.err = fmt.Errorf("the sender did not reach the relay's WebRTC port in %v: check relay.whip_hosts", idleTimeout)
	default:
		s.err = fmt.Errorf("no frame arrived in %v", idleTimeout)
	}
	s.receiver.Flush()
}

func (s *source) notifyReader() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// End makes ReadSample return io.EOF after the packets that are on their way.
func (s *source) End() {
	s.endOnce.Do(func() { go s.finishInput() })
}

func (s *source) finishInput() {
	quietCount := 0
	for tickCount := 0; tickCount < maxEndTickCount && quietCount < quietTickCount; tickCount++ {
		previousCount := s.packetCount.Load()
		time.Sleep(tickInterval)
		if quietCount++; s.packetCount.Load() != previousCount {
			quietCount = 0
		}
	}
	s.updateReceiver(func(time.Duration) {
		s.receiver.Flush()
		s.err = io.EOF
	})
}

// Abort makes ReadSample return err after the samples that are queued, unless it has an earlier error.
func (s *source) Abort(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, err)
	s.notifyReader()
}

// openStream is the library's buffer factory. Its streams pass each decrypted packet straight to the receiver, which
// saves a queue and a goroutine for each, and lets the receiver see retransmissions and probes.
func (s *source) openStream(kind packetio.BufferPacketType, _ uint32) io.ReadWriteCloser {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streamCount++; s.streamCount > maxStreamCount {
		s.err = cmp.Or(s.err, media.NewInputError("the sender uses more than %d RTP and RTCP streams", maxStreamCount))
		s.notifyReader()
	}
	opened := &stream{source: s, addPacket: s.receiver.AddRTP, closed: make(chan struct{})}
	if kind == packetio.RTCPBufferPacket {
		opened.addPacket = s.receiver.AddRTCP
	}
	return opened
}

// stream takes the RTP or RTCP packets of one SSRC.
type stream struct {
	source    *source
	addPacket func(now time.Duration, data []byte)
	closed    chan struct{}
	closeOnce sync.Once
}

func (s *stream) Write(data []byte) (int, error) {
	s.source.packetCount.Add(1)
	s.source.updateReceiver(func(now time.Duration) { s.addPacket(now, data) })
	return len(data), nil
}

// Read gives the library nothing.
func (s *stream) Read([]byte) (int, error) {
	<-s.closed
	return 0, io.EOF
}

func (s *stream) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return nil
}
