package topology

import "slices"

// SavedEvents is the part of a Checkpoint that holds undelivered webhook events. It is immutable.
type SavedEvents struct {
	// First is the lowest event number that a receiver still needs. Receivers has each one's next number, by key.
	First     uint64            `json:"first,omitempty"`
	Receivers map[string]uint64 `json:"receivers,omitempty"`
	// Batches may overlap, and may begin below First.
	Batches []EventBatch `json:"batches,omitempty"`
}

// EventBatch has the events numbered from First to below End. Only the directory decodes Data.
type EventBatch struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
	Data  []byte `json:"data"`
}

// merge returns e with the undelivered batches that only earlier holds.
func (e SavedEvents) merge(earlier SavedEvents) SavedEvents {
	if len(e.Receivers) == 0 {
		return e
	}
	retained := slices.DeleteFunc(slices.Clone(earlier.Batches), func(batch EventBatch) bool {
		return batch.End <= e.First || slices.ContainsFunc(e.Batches, func(own EventBatch) bool {
			return own.First <= max(batch.First, e.First) && batch.End <= own.End
		})
	})
	e.Batches = append(retained, e.Batches...)
	return e
}
