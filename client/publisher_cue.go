package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// MaxCueSize is the largest cue, in bytes of JSON without insignificant white space.
const MaxCueSize = cue.MaxSize

// ErrTooManyCues is returned by PostCue above the rate limit: 5 cues at once, and then one a second.
var ErrTooManyCues = cue.ErrTooFrequent

// maxPendingCueCount bounds the cues that wait for a chunk.
const maxPendingCueCount = 32

// PostCue writes the JSON object data into the next chunk of every rendition, and returns its ID. Players fire it at
// that chunk's first picture, and newcomers get it until the next cue replaces it. It needs FormatFMP4.
func (p *Publisher) PostCue(data []byte) (id uint32, err error) {
	if p.options.Format != FormatFMP4 {
		return 0, fmt.Errorf("the broadcast has format %q, and cues need %q", p.options.Format, FormatFMP4)
	}
	text, err := cue.Compact(data)
	if err != nil {
		return 0, err
	}
	err = p.extendTimeline(func(time.Duration) (err error) {
		id, err = p.cues.post(time.Now(), text)
		return err
	})
	return id, err
}

// InheritCues continues the current and the unwritten cues of previous, whose broadcast p replaces within one show.
// Call it before the first Write.
func (p *Publisher) InheritCues(previous *Publisher) {
	previous.mutex.Lock()
	inherited := previous.cues
	previous.cues.pending, previous.cues.issuer = nil, nil
	previous.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	received := p.cues.pending
	p.cues = inherited
	for _, next := range received {
		p.cues.addCue(next)
	}
}

// cueWriter inserts cues into the chunks of an fmp4 broadcast. Its zero value is ready for use.
type cueWriter struct {
	issuer       *cue.Issuer
	lastRemoteID uint32
	pending      []cue.Cue
	current      cue.Cue // the latest that was written; it has no Data before the first

	nextTime time.Duration // of the next chunk, on the decode timeline
	// The gateway's bitrate limit for epoch, with and without the cues. They differ by at most wire.CueAllowance.
	epoch                 uint32
	withCues, withoutCues wire.BitrateLimiter
}

func (w *cueWriter) post(now time.Time, data string) (id uint32, err error) {
	if len(w.pending) >= maxPendingCueCount {
		return 0, fmt.Errorf("%d cues already wait for a chunk: %w", len(w.pending), cue.ErrTooFrequent)
	}
	if w.issuer == nil {
		w.issuer = cue.NewIssuer(cue.SourcePublisher)
	}
	added, err := w.issuer.Issue(now, data)
	if err == nil {
		w.pending = append(w.pending, added)
	}
	return added.ID, err
}

// handleFrame takes the cue of a gateway's record. A gateway repeats recent cues on a new connection.
func (w *cueWriter) handleFrame(frame wire.Frame) {
	if frame.Type != wire.TypeIngestCue {
		return
	}
	if received, err := wire.ParseIngestCue(frame); err == nil {
		w.addCue(received)
	}
}

func (w *cueWriter) addCue(next cue.Cue) {
	if next.GetSource() == cue.SourceDirectory {
		if !cue.IsAfter(next.ID, w.lastRemoteID) {
			return
		}
		// A cue from before this publisher was opened is older than any that it has posted.
		isReplaced := next.IsRepeat && w.lastRemoteID == 0 && w.issuer != nil
		if w.lastRemoteID = next.ID; isReplaced {
			return
		}
	}
	w.pending = append(w.pending, next)
	w.pending = w.pending[max(len(w.pending)-maxPendingCueCount, 0):]
}

// insertCues returns the parts of chunk with the cues that are due. It does not modify chunk.
func (w *cueWriter) insertCues(epoch uint32, renditions []Rendition, chunk *segment.Chunk) [][]byte {
	if len(chunk.Parts) < len(renditions) {
		return chunk.Parts // Write refuses it
	}
	if epoch != w.epoch {
		w.epoch = epoch
		w.withCues, w.withoutCues = wire.NewBitrateLimiter(renditions), wire.NewBitrateLimiter(renditions)
	}
	offsets, canInsert := findCueOffsets(chunk.Parts)
	startsSegment := canInsert && offsets[0] > 0
	if startsSegment {
		payload, _ := media.ParsePayload(chunk.Parts[0]) // findCueOffsets has parsed it
		w.nextTime = payload.StartTime
	}
	written := *chunk
	if canInsert {
		if boxes := w.takeBoxes(startsSegment); len(boxes) > 0 {
			written.Parts = make([][]byte, len(chunk.Parts))
			for index, part := range chunk.Parts {
				written.Parts[index] = slices.Concat(part[:offsets[index]], boxes, part[offsets[index]:])
			}
		}
	}
	w.nextTime += chunk.Duration
	// The gateway reports media that exceeds its declaration.
	_ = w.withoutCues.Charge(chunk)
	_ = w.withCues.Charge(&written)
	return written.Parts
}

func findCueOffsets(parts [][]byte) (offsets [segment.MaxRenditions]int, ok bool) {
	if len(parts) == 0 || len(parts) > len(offsets) {
		return offsets, false
	}
	for index, part := range parts {
		if offsets[index], ok = media.FindCueOffset(part); !ok {
			break
		}
	}
	return offsets, ok
}

// takeBoxes returns the pending cues that fit the allowance, or else the current one at the start of a segment.
// Repeats leave half of the allowance to new cues.
func (w *cueWriter) takeBoxes(startsSegment bool) (boxes []byte) {
	freeSize := wire.CueAllowance - w.withCues.ComputeExcessOver(&w.withoutCues)
	for len(w.pending) > 0 {
		extended := media.AppendCue(boxes, media.TimedCue{Cue: w.pending[0], Time: w.nextTime})
		if len(extended) > freeSize {
			break
		}
		boxes, w.current, w.pending = extended, w.pending[0], w.pending[1:]
	}
	if len(boxes) == 0 && startsSegment && w.current.Data != "" && freeSize > wire.CueAllowance/2 {
		return media.AppendCue(nil, media.TimedCue{Cue: w.current, Time: w.nextTime})
	}
	return boxes
}
