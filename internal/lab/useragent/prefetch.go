package useragent

import "github.com/vokalo-live/vokalo/internal/platform/prefetch"

// ListObjects adds the objects that the connection's next input will need to list.
func (c *Connection) ListObjects(list *prefetch.List) {
	prefetch.AddObject(list, c)
	switch p := c.protocol.(type) {
	case *http1Protocol:
		prefetch.AddObject(list, p)
		p.exchange.listObjects(list)
	case *http2Protocol:
		prefetch.AddObject(list, p)
		prefetch.AddObject(list, c.agent)
		for handler := range p.conn.ListObjects(list) {
			response := handler.(*http2Response)
			prefetch.AddObject(list, response)
			response.exchange.listObjects(list)
		}
	}
}

func (e *exchange) listObjects(list *prefetch.List) {
	if e == nil {
		return
	}
	prefetch.AddObject(list, e)
	switch request := e.handler.(type) {
	case *nativeRequest:
		prefetch.AddObject(list, request)
		prefetch.AddObject(list, request.connection)
		prefetch.AddObject(list, request.player)
		prefetch.AddObject(list, request.player.Machine)
	case *hlsRequest:
		prefetch.AddObject(list, request)
		prefetch.AddObject(list, request.request)
		prefetch.AddObject(list, request.player)
	}
}
