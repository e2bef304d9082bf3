package archive

import (
	"context"
	"net"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
)

const (
	dialTimeout = 5 * time.Second
	// stallTimeout ends a connection on which no byte has moved. A paced upload has no other time limit.
	stallTimeout = 20 * time.Second
	// maxWriteSize keeps one write short on a fast link too.
	maxWriteSize = 256 << 10
)

// Link is the hall's network link, of which the storage gets what live video leaves. The zero value has no limit.
type Link struct {
	Egress *budget.Limiter
	// GetSpareIngress returns wire bytes per second.
	GetSpareIngress func() float64
}

func (l Link) newDialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	var ingress *budget.Limiter
	if l.GetSpareIngress != nil {
		ingress = budget.NewLimiter(l.GetSpareIngress())
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &pacedConn{Conn: conn, link: l, ingress: ingress}, nil
	}
}

// pacedConn is a connection to the storage.
type pacedConn struct {
	net.Conn
	link    Link
	ingress *budget.Limiter // shared by all connections; may be nil
}

func (c *pacedConn) Read(buffer []byte) (int, error) {
	c.SetDeadline(time.Now().Add(stallTimeout))
	size, err := c.Conn.Read(buffer)
	if c.ingress != nil {
		c.ingress.SetRate(c.link.GetSpareIngress())
		time.Sleep(c.ingress.Charge(time.Now(), budget.GetWireSize(size)))
	}
	return size, err
}

func (c *pacedConn) Write(data []byte) (total int, err error) {
	egress := c.link.Egress
	for total < len(data) && err == nil {
		if allowance, delay := egress.GetAllowance(time.Now()); allowance <= 0 {
			time.Sleep(delay)
			continue
		}
		size := min(len(data)-total, egress.GetBatchSize(), maxWriteSize)
		egress.Charge(time.Now(), budget.GetWireSize(size))
		c.SetDeadline(time.Now().Add(stallTimeout))
		size, err = c.Conn.Write(data[total:][:size])
		total += size
	}
	return total, err
}
