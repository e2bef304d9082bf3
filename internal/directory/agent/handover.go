package agent

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// retainedExchangeCount heartbeats cover a cue's retry window, and the followers' delay in copying the journal.
	retainedExchangeCount = 5
	maxUnsentEventCount   = 1024
	maxEventsPerHeartbeat = 128
)

// exchange is the part of one answered heartbeat that only the leader's memory has.
type exchange struct {
	events []topology.StreamEvent
	cues   map[string]protocol.CueDigest
}

// handoverLog repeats to the next leader what the previous one may have lost. Its zero value is ready for use.
type handoverLog struct {
	term         uint64     // of the latest answer
	exchanges    []exchange // oldest first
	unsentEvents []topology.StreamEvent
}

// fillHeartbeat queues the events of heartbeat, and gives it the oldest queued ones and RecentCues.
func (l *handoverLog) fillHeartbeat(heartbeat *protocol.Heartbeat) {
	events := slices.Concat(l.unsentEvents, heartbeat.Report.Events)
	l.unsentEvents = events[max(len(events)-maxUnsentEventCount, 0):]
	heartbeat.Report.Events = l.unsentEvents[:min(len(l.unsentEvents), maxEventsPerHeartbeat)]
	for _, item := range l.exchanges {
		for stream, digest := range item.cues {
			if heartbeat.RecentCues == nil {
				heartbeat.RecentCues = map[string]protocol.CueDigest{}
			}
			heartbeat.RecentCues[stream] = digest
		}
	}
}

// recordAnswer takes the reply to the heartbeat that fillHeartbeat had last.
func (l *handoverLog) recordAnswer(heartbeat *protocol.Heartbeat, reply *protocol.HeartbeatReply) {
	l.unsentEvents = l.unsentEvents[len(heartbeat.Report.Events):]
	if reply.Term != l.term {
		var repeated []topology.StreamEvent
		for _, item := range l.exchanges {
			repeated = append(repeated, item.events...)
		}
		l.term, l.unsentEvents = reply.Term, append(repeated, l.unsentEvents...)
	}
	latest := exchange{events: heartbeat.Report.Events, cues: map[string]protocol.CueDigest{}}
	for stream, cues := range reply.Cues {
		for _, offered := range cues {
			latest.cues[stream] = protocol.NewCueDigest(offered)
		}
	}
	l.exchanges = append(l.exchanges[max(len(l.exchanges)+1-retainedExchangeCount, 0):], latest)
}
