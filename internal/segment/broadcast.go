package segment

import (
	"fmt"
	"slices"
)

// Limits on what a broadcaster may declare.
const (
	MaxNameLength   = 128
	MaxCodecsLength = 128
	MaxRenditions   = 8
	MaxBitrate      = 32_000_000 // bit/s of one rendition
)

// Payload formats. The pipeline carries every format alike; only players,
// the HLS and replay adapters, and an origin that reads the HLS number look inside a payload.
const (
	FormatSynthetic = "synthetic"
	FormatFMP4      = "fmp4"
)

// Rendition is one quality level of a broadcast.
type Rendition struct {
	Name    string `json:"name"`
	Bitrate uint64 `json:"bitrate"`          // declared peak payload rate, bit/s
	Codecs  string `json:"codecs,omitempty"` // RFC 6381
	Width   uint32 `json:"width,omitempty"`
	Height  uint32 `json:"height,omitempty"`
}

// Broadcast describes one epoch of a stream. It does not change within the epoch.
type Broadcast struct {
	Epoch      uint32      `json:"epoch"`
	Format     string      `json:"format"`
	Renditions []Rendition `json:"renditions"` // in ascending order of Bitrate
	// Omitted are the renditions above those that a later epoch may add. They are a hint, which is not stored.
	Omitted []Rendition `json:"omitted,omitempty"`
}

// Validate checks the format and renditions. It ignores Epoch, which the directory assigns.
func (b *Broadcast) Validate() error {
	if len(b.Omitted) > 0 && len(b.Renditions) > 0 {
		return b.IncludeOmitted().Validate()
	}
	if err := validateIdentifier("format", b.Format); err != nil {
		return err
	}
	if count := len(b.Renditions); count == 0 || count > MaxRenditions {
		return fmt.Errorf("broadcast has %d renditions, expected 1 to %d", count, MaxRenditions)
	}
	for index, r := range b.Renditions {
		if err := validateIdentifier("rendition name", r.Name); err != nil {
			return err
		}
		switch {
		case r.Bitrate == 0 || r.Bitrate > MaxBitrate:
			return fmt.Errorf("rendition %q has bitrate %d bit/s, expected 1 to %d", r.Name, r.Bitrate, MaxBitrate)
		case len(r.Codecs) > MaxCodecsLength:
			return fmt.Errorf("rendition %q has a codecs string of %d bytes, limit %d", r.Name, len(r.Codecs), MaxCodecsLength)
		case index > 0 && r.Bitrate < b.Renditions[index-1].Bitrate:
			return fmt.Errorf("rendition %q has a lower bitrate than %q; list renditions in ascending order", r.Name, b.Renditions[index-1].Name)
		case b.FindRendition(r.Name) != index:
			return fmt.Errorf("rendition name %q appears twice", r.Name)
		}
	}
	return nil
}

// IncludeOmitted returns b as it would be with every rendition.
func (b *Broadcast) IncludeOmitted() *Broadcast {
	return &Broadcast{Epoch: b.Epoch, Format: b.Format, Renditions: slices.Concat(b.Renditions, b.Omitted)}
}

// FindRendition returns the index of the rendition called name, or -1.
func (b *Broadcast) FindRendition(name string) int {
	for index := range b.Renditions {
		if b.Renditions[index].Name == name {
			return index
		}
	}
	return -1
}

// FindSuccessor returns the index of the rendition that continues previous, which is one of an earlier
// broadcast: that with its name, or else the highest that has no higher bitrate, or else the lowest.
func (b *Broadcast) FindSuccessor(previous Rendition) int {
	index := b.FindRendition(previous.Name)
	if index < 0 {
		for index = len(b.Renditions) - 1; index > 0 && b.Renditions[index].Bitrate > previous.Bitrate; index-- {
		}
	}
	return index
}

// SumBitrates returns the declared bit/s of all renditions together.
func (b *Broadcast) SumBitrates() (total uint64) {
	for _, r := range b.Renditions {
		total += r.Bitrate
	}
	return total
}

// ValidateStreamName accepts 1 to MaxNameLength ASCII letters, digits, '-', '_'
// and '.', starting with a letter or digit. Such a name needs no escaping in a
// path, header, playlist, page or log.
func ValidateStreamName(name string) error { return validateIdentifier("stream name", name) }

func validateIdentifier(kind, value string) error {
	if len(value) == 0 || len(value) > MaxNameLength {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", kind, len(value), MaxNameLength)
	}
	for index := range len(value) {
		c := value[index]
		alphanumeric := c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z' || c >= '0' && c <= '9'
		if !alphanumeric && (index == 0 || c != '-' && c != '_' && c != '.') {
			return fmt.Errorf("%s %q must start with a letter or digit and contain only letters, digits, '-', '_' and '.'", kind, value)
		}
	}
	return nil
}

// RenditionSet has a bit for each index of a rendition.
type RenditionSet uint32

// Has reports whether the set has the rendition at index.
func (s RenditionSet) Has(index int) bool { return s>>index&1 != 0 }
