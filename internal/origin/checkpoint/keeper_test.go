package checkpoint_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// makeCheckpoint returns one in which version n has deleted the stream named by the nth letter, if n is above omitted.
func makeCheckpoint(version, omitted uint64) *topology.Checkpoint {
	c := &topology.Checkpoint{OmittedDeletions: topology.VersionSpan{Until: omitted}}
	c.DirectoryID, c.Version, c.Deletions = "directory", version, map[string]topology.Deletion{}
	for deleted := omitted + 1; deleted <= version; deleted++ {
		c.Deletions[string(rune('a'+deleted-1))] = topology.Deletion{Epoch: 1, Version: deleted}
	}
	return c
}

type hall struct {
	*checkpoint.Keeper
	store *store.Stepper
}

func startHall(t *testing.T, loaded *topology.Checkpoint) hall {
	disk, logger := storetest.NewDisk(), slog.New(slog.DiscardHandler)
	opened, err := store.OpenStepper(disk, store.Options{}, logger)
	testutil.RequireNoError(t, err)
	t.Cleanup(opened.Close)
	options := checkpoint.Options{Disk: disk, Store: opened.Store, Loaded: loaded, OnChange: func() {}, Logger: logger}
	return hall{checkpoint.NewKeeper(options), opened}
}

// poll reports whether it has fetched the peer's checkpoint.
func (h hall) poll(peer hall, at time.Duration) bool {
	var status history.Status
	peer.FillStatus(&status)
	isNeeded := h.HandlePeerStatus(status, time.Unix(0, 0).Add(at))
	if isNeeded {
		h.FollowPeer(status, peer.Get())
	}
	return isNeeded
}

func (h hall) isDeleted(stream string) bool {
	isTimelineDeleted := h.store.IsDeleted(history.NewKey(history.HashTimeline(stream), 1, 0))
	return isTimelineDeleted && h.store.IsDeleted(history.NewKey(store.HashStream(stream), 1, 0))
}

func TestPrunedDeletionsComeFromThePeer(t *testing.T) {
	old, current := makeCheckpoint(2, 0), makeCheckpoint(9, 0)
	for name, c := range map[string]struct {
		disks     [2]*topology.Checkpoint
		mayReplay bool
	}{
		"old and current":   {[2]*topology.Checkpoint{old, current}, true},
		"empty and current": {[2]*topology.Checkpoint{nil, current}, true},
		"both old":          {[2]*topology.Checkpoint{old, old}, false},
		"empty and old":     {[2]*topology.Checkpoint{nil, old}, false},
		"both empty":        {[2]*topology.Checkpoint{nil, nil}, true},
	} {
		a, b := startHall(t, c.disks[0]), startHall(t, c.disks[1])
		a.FollowDirectory(makeCheckpoint(10, 6))
		b.FollowDirectory(makeCheckpoint(10, 6))
		if a.CheckDeletions() == nil {
			t.Errorf("%s: the hall serves replay before it has asked its peer", name)
		}
		a.poll(b, 0)
		b.poll(a, 0)
		if a.poll(b, time.Minute) || b.poll(a, time.Minute) {
			t.Errorf("%s: a hall fetches its peer's checkpoint again", name)
		}
		if (a.CheckDeletions() == nil) != c.mayReplay || (b.CheckDeletions() == nil) != c.mayReplay {
			t.Errorf("%s: the halls give %v and %v", name, a.CheckDeletions(), b.CheckDeletions())
		}
		if a.isDeleted("d") != (c.disks[1] == current) || !a.isDeleted("j") {
			t.Errorf("%s: the hall has deletions %v", name, a.Get().Deletions)
		}
	}
}

func TestBackupIsNotServedAfterBothHallsRanEmpty(t *testing.T) {
	a, b := startHall(t, nil), startHall(t, nil)
	exchangeCheckpoints := func(sent *topology.Checkpoint, mayReplay bool) {
		t.Helper()
		a.FollowDirectory(sent)
		b.FollowDirectory(sent)
		a.poll(b, 0)
		b.poll(a, 0)
		if a.poll(b, time.Minute) || b.poll(a, time.Minute) {
			t.Error("a hall fetches its peer's checkpoint again")
		}
		if (a.CheckDeletions() == nil) != mayReplay || (b.CheckDeletions() == nil) != mayReplay {
			t.Errorf("the halls give %v and %v, expected replay = %t", a.CheckDeletions(), b.CheckDeletions(), mayReplay)
		}
	}
	exchangeCheckpoints(makeCheckpoint(10, 6), true)
	laterBackup := a.Get()
	if merged, _ := topology.MergeCheckpoints([]*topology.Checkpoint{a.Get(), b.Get()}); merged.OmittedDeletions.Until != 6 {
		t.Errorf("a restore would omit the deletions of %+v, expected those until 6", merged.OmittedDeletions)
	}
	exchangeCheckpoints(makeCheckpoint(12, 8), true)
	for _, disk := range []*topology.Checkpoint{laterBackup, nil} {
		a = startHall(t, disk)
		exchangeCheckpoints(makeCheckpoint(15, 11), true)
		a, b = b, a
	}
	a = startHall(t, makeCheckpoint(2, 0))
	exchangeCheckpoints(makeCheckpoint(15, 11), false)
}

