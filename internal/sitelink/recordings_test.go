package sitelink

import (
	"testing"
	"time"
)

// runDownload runs a client that takes all that it may, beside live copies, on a link that queues for the share of
// the time in which it is used. It returns the highest load of the link, and the download's final rate.
func runDownload(config Config, linkRate, liveRate float64, duration time.Duration) (peakRate, rate float64) {
	share, now := NewShare(config), time.Unix(1000, 0)
	evidence := Evidence{CopyRates: map[string]float64{"shop": liveRate}}
	var loads []float64 // of the latest 2 s, as the subscribers' heartbeats are
	for end := now.Add(duration); now.Before(end); now = now.Add(tickInterval) {
		loads = append(loads, min(liveRate+rate, linkRate))
		loads = loads[max(len(loads)-int(2*time.Second/tickInterval), 0):]
		queueShare := 0.0
		for _, load := range loads {
			queueShare += load / linkRate / float64(len(loads))
		}
		evidence.QueueShares = []float64{queueShare, queueShare}
		evidence.SentSize += liveRate * tickInterval.Seconds()
		evidence.RecordingSize += rate * tickInterval.Seconds()
		share.Observe(now, &evidence)
		rate = min(share.GetRecordingLimit(), share.GetViewerLimit(PurposeKeep)/2)
		peakRate = max(peakRate, liveRate+rate)
	}
	return peakRate, rate
}

func TestDownloadsNeverFillAnUndeclaredLink(t *testing.T) {
	for _, linkRate := range []float64{30e6, 60e6, 200e6} {
		peakRate, rate := runDownload(Config{RelayRate: 400e6}, linkRate, 10e6, time.Minute)
		if peakRate > linkRate || rate < 1e6 {
			t.Errorf("on a link of %.0f the load reached %.0f and the download ended at %.0f, expected it to fit",
				linkRate, peakRate, rate)
		}
	}
}

func TestDownloadsSoonGetAFastLink(t *testing.T) {
	if _, rate := runDownload(Config{RelayRate: 400e6}, 10e9, 10e6, 10*time.Second); rate < 150e6 {
		t.Errorf("after 10 s the download has %.0f, expected nearly half of the relay's link", rate)
	}
	if _, rate := runDownload(Config{RelayRate: 400e6, DeclaredRate: 1e9}, 1e9, 10e6, time.Second); rate < 400e6 {
		t.Errorf("on a declared link the download starts at %.0f, expected nearly half of that link", rate)
	}
}

func TestRecordingsAreNoShortageOfTheCopies(t *testing.T) {
	share, now := NewShare(Config{RelayRate: 400e6}), time.Unix(1000, 0)
	evidence := Evidence{CopyRates: map[string]float64{"shop": 10e6}}
	for start := now; now.Sub(start) < 8*time.Second; now = now.Add(tickInterval) {
		queueShare := min(now.Sub(start).Seconds()/2, 1)
		evidence.QueueShares = []float64{queueShare, queueShare}
		evidence.SentSize += 10e6 * tickInterval.Seconds()
		evidence.RecordingSize += 20e6 * tickInterval.Seconds()
		share.Observe(now, &evidence)
	}
	if budget := share.GetBudget(); budget.AreCopiesShort || share.GetRecordingLimit() > 15e6 {
		t.Errorf("got %+v and a limit of %.0f, expected the recordings to yield and no copy",
			budget, share.GetRecordingLimit())
	}
}
