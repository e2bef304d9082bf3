package publishing

import (
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// endObserver permits a show to finish without a refusal.
type endObserver struct{ *showModel }

func (o endObserver) OnFinish(relay string, refusal *wire.Refusal) {
	if refusal != nil {
		o.showModel.OnFinish(relay, refusal)
	}
}

func newAttachedShow(t *testing.T) *showModel {
	m := &showModel{t: t, random: rand.New(rand.NewPCG(1, 0)), unacked: map[*Connection]wire.IndexRanges{}}
	request := wire.IngestRequest{Broadcast: segment.Broadcast{Renditions: []segment.Rendition{{Bitrate: 1}}}}
	m.Show = NewShow(Config{Entries: []string{"http://a", "http://b"}, Request: request, AckTimeout: DefaultAckTimeout}, m, endObserver{m})
	m.run(time.Second, false)
	return m
}

// advanceSilently lets duration pass without any input.
func (m *showModel) advanceSilently(duration time.Duration) {
	for end := m.now + duration; m.now < end; {
		m.now = min(max(m.GetDeadline(), m.now), end)
		m.Advance(m.now)
	}
}

func TestEndIsRepeatedAtAnotherGateway(t *testing.T) {
	for name, test := range map[string]struct {
		earlierFailure, laterFailure error
		isWritten                    bool
	}{
		"paused":                  {isWritten: true},
		"closed before End":       {earlierFailure: io.EOF},
		"closed before the write": {laterFailure: io.EOF},
		"reset after the write":   {isWritten: true, laterFailure: syscall.ECONNRESET},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAttachedShow(t)
			first := m.open[0]
			if test.earlierFailure != nil {
				m.HandleFailure(m.now, first, test.earlierFailure)
			}
			if m.End(m.now); test.isWritten {
				m.AppendOutput(m.now, first, nil)
			}
			if test.laterFailure != nil {
				m.HandleFailure(m.now, first, test.laterFailure)
			}
			if m.advanceSilently(3 * time.Second); m.IsDone() {
				t.Fatal("the show is done, although no gateway has confirmed its end")
			}
			second := m.open[len(m.open)-1]
			m.serve(second)
			if output := m.AppendOutput(m.now, second, nil); len(output) == 0 || wire.Type(output[0]) != wire.TypeIngestEnd {
				t.Fatalf("the second gateway got %v, expected the end record", output)
			}
			if m.HandleFailure(m.now, second, io.EOF); !m.IsDone() {
				t.Error("the show is not done after the gateway has closed")
			}
		})
	}
}

func TestUnconfirmedEndTimesOut(t *testing.T) {
	for isCancelled, timeout := range map[bool]time.Duration{false: 5 * time.Second, true: endTimeout} {
		m := newAttachedShow(t)
		if m.End(m.now); isCancelled {
			m.CancelAckWait(m.now)
		}
		if m.advanceSilently(timeout); !m.IsDone() || len(m.open) > 0 {
			t.Errorf("with isCancelled %v, IsDone is %v with %d connections after %v", isCancelled, m.IsDone(), len(m.open), timeout)
		}
	}
}
