package delivery

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckBBR returns why this process cannot select BBR for a socket, or nil.
func CheckBBR() error { return checkCongestionControl("bbr") }

func checkCongestionControl(name string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	switch err = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); {
	case errors.Is(err, unix.ENOENT):
		return fmt.Errorf("%w: load the kernel module tcp_%s", err, name)
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("%w: add %s to the host's net.ipv4.tcp_allowed_congestion_control", err, name)
	}
	return err
}
