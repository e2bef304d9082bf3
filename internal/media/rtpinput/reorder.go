package rtpinput

import (
	"bytes"
	"time"
)

const (
	// maxWindowLength is 1 s at 32 Mbit/s. A packet that is further ahead ends the wait for the earliest.
	maxWindowLength = 4096
	// requestInterval separates the requests for one packet. A retransmission that arrives twice is discarded.
	requestInterval = 100 * time.Millisecond
)

// packet is the part of an RTP packet that frames are made of.
type packet struct {
	timestamp   uint32
	hasMarker   bool
	payload     []byte
	arrivalTime time.Duration
}

// slot is one sequence number of a reorderBuffer.
type slot struct {
	packet
	isReceived bool
	// Of a missing packet: when it is requested next, and when it counts as lost.
	requestTime, deadline time.Duration
}

// reorderBuffer passes on the packets of one RTP stream in order. It holds packets only while an earlier one is missing.
type reorderBuffer struct {
	// timeout is how long a missing packet is waited for.
	timeout time.Duration
	// handlePacket must not keep the payload.
	handlePacket func(packet)
	handleLoss   func()

	isStarted  bool
	nextNumber uint16 // the sequence number of window[0]
	window     []slot // empty, or from a missing packet to the highest that has arrived
}

func (b *reorderBuffer) addPacket(number uint16, p packet) {
	if !b.isStarted {
		b.isStarted, b.nextNumber = true, number
	}
	index := int(int16(number - b.nextNumber))
	switch {
	case index == 0 && len(b.window) == 0:
		b.nextNumber++
		b.handlePacket(p)
		return
	case index < -maxWindowLength || index >= maxWindowLength:
		b.flush()
		b.handleLoss()
		b.nextNumber, index = number, 0
	case index < 0:
		return
	}
	for len(b.window) <= index {
		b.window = append(b.window, slot{requestTime: p.arrivalTime, deadline: p.arrivalTime + b.timeout})
	}
	if !b.window[index].isReceived {
		p.payload = bytes.Clone(p.payload)
		b.window[index] = slot{packet: p, isReceived: true}
	}
	b.release(p.arrivalTime)
}

// release passes on the packets that no longer wait for an earlier one at now.
func (b *reorderBuffer) release(now time.Duration) {
	for len(b.window) > 0 && (b.window[0].isReceived || b.window[0].deadline <= now) {
		first := b.window[0]
		b.window[0] = slot{}
		b.window = b.window[1:]
		b.nextNumber++
		if first.isReceived {
			b.handlePacket(first.packet)
		} else {
			b.handleLoss()
		}
	}
}

// flush gives up every missing packet.
func (b *reorderBuffer) flush() { b.release(never) }

// takeRequests returns the sequence numbers that are due to be requested at now.
func (b *reorderBuffer) takeRequests(now time.Duration) (numbers []uint16) {
	for index := range b.window {
		if missing := &b.window[index]; !missing.isReceived && missing.requestTime <= now {
			missing.requestTime = now + requestInterval
			numbers = append(numbers, b.nextNumber+uint16(index))
		}
	}
	return numbers
}
