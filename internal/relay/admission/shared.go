package admission

import "sync"

// Shared is a Controller and the mutex that its users hold.
type Shared struct {
	sync.Mutex
	*Controller
}
