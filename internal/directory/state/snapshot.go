package state

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

var gzipMagic = []byte{0x1f, 0x8b} // never the start of JSON

// EncodeSnapshot returns a canonical encoding of s.
func (s *State) EncodeSnapshot() ([]byte, error) { return json.Marshal(s) }

// CaptureSnapshot returns a function that encodes s as it is now, and may run beside Apply. Only the fields that do not
// grow with the streams are encoded at once. From Version4 the result is compressed, which shortens its write.
func (s *State) CaptureSnapshot() func() ([]byte, error) {
	streams, shows, deletions := maps.Clone(s.Streams), maps.Clone(s.Shows), maps.Clone(s.Deletions)
	events, rest := slices.Clone(s.Events), *s
	rest.Streams, rest.Shows, rest.Deletions, rest.Events = nil, nil, nil, nil
	encodedRest, err := rest.EncodeSnapshot()
	return func() ([]byte, error) {
		var captured State
		if err := errors.Join(err, json.Unmarshal(encodedRest, &captured)); err != nil {
			return nil, err
		}
		captured.Streams, captured.Shows, captured.Deletions, captured.Events = streams, shows, deletions, events
		data, err := captured.EncodeSnapshot()
		if err != nil || !captured.HasVersion(Version4) {
			return data, err
		}
		var compressed bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // the level is valid
		_, err = writer.Write(data)
		err = errors.Join(err, writer.Close())
		return compressed.Bytes(), err
	}
}

// DecodeSnapshot is the inverse of EncodeSnapshot and CaptureSnapshot. Empty data gives the state of a new cluster.
func DecodeSnapshot(data []byte) (*State, error) {
	s := New()
	if len(data) == 0 {
		return s, nil
	}
	if bytes.HasPrefix(data, gzipMagic) {
		reader, err := gzip.NewReader(bytes.NewReader(data))
		if err == nil {
			data, err = io.ReadAll(reader)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := json.Unmarshal(data, s); err != nil {
		return nil, err
	}
	if s.Policy.Playback == "" { // the next snapshot would omit it, and so make it public
		return nil, fmt.Errorf("the snapshot's policy.playback is empty, expected %q or %q",
			topology.PlaybackPublic, topology.PlaybackToken)
	}
	s.orderDeletions()
	return s, checkVersion("snapshot", s.Version)
}
