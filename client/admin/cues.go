package admin

import (
	"context"
	"net/http"
	"net/url"
)

// CueReceipt is the answer to a cue that the stream's gateway has been sent.
type CueReceipt struct {
	// ID and Show are its position, from which a ClipRequest counts.
	ID   uint32 `json:"id"`
	Show uint32 `json:"show,omitempty"`
}

// PostCue has the JSON object data written into the stream's video.
func (c *Client) PostCue(ctx context.Context, name string, data []byte) (CueReceipt, error) {
	return callAPI[CueReceipt](ctx, c, http.MethodPost, "/v1/streams/"+url.PathEscape(name)+"/cues", data)
}
