//go:build !linux

package network

import (
	"errors"
	"io"
	"net/netip"
	"os/exec"
	"time"
)

var errNeedsLinux = errors.New("link shaping needs Linux network namespaces; `vokalo demo` and `vokalo up` run without them")

// IsIsolated is always false outside Linux.
func IsIsolated() bool { return false }

// RunIsolated fails outside Linux.
func RunIsolated([]string) (exitCode int, err error) { return 0, errNeedsLinux }

// NewPrivate fails outside Linux.
func NewPrivate() (Network, error) { return nil, errNeedsLinux }

// NewShared fails outside Linux.
func NewShared(netip.Addr) (Network, error) { return nil, errNeedsLinux }

// StartBatching fails outside Linux.
func StartBatching(netip.Addr, []netip.Addr, time.Duration) (io.Closer, error) {
	return nil, errNeedsLinux
}

// DelayLine exists only on Linux.
type DelayLine struct{}

// StartDelayLine fails outside Linux.
func StartDelayLine(Network, Paths, uint64, *exec.Cmd) (*DelayLine, error) { return nil, errNeedsLinux }

// AddUnboundClient fails outside Linux.
func (*DelayLine) AddUnboundClient(netip.Addr, ...uint16) error { return errNeedsLinux }

// Stop does nothing outside Linux.
func (*DelayLine) Stop() (DelayStatistics, error) { return DelayStatistics{}, nil }

// RunDelayWorker fails outside Linux.
func RunDelayWorker(io.Reader, io.Writer) error { return errNeedsLinux }
