package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// cueRetention is how long a replaced cue is still offered, which covers a broadcaster's move to another gateway.
	cueRetention = 10 * time.Second
	// cueRetryWindow is how long a repeat of a stream's latest cue is taken for a retry of its request.
	cueRetryWindow   = 2 * time.Second
	cueSweepInterval = time.Minute
	// inheritedRetryWindow is cueRetryWindow for a cue of the previous leader, from the gateway's first heartbeat. It covers
	// the caller's search for this leader, and the gateway's next report of streams.
	inheritedRetryWindow = 6 * time.Second
)

// PostedCue is a cue in the leader's memory.
type PostedCue struct {
	cue.Cue
	// Sent is closed when a reply to the stream's gateway first has the cue.
	Sent     chan struct{}
	isSent   bool
	postedAt time.Time
	// showEpoch decides its show. It is the epoch of the connection that was sent it first, and until then the highest
	// that was granted when it was posted, or the first of the next show.
	showEpoch   uint32
	waiterCount int
}

// AddWaiter records a request that waits for the cue, and will call Withdraw. Retries share one cue.
func (c *PostedCue) AddWaiter() { c.waiterCount++ }

func (c *PostedCue) markSent(epoch uint32) {
	c.isSent, c.showEpoch = true, epoch
	close(c.Sent)
}

// streamCues is the current cue of one show, last, and those that it has lately replaced.
type streamCues struct {
	show uint32
	// minEpoch is the lowest epoch that is not known to have ended. A gateway can report an end before show changes.
	minEpoch uint32
	issuer   *cue.Issuer
	posted   []*PostedCue
}

// CueBoard holds cues for the gateways, which fetch them with their heartbeats. Its zero value is ready for use.
type CueBoard struct {
	byStream map[string]*streamCues
	sweptAt  time.Time
}

// Post adds a cue with data, which cue.Compact has returned, to the open or next show of stream.
func (b *CueBoard) Post(replicated *state.State, stream, data string, now time.Time) (*PostedCue, error) {
	if now.Sub(b.sweptAt) >= cueSweepInterval {
		b.sweptAt = now
		for name := range b.byStream {
			b.findCues(replicated, name)
		}
	}
	cues, record := b.findCues(replicated, stream), replicated.Streams[stream]
	if cues == nil {
		cues = &streamCues{show: record.Show, minEpoch: record.Show, issuer: cue.NewIssuer(cue.SourceDirectory)}
		if b.byStream == nil {
			b.byStream = map[string]*streamCues{}
		}
		b.byStream[stream] = cues
	}
	if count := len(cues.posted); count > 0 {
		if latest := cues.posted[count-1]; latest.Data == data && latest.showEpoch >= cues.minEpoch && now.Sub(latest.postedAt) < cueRetryWindow {
			return latest, nil
		}
	}
	issued, err := cues.issuer.Issue(now, data)
	if err != nil {
		return nil, err
	}
	cues.expire(now)
	added := &PostedCue{Cue: issued, Sent: make(chan struct{}), postedAt: now}
	added.showEpoch = max(record.GetLatestEpoch(), cues.minEpoch, 1)
	cues.posted = append(cues.posted, added)
	return added, nil
}

// findCues forgets the cues of a show that is over, and returns nil if the next show has none yet.
func (b *CueBoard) findCues(replicated *state.State, stream string) *streamCues {
	cues := b.byStream[stream]
	if cues == nil {
		return nil
	}
	record, isKnown := replicated.Streams[stream]
	if isKnown && record.Show > cues.show {
		if cues.dropBelow(record.Show); len(cues.posted) > 0 {
			cues.show = record.Show
		}
	}
	if !isKnown || record.Show != cues.show {
		delete(b.byStream, stream)
		return nil
	}
	return cues
}

// dropBelow drops the cues of the epochs below minEpoch, whose shows have ended. An unsent one is only withheld, since a
// gateway may yet report that it was posted after the end.
func (c *streamCues) dropBelow(minEpoch uint32) {
	c.minEpoch = max(c.minEpoch, minEpoch)
	c.posted = slices.DeleteFunc(c.posted, func(posted *PostedCue) bool { return posted.isSent && posted.showEpoch < minEpoch })
}

// applyEnds gives the unsent cues that were posted after one of a gateway's ends to the next show.
func (b *CueBoard) applyEnds(ends map[string]topology.RecentEnd, now time.Time) {
	for stream, end := range ends {
		if cues := b.byStream[stream]; cues != nil {
			for _, posted := range cues.posted {
				if !posted.isSent && now.Sub(posted.postedAt) < end.Age {
					posted.showEpoch = max(posted.showEpoch, end.Epoch+1)
				}
			}
		}
	}
}

