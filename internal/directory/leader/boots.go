package leader

import (
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxBootCount bounds topology.QueueHint.Boots.
const maxBootCount = 16

// SetBooting sets topology.QueueHint.Boots of later replies from instances, which are sorted by ReadyIn. It lists those
// that twice the present queue would need, and merges neighbours to stay within maxBootCount.
func (t *Tracker) SetBooting(instances []admin.BootingInstance) {
	neededCount := 0
	for rate := 0.0; neededCount < len(instances) && rate <= 2*t.loads.queuedRate; neededCount++ {
		rate += instances[neededCount].Limit
	}
	groupSize := (neededCount + maxBootCount - 1) / maxBootCount
	t.boots = nil // earlier replies share the old slice
	for start := 0; start < neededCount; start += groupSize {
		group := instances[start:min(start+groupSize, neededCount)]
		boot := topology.Boot{ReadyIn: group[len(group)/2].ReadyIn}
		for _, instance := range group {
			boot.Rate += int64(instance.Limit)
		}
		t.boots = append(t.boots, boot)
	}
}
