package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func makeEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: []byte("entry payload")})
	}
	return entries
}

func makeSnapshot(index uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(uint64(2)), Index: new(index)}}
}

func openTestStore(t *testing.T, dataDirectory string) *Store {
	t.Helper()
	store, err := OpenStore(dataDirectory, "a of a,b,c")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return store
}

func TestStoreTruncatesAndCompacts(t *testing.T) {
	dataDirectory := t.TempDir()
	for index, step := range []struct {
		update   Update
		expected []Position
	}{
		{NewBootstrapUpdate(3), nil},
		{Update{Entries: makeEntries(2, 2, 4)}, []Position{{2, 2}, {2, 3}, {2, 4}}},
		{Update{Entries: makeEntries(3, 3, 3)}, []Position{{2, 2}, {3, 3}}},
		{Update{Snapshot: makeSnapshot(2), KeepTail: true, Entries: makeEntries(3, 4, 4)}, []Position{{3, 3}, {3, 4}}},
		{Update{Snapshot: makeSnapshot(3)}, nil},
	} {
		store := openTestStore(t, dataDirectory)
		if err := store.Persist(step.update); err != nil {
			t.Fatal(err)
		}
		disk, err := store.Load()
		var positions []Position
		for _, entry := range disk.Entries {
			positions = append(positions, Position{entry.GetTerm(), entry.GetIndex()})
		}
		if err != nil || !slices.Equal(positions, step.expected) || disk.HardState.GetTerm() != 1 {
			t.Fatalf("step %d: entries %v, hard state %v, error %v; expected entries %v", index, positions, disk.HardState, err, step.expected)
		}
		store.Close()
	}
}

func TestStoreRefusesOtherIdentity(t *testing.T) {
	dataDirectory := t.TempDir()
	openTestStore(t, dataDirectory).Close()
	if _, err := OpenStore(dataDirectory, "b of a,b,c"); err == nil || !strings.Contains(err.Error(), "b of a,b,c") {
		t.Fatalf("error %v, expected one that names the identity", err)
	}
}

func TestStoreDetectsCorruptEntry(t *testing.T) {
	dataDirectory := t.TempDir()
	store := openTestStore(t, dataDirectory)
	if err := store.Persist(Update{Entries: makeEntries(1, 1, 1)}); err != nil {
		t.Fatal(err)
	}
	store.Close()
	path := filepath.Join(dataDirectory, "raft.db")
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(data, []byte("payload"), []byte("paylOad")), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := openTestStore(t, dataDirectory).Load(); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Fatalf("error %v, expected a checksum mismatch", err)
	}
}

func FuzzParseEnvelopes(f *testing.F) {
	seed, _ := AppendEnvelope(nil, Envelope{Header{Kind: KindRaft, From: 1, To: 2}, &raftpb.Message{Entries: makeEntries(1, 1, 2)}})
	seed, _ = AppendEnvelope(seed, Envelope{Header: Header{Kind: KindAnswer, Nonce: 7, CaughtUp: true}})
	f.Add(seed)
	f.Add(seed[:20])
	f.Fuzz(func(t *testing.T, data []byte) {
		envelopes, _ := ParseEnvelopes(data)
		for _, envelope := range envelopes {
			encoded, _ := AppendEnvelope(nil, envelope)
			if decoded, err := ParseEnvelopes(encoded); err != nil || len(decoded) != 1 || decoded[0].Header != envelope.Header {
				t.Fatalf("round trip of %+v gave %+v, error %v", envelope, decoded, err)
			}
		}
	})
}

func TestCorruptPageIsAnError(t *testing.T) {
	dataDirectory := t.TempDir()
	store := openTestStore(t, dataDirectory)
	if err := errors.Join(store.Persist(Update{Snapshot: makeSnapshot(1), Entries: makeEntries(2, 2, 400)}), store.Close()); err != nil {
		t.Fatal(err)
	}
	intact, err := os.ReadFile(filepath.Join(dataDirectory, "raft.db"))
	if err != nil {
		t.Fatal(err)
	}
	failureCount := 0
	for offset := 2 * os.Getpagesize(); offset < len(intact); offset += os.Getpagesize() {
		corrupt, directory := slices.Clone(intact), t.TempDir()
		copy(corrupt[offset+8:], bytes.Repeat([]byte{0x7f}, 64))
		if err := os.WriteFile(filepath.Join(directory, "raft.db"), corrupt, 0o600); err != nil {
			t.Fatal(err)
		}
		if reopened, err := OpenStore(directory, "a of a,b,c"); err == nil { // the page is free
			reopened.Close()
		} else if failureCount++; !strings.Contains(err.Error(), "is corrupt") {
			t.Errorf("damage at offset %d gives %v, expected that the file is named as corrupt", offset, err)
		}
	}
	if failureCount == 0 {
		t.Error("no damage was detected")
	}
}
