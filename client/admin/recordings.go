package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// ClipRequest selects a clip by Start and End, or by Cue.
type ClipRequest struct {
	Show  uint32    `json:"show,omitempty"` // 0 for the latest
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// The clip lasts from BeforeSeconds before the cue with this ID until AfterSeconds after it.
	Cue           uint32  `json:"cue,omitempty"`
	BeforeSeconds float64 `json:"before_seconds,omitempty"`
	AfterSeconds  float64 `json:"after_seconds,omitempty"`
}

// Clip is a part of a show that outlives retention.
type Clip struct {
	ID   string `json:"id"` // such as "7.310-7.332"
	Show uint32 `json:"show"`
	// Start and End are the dates of its segments. Only the answer to a ClipRequest has them.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
}

// Recordings are a stream's exceptions to retention.
type Recordings struct {
	Stream       string   `json:"stream"`
	Clips        []Clip   `json:"clips"`
	KeptShows    []uint32 `json:"kept_shows"`
	DeletedShows []uint32 `json:"deleted_shows"`
}

func formatStreamPath(name string) string { return "/v1/streams/" + url.PathEscape(name) }

// CreateClip returns the clip once the halls keep it.
func (c *Client) CreateClip(ctx context.Context, name string, request ClipRequest) (Clip, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return Clip{}, err
	}
	return callAPI[Clip](ctx, c, http.MethodPost, formatStreamPath(name)+"/clips", body)
}

// ReleaseClip returns a clip to retention.
func (c *Client) ReleaseClip(ctx context.Context, name string, id string) (Recordings, error) {
	return callAPI[Recordings](ctx, c, http.MethodDelete, formatStreamPath(name)+"/clips/"+url.PathEscape(id), nil)
}

// ListRecordings returns a stream's exceptions to retention.
func (c *Client) ListRecordings(ctx context.Context, name string) (Recordings, error) {
	return callAPI[Recordings](ctx, c, http.MethodGet, formatStreamPath(name)+"/recordings", nil)
}

// KeepShow exempts a show that has ended from retention.
func (c *Client) KeepShow(ctx context.Context, name string, show uint32) (Recordings, error) {
	return callAPI[Recordings](ctx, c, http.MethodPut, fmt.Sprint(formatStreamPath(name), "/shows/", show, "/keep"),
		nil)
}

// ReleaseShow undoes KeepShow.
func (c *Client) ReleaseShow(ctx context.Context, name string, show uint32) (Recordings, error) {
	return callAPI[Recordings](ctx, c, http.MethodDelete, fmt.Sprint(formatStreamPath(name), "/shows/", show, "/keep"),
		nil)
}

// DeleteShow deletes a show that has ended, with its clips, for good.
func (c *Client) DeleteShow(ctx context.Context, name string, show uint32) (Deletion, error) {
	return callAPI[Deletion](ctx, c, http.MethodDelete, fmt.Sprint(formatStreamPath(name), "/shows/", show), nil)
}
