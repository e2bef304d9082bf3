package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The functions here act on a device in the calling thread's namespace.

const (
	ethernetHeaderSize = 14
	maxFrameSize       = MTU + ethernetHeaderSize
)

// setDeviceRate limits what the device sends to rate bytes per second, or
// removes the limit if rate is 0. A token bucket filter charges a segmentation
// offload packet for the headers of all its segments.
func setDeviceRate(deviceIndex int, rate float64) error {
	bucket := &netlink.Tbf{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: deviceIndex, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}}
	if rate == 0 {
		return netlink.QdiscDel(bucket)
	}
	computeSize := func(seconds float64) uint32 { return uint32(min(max(rate*seconds, 2*maxFrameSize), math.MaxInt32)) }
	bucket.Rate = uint64(math.Ceil(rate))
	bucket.Limit = computeSize(QueueDelay.Seconds())
	bucket.Buffer = netlink.Xmittime(bucket.Rate, computeSize(BurstDuration.Seconds()))
	if err := netlink.QdiscReplace(bucket); err != nil {
		return fmt.Errorf("set a rate of %.0f B/s (needs the kernel's sch_tbf): %w", rate, err)
	}
	return nil
}

func readDeviceCounters(deviceIndex int) (Counters, error) {
	qdiscs, err := netlink.QdiscList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: deviceIndex}})
	for _, qdisc := range qdiscs {
		if statistics := qdisc.Attrs().Statistics; qdisc.Type() == "tbf" && statistics != nil && statistics.Basic != nil && statistics.Queue != nil {
			return Counters{Bytes: statistics.Basic.Bytes, DroppedPackets: uint64(statistics.Queue.Drops)}, nil
		}
	}
	return Counters{}, err
}

// packetFields are the offsets of an address and a TCP port in an Ethernet
// frame whose IP header has no options.
type packetFields struct{ address, port uint32 }

var (
	sourceFields      = packetFields{ethernetHeaderSize + 12, ethernetHeaderSize + 20}
	destinationFields = packetFields{ethernetHeaderSize + 16, ethernetHeaderSize + 22}
)

// compileDropProgram returns classic BPF, which unlike eBPF may be loaded in a
// user namespace.
func compileDropProgram(peers Peers, fields packetFields) []unix.SockFilter {
	const (
		jumpIfAtLeast = unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K
		jumpIfAbove   = unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K
	)
	drop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(netlink.TC_ACT_SHOT)}
	if peers.All {
		return []unix.SockFilter{drop}
	}
	var program []unix.SockFilter
	for _, match := range mergeEndpoints(peers.Endpoints) {
		// A failed comparison jumps past this range's drop.
		program = append(program,
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: fields.address},
			unix.SockFilter{Code: jumpIfAtLeast, K: match.firstAddress, Jf: 5},
			unix.SockFilter{Code: jumpIfAbove, K: match.lastAddress, Jt: 4},
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: fields.port},
			unix.SockFilter{Code: jumpIfAtLeast, K: match.firstPort, Jf: 2},
			unix.SockFilter{Code: jumpIfAbove, K: match.lastPort, Jt: 1},
			drop,
		)
	}
	return append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(netlink.TC_ACT_OK)})
}

// setDropFilter atomically replaces the filter on what the device receives.
func setDropFilter(deviceIndex int, peers Peers, fields packetFields) error {
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: deviceIndex, Parent: netlink.HANDLE_INGRESS}}
	if err := netlink.QdiscAdd(ingress); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add an ingress queue (needs the kernel's sch_ingress): %w", err)
	}
	program := compileDropProgram(peers, fields)
	instructions, err := binary.Append(nil, binary.NativeEndian, program)
	if err != nil {
		return err
	}
	// The netlink package builds only filters that hold an eBPF descriptor.
	request := nl.NewNetlinkRequest(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_REPLACE|unix.NLM_F_ACK)
	request.AddData(&nl.TcMsg{
		Family:  nl.FAMILY_ALL,
		Ifindex: int32(deviceIndex),
		Handle:  1,
		Parent:  netlink.MakeHandle(0xffff, 0),
		Info:    netlink.MakeHandle(1, nl.Swap16(unix.ETH_P_IP)),
	})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(uint16(len(program))))
	options.AddRtAttr(nl.TCA_BPF_OPS, instructions)
	options.AddRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
	request.AddData(options)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("set a partition filter of %d instructions (needs the kernel's cls_bpf): %w", len(program), err)
	}
	return nil
}
