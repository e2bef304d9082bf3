package admin

import (
	"context"
	"net/http"
	"time"
)

// The values of TouchedStream.Duties.
const (
	DutyEncoder = "encoder" // it has the connection of a stock encoder, whose gateway is another relay
	DutyGateway = "gateway"
	DutyOrigin  = "origin"
	DutyParent  = "parent"
	DutyEdge    = "edge"
)

// Incident is an active or ended Problem, with what its node carried when it started.
type Incident struct {
	Problem
	// Until is zero while the problem is active.
	Until time.Time `json:"until,omitzero"`
	// ViewerCount is a relay's own viewers or all those of an origin's streams, and
	// StreamCount the streams for which it had any duty.
	ViewerCount int `json:"viewer_count"`
	StreamCount int `json:"stream_count"`
	// Streams has the most watched of those streams first. In a Stream, it has only that one.
	Streams []TouchedStream `json:"streams,omitempty"`
}

// TouchedStream is what the node of an Incident did for one stream.
type TouchedStream struct {
	Name   string   `json:"name"`
	Duties []string `json:"duties"`
	// ViewerCount is the stream's viewers on that node, or all of them for an origin.
	ViewerCount int `json:"viewer_count,omitempty"`
}

// ListIncidents returns the active and ended problems, the latest first.
func (c *Client) ListIncidents(ctx context.Context) ([]Incident, error) {
	return callAPI[[]Incident](ctx, c, http.MethodGet, "/v1/incidents", nil)
}
