package playback

import "time"

// SwitchRendition requests the rendition called name, at the same relay first. It discards the parts of a segment
// that is incomplete, which then arrives again from its start. It does nothing, and returns false, unless the viewer
// is reading an accepted connection.
func (m *Machine) SwitchRendition(now time.Duration, name string) bool {
	if m.active == nil || m.isInHandoff() {
		return false
	}
	request := &m.config.Request
	request.Rendition, request.PartCount, request.PartChecksum = name, 0, 0
	m.closeActive()
	m.race.ScheduleRound(now, []string{m.previousRelay}, m.fallbacks)
	m.advanceRound(now)
	return true
}
