package segment_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func FuzzParseSpan(f *testing.F) {
	for _, text := range []string{"3.120-4.19", "1.0-1.4294967295", "2.5-2.4", "0.0-1.0", "1.0-1.1x", "01.0-1.1", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		span, err := segment.ParseSpan(text)
		if err == nil && (span.String() != text || span.First > span.Last || span.First.Epoch() == 0) {
			t.Fatalf("%q gave %v", text, span)
		} else if err != nil && text == "3.120-4.19" {
			t.Fatal(err)
		}
	})
}
