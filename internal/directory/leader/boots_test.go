package leader

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

func TestBootsCoverTheQueueInABoundedList(t *testing.T) {
	var instances []admin.BootingInstance
	for index := range 400 {
		instances = append(instances, admin.BootingInstance{ReadyIn: time.Duration(index) * time.Second, Limit: 10})
	}
	for queuedRate, expectedRate := range map[float64]int64{0: 10, 40: 90, 1000: 2010, 1e6: 4000} {
		var tracker Tracker
		tracker.loads.queuedRate = queuedRate
		tracker.SetBooting(instances)
		var rate int64
		for _, boot := range tracker.boots {
			if firstIndex := rate / 10; boot.ReadyIn != instances[firstIndex+boot.Rate/20].ReadyIn {
				t.Errorf("%+v follows a rate of %d, expected the time of its median instance", boot, rate)
			}
			rate += boot.Rate
		}
		if rate != expectedRate || len(tracker.boots) > maxBootCount {
			t.Errorf("a queue of %g gets %d boots with a rate of %d, expected %d",
				queuedRate, len(tracker.boots), rate, expectedRate)
		}
	}
}
