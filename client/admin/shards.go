package admin

import (
	"context"
	"encoding/json"
	"net/http"
)

// Shards is the shard table, and the progress of its growth.
type Shards struct {
	Count int `json:"count"`
	// Additions describe the last shards, in order. The cluster was created with the others.
	Additions []ShardAddition `json:"additions,omitempty"`
	// TargetCount exceeds Count while a requested shard lacks a live origin in either hall.
	TargetCount int `json:"target_count"`
}

// ShardAddition is a shard that was added to a running cluster.
type ShardAddition struct {
	// FirstEpoch is the first that the shard stores of the streams in Groups.
	FirstEpoch uint32 `json:"first_epoch"`
	Groups     []int  `json:"groups"` // ascending
}

// ShardGrowth is the body of PUT /v1/shards.
type ShardGrowth struct {
	TargetCount int `json:"target_count"`
}

// GetShards returns the shard table.
func (c *Client) GetShards(ctx context.Context) (Shards, error) {
	return callAPI[Shards](ctx, c, http.MethodGet, "/v1/shards", nil)
}

// GrowShards lets origins join up to targetCount shards. Each shard is added once both of its halls are live.
func (c *Client) GrowShards(ctx context.Context, targetCount int) (Shards, error) {
	body, err := json.Marshal(ShardGrowth{targetCount})
	if err != nil {
		return Shards{}, err
	}
	return callAPI[Shards](ctx, c, http.MethodPut, "/v1/shards", body)
}
