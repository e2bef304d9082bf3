package auth

import "sync"

// cacheGenerationSize covers the running and queued broadcasts of a large origin.
const cacheGenerationSize = 16384

// verificationCache holds credentials that are verified, by their encoding. A queued broadcaster presents the same ones
// at each retry, and every broadcaster does when a link reconnects, which is when a node can least afford the checks.
type verificationCache[T any] struct {
	mutex             sync.Mutex
	current, previous map[string]T // current becomes previous when it is full
}

func (c *verificationCache[T]) find(encoded string) (T, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value, isFound := c.current[encoded]
	if !isFound {
		value, isFound = c.previous[encoded]
	}
	return value, isFound
}

func (c *verificationCache[T]) add(encoded string, value T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == cacheGenerationSize {
		c.current, c.previous = map[string]T{}, c.current
	}
	c.current[encoded] = value
}
