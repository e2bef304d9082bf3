package auth

import "sync"

// grantCacheGenerationSize covers the running and queued broadcasts of a large origin.
const grantCacheGenerationSize = 16384

// grantCache holds grants whose signature is verified. A queued broadcaster presents the same grant at each retry, and
// every broadcaster does when a link reconnects, which is when a node can least afford the signature checks.
type grantCache struct {
	mutex             sync.Mutex
	current, previous map[string]Grant // by encoding; current becomes previous when it is full
}

func (c *grantCache) find(encoded string) (Grant, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	grant, isFound := c.current[encoded]
	if !isFound {
		grant, isFound = c.previous[encoded]
	}
	return grant, isFound
}

func (c *grantCache) add(encoded string, grant Grant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == grantCacheGenerationSize {
		c.current, c.previous = map[string]Grant{}, c.current
	}
	c.current[encoded] = grant
}
