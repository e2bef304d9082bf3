package protocol

import "encoding/json"

// MaxBatchSize limits Batch.Calls.
const MaxBatchSize = 256

// Batch has a relay's calls for several sellers. One request for each would cost the leader more than their signatures.
type Batch struct {
	Calls []Call `json:"calls"`
}

// Call is the request Body for PathOpen, PathRenew or PathCheckToken.
type Call struct {
	Path string          `json:"path"`
	Body json.RawMessage `json:"body"`
}

// BatchReply has a result for each of Batch.Calls, in their order.
type BatchReply struct {
	Results []CallResult `json:"results"`
}

// CallResult is the response that a Call would get by itself: Body if Status is 200, and otherwise Message.
type CallResult struct {
	Status  int             `json:"status"`
	Body    json.RawMessage `json:"body,omitempty"`
	Message string          `json:"message,omitempty"`
}
