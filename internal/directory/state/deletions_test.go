package state_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestOldBackupGetsEveryDeletionInPages(t *testing.T) {
	s := createIdentifiedState(t)
	deleteStream := func(number int) {
		name := fmt.Sprint("seller-", number)
		applyCommands(t, s, state.Command{Open: &state.Open{Stream: name}}, state.Command{DeleteRecordings: &name})
	}
	deleteStream(0)
	backup := makeCheckpoint(t, s, nil)
	for number := range 25_000 {
		deleteStream(number)
	}
	for name, stored := range map[string]*topology.Checkpoint{"backup": backup, "empty disk": nil} {
		for round := 0; round == 0 || !stored.GetMissingDeletions().IsEmpty(); round++ {
			deleteStream(7000 * round) // replaces a deletion of a later page
			sent, err := s.MakeCheckpoint(scan.NoLock{}, topology.CheckpointReport{
				CheckpointID: stored.GetID(), IsMergeable: true, MissingDeletions: stored.GetMissingDeletions(),
			})
			if err != nil || round > 3 || len(sent.Deletions) > 12_000 {
				t.Fatalf("%s: round %d has error %v, and sends %d deletions", name, round, err, len(sent.Deletions))
			}
			stored = sent.Merge(stored).ApplyDeletionPage(sent)
		}
		if !maps.Equal(stored.Deletions, s.Deletions) {
			t.Errorf("%s: the origin has %d deletions, which differ from the directory's %d", name, len(stored.Deletions), len(s.Deletions))
		}
	}
}
