package archive

import "time"

const (
	// maxUploadDelay exceeds the duration of a block, so that one object holds it.
	maxUploadDelay = (blockSegmentCount + 6) * time.Second
	// minTakeoverLead lets the other hall finish an upload, however short the local retention is.
	minTakeoverLead    = 2 * time.Second
	ordersPollInterval = 100 * time.Millisecond
)

// Schedule has the times of an Archive.
type Schedule struct {
	// LocalRetention is the age at which an archived log file is freed.
	LocalRetention time.Duration
	// Retention is the age at which an object's segments expire, or 0 for never.
	Retention time.Duration
	// UploadDelay is the age of a log file at which a hall archives its own epochs in it, and TakeoverDelay that at
	// which it archives the others too.
	UploadDelay, TakeoverDelay time.Duration
	// MaxLag is the age of an unarchived log file that counts as a fault.
	MaxLag time.Duration
	// PassInterval is the pause of an uploader that has nothing to do, and RetryInterval that after a failure.
	PassInterval, RetryInterval time.Duration
	// CatalogFileTime is the catalog's store.Options.FileTime.
	CatalogFileTime time.Duration
	// SweepInterval is the time between two listings of all objects.
	SweepInterval time.Duration
	// RemovalDelay is how long an object outlives Retention. Within it both catalogs have dropped its stubs, and every
	// order that was made while its segments were listed has reached this hall.
	RemovalDelay time.Duration
}

// NewSchedule derives the other times from the operator's two.
func NewSchedule(localRetention, retention time.Duration) Schedule {
	s := Schedule{LocalRetention: localRetention, Retention: retention, SweepInterval: time.Hour}
	s.UploadDelay = min(localRetention/2, maxUploadDelay)
	s.TakeoverDelay = s.UploadDelay + max(s.UploadDelay, minTakeoverLead)
	s.MaxLag = s.TakeoverDelay + min(max(localRetention, 10*time.Second), 5*time.Minute)
	s.PassInterval = min(s.UploadDelay/4, 2*time.Second)
	s.RetryInterval = min(s.UploadDelay, 5*time.Second)
	if retention > 0 {
		s.SweepInterval = min(retention/4, time.Hour)
		s.CatalogFileTime = min(retention/10, time.Hour)
		s.RemovalDelay = s.CatalogFileTime + s.TakeoverDelay + min(retention, 10*time.Minute)
	}
	return s
}
