package repair

import (
	"log/slog"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestSessionFetchesPrunedTerminationsAtAnEqualVersion(t *testing.T) {
	var pruned topology.Checkpoint
	pruned.DirectoryID, pruned.Version = "directory", 2000
	complete := pruned
	complete.Terminations = map[string]uint32{"shop": 3}
	logger, now := slog.New(slog.DiscardHandler), time.Unix(1, 0)
	keeper := checkpoint.NewKeeper(checkpoint.Options{OnChange: func() {}, Logger: logger})
	keeper.FollowDirectory(&pruned)
	session := New(Options{Damage: NewDamageQueue(), Checkpoints: keeper, Logger: logger}).StartSession(Peer{}, now)
	session.HandleStatus(history.Status{CheckpointVersion: complete.Version}, now)
	if request, _ := session.NextRequest(now); request.Kind == RequestCheckpoint {
		session.HandleCheckpoint(&complete)
	}
	if epoch := keeper.GetEndedEpoch("shop"); epoch != 3 {
		t.Errorf("the ended epoch is %d, expected the peer's 3", epoch)
	}
}
