package forwarding

import (
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// logCopy logs one chunk per field of text, with 100 ms per byte, and returns the first error. Ten bytes end a segment.
func logCopy(log *chunkLog, index uint32, isRequested bool, text string) error {
	chunk := segment.Chunk{Anchor: segment.Anchor{Index: index}}
	for payload := range strings.FieldsSeq(text) {
		chunk.Offset += chunk.Duration
		chunk.Duration, chunk.Parts = time.Duration(len(payload))*100*time.Millisecond, [][]byte{[]byte(payload)}
		if err := log.checkChunk(&chunk, isRequested); err != nil {
			return err
		}
	}
	return nil
}

func TestChunkLogRefusesOnlyOtherBytes(t *testing.T) {
	for resend, isRefused := range map[string]bool{
		"ab cd ef ghij": false, "abc defghij": false, "a": false, "abcdefghij": false, "ab cd xyz": false,
		"xb cd": true, "ab cx": true, "abx defghij": true, "a b c xe": true, "xbcdefghij": true,
	} {
		for _, isRequested := range []bool{false, true} {
			var log chunkLog
			for _, err := range []error{logCopy(&log, 0, false, "ab cd"), logCopy(&log, 1, false, "zz"), logCopy(&log, 0, false, "a")} {
				if err != nil {
					t.Fatal(err)
				}
			}
			if err := logCopy(&log, 0, isRequested, resend); (err != nil) != isRefused {
				t.Errorf("resend %q of \"ab cd\", isRequested %v: error %v, expected one: %v", resend, isRequested, err, isRefused)
			}
		}
	}
}

func TestChunkLogIsBounded(t *testing.T) {
	var log chunkLog
	for index := range uint32(2 * wire.MaxPendingSegments) {
		if err := logCopy(&log, index, false, "a"); err != nil {
			t.Fatal(err)
		}
	}
	if log.removeSegment(wire.MaxPendingSegments); len(log.segments) != wire.MaxPendingSegments-1 {
		t.Errorf("the log has %d segments after an ack, expected %d", len(log.segments), wire.MaxPendingSegments-1)
	}
}
