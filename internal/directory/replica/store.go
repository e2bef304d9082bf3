package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const storeVersion = "1"

var (
	metadataBucket = []byte("metadata")
	snapshotBucket = []byte("snapshot") // apart from the hard state, because bbolt rewrites a whole leaf
	entryBucket    = []byte("entries")
	hardStateKey   = []byte("hard_state")
	stopKey        = []byte("stop")
	snapshotKey    = []byte("snapshot")
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

// lockTimeout bounds the wait for another process to release the file.
const lockTimeout = 2 * time.Second

// Store is a replica's disk: one bbolt file. Every value ends with a CRC-32C, since bbolt checks only its meta pages.
type Store struct{ database *bbolt.DB }

// OpenStore opens or creates the store in dataDirectory. identity names this replica and its group; a store that was
// created with a different identity is refused.
func OpenStore(dataDirectory, identity string) (_ *Store, err error) {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dataDirectory, "raft.db")
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil { // bbolt panics at a damaged page
			err = describeCorruption(path, fmt.Errorf("%v", cause))
		}
	}()
	readAllPages(path)
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{
		Timeout: lockTimeout, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		for _, name := range [][]byte{metadataBucket, snapshotBucket, entryBucket} {
			if _, err := transaction.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		metadata := transaction.Bucket(metadataBucket)
		return errors.Join(pinValue(metadata, "version", storeVersion), pinValue(metadata, "identity", identity))
	})
	if err = errors.Join(err, syncDirectory(dataDirectory)); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), database.Close())
	}
	return &Store{database}, nil
}

// readAllPages meets a damaged page in the caller's goroutine. A writable open reads them in another, whose panic
// cannot be recovered. That open repeats any error.
func readAllPages(path string) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, ReadOnly: true})
	if err != nil {
		return
	}
	defer database.Close()
	_ = database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, value)
				return nil
			})
		})
	})
}

func describeCorruption(path string, err error) error {
	return fmt.Errorf("%s is corrupt (delete it to catch up from the other replicas): %w", path, err)
}

// PinClusterID records clusterID at first use, and refuses any other afterwards.
func (s *Store) PinClusterID(clusterID string) error {
	return s.database.Update(func(transaction *bbolt.Tx) error {
		return pinValue(transaction.Bucket(metadataBucket), "cluster_id", clusterID)
	})
}

// pinValue stores expected under key at first use, and compares it afterwards.
func pinValue(bucket *bbolt.Bucket, key, expected string) error {
	if stored := bucket.Get([]byte(key)); stored != nil && string(stored) != expected {
		return fmt.Errorf("stored %s %q differs from the expected %q", key, stored, expected)
	}
	return bucket.Put([]byte(key), []byte(expected))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Close releases the file.
func (s *Store) Close() error { return s.database.Close() }

// Load returns the contents of the disk.
func (s *Store) Load() (Update, error) {
	var disk Update
	err := s.database.View(func(transaction *bbolt.Tx) error {
		if value := transaction.Bucket(metadataBucket).Get(hardStateKey); value != nil {
			disk.HardState = new(raftpb.HardState)
			if err := decodeValue(value, disk.HardState); err != nil {
				return fmt.Errorf("hard state: %w", err)
			}
		}
		if value := transaction.Bucket(metadataBucket).Get(stopKey); value != nil {
			encoded := new(wrapperspb.BytesValue)
			disk.Stop = new(StopRecord)
			if err := decodeValue(value, encoded); err != nil {
				return fmt.Errorf("stop record: %w", err)
			} else if _, err := binary.Decode(encoded.GetValue(), binary.BigEndian, disk.Stop); err != nil {
				return fmt.Errorf("stop record: %w", err)
			}
		}
		if value := transaction.Bucket(snapshotBucket).Get(snapshotKey); value != nil {
			disk.Snapshot = new(raftpb.Snapshot)
			if err := decodeValue(value, disk.Snapshot); err != nil {
				return fmt.Errorf("snapshot: %w", err)
			}
		}
		return transaction.Bucket(entryBucket).ForEach(func(_, value []byte) error {
			entry, expected := new(raftpb.Entry), disk.Snapshot.GetMetadata().GetIndex()+uint64(len(disk.Entries))+1
			if err := decodeValue(value, entry); err != nil {
				return fmt.Errorf("entry %d: %w", expected, err)
			}
			if entry.GetIndex() != expected {
				return fmt.Errorf("entry %d is missing", expected)
			}
			disk.Entries = append(disk.Entries, entry)
			return nil
		})
	})
	if err != nil {
		return Update{}, describeCorruption(s.database.Path(), err)
	}
	return disk, nil
}

// Persist writes update in one durable transaction.
func (s *Store) Persist(update Update) error {
	return s.database.Update(func(transaction *bbolt.Tx) error {
		entries := transaction.Bucket(entryBucket)
		entries.FillPercent = 1 // keys only rise
		if err := replaceStopRecord(transaction.Bucket(metadataBucket), update.Stop); err != nil {
			return err
		}
		if update.HardState != nil {
			if err := putValue(transaction.Bucket(metadataBucket), hardStateKey, update.HardState); err != nil {
				return err
			}
		}
		if update.Snapshot != nil {
			lastIndex := uint64(math.MaxUint64)
			if update.KeepTail {
				lastIndex = update.Snapshot.GetMetadata().GetIndex()
			}
			err := putValue(transaction.Bucket(snapshotBucket), snapshotKey, update.Snapshot)
			if err = errors.Join(err, deleteEntries(entries, 0, lastIndex)); err != nil {
				return err
			}
		}
		if len(update.Entries) > 0 {
			if err := deleteEntries(entries, update.Entries[0].GetIndex(), math.MaxUint64); err != nil {
				return err
			}
		}
		for _, entry := range update.Entries {
			if err := putValue(entries, encodeIndex(entry.GetIndex()), entry); err != nil {
				return err
			}
		}
		return nil
	})
}

func replaceStopRecord(metadata *bbolt.Bucket, record *StopRecord) error {
	if record == nil {
		return metadata.Delete(stopKey)
	}
	encoded, err := binary.Append(nil, binary.BigEndian, record)
	if err != nil {
		return err
	}
	return putValue(metadata, stopKey, wrapperspb.Bytes(encoded))
}

// deleteEntries collects the keys first, because a bbolt cursor skips keys when its page changes.
func deleteEntries(entries *bbolt.Bucket, firstIndex, lastIndex uint64) error {
	var indexes []uint64
	cursor := entries.Cursor()
	for key, _ := cursor.Seek(encodeIndex(firstIndex)); key != nil && binary.BigEndian.Uint64(key) <= lastIndex; key, _ = cursor.Next() {
		indexes = append(indexes, binary.BigEndian.Uint64(key))
	}
	for _, index := range indexes {
		if err := entries.Delete(encodeIndex(index)); err != nil {
			return err
		}
	}
	return nil
}

func encodeIndex(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func putValue(bucket *bbolt.Bucket, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return bucket.Put(key, binary.BigEndian.AppendUint32(value, crc32.Checksum(value, checksumTable)))
}

func decodeValue(value []byte, message proto.Message) error {
	size := len(value) - crc32.Size
	if size < 0 || crc32.Checksum(value[:size], checksumTable) != binary.BigEndian.Uint32(value[size:]) {
		return errors.New("checksum mismatch")
	}
	return proto.Unmarshal(value[:size], message)
}