func TestPeerSendsOnlyWhatTheDirectoryDoesNot(t *testing.T) {
	a, b := startHall(t, makeCheckpoint(2, 0)), startHall(t, makeCheckpoint(2, 0))
	a.FollowDirectory(nil)
	for version := uint64(3); version < 9; version++ { // the peer is always one ahead
		b.FollowDirectory(makeCheckpoint(version, version-1))
		if a.poll(b, time.Duration(version)*time.Second) {
			t.Fatalf("the hall fetches checkpoint %d before the directory has had time to send it", version)
		}
		a.FollowDirectory(makeCheckpoint(version, version-1))
	}
	b.FollowDirectory(makeCheckpoint(9, 8))
	if a.poll(b, 10*time.Second) || !a.poll(b, 12*time.Second) || !a.isDeleted("i") || a.GetEndedEpoch("i") != 1 {
		t.Errorf("a hall that the directory does not reach has deletions %v", a.Get().Deletions)
	}
}

func TestErasureIsReportedOnlyWithASavedCheckpoint(t *testing.T) {
	h := startHall(t, nil)
	h.FollowDirectory(makeCheckpoint(3, 0))
	testutil.RequireNoError(t, h.Erase(t.Context(), func() error { return nil }))
	before := h.GetReport().ErasedVersion
	testutil.RequireNoError(t, h.Save())
	if after := h.GetReport().ErasedVersion; before != 0 || after != 3 {
		t.Errorf("the erased version is %d before the save and %d after it, expected 0 and 3", before, after)
	}
}

func TestCheckpointOfEarlierReleaseIsCompleted(t *testing.T) {
	upgraded, whole := startHall(t, makeCheckpoint(2, 0)), makeCheckpoint(2, 0)
	whole.IsMergeable, whole.Terminations = true, map[string]uint32{"shop": 3}
	if upgraded.FollowDirectory(whole); upgraded.GetEndedEpoch("shop") != 3 {
		t.Errorf("the ended epoch is %d, expected 3", upgraded.GetEndedEpoch("shop"))
	}
}

func TestCheckpointWithoutVersion3FieldsIsCompleted(t *testing.T) {
	stored, whole := makeCheckpoint(2, 0), makeCheckpoint(2, 0)
	stored.IsMergeable, stored.Revocations = true, map[string]int64{"shop": 9000}
	whole.IsMergeable, whole.HasVersion3Fields = true, true
	whole.Revocations, whole.RevokedIssueTimes = map[string]int64{"shop": 1000}, stored.Revocations
	upgraded := startHall(t, stored)
	before := upgraded.GetReport().LacksVersion3Fields
	upgraded.FollowDirectory(whole)
	if after, revokedAt := upgraded.GetReport().LacksVersion3Fields, upgraded.Get().Revocations["shop"]; !before || after || revokedAt != 1000 {
		t.Errorf("it lacked the fields: %t, and lacks them: %t, with the revocation at %d; expected true, false and 1000", before, after, revokedAt)
	}
}

func TestOmittedAndWaivedDeletionsComeInPages(t *testing.T) {
	for name, disk := range map[string]*topology.Checkpoint{"old": makeCheckpoint(2, 0), "empty": nil} {
		a, b := startHall(t, disk), startHall(t, disk)
		a.FollowDirectory(makeCheckpoint(10, 6))
		b.FollowDirectory(makeCheckpoint(10, 6))
		a.poll(b, 0)
		for _, span := range []topology.VersionSpan{{After: 4, Until: 6}, {Until: 4}} {
			if missing := a.GetReport().MissingDeletions; missing.Until != span.Until || disk != nil && a.CheckDeletions() == nil {
				t.Fatalf("%s: the hall asks for %+v, expected %+v; replay gives %v", name, missing, span, a.CheckDeletions())
			}
			page := makeCheckpoint(span.Until, span.After)
			page.Version, page.OmittedDeletions.Until, page.DeletionPage = 10, 10, span
			a.FollowDirectory(page)
		}
		if missing := a.GetReport().MissingDeletions; !missing.IsEmpty() || a.CheckDeletions() != nil || !a.isDeleted("c") || !a.isDeleted("f") {
			t.Errorf("%s: the hall lacks %+v, and has deletions %v; replay gives %v", name, missing, a.Get().Deletions, a.CheckDeletions())
		}
	}
}
