package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// MaxStartDelay bounds the result of ScheduleStart. It is below the request timeouts of stock HLS players.
	MaxStartDelay = 6 * time.Second
	// maxStartBacklog is the link time of the newcomers' first segments that may be unsent. Every viewer can be that much later.
	maxStartBacklog = 500 * time.Millisecond
)

// startSchedule models the bytes that newcomers download beyond their reservations. The unreserved link carries them,
// and the reservations of those that have yet to start.
type startSchedule struct {
	lastStartAt time.Time
	backlog     float64 // wire bytes, as of lastStartAt
}

func (s *startSchedule) advance(now time.Time, spareRate float64) {
	if elapsed := now.Sub(s.lastStartAt); elapsed > 0 {
		s.lastStartAt, s.backlog = now, max(s.backlog-elapsed.Seconds()*spareRate, 0)
	}
}

// getSpareRate returns the rate at which the relay can write beyond its reservations.
func (c *Controller) getSpareRate() float64 {
	return max(ledger.PaceShare*c.ledger.GetLinkRate()-c.ledger.GetReserved(), 0)
}

// ScheduleStart returns how long the newcomer that has just been given entry must wait before it downloads
// backlogDuration of media at once.
func (c *Controller) ScheduleStart(now time.Time, entry *ledger.Entry, backlogDuration time.Duration) (delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	schedule, linkRate := &c.starts, c.ledger.GetLinkRate()
	spareRate := c.getSpareRate() + entry.Rate
	schedule.advance(now, spareRate)
	size := entry.Rate * backlogDuration.Seconds()
	maxBacklog := max(linkRate*maxStartBacklog.Seconds(), size)
	excess := max(schedule.backlog+size-maxBacklog, 0)
	seconds := schedule.lastStartAt.Sub(now).Seconds() + excess/spareRate
	delay = time.Duration(min(seconds, MaxStartDelay.Seconds()) * float64(time.Second))
	schedule.lastStartAt, schedule.backlog = now.Add(delay), schedule.backlog+size-excess
	return delay
}
