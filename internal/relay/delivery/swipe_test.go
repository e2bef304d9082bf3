package delivery

import "testing"

func TestRedirectKeepsAMultiplexedConnectionThatHasCarriedAStream(t *testing.T) {
	for _, hasStreamed := range []bool{false, true} {
		r := newVirtualRelay(t, nil)
		c := r.addHTTP2Client(1 << 30)
		if hasStreamed {
			c.writeRequest("/live", true)
			c.exchangeFrames()
			r.Do(func() {
				r.pending[0].StartStream(NewStreamHead(), []byte("session"))
				r.pending[0].Abort()
			})
		}
		c.writeRequest("/live", true)
		c.exchangeFrames()
		r.Do(func() {
			x, redirect := r.pending[len(r.pending)-1], NewRedirect("https://other.test/live")
			redirect.IsLast = true
			if x.Respond(redirect, ClassControl); x.connection.isLast == hasStreamed {
				t.Errorf("with hasStreamed %v, isLast is %v", hasStreamed, x.connection.isLast)
			}
		})
	}
}
