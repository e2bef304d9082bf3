package topology

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Recording is a show or a clip of one stream.
type Recording struct {
	Show uint32       `json:"show"`
	Span segment.Span `json:"span"`
}

// RecordingOrders are one stream's exceptions to retention. They are immutable.
type RecordingOrders struct {
	DeletedShows []Recording `json:"deleted_shows,omitempty"`
	// KeptShows and Clips outlive retention.
	KeptShows []Recording `json:"kept_shows,omitempty"`
	Clips     []Recording `json:"clips,omitempty"`
}

// Count returns the number of recordings.
func (o RecordingOrders) Count() int { return len(o.DeletedShows) + len(o.KeptShows) + len(o.Clips) }

// ListKept returns the recordings that outlive retention.
func (o RecordingOrders) ListKept() []Recording { return slices.Concat(o.KeptShows, o.Clips) }

// GetOrders returns the zero value if d has none.
func (d Deletion) GetOrders() RecordingOrders {
	if d.Orders == nil {
		return RecordingOrders{}
	}
	return *d.Orders
}

// HasOrders reports whether any of deletions has an order.
func HasOrders(deletions map[string]Deletion) bool {
	for _, deletion := range deletions {
		if deletion.GetOrders().Count() > 0 {
			return true
		}
	}
	return false
}

// replaces reports whether d is a later state of its stream than other.
func (d Deletion) replaces(other Deletion) bool {
	switch {
	case d.Epoch != other.Epoch:
		return d.Epoch > other.Epoch
	case d.Version != other.Version:
		return d.Version > other.Version
	}
	return d.Orders != nil && other.Orders == nil // an origin of release 0001eadc has dropped them
}
