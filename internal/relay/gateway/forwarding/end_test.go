package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestEndIsAcknowledgedOnlyOnceItIsStored(t *testing.T) {
	for name, c := range map[string]struct {
		results                        []bool // by hall
		isPreviousRelease              bool
		expectedSilence, expectedClose time.Duration
	}{
		"both halls store it":  {results: []bool{true, true}},
		"one hall is slow":     {results: []bool{true}, expectedSilence: secondEndTimeout, expectedClose: secondEndTimeout},
		"one hall refuses":     {results: []bool{false, true}},
		"both halls are slow":  {expectedSilence: endResultTimeout, expectedClose: endTimeout + endPollInterval},
		"both halls refuse":    {results: []bool{false, false}, expectedClose: endTimeout + endPollInterval},
		"the previous release": {isPreviousRelease: true, expectedSilence: 3 * endPollInterval, expectedClose: 3 * endPollInterval},
	} {
		f := newResendFixture(1, 0, 1)
		session := f.sessions[0]
		for hall := range session.halls {
			session.halls[hall].acknowledgesEnd = !c.isPreviousRelease
		}
		f.awaitEndResults(session)
		for hall, isStored := range c.results {
			encoded := wire.EndResult{IsStored: isStored}.AppendFrame(nil)
			frame := wire.Frame{Type: wire.TypeEndResult, Body: encoded[wire.FrameHeaderSize:]}
			if err := f.HandleFrame(f.now, hall, frame); err != nil {
				t.Fatal(err)
			}
		}
		silentAt, now := f.now, f.now
		for output := session.Poll(now, nil); !output.Deadline.IsZero(); output = session.Poll(now, nil) {
			if now = output.Deadline; len(output.Records) > 0 {
				silentAt = now
			}
		}
		if silentAt.Sub(f.now) != c.expectedSilence || now.Sub(f.now) != c.expectedClose {
			t.Errorf("%s: statuses stop after %v and the connection closes after %v, expected %v and %v",
				name, silentAt.Sub(f.now), now.Sub(f.now), c.expectedSilence, c.expectedClose)
		}
		if f.expireEnds(now.Add(endTimeout + time.Second)); len(f.ending) > 0 {
			t.Errorf("%s: the shard keeps the session", name)
		}
	}
}
