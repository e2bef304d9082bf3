package rawio

import "golang.org/x/sys/unix"

// LimitUnsent makes the socket count as writable only while fewer than about size bytes wait for their first
// transmission. On an error the send buffer's size stays the limit.
func (c *Conn) LimitUnsent(size int) {
	c.raw.Control(func(descriptor uintptr) {
		unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
	})
}

// WaitUntilWritable enforces LimitUnsent, which a Write that extends the kernel's last buffer does not.
func (c *Conn) WaitUntilWritable() error { return c.raw.Write(isWritable) }
