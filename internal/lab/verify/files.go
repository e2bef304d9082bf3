package verify

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// formatVersion is the version of every record file in a run directory.
const formatVersion = 1

// The files of a run directory. The patterns take a host or worker index.
const (
	scenarioFile    = "scenario.yaml"
	manifestFile    = "manifest.json"
	hostPattern     = "host-%04d.json"
	readBackPattern = "readback-%04d.gob.gz"
	workerPattern   = "clients-%04d.gob.gz"
)

// WriteManifest creates the run directory and saves the manifest and the
// scenario, whose Seed must be the one in effect.
func WriteManifest(directory string, s *scenario.Scenario, manifest Manifest) error {
	data, err := s.Marshal()
	if err != nil {
		return fmt.Errorf("encode scenario: %w", err)
	}
	if err := writeFile(filepath.Join(directory, scenarioFile), data); err != nil {
		return err
	}
	return writeRecord(filepath.Join(directory, manifestFile), manifest)
}

// WriteHostRecord saves one host's observations and its read-back.
func WriteHostRecord(directory string, record HostRecord) error {
	return errors.Join(
		writeRecord(joinIndexed(directory, hostPattern, record.HostIndex), record),
		writeRecord(joinIndexed(directory, readBackPattern, record.HostIndex), record.ReadBack))
}

func joinIndexed(directory, pattern string, index int) string {
	return filepath.Join(directory, fmt.Sprintf(pattern, index))
}

// writeFile replaces path atomically, so that a reader never sees a partial file.
func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	temporaryPath := fmt.Sprintf("%s.%d.tmp", path, os.Getpid())
	if err := os.WriteFile(temporaryPath, data, 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// writeRecord saves the format version followed by record: as one JSON object
// if path ends in .json, and otherwise as two gob values in a gzip stream.
func writeRecord(path string, record any) error {
	var buffer bytes.Buffer
	var err error
	if filepath.Ext(path) == ".json" {
		encoder := json.NewEncoder(&buffer)
		encoder.SetIndent("", " ")
		err = encoder.Encode(map[string]any{"format_version": formatVersion, "record": record})
	} else {
		compressor := gzip.NewWriter(&buffer)
		encoder := gob.NewEncoder(compressor)
		err = errors.Join(encoder.Encode(formatVersion), encoder.Encode(record), compressor.Close())
	}
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return writeFile(path, buffer.Bytes())
}

// readRecord is the inverse of writeRecord.
func readRecord(path string, record any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decode := decodeGob
	if filepath.Ext(path) == ".json" {
		decode = decodeJSON
	}
	if err := decode(data, record); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func checkVersion(version int) error {
	if version != formatVersion {
		return fmt.Errorf("format version is %d; this build reads version %d", version, formatVersion)
	}
	return nil
}

func decodeJSON(data []byte, record any) error {
	var envelope struct {
		Version int             `json:"format_version"`
		Record  json.RawMessage `json:"record"`
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		return err
	}
	if err := checkVersion(envelope.Version); err != nil {
		return err
	}
	return json.Unmarshal(envelope.Record, record)
}

func decodeGob(data []byte, record any) error {
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	decoder := gob.NewDecoder(decompressor)
	var version int
	if err := decoder.Decode(&version); err != nil {
		return err
	}
	if err := checkVersion(version); err != nil {
		return err
	}
	if err := decoder.Decode(record); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, decompressor) // Reading to the end verifies the gzip checksum.
	return err
}
