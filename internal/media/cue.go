package media

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
)

// CueScheme is the scheme_id_uri of the emsg boxes that carry cues.
const CueScheme = "urn:vokalo:cue"

const (
	cueTimescale = 1_000_000
	// cueNames is scheme_id_uri and an empty value.
	cueNames = CueScheme + "\x00\x00"
)

// TimedCue is a cue at a time on the timeline of the fragments around it.
type TimedCue struct {
	cue.Cue
	Time time.Duration
}

// AppendCue appends a version 1 emsg box (ISO/IEC 23009-1, 5.10.3.3) of unknown duration. It must precede a moof box.
func AppendCue(buffer []byte, c TimedCue) []byte {
	w := boxWriter{buffer}
	w.putBox("emsg", func() {
		w.putUint32(boxVersion1, cueTimescale)
		w.putUint64(uint64(max(c.Time, 0).Microseconds()))
		w.putUint32(math.MaxUint32, c.ID)
		w.putString(cueNames)
		w.putString(c.Data)
	})
	return w.buffer
}

// ListCues returns the cues that AppendCue has written among the top-level boxes of data.
func ListCues(data []byte) (cues []TimedCue) {
	for body := range listBoxes(data, "emsg") {
		fields := fieldReader{rest: body}
		version, timescale := fields.getUint32(), fields.getUint32()
		microseconds := fields.getUint(8)
		fields.getUint32() // duration
		id := fields.getUint32()
		if version == boxVersion1 && timescale == cueTimescale && string(fields.getBytes(len(cueNames))) == cueNames {
			found := cue.Cue{ID: id, Data: string(fields.rest)}
			cues = append(cues, TimedCue{Cue: found, Time: time.Duration(microseconds) * time.Microsecond})
		}
	}
	return cues
}

// AppendShiftedCues appends the cues of data, with shift added to their times.
func AppendShiftedCues(buffer, data []byte, shift time.Duration) []byte {
	for _, found := range ListCues(data) {
		found.Time += shift
		buffer = AppendCue(buffer, found)
	}
	return buffer
}

// FindCueOffset returns where a cue goes in one rendition of a chunk: before its first fragment. ok is false if
// part does not begin with a payload's header or a whole fragment.
func FindCueOffset(part []byte) (offset int, ok bool) {
	switch boxType, _, _, _ := splitBox(part); {
	case len(part) == 0, boxType == "moof", boxType == "emsg":
		return 0, true
	case boxType == "ftyp":
		payload, err := ParsePayload(part)
		return len(part) - len(payload.Fragments), err == nil
	}
	return 0, false
}
