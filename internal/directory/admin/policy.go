package admin

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// GetPolicy returns the cluster's policy.
func (c *Client) GetPolicy(ctx context.Context) (topology.Policy, error) {
	return callAPI[topology.Policy](ctx, c, http.MethodGet, "/v1/policy", nil)
}

// ChangePolicy sets fields of the policy, by their JSON names, and returns the whole policy.
func (c *Client) ChangePolicy(ctx context.Context, fields map[string]string) (topology.Policy, error) {
	body, err := json.Marshal(fields)
	if err != nil {
		return topology.Policy{}, err
	}
	return callAPI[topology.Policy](ctx, c, http.MethodPatch, "/v1/policy", body)
}
