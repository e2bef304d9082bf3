package h2client

import (
	"iter"

	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
)

// ListObjects adds the objects that the next input will need to list, and yields the handlers of the open streams.
func (c *Conn) ListObjects(list *prefetch.List) iter.Seq[Handler] {
	return func(yield func(Handler) bool) {
		prefetch.AddObject(list, c)
		prefetch.AddSlice(list, c.frame[:min(cap(c.frame), frameHeaderSize)])
		prefetch.AddSlice(list, c.streams)
		for _, stream := range c.streams {
			prefetch.AddObject(list, stream)
			if !stream.hasHead {
				prefetch.AddObject(list, c.framer)
			}
			if !yield(stream.handler) {
				return
			}
		}
	}
}
