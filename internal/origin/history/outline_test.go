package history

import (
	"reflect"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
)

func FuzzOutlinePage(f *testing.F) {
	var seed outlineEncoder
	cues := []media.TimedCue{{Cue: cue.Cue{ID: 4, Data: "{}"}, Time: time.Millisecond}}
	seed.putOutline(&Outline{Sequence: 1<<32 | 7, Date: time.Unix(1_800_000_000, 0), Duration: time.Second, Cues: cues})
	seed.putOutline(&Outline{Sequence: 1<<32 | 8, Date: time.Unix(1_700_000_000, 0), Independent: true})
	f.Add(seed.data)
	f.Fuzz(func(t *testing.T, page []byte) {
		outlines, err := appendOutlines(nil, 1, page)
		if err != nil {
			return
		}
		var encoder outlineEncoder
		for _, outline := range outlines {
			encoder.putOutline(&outline)
		}
		if again, err := appendOutlines(nil, 1, encoder.data); err != nil || !reflect.DeepEqual(again, outlines) {
			t.Fatalf("%+v became %+v with error %v", outlines, again, err)
		}
	})
}
