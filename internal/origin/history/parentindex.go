package history

import (
	"context"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A central relay answers typeReadIndex, so that its children share the reads from which they build playlists.

// IndexRequest asks a parent for the outlines of Span, or without one for a listing.
type IndexRequest struct {
	Stream string       `json:"stream"`
	Token  string       `json:"token"`         // the client sets it; see WithReplayToken
	Span   segment.Span `json:"span,omitzero"` // of one epoch
	// These are the arguments of Client.ListEpochs.
	LowestEpoch  uint32 `json:"lowest_epoch,omitempty"`
	HighestEpoch uint32 `json:"highest_epoch,omitempty"`
}

// IndexAnswer is what the halls have given a parent.
type IndexAnswer struct {
	// Broadcasts are those of all shards, and complete.
	Broadcasts []BroadcastInfo `json:"broadcasts,omitempty"`
	Outlines   []Outline       `json:"-"`
}

// IndexReader is the parent's side of Client.ReadIndex. It must verify the request's token.
type IndexReader func(context.Context, IndexRequest) *IndexAnswer

// ReadIndex returns nil if the parent leaves the request to the halls.
func (c *Client) ReadIndex(ctx context.Context, request IndexRequest) (answer *IndexAnswer, err error) {
	request.Token = getReplayToken(ctx)
	err = c.call(ctx, wire.AppendJSONFrame(nil, typeReadIndex, request), func(frame wire.Frame) (err error) {
		if frame.Type == typePart && answer != nil {
			answer.Outlines, err = appendOutlines(answer.Outlines, request.Span.First.Epoch(), frame.Body)
			return err
		}
		parsed, err := wire.ParseJSONFrame[IndexAnswer](frame)
		answer = &parsed
		answer.Outlines = allocateOutlines(request.Span.First, request.Span.Last)
		return err
	})
	return answer, err
}

func answerIndex(ctx context.Context, conn *link.Conn, frame wire.Frame, read IndexReader) error {
	request, err := wire.ParseJSONFrame[IndexRequest](frame)
	if err != nil {
		return err
	}
	answer := read(ctx, request)
	if answer == nil {
		return nil
	}
	conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, answer), nil)
	var encoder outlineEncoder
	for index := range answer.Outlines {
		encoder.putOutline(&answer.Outlines[index])
		if len(encoder.data) >= maxPageSize || index == len(answer.Outlines)-1 {
			if err := encoder.sendPage(ctx, conn); err != nil {
				return err
			}
		}
	}
	return nil
}
