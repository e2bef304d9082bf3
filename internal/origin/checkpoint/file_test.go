package checkpoint

import (
	"log/slog"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestMergedCopyOfAnEarlierReleaseRestoresPrunedDeletions(t *testing.T) {
	disk, logger := storetest.NewDisk(), slog.New(slog.DiscardHandler)
	var complete, pruned topology.Checkpoint
	complete.Version, complete.IsMergeable, complete.Deletions = 1, true, map[string]topology.Deletion{"shop": {Epoch: 3, Version: 1}}
	pruned.Version = 2 // as release 5e76e0c writes it
	testutil.RequireNoError(t, fileContent{Checkpoint: &complete}.save(disk))
	testutil.RequireNoError(t, disk.RenameFile(FileName, mergedFileName))
	testutil.RequireNoError(t, fileContent{Checkpoint: &pruned}.save(disk))
	if loaded, err := Load(disk, "", 0, logger); err != nil || loaded.Version != 2 || loaded.Deletions["shop"].Epoch != 3 {
		t.Errorf("loaded %+v with error %v, expected version 2 with the deletion", loaded, err)
	}
	testutil.RequireNoError(t, disk.RemoveFile(FileName))
	if loaded, _ := Load(disk, "", 0, logger); loaded != nil {
		t.Errorf("loaded %+v after an operator has deleted %s", loaded, FileName)
	}
}
