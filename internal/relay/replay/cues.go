package replay

import (
	"context"
	"encoding/json"
	"time"
)

// Cues is the answer to a request for CuesName.
type Cues struct {
	Show uint32 `json:"show,omitempty"`
	// Start and End are the dates of the selected segments.
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	IsEnded bool      `json:"ended"`
	Cues    []Cue     `json:"cues"`
}

// Cue is the first occurrence of a cue in the selected segments.
type Cue struct {
	ID   uint32          `json:"id"`
	Date time.Time       `json:"date"`
	Data json.RawMessage `json:"data"`
}

// cueListLifetime is documentLifetime for a list of cues, which costs the halls as much as a whole playlist.
const cueListLifetime = 5 * time.Second

func serveCues(e *exchange) error {
	return e.serveDocument(func(e *exchange, _ *document) (*document, error) {
		show, err := e.resolveShow(maxPlaylistSegmentCount)
		if err != nil {
			return nil, err
		}
		listed, err := e.listCues(e.Context(), show)
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(listed)
		built := e.newDocument(text, "application/json", show)
		built.extraLifetime = cueListLifetime - documentLifetime
		return built, err
	})
}

func (e *exchange) listCues(ctx context.Context, show []showEpoch) (Cues, error) {
	listed, isListed := Cues{Show: e.showID, IsEnded: e.isEnded, Cues: []Cue{}}, map[uint32]bool{}
	for _, epoch := range show {
		outlines, err := e.archive.listOutlines(ctx, epoch.selection, true)
		if err != nil {
			return listed, err
		}
		for _, outline := range outlines {
			if listed.End = outline.Date.Add(outline.Duration).UTC(); listed.Start.IsZero() {
				listed.Start = outline.Date.UTC()
			}
			for _, found := range outline.Cues {
				if !isListed[found.ID] && json.Valid([]byte(found.Data)) { // a publisher writes its own boxes
					isListed[found.ID] = true
					date := outline.Date.Add(min(found.Time, outline.Duration)).UTC()
					listed.Cues = append(listed.Cues, Cue{found.ID, date, json.RawMessage(found.Data)})
				}
			}
		}
	}
	return listed, nil
}
