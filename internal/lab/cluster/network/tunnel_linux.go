package network

import (
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// openTunnel returns a non-blocking queue of the TUN device with the given name, which it creates if need be. Its
// frames have a virtio-net header, and may hold several TCP segments. The device disappears with its last queue.
func openTunnel(name string, extraFlags uint16) (descriptor int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return -1, err
	}
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return -1, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | extraFlags)
	if err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		unix.Close(descriptor)
		return -1, err
	}
	return descriptor, nil
}

// removeQueue removes the queueing discipline in front of a TUN device, which has a queue of its own.
func removeQueue(device netlink.Link) error {
	return netlink.QdiscReplace(&netlink.GenericQdisc{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		QdiscType:  "noqueue",
	})
}

// transferFrame makes the call unix.SYS_READ or unix.SYS_WRITE on a queue, without telling Go's scheduler.
// It returns the frame's size, or 0 after an error, such as that of an empty queue.
func transferFrame(call uintptr, descriptor int, frame []byte) int {
	data := unsafe.Pointer(&frame[0])
	size, _, errno := unix.RawSyscall(call, uintptr(descriptor), uintptr(data), uintptr(len(frame)))
	if errno != 0 {
		return 0
	}
	return int(size)
}
