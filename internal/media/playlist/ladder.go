package playlist

import (
	"hash/crc32"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Ladder is the hashes of the names of one epoch's renditions.
type Ladder []uint16

// NewLadder returns the ladder of renditions.
func NewLadder(renditions []segment.Rendition) Ladder {
	ladder := make(Ladder, len(renditions))
	for index, rendition := range renditions {
		ladder[index] = uint16(crc32.ChecksumIEEE([]byte(rendition.Name)))
	}
	return ladder
}

// Anchor identifies a session's highest variant. A player never reloads its list of variants, while
// renditions change their indexes when a later epoch adds or removes lower ones.
type Anchor struct {
	Variant int
	Hash    uint16 // of the rendition's name when the session began
}

// FindRendition returns the index in ladder of the rendition that variant carries. Variants keep their distance
// from the anchor's rendition, or their index if that is gone. An empty ladder is one that is not known.
func (a Anchor) FindRendition(ladder Ladder, variant int) int {
	if len(ladder) == 0 {
		return max(variant, 0)
	}
	if index := slices.Index(ladder, a.Hash); index >= 0 {
		variant += index - a.Variant
	}
	return min(max(variant, 0), len(ladder)-1)
}

// FindLowestVariant returns the variant that carries the lowest rendition of ladder. It is negative if
// renditions have been added below variant 0, and otherwise 0.
func (a Anchor) FindLowestVariant(ladder Ladder) int {
	return min(a.Variant-slices.Index(ladder, a.Hash), 0)
}
