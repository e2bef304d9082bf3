package model

import "time"

const (
	// sharedBurstTime is the time of the largest transmission on a shared link.
	sharedBurstTime    = time.Millisecond
	minSharedBurstSize = packetPayloadSize
	// A full queue loses fullQueueLossRate of the transmissions, and proportionally more while its wait exceeds
	// the limit.
	fullQueueLossRate = 0.02
	maxQueueLossRate  = 0.3
)

// SharedLink is one direction of a link that many hosts' connections cross. Their congestion control divides it: once
// its queue is half full, each connection has one transmission in flight, and a few of those are lost.
type SharedLink struct {
	Link
	// CutCount, while positive, silently drops every packet.
	CutCount int
	// Delay is added to every packet, and PacketLossRate is the probability that one is lost.
	Delay          time.Duration
	PacketLossRate float64

	// CarriedSize is the total of the wire bytes so far, and QueuedSize that of those that found the queue half full.
	CarriedSize, QueuedSize int
}

// Path holds the shared links from one host to another.
type Path []*SharedLink

func (h *Host) findPath(peer *Host) Path {
	if h.world.FindPath == nil {
		return nil
	}
	return h.world.FindPath(h, peer)
}

func (l *SharedLink) isQueueing(now time.Duration) bool {
	return l.Rate > 0 && l.freeAt-now > l.QueueLimit/2
}

func (p Path) getDelay() (delay time.Duration) {
	for _, link := range p {
		delay += link.Delay
	}
	return delay
}

func (p Path) getPacketLossRate() (rate float64) {
	for _, link := range p {
		rate += link.PacketLossRate
	}
	return rate
}

func (p Path) isCut() bool {
	for _, link := range p {
		if link.CutCount > 0 {
			return true
		}
	}
	return false
}

func (p Path) isQueueing(now time.Duration) bool {
	for _, link := range p {
		if link.isQueueing(now) {
			return true
		}
	}
	return false
}

// getLossRate returns the probability that a queue drops size bytes now.
// It holds bytes, so a small packet often still fits.
func (p Path) getLossRate(now time.Duration, size int) (rate float64) {
	for _, link := range p {
		if link.isQueueing(now) {
			fill := float64(link.freeAt-now) / float64(link.QueueLimit)
			rate += min(fullQueueLossRate*fill, maxQueueLossRate)
		}
	}
	return rate * min(float64(getWireSize(size))/packetPayloadSize, 1)
}

// limitBurst returns the size of one transmission, which is at most size.
func (p Path) limitBurst(size int) int {
	for _, link := range p {
		if link.Rate > 0 {
			size = min(size, max(int(link.Rate*sharedBurstTime.Seconds()), minSharedBurstSize))
		}
	}
	return size
}

// enqueue returns when wireSize more bytes will have passed every link.
func (p Path) enqueue(now time.Duration, wireSize int) time.Duration {
	passedAt := now
	for _, link := range p {
		link.CarriedSize += wireSize
		if link.isQueueing(now) {
			link.QueuedSize += wireSize
		}
		passedAt = max(passedAt, link.enqueue(now, wireSize))
	}
	return passedAt
}

// NewSharedLink returns an unlimited link whose queue holds queueLimit once it has a Rate.
func (w *World) NewSharedLink(queueLimit time.Duration) *SharedLink {
	return &SharedLink{Link: Link{QueueLimit: queueLimit, freeAt: w.now}}
}
