package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxUnsentCueSize bounds the cue records of a broadcaster that does not read.
const maxUnsentCueSize = 64 << 10

// cueOutbox is the directory's cues on their way to one broadcaster.
type cueOutbox struct {
	lastID  uint32
	records []byte // not yet sent
	// writtenID is that of the latest which a chunk has carried. See topology.IngestReport for replacedID.
	writtenID, replacedID uint32
	endedEpoch            uint32 // the highest wire.OpenResult.EndedEpoch
}

// readChunk follows the cues in one rendition of a live chunk of format fmp4.
func (o *cueOutbox) readChunk(part []byte) {
	for _, written := range media.ListCues(part) {
		if written.GetSource() == cue.SourceDirectory {
			o.writtenID = written.ID
		} else {
			o.replacedID = o.writtenID
		}
	}
}

// listCueEpochs returns the epochs of those ingests that accept cues, by stream.
func listCueEpochs(ingests map[string]*topology.IngestReport) map[string]uint32 {
	epochs := map[string]uint32{}
	for stream, ingest := range ingests {
		if ingest.AcceptsCues {
			epochs[stream] = ingest.Epoch
		}
	}
	return epochs
}

// ListChangedIngests returns topology.Report.ChangedIngests, relative to the latest AddIngests.
func (g *Gateway) ListChangedIngests(now time.Time) map[string]*topology.IngestReport {
	reported := g.reportedEpochs.Load()
	if reported == nil {
		return nil
	}
	ingests, changes := g.ListIngests(now), map[string]*topology.IngestReport{}
	current := listCueEpochs(ingests)
	for _, epochs := range []map[string]uint32{*reported, current} {
		for stream := range epochs {
			if current[stream] != (*reported)[stream] {
				changes[stream] = ingests[stream]
			}
		}
	}
	return changes
}

// ForwardCues sends the broadcasters of each stream those of its cues that their connections have not had.
func (g *Gateway) ForwardCues(cuesByStream map[string][]cue.Cue) {
	if len(cuesByStream) == 0 {
		return
	}
	for _, session := range g.listSessions() {
		if cues := cuesByStream[session.stream]; len(cues) > 0 && !session.isBackfill {
			session.queueCues(cues)
		}
	}
}

func (s *Session) queueCues(cues []cue.Cue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, next := range cues {
		isOfEndedShow := next.Epoch != 0 && next.Epoch <= s.cues.endedEpoch
		next.Epoch = 0
		if s.receiver != nil && !isOfEndedShow && cue.IsAfter(next.ID, s.cues.lastID) && len(s.cues.records) < maxUnsentCueSize {
			s.cues.lastID = next.ID
			s.cues.records = wire.AppendJSONFrame(s.cues.records, wire.TypeIngestCue, next)
			s.wake()
		}
	}
}

// takeRecords appends the unsent records to buffer.
func (o *cueOutbox) takeRecords(buffer []byte) []byte {
	buffer, o.records = append(buffer, o.records...), nil
	return buffer
}

func (s *Session) newBitrateLimiter() wire.BitrateLimiter {
	limiter := wire.NewBitrateLimiter(s.broadcast.Renditions)
	if s.broadcast.Format == segment.FormatFMP4 {
		limiter.AllowCues()
	}
	return limiter
}
