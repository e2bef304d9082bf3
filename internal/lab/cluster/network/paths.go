package network

import (
	"math"
	"net/netip"
	"time"
)

// DelayWorkerCommand is the subcommand that calls RunDelayWorker.
const DelayWorkerCommand = "delay-worker"

// Path is one client's access network, or the path to the site. Every value applies to both directions.
type Path struct {
	// A packet takes MinDelay, plus a uniformly random part of Jitter. A client's packets are not reordered.
	MinDelay, Jitter time.Duration
	// LossRate is the independent probability that a TCP segment is lost, also inside an offload frame.
	LossRate float64
	// Rate, in bytes per second with headers, is a bottleneck with a tail-drop queue of QueueTime; 0 is unlimited.
	Rate      float64
	QueueTime time.Duration
}

// Paths configures a delay line.
type Paths struct {
	// Site applies between the network's Site and every other node or client. It has no Jitter and no Rate.
	Site Path
	// Clients holds the classes of each ClientKind, at most MaxPathClassCount. A missing class has no delay.
	Clients [clientKindCount][]Path
	// MaxLateness is the error of the delay from which a packet counts in DelayStatistics.LateCount.
	MaxLateness time.Duration
}

// DelayStatistics describes the work of a delay line. A packet is one TCP segment, and a frame holds one or more.
type DelayStatistics struct {
	FrameCount, PacketCount, ByteCount uint64
	// LostCount and OverflowCount are the packets that Path.LossRate and Path.QueueTime dropped.
	LostCount, OverflowCount uint64
	// LateCount includes the frames that the device dropped because the delay line did not read them in time.
	LateCount uint64
	// CPUTime includes the receiving TCP, which runs inside the write to the device.
	CPUTime time.Duration
}

func (s *DelayStatistics) add(other DelayStatistics) {
	s.FrameCount += other.FrameCount
	s.PacketCount += other.PacketCount
	s.ByteCount += other.ByteCount
	s.LostCount += other.LostCount
	s.OverflowCount += other.OverflowCount
	s.LateCount += other.LateCount
	s.CPUTime += other.CPUTime
}

// ClientKind separates the source addresses of viewers and broadcasters.
type ClientKind uint32

// The kinds of client.
const (
	ClientViewer ClientKind = iota
	ClientBroadcaster
	clientKindCount
)

// Behind a delay line, a client's source address holds its kind, its class and its index, from the high bits down.
const (
	clientIndexBits = 18
	classBits       = 4
	// MaxPathClassCount is the number of classes that an address can name.
	MaxPathClassCount = 1 << classBits
	// clientIndexCount leaves out the lowest and the highest index, which may be broadcast addresses.
	clientIndexCount = 1<<clientIndexBits - 2
)

var clientPrefix = netip.MustParsePrefix("10.0.0.0/9")

// clientAddress is an offset within clientPrefix.
type clientAddress uint32

func newClientAddress(kind ClientKind, classIndex int, index uint32) clientAddress {
	return clientAddress((uint32(kind)<<classBits|uint32(classIndex))<<clientIndexBits | index)
}

// parseClientAddress needs an address in clientPrefix.
func parseClientAddress(address netip.Addr) clientAddress {
	return clientAddress(encodeAddress(address) - encodeAddress(clientPrefix.Addr()))
}

func (a clientAddress) getKind() ClientKind { return ClientKind(a >> (classBits + clientIndexBits)) }
func (a clientAddress) getClassIndex() int  { return int(a >> clientIndexBits % MaxPathClassCount) }
func (a clientAddress) getIndex() int       { return int(a % (1 << clientIndexBits)) }

func (a clientAddress) getIP() netip.Addr {
	return decodeAddress(encodeAddress(clientPrefix.Addr()) + uint32(a))
}

// GetClientAddress returns the source address that puts the client with the given id on the path of its class.
// Clients whose ids differ by a multiple of about 262,000 share one path.
func GetClientAddress(kind ClientKind, classIndex int, id int64) netip.Addr {
	return newClientAddress(kind, classIndex, uint32(1+id%clientIndexCount)).getIP()
}

// GetClientEndpoint returns the endpoint that covers every result of GetClientAddress for kind.
func GetClientEndpoint(kind ClientKind) Endpoint {
	first, next := newClientAddress(kind, 0, 0), newClientAddress(kind+1, 0, 0)
	return Endpoint{Address: first.getIP(), ExtraAddressCount: uint32(next - first - 1), LastPort: math.MaxUint16}
}
