package h2client

const (
	// emptyTableUpdate sets the size of HPACK's dynamic table to 0.
	emptyTableUpdate = 0x20
	// maxCachedHeads exceeds the distinct responses that one thread's connections receive within a second.
	maxCachedHeads = 1024
)

// HeadCache holds decoded header blocks for the connections of one goroutine, most of which receive the same bytes.
// The zero value is ready for use.
type HeadCache struct{ headsByBlock map[string]Head }

// isSelfContained reports whether block empties the dynamic table and leaves it so. Its fields are then the same on
// every connection. Size updates may only begin a block.
func isSelfContained(block []byte) bool {
	const sizeUpdateMask = 0xe0
	return len(block) > 1 && block[0] == emptyTableUpdate && block[1]&sizeUpdateMask != emptyTableUpdate
}

func (h *HeadCache) addHead(block []byte, head Head) {
	if h.headsByBlock == nil || len(h.headsByBlock) == maxCachedHeads {
		h.headsByBlock = map[string]Head{}
	}
	h.headsByBlock[string(block)] = head
}

// decodeBlock sets c.head from a complete header block.
func (c *Conn) decodeBlock(block []byte) error {
	isCacheable := c.HeadCache != nil && isSelfContained(block)
	if isCacheable && c.hasEmptyTable {
		if head, isCached := c.HeadCache.headsByBlock[string(block)]; isCached {
			c.head = head
			return nil
		}
	}
	err := c.decodeFragment(block, true)
	if c.hasEmptyTable = isCacheable; isCacheable && err == nil {
		c.HeadCache.addHead(block, c.head)
	}
	return err
}
