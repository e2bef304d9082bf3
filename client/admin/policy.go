package admin

import (
	"context"
	"encoding/json"
	"net/http"
)

// The values of Policy.Playback.
const (
	PlaybackPublic = "public"
	PlaybackToken  = "token" // viewers need a play token
)

// The values of Policy.Reserve: the failure for which capacity stays free.
const (
	ReserveRelay  = "relay"
	ReserveDomain = "domain"
)

// Policy holds the settings that apply to every relay.
type Policy struct {
	Playback string `json:"playback,omitempty"`
	CDNURL   string `json:"cdn_url,omitempty"` // empty for no CDN
	Reserve  string `json:"reserve,omitempty"` // empty for ReserveRelay
}

// GetPolicy returns the cluster's policy.
func (c *Client) GetPolicy(ctx context.Context) (Policy, error) {
	return callAPI[Policy](ctx, c, http.MethodGet, "/v1/policy", nil)
}

// ChangePolicy sets fields of the policy, by their JSON names, and returns the whole policy.
func (c *Client) ChangePolicy(ctx context.Context, fields map[string]string) (Policy, error) {
	body, err := json.Marshal(fields)
	if err != nil {
		return Policy{}, err
	}
	return callAPI[Policy](ctx, c, http.MethodPatch, "/v1/policy", body)
}
