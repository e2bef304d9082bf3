package forwarding

import (
	"bytes"
	"testing"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestSessionDropsCuesForAnEndedEpoch(t *testing.T) {
	s := &Session{receiver: &receiver{}, wake: func() {}, cues: cueOutbox{endedEpoch: 1}}
	s.queueCues([]cue.Cue{{ID: 2, Data: "{}", Epoch: 1}, {ID: 4, Data: "{}", Epoch: 2}, {ID: 6, Data: "{}"}})
	var expected []byte
	for _, id := range []uint32{4, 6} {
		expected = wire.AppendJSONFrame(expected, wire.TypeIngestCue, cue.Cue{ID: id, Data: "{}"})
	}
	if records := s.cues.takeRecords(nil); !bytes.Equal(records, expected) {
		t.Errorf("the records are %q, expected %q", records, expected)
	}
}
