package audit

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// findSourceNode returns the node whose process dialled inbound, or nil.
func findSourceNode(inbound net.Conn, nodes []*node) *node {
	inode, ok := findSocketInode(inbound.RemoteAddr().(*net.TCPAddr), inbound.LocalAddr().(*net.TCPAddr))
	if !ok {
		return nil
	}
	expectedLink := fmt.Sprintf("socket:[%d]", inode)
	for _, candidate := range nodes {
		directory := fmt.Sprintf("/proc/%d/fd", candidate.processID.Load())
		entries, _ := os.ReadDir(directory) // a node that is down has none
		for _, entry := range entries {
			if link, _ := os.Readlink(filepath.Join(directory, entry.Name())); link == expectedLink {
				return candidate
			}
		}
	}
	return nil
}

// findSocketInode looks up one IPv4 TCP socket with sock_diag(7).
func findSocketInode(local, remote *net.TCPAddr) (uint32, bool) {
	const sockDiagByFamily, requestSize, inodeOffset = 20, 72, 84
	socket, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0, false
	}
	defer syscall.Close(socket)
	request := make([]byte, requestSize) // nlmsghdr, then inet_diag_req_v2
	binary.NativeEndian.PutUint32(request[0:], requestSize)
	binary.NativeEndian.PutUint16(request[4:], sockDiagByFamily)
	binary.NativeEndian.PutUint16(request[6:], syscall.NLM_F_REQUEST)
	request[16], request[17] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[24:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[26:], uint16(remote.Port))
	copy(request[28:], local.IP.To4())
	copy(request[44:], remote.IP.To4())
	binary.NativeEndian.PutUint64(request[64:], ^uint64(0)) // INET_DIAG_NOCOOKIE
	if _, err := syscall.Write(socket, request); err != nil {
		return 0, false
	}
	response := make([]byte, 1024)
	count, err := syscall.Read(socket, response)
	if err != nil || count < inodeOffset+4 || binary.NativeEndian.Uint16(response[4:]) != sockDiagByFamily {
		return 0, false
	}
	return binary.NativeEndian.Uint32(response[inodeOffset:]), true
}
