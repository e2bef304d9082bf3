package origin_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestOlderOfTwoSendingConnectionsIsClosed(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	older := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	newer := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	older.storeSegments(0, 10) // as during a handoff
	newer.storeSegments(10, 300)
	older.sendSegment(300)
	older.requireOutcome(wire.OpenInvalid)
	newer.storeSegments(300, 301)
}
