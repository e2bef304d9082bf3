package origin

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// checkpointFileName is beside the log, so that it is part of every copy of it. gzip supplies the checksum.
const checkpointFileName = "checkpoint.v1.json.gz"

// checkpointFile also says which cluster and shard the disk belongs to.
type checkpointFile struct {
	Shard      int                  `json:"shard"`
	Checkpoint *topology.Checkpoint `json:"checkpoint"`
}

// loadCheckpointFile returns the zero value if there is no file, or with an error.
func loadCheckpointFile(disk store.FileSystem) (checkpointFile, error) {
	handle, err := disk.OpenFile(checkpointFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpointFile{}, nil
	} else if err != nil {
		return checkpointFile{}, err
	}
	defer handle.Close()
	var encoded []byte
	var loaded checkpointFile
	reader, err := gzip.NewReader(io.NewSectionReader(handle, 0, math.MaxInt64))
	if err == nil {
		encoded, err = io.ReadAll(reader)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	if err != nil {
		return checkpointFile{}, fmt.Errorf("read %s: %w", checkpointFileName, err)
	}
	return loaded, nil
}

// checkOwner refuses a disk of another cluster or shard, whose recordings no reader would look for here.
func (f checkpointFile) checkOwner(clusterID string, shard int) error {
	switch {
	case f.Checkpoint == nil:
	case f.Checkpoint.ClusterID != clusterID:
		return fmt.Errorf("data_directory belongs to cluster %s, and key_directory to cluster %s", f.Checkpoint.ClusterID, clusterID)
	case f.Shard != shard:
		return fmt.Errorf("data_directory belongs to shard %d, and origin.shard is %d", f.Shard, shard)
	}
	return nil
}

// save replaces the file atomically and durably.
func (f checkpointFile) save(disk store.FileSystem) error {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if err := errors.Join(json.NewEncoder(writer).Encode(f), writer.Close()); err != nil {
		return err
	}
	const temporaryName = checkpointFileName + ".tmp"
	handle, err := disk.CreateFile(temporaryName, false)
	if err != nil {
		return err
	}
	_, err = handle.WriteAt(compressed.Bytes(), 0)
	if err = errors.Join(err, handle.Sync(), handle.Close()); err != nil {
		return err
	}
	return errors.Join(disk.RenameFile(temporaryName, checkpointFileName), disk.SyncDirectory())
}
