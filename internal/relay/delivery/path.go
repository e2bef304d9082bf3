package delivery

import "time"

// initialWindowSize is the payload of the ten packets that TCP sends in its first round trip (RFC 6928).
const initialWindowSize = 10 * 1448

// Path is what the kernel has measured of the way to a client. It is zero for a socket that measures nothing.
type Path struct {
	MinRoundTrip time.Duration
	// DeliveryRate is the latest sample, in bytes per second.
	DeliveryRate float64
	// IsSenderLimited says that the relay ran out of data during that sample, which is then only a lower bound.
	IsSenderLimited bool
	// RetransmittedShare is that of all the connection's data packets.
	RetransmittedShare float64
}

// GetInitialRate returns the bytes per second at which a new connection starts, or 0 if that is not known.
func (p Path) GetInitialRate() float64 {
	if p.MinRoundTrip <= 0 {
		return 0
	}
	return initialWindowSize / p.MinRoundTrip.Seconds()
}

// measuredSocket is a Socket that measures its path.
type measuredSocket interface{ MeasurePath() Path }

// MeasurePath describes the path of x's connection. It costs a system call.
func (x *Exchange) MeasurePath() Path { return x.connection.measurePath() }

// measurePath also updates the result of Exchange.IsPathLong.
func (c *Connection) measurePath() (path Path) {
	if socket, isMeasured := c.socket.(measuredSocket); isMeasured && !c.isClosed() {
		path = socket.MeasurePath()
		c.probe.isPathLong = path.MinRoundTrip >= longRoundTrip
	}
	return path
}
