package checkpoint

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// FileName is beside the log, so that it is part of every copy of it. gzip supplies the checksum.
const FileName = "checkpoint.v1.json.gz"

// mergedFileName is a copy that earlier releases wrote. It has the deletions that release 5e76e0c dropped from
// FileName after a rollback.
const mergedFileName = "merged-checkpoint.v1.json.gz"

// fileContent also says which cluster and shard the disk belongs to.
type fileContent struct {
	Shard      int                  `json:"shard"`
	Checkpoint *topology.Checkpoint `json:"checkpoint"`
}

// Load returns the checkpoint on disk, or nil. It refuses a disk of another cluster or shard.
func Load(disk store.FileSystem, clusterID string, shard int, logger *slog.Logger) (*topology.Checkpoint, error) {
	content, err := readFile(disk, FileName)
	if current := content.Checkpoint; current != nil && !current.IsMergeable {
		var merged fileContent
		if merged, err = readFile(disk, mergedFileName); merged.Checkpoint != nil && current.Includes(merged.Checkpoint.GetID()) {
			current = current.Merge(merged.Checkpoint)
			current.OmittedDeletions, current.WaivedVersion = merged.Checkpoint.OmittedDeletions, merged.Checkpoint.WaivedVersion
			content.Checkpoint = current
		}
	}
	if err != nil {
		logger.Warn("ignoring the stored checkpoint", "error", err)
	}
	return content.Checkpoint, content.checkOwner(clusterID, shard)
}

// readFile returns the zero value if there is no file, or with an error.
func readFile(disk store.FileSystem, name string) (fileContent, error) {
	handle, err := disk.OpenFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fileContent{}, nil
	} else if err != nil {
		return fileContent{}, err
	}
	defer handle.Close()
	var encoded []byte
	var loaded fileContent
	reader, err := gzip.NewReader(io.NewSectionReader(handle, 0, math.MaxInt64))
	if err == nil {
		encoded, err = io.ReadAll(reader)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	if err != nil {
		return fileContent{}, fmt.Errorf("read %s: %w", name, err)
	}
	return loaded, nil
}

// checkOwner refuses a disk of another cluster or shard, whose recordings no reader would look for here.
func (f fileContent) checkOwner(clusterID string, shard int) error {
	switch {
	case f.Checkpoint == nil:
	case f.Checkpoint.ClusterID != clusterID:
		return fmt.Errorf("data_directory belongs to cluster %s, and key_directory to cluster %s",
			f.Checkpoint.ClusterID, clusterID)
	case f.Shard != shard:
		return fmt.Errorf("data_directory belongs to shard %d, and origin.shard is %d", f.Shard, shard)
	}
	return nil
}

// save replaces the file atomically and durably.
func (f fileContent) save(disk store.FileSystem) error {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if err := errors.Join(json.NewEncoder(writer).Encode(f), writer.Close()); err != nil {
		return err
	}
	return errors.Join(replaceFile(disk, FileName, compressed.Bytes()), disk.SyncDirectory())
}

// replaceFile is atomic, and durable after a sync of the directory.
func replaceFile(disk store.FileSystem, name string, data []byte) error {
	const temporaryName = FileName + ".tmp"
	handle, err := disk.CreateFile(temporaryName, false)
	if err != nil {
		return err
	}
	_, err = handle.WriteAt(data, 0)
	if err = errors.Join(err, handle.Sync(), handle.Close()); err != nil {
		return err
	}
	return disk.RenameFile(temporaryName, name)
}
