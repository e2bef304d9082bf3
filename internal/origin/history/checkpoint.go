package history

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const checkpointPartSize = 64 << 10

// GetCheckpoint returns the origin's copy of the directory's checkpoint, or nil if it has none.
func (c *Client) GetCheckpoint(ctx context.Context) (checkpoint *topology.Checkpoint, err error) {
	var encoded []byte
	err = c.call(ctx, wire.AppendFrameHeader(nil, typeGetCheckpoint, 0), func(frame wire.Frame) error {
		encoded = append(encoded, frame.Body...)
		return nil
	})
	if err == nil {
		err = json.Unmarshal(encoded, &checkpoint)
	}
	return checkpoint, err
}

func (s *session) sendCheckpoint() error {
	encoded, err := json.Marshal(s.GetCheckpoint())
	for part := range slices.Chunk(encoded, checkpointPartSize) {
		s.conn.SendWithPayload(wire.AppendFrameHeader(nil, typePart, len(part)), part)
		if err := s.conn.WaitForQueue(s.ctx, maxQueuedBytes); err != nil {
			return err
		}
	}
	return err
}
