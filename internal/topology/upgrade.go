package topology

// UpgradeBacklog describes the HLS sessions of one relay that are below their requested rendition. The rates are what
// their upgrades would add.
type UpgradeBacklog struct {
	// GrantedRate is of the sessions that began before the relay's Loads.UpgradedBefore, and WaitingRate of the others.
	GrantedRate int64 `json:"granted,omitempty"`
	WaitingRate int64 `json:"waiting,omitempty"`
	// StartTimes are the minimum, the quartiles and the maximum of the times at which the latter began, weighted by
	// their rates. They are readings of the clock of tickets, in Unix milliseconds.
	StartTimes [5]int64 `json:"start_times,omitzero"`
}

// SumRateBefore estimates the rate that the upgrades would add if Loads.UpgradedBefore were unixMillis.
func (b *UpgradeBacklog) SumRateBefore(unixMillis int64) float64 {
	const intervalCount = len(b.StartTimes) - 1
	coveredCount := 0.0
	for index := range intervalCount {
		start, end := b.StartTimes[index], b.StartTimes[index+1]+1
		coveredCount += min(max(float64(unixMillis-start)/float64(max(end-start, 1)), 0), 1)
	}
	return float64(b.GrantedRate) + float64(b.WaitingRate)*coveredCount/float64(intervalCount)
}
