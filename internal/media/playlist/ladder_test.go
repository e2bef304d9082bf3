package playlist

import "testing"

// A relay that takes over a session may be asked for a negative variant before it knows the ladder.
func TestEveryVariantCarriesARenditionThatExists(t *testing.T) {
	anchor := Anchor{Variant: 0, Hash: 7}
	for _, ladder := range []Ladder{nil, {7}, {5, 6, 7}, {5, 6}} {
		for variant := -3; variant <= 0; variant++ {
			if index := anchor.FindRendition(ladder, variant); index < 0 || index >= max(len(ladder), 1) {
				t.Errorf("variant %d of ladder %v carries rendition %d", variant, ladder, index)
			}
		}
	}
}
