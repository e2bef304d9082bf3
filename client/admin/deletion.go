package admin

import (
	"context"
	"net/http"
	"net/url"
)

// Deletion is the progress of the deletion of a stream's recordings.
type Deletion struct {
	Stream string   `json:"stream"`
	Epoch  uint32   `json:"epoch"`           // all up to this one are deleted
	Shows  []uint32 `json:"shows,omitempty"` // the later ones that are deleted
	// UnconfirmedOrigins have not reported that they refuse reads, and UnerasedOrigins that the bytes have left their disks.
	UnconfirmedOrigins []string `json:"unconfirmed_origins"`
	UnerasedOrigins    []string `json:"unerased_origins"`
}

// DeleteRecordings ends a stream's broadcast, and deletes all of its recordings for good.
func (c *Client) DeleteRecordings(ctx context.Context, name string) (Deletion, error) {
	return callAPI[Deletion](ctx, c, http.MethodDelete, "/v1/streams/"+url.PathEscape(name)+"/recordings", nil)
}

// GetDeletion returns the progress of a stream's latest deletion.
func (c *Client) GetDeletion(ctx context.Context, name string) (Deletion, error) {
	return callAPI[Deletion](ctx, c, http.MethodGet, "/v1/streams/"+url.PathEscape(name)+"/deletion", nil)
}
