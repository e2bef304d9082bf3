package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	cueChunkDuration = 200 * time.Millisecond
	chunksPerSegment = 5
)

var cueRenditions = []Rendition{{Name: "low", Bitrate: 100_000}, {Name: "high", Bitrate: 1_000_000}}

// buildCueChunk returns the chunk at index, whose parts have about load times their declared size.
func buildCueChunk(index int, load float64) *segment.Chunk {
	chunk := &segment.Chunk{Duration: cueChunkDuration}
	for _, rendition := range cueRenditions {
		var part []byte
		if index%chunksPerSegment == 0 {
			startTime := time.Duration(index) * cueChunkDuration
			part = media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), startTime, media.Numbers{})
		}
		size := int(load*float64(rendition.Bitrate)/8*cueChunkDuration.Seconds()) - len(part) - 200
		sample := media.Sample{Config: &media.Config{Kind: media.Video}, Data: make([]byte, max(size, 0))}
		chunk.Parts = append(chunk.Parts, media.AppendFragment(part, 1, [][]media.Sample{{sample}}))
	}
	return chunk
}

func encodeCueFrame(t testing.TB, sent cue.Cue) wire.Frame {
	encoded := wire.AppendJSONFrame(nil, wire.TypeIngestCue, sent)
	frame, err := wire.NewFrameReader(strings.NewReader(string(encoded))).ReadFrame()
	if err != nil {
		t.Fatal(err)
	}
	return frame
}

func TestCueIsInNextChunkOfEveryRenditionAndRepeatsInEachSegment(t *testing.T) {
	var w cueWriter
	var written []string
	remote := cue.Cue{ID: 8, Data: `{"a":"<b>"}`}
	for index := range 16 {
		if index == 2 || index == 8 { // the second is a new gateway's repeat
			w.handleFrame(encodeCueFrame(t, remote))
		} else if index == 12 {
			if _, err := w.post(time.Unix(10, 0), "{}"); err != nil {
				t.Fatal(err)
			}
		}
		parts := w.insertCues(1, cueRenditions, buildCueChunk(index, 0.5))
		cues := media.ListCues(parts[0])
		if !slices.Equal(cues, media.ListCues(parts[1])) {
			t.Fatalf("the renditions of chunk %d have different cues", index)
		}
		for _, found := range cues {
			written = append(written, fmt.Sprint(found.Time, found.ID, " ", found.Data))
		}
	}
	expected := []string{`400ms 8 {"a":"<b>"}`, `1s 8 {"a":"<b>"}`, `2s 8 {"a":"<b>"}`, "2.4s 201 {}", "3s 201 {}"}
	if !slices.Equal(written, expected) {
		t.Errorf("got %q, expected %q", written, expected)
	}
}

// Media that a gateway would accept without cues is accepted with them, and every cue is written in order.
func TestCuesNeverExceedTheGatewaysLimit(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		var w cueWriter
		own, gateway := wire.NewBitrateLimiter(cueRenditions), wire.NewBitrateLimiter(cueRenditions)
		gateway.AllowCues()
		var sentID, writtenID uint32
		for index := range 200 {
			load := 0.0 // at the end, so that the pending cues fit
			if index < 100 {
				load = rapid.Float64Range(0.5, 4).Draw(rt, "load")
			}
			chunk := buildCueChunk(index, load)
			if trial := own; trial.Charge(chunk) != nil {
				chunk = buildCueChunk(index, 1)
			}
			if err := own.Charge(chunk); err != nil {
				rt.Fatal(err)
			}
			if index < 100 && index%chunksPerSegment == 0 {
				sentID += 2
				largest := `{"a":"` + strings.Repeat("x", cue.MaxSize-8) + `"}`
				w.handleFrame(encodeCueFrame(t, cue.Cue{ID: sentID, Data: largest}))
			}
			chunk.Parts = w.insertCues(1, cueRenditions, chunk)
			if err := gateway.Charge(chunk); err != nil {
				rt.Fatal(err)
			}
			for _, found := range media.ListCues(chunk.Parts[0]) {
				if found.ID != writtenID && found.ID != writtenID+2 {
					rt.Fatalf("cue %d follows %d", found.ID, writtenID)
				}
				writtenID = found.ID
			}
		}
		if writtenID != sentID {
			rt.Fatalf("the last written cue is %d, expected %d", writtenID, sentID)
		}
	})
}

func TestInheritedCuesAreNeitherLostNorRepeated(t *testing.T) {
	var previous, next Publisher
	cues := []cue.Cue{{ID: 2, Data: "{}"}, {ID: 4, Data: "{}"}, {ID: 6, Data: "{}"}}
	previous.cues.addCue(cues[0])
	previous.cues.insertCues(1, cueRenditions, buildCueChunk(0, 0.5))
	previous.cues.addCue(cues[1])
	for _, received := range cues {
		next.cues.addCue(received)
	}
	if next.InheritCues(&previous); next.cues.current != cues[0] || !slices.Equal(next.cues.pending, cues[1:]) {
		t.Errorf("the current cue is %v and %v are pending, expected the first and the rest of %v", next.cues.current, next.cues.pending, cues)
	}
}

func TestCueOfAnEarlierConnectionDoesNotReplaceAPostedOne(t *testing.T) {
	var w cueWriter
	id, _ := w.post(time.Unix(10, 0), "{}")
	if w.handleFrame(encodeCueFrame(t, cue.Cue{ID: 8, Data: "{}", IsRepeat: true})); len(w.pending) != 1 {
		t.Errorf("%v are pending, expected only cue %d", w.pending, id)
	}
}
