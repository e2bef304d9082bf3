package protocol

import (
	"context"
	"net"
	"time"
)

const lookupTimeout = time.Second

// LookUpIP returns the IP of address, which is HOST:PORT. It returns nil unless the host has exactly one,
// since two processes could otherwise listen on different ones.
func LookUpIP(ctx context.Context, address string) net.IP {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(address)
	if ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host); err == nil && len(ips) == 1 {
		return ips[0]
	}
	return nil
}
