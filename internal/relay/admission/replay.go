package admission

import "github.com/vokalo-live/vokalo/internal/relay/ledger"

// replaySiteShare of what a central relay has free of the site's link goes to its own players of recordings, and as
// much to the reads of its children.
const replaySiteShare = 0.5

// RecordReplay is ledger.Ledger.RecordReplay. It takes no lock.
func (c *Controller) RecordReplay(wireSize int) { c.ledger.RecordReplay(wireSize) }

// RecordHallRead is ledger.Ledger.RecordHallRead. It takes no lock.
func (c *Controller) RecordHallRead(wireSize int) { c.ledger.RecordHallRead(wireSize) }

// GetReplayLimit is ledger.Ledger.GetReplayLimit, or 0 on a relay that is not accepting.
func (c *Controller) GetReplayLimit(responseSize float64) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.accepting {
		return 0
	}
	return min(c.ledger.GetReplayLimit(responseSize), c.getRecordingRate(ledger.PriorityOptional))
}

// GetChildReplayRate returns the rate at which recordings may cross the site's link to this relay's children. It may
// be +Inf. A copy serves many players, so it may use what is closed to newcomers, but none of the failover reserve.
func (c *Controller) GetChildReplayRate() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getRecordingRate(ledger.PriorityKeep)
}

func (c *Controller) getRecordingRate(priority ledger.Priority) float64 {
	return max(min(replaySiteShare*c.getSiteFree(priority), c.site.GetRecordingLimit()), 0)
}

// thumbnailCoreShare of the cores that all entries leave goes to thumbnails. The rest absorbs the ledger's errors.
const thumbnailCoreShare = 0.75

// GetThumbnailCores returns the cores that thumbnails may use now, within GetTranscodeLimit. They reserve nothing.
func (c *Controller) GetThumbnailCores(configuredCores float64) float64 {
	limit := c.GetTranscodeLimit(configuredCores)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit -= c.ledger.GetTotal(ledger.KindTranscode).Cores
	return max(min(thumbnailCoreShare*c.ledger.GetFreeCores(ledger.PriorityOptional), limit), 0)
}
