package leader

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

const (
	// cueRetention is how long a replaced cue is still offered, which covers a broadcaster's move to another gateway.
	cueRetention = 10 * time.Second
	// cueRetryWindow is how long a repeat of a stream's latest cue is taken for a retry of its request.
	cueRetryWindow   = 2 * time.Second
	cueSweepInterval = time.Minute
)

// PostedCue is a cue in the leader's memory.
type PostedCue struct {
	cue.Cue
	// Sent is closed when a reply to the stream's gateway first has the cue.
	Sent     chan struct{}
	isSent   bool
	postedAt time.Time
}

// streamCues is the current cue of one show, last, and those that it has lately replaced.
type streamCues struct {
	show   uint32
	issuer *cue.Issuer
	posted []*PostedCue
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
	cues := b.findCues(replicated, stream)
	if cues == nil {
		cues = &streamCues{show: replicated.Streams[stream].Show, issuer: cue.NewIssuer(cue.SourceDirectory)}
		if b.byStream == nil {
			b.byStream = map[string]*streamCues{}
		}
		b.byStream[stream] = cues
	}
	if count := len(cues.posted); count > 0 {
		if latest := cues.posted[count-1]; latest.Data == data && now.Sub(latest.postedAt) < cueRetryWindow {
			return latest, nil
		}
	}
	issued, err := cues.issuer.Issue(now, data)
	if err != nil {
		return nil, err
	}
	cues.expire(now)
	added := &PostedCue{Cue: issued, Sent: make(chan struct{}), postedAt: now}
	cues.posted = append(cues.posted, added)
	return added, nil
}

// findCues returns nil, and forgets the stream's cues, if their show is over.
func (b *CueBoard) findCues(replicated *state.State, stream string) *streamCues {
	cues := b.byStream[stream]
	if cues == nil {
		return nil
	}
	if record, isKnown := replicated.Streams[stream]; !isKnown || record.Show != cues.show {
		delete(b.byStream, stream)
		return nil
	}
	return cues
}

// expire drops the cues that a sent one has replaced, after cueRetention.
func (c *streamCues) expire(now time.Time) {
	for len(c.posted) > 1 && c.posted[1].isSent && now.Sub(c.posted[0].postedAt) > cueRetention {
		c.posted = c.posted[1:]
	}
}

// Withdraw removes a cue of stream unless it has been sent, and reports whether it did.
func (b *CueBoard) Withdraw(stream string, withdrawn *PostedCue) bool {
	if cues := b.byStream[stream]; cues != nil && !withdrawn.isSent {
		cues.posted = slices.DeleteFunc(cues.posted, func(other *PostedCue) bool { return other == withdrawn })
	}
	return !withdrawn.isSent
}

// TakeCues returns protocol.HeartbeatReply.Cues for a gateway: those that its latest report does not confirm.
func (b *CueBoard) TakeCues(replicated *state.State, gateway *Session, now time.Time) map[string][]cue.Cue {
	if len(b.byStream) == 0 {
		return nil
	}
	cuesByStream := map[string][]cue.Cue{}
	for _, report := range gateway.streams {
		if report.Ingest == nil || !report.Ingest.AcceptsCues {
			continue
		}
		cues := b.findCues(replicated, report.Stream)
		if cues == nil || report.Ingest.Epoch < cues.show {
			continue
		}
		cues.expire(now)
		for _, posted := range cues.posted {
			if !cue.IsAfter(posted.ID, report.Ingest.CueID) {
				continue
			}
			cuesByStream[report.Stream] = append(cuesByStream[report.Stream], posted.Cue)
			if !posted.isSent {
				posted.isSent = true
				close(posted.Sent)
			}
		}
	}
	return cuesByStream
}

// GetCueBoard returns the term's cues.
func (t *Tracker) GetCueBoard() *CueBoard { return &t.cues }
