package replay

import (
	"container/list"
	"sync"
	"time"
)

const (
	// A cache holds cacheSize bytes, which is 200 s of video at 2.5 Mbit/s, for cacheTimeout after their last use.
	cacheSize    = 64 << 20
	cacheTimeout = time.Minute
	// entryOverhead is about the memory of an entry beside its value.
	entryOverhead = 512
)

type cacheEntry[K comparable, V any] struct {
	key    K
	value  *V
	size   int
	expiry *time.Timer
}

// cache has the values that players have lately requested. The zero value is ready.
type cache[K comparable, V any] struct {
	mutex sync.Mutex
	byKey map[K]*list.Element
	order list.List // of *cacheEntry, least recently used first
	size  int
}

// findValue returns nil for a key that is not cached.
func (c *cache[K, V]) findValue(key K) *V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.byKey[key]
	if element == nil {
		return nil
	}
	c.order.MoveToBack(element)
	entry := element.Value.(*cacheEntry[K, V])
	entry.expiry.Reset(cacheTimeout)
	return entry.value
}

// setValue replaces the entry of key with value, which has size bytes.
func (c *cache[K, V]) setValue(key K, value *V, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(c.byKey[key])
	if c.byKey == nil {
		c.byKey = map[K]*list.Element{}
	}
	expiry := time.AfterFunc(cacheTimeout, func() { c.removeValue(key) })
	entry := &cacheEntry[K, V]{key, value, size + entryOverhead, expiry}
	c.byKey[key] = c.order.PushBack(entry)
	for c.size += entry.size; c.size > cacheSize; {
		c.removeLocked(c.order.Front())
	}
}

func (c *cache[K, V]) removeValue(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(c.byKey[key])
}

// removeLocked ignores a nil element.
func (c *cache[K, V]) removeLocked(element *list.Element) {
	if element == nil {
		return
	}
	entry := c.order.Remove(element).(*cacheEntry[K, V])
	entry.expiry.Stop()
	delete(c.byKey, entry.key)
	c.size -= entry.size
}
