package autoscale

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

// ActionKind names one step in an instance's life.
type ActionKind string

const (
	// Launch records the instance in the directory and then launches it.
	Launch ActionKind = "launch"
	// Bar commits that the instance may never activate.
	Bar ActionKind = "bar"
	// Drain starts an automatic drain.
	Drain ActionKind = "drain"
	// CancelDrain returns an automatically draining instance to service.
	CancelDrain ActionKind = "cancel drain"
	// Terminate stops the instance at the provider.
	Terminate ActionKind = "terminate"
	// Remove deletes the record of an instance that no longer exists.
	Remove ActionKind = "remove"
)

// Action is a step for the caller to perform and then pass to Planner.CompleteAction.
// An instance has at most one action outstanding.
type Action struct {
	Kind   ActionKind
	ID     string
	Reason string
}

// Inventory is the provider's latest list.
type Inventory struct {
	Instances []provider.Instance
	// ListedAt is when the List call began, or zero if none has succeeded.
	ListedAt time.Time
	// IsPartial is set if some of the provider's hosts did not answer. Instances then has their last known ones, and
	// ListedAt is that of the last complete list, or zero.
	IsPartial bool
}