// dropOvertaken drops the withheld cues that precede one which is about to be sent, and returns the cues to offer.
func (c *streamCues) dropOvertaken() []*PostedCue {
	isWithheld := func(posted *PostedCue) bool { return posted.showEpoch < c.minEpoch }
	end := len(c.posted)
	for end > 0 && isWithheld(c.posted[end-1]) {
		end--
	}
	offered := slices.DeleteFunc(slices.Clone(c.posted[:end]), isWithheld)
	c.posted = slices.Concat(offered, c.posted[end:])
	return offered
}

// expire drops the cues that a sent one has replaced, after cueRetention.
func (c *streamCues) expire(now time.Time) {
	for len(c.posted) > 1 && c.posted[1].isSent && now.Sub(c.posted[0].postedAt) > cueRetention {
		c.posted = c.posted[1:]
	}
}

// Withdraw ends one request's wait for a cue of stream, and reports whether the cue is unsent. The last request removes such a cue.
func (b *CueBoard) Withdraw(stream string, withdrawn *PostedCue) bool {
	withdrawn.waiterCount--
	if cues := b.byStream[stream]; cues != nil && !withdrawn.isSent && withdrawn.waiterCount <= 0 {
		cues.posted = slices.DeleteFunc(cues.posted, func(other *PostedCue) bool { return other == withdrawn })
	}
	return !withdrawn.isSent
}

// TakeCues returns protocol.HeartbeatReply.Cues for a gateway: those that its latest report does not confirm.
func (b *CueBoard) TakeCues(replicated *state.State, gateway *Session, now time.Time) map[string][]cue.Cue {
	if len(b.byStream) == 0 {
		return nil
	}
	b.applyEnds(gateway.Report.RecentEnds, now)
	cuesByStream := map[string][]cue.Cue{}
	for stream, ingest := range gateway.scanIngests {
		if ingest == nil || !ingest.AcceptsCues {
			continue
		}
		cues := b.findCues(replicated, stream)
		if cues == nil || ingest.Epoch < cues.show {
			continue
		}
		cues.expire(now)
		if inherited := gateway.inheritedCues[stream]; gateway.HeardAt-gateway.firstHeardAt < inheritedRetryWindow {
			cues.matchRetry(inherited, ingest)
		}
		if offered := cues.takeUnconfirmed(ingest); len(offered) > 0 {
			cuesByStream[stream] = offered
		}
	}
	return cuesByStream
}

// scanIngests yields each stream's ingest, which may be nil, as of the latest heartbeat.
func (s *Session) scanIngests(yield func(string, *topology.IngestReport) bool) {
	changes := s.Report.ChangedIngests
	for _, report := range s.streams {
		if _, isChanged := changes[report.Stream]; !isChanged && !yield(report.Stream, report.Ingest) {
			return
		}
	}
	maps.All(changes)(yield)
}

// matchRetry gives the term's first cue the ID of inherited, if it repeats that and the connection of report has it.
func (c *streamCues) matchRetry(inherited protocol.CueDigest, report *topology.IngestReport) {
	if len(c.posted) == 0 || c.posted[0].isSent || inherited.ID == 0 {
		return
	}
	if first := c.posted[0]; protocol.NewCueDigest(cue.Cue{ID: report.CueID, Data: first.Data}) == inherited {
		first.ID = inherited.ID
		first.markSent(report.Epoch)
	}
}

// takeUnconfirmed returns the cues for the connection of report. Of those that an earlier epoch was sent, that is only the current one.
func (c *streamCues) takeUnconfirmed(report *topology.IngestReport) (offered []cue.Cue) {
	if index := slices.IndexFunc(c.posted, func(posted *PostedCue) bool { return posted.isSent && posted.ID == report.ReplacedCueID }); index >= 0 {
		c.posted = c.posted[index+1:]
	}
	c.dropBelow(report.EndedEpoch + 1)
	lastID, candidates := report.CueID, c.dropOvertaken()
	for index, posted := range candidates {
		if !posted.isSent {
			if !cue.IsAfter(posted.ID, lastID) {
				posted.ID = c.issuer.IssueIDAfter(lastID)
			}
			posted.markSent(report.Epoch)
		}
		next := posted.Cue
		next.IsRepeat, next.Epoch = posted.showEpoch < report.Epoch, report.Epoch
		if cue.IsAfter(next.ID, lastID) && (!next.IsRepeat || index == len(candidates)-1) {
			offered, lastID = append(offered, next), next.ID
		}
	}
	return offered
}

// GetCueBoard returns the term's cues.
func (t *Tracker) GetCueBoard() *CueBoard { return &t.cues }
