package model

import (
	"math"
	"slices"
	"time"
)

// Packet geometry at an MTU of 1,500 with Ethernet, IPv4, TCP and timestamp headers.
const (
	packetPayloadSize = 1448
	packetHeaderSize  = 66
)

// Host is a machine with one link. Set its exported fields at any time.
type Host struct {
	// Owner belongs to the caller.
	Owner any

	Egress, Ingress Link
	// Delay is the one-way delay to the backbone. A packet takes the sum of both hosts', plus up to Jitter.
	Delay, Jitter time.Duration
	// LossRate is the probability that a transmission to or from the host is lost.
	LossRate float64
	// PacketLossRate is the probability for each of its packets. One lost packet delays the whole transmission.
	PacketLossRate float64
	// ReceiveBufferSize bounds the bytes of one connection that are on their way to a process or unread by it.
	ReceiveBufferSize int

	// CPUCores is the quota of the host's process; 0 is unlimited.
	CPUCores float64
	// ClockOffset is the clock's error at instant 0, and ClockDrift the error's growth per second.
	ClockOffset time.Duration
	ClockDrift  float64

	world        *World
	process      *Process
	isPoweredOff bool
	partitions   []*Partition
}

// Link is one direction of a host's link: a queue that empties at Rate, and drops what finds it full.
type Link struct {
	// Rate is in wire bytes per second; 0 is unlimited.
	Rate float64
	// QueueLimit is the longest wait in the queue; 0 is unlimited. An unlimited Ingress stands for a slow reader, and
	// gives each connection its own queue.
	QueueLimit time.Duration

	freeAt time.Duration
}

// NewHost returns a host with unlimited links and no process.
func (w *World) NewHost() *Host {
	const defaultReceiveBufferSize = 1 << 20
	return &Host{world: w, ReceiveBufferSize: defaultReceiveBufferSize, Egress: Link{freeAt: w.now}, Ingress: Link{freeAt: w.now}}
}

// getExcess returns how long the queue stays full, or at most 0.
func (l *Link) getExcess(now time.Duration) time.Duration {
	if l.QueueLimit == 0 {
		return 0
	}
	return l.freeAt - now - l.QueueLimit
}

// enqueue returns when wireSize more bytes will have passed the link.
func (l *Link) enqueue(now time.Duration, wireSize int) time.Duration {
	if l.Rate == 0 {
		return now
	}
	l.freeAt = max(l.freeAt, now) + time.Duration(float64(wireSize)/l.Rate*float64(time.Second))
	return l.freeAt
}

// AddEgress loads the host's link with wireSize bytes whose receiver is not modelled.
func (h *Host) AddEgress(wireSize int) {
	if h.Egress.getExcess(h.world.now) <= 0 {
		h.Egress.enqueue(h.world.now, wireSize)
	}
}

// Partition silently drops the packets between a host and the peers that Matches selects.
type Partition struct {
	Inbound, Outbound bool
	Matches           func(peer *Host) bool
}

// AddPartition applies partition to h until the result is called.
func (h *Host) AddPartition(partition Partition) (remove func()) {
	h.partitions = append(h.partitions, &partition)
	return func() {
		h.partitions = slices.DeleteFunc(h.partitions, func(other *Partition) bool { return other == &partition })
	}
}

// CanReach reports whether packets from h arrive at peer.
func (h *Host) CanReach(peer *Host) bool {
	for _, partition := range h.partitions {
		if partition.Outbound && h != peer && partition.Matches(peer) {
			return false
		}
	}
	for _, partition := range peer.partitions {
		if partition.Inbound && h != peer && partition.Matches(h) {
			return false
		}
	}
	return !peer.isPoweredOff && !h.findPath(peer).isCut()
}

// isRandomlyLost draws the fate of a transmission of size bytes, of which packetCount packets have yet to arrive.
func (h *Host) isRandomlyLost(peer *Host, size, packetCount int) bool {
	path := h.findPath(peer)
	rate := h.LossRate + peer.LossRate + path.getLossRate(h.world.now, size)
	if packetRate := h.PacketLossRate + peer.PacketLossRate + path.getPacketLossRate(); packetRate > 0 {
		rate += 1 - math.Pow(1-min(packetRate, 1), float64(packetCount))
	}
	return rate > 0 && h.world.Random.Float64() < rate
}

// GetDelay returns the one-way delay to peer, without jitter and queues.
func (h *Host) GetDelay(peer *Host) time.Duration {
	return h.Delay + peer.Delay + h.findPath(peer).getDelay()
}

// carry puts wireSize bytes on h's link, the shared links and ingress, and returns when they arrive at peer.
func (h *Host) carry(peer *Host, ingress *Link, wireSize int) time.Duration {
	now := h.world.now
	arrival := max(h.Egress.enqueue(now, wireSize), ingress.enqueue(now, wireSize),
		h.findPath(peer).enqueue(now, wireSize))
	arrival += h.GetDelay(peer)
	if jitter := h.Jitter + peer.Jitter; jitter > 0 {
		arrival += h.world.DrawDuration(0, jitter)
	}
	return arrival
}

func countPackets(size int) int {
	return max(size+packetPayloadSize-1, packetPayloadSize) / packetPayloadSize
}

func getWireSize(size int) int { return size + countPackets(size)*packetHeaderSize }

// SendDatagram calls deliver in the process that peer runs when size bytes arrive, unless they are lost. Datagrams may be reordered.
func (h *Host) SendDatagram(peer *Host, size int, deliver func()) {
	if !h.CanReach(peer) || h.isRandomlyLost(peer, size, countPackets(size)) ||
		max(h.Egress.getExcess(h.world.now), peer.Ingress.getExcess(h.world.now)) > 0 {
		return
	}
	h.world.Schedule(h.carry(peer, &peer.Ingress, getWireSize(size)), func() {
		if peer.process != nil {
			peer.process.dispatch(function(deliver))
		}
	})
}
