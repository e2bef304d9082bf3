package network

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// Offsets within a virtio-net header, an IPv4 header and a TCP header.
const (
	virtioTypeOffset        = 1
	virtioHeaderSizeOffset  = 2
	virtioSegmentSizeOffset = 4

	ipLengthOffset   = 2
	ipChecksumOffset = 10
	ipSourceOffset   = 12

	tcpSequenceOffset   = 4
	tcpHeaderSizeOffset = 12
	tcpFlagsOffset      = 13
	tcpChecksumOffset   = 16
)

const (
	// ipv4WithoutOptions is the first byte of an IPv4 header of ipv4HeaderSize.
	ipv4WithoutOptions = 0x45
	minTCPHeaderSize   = 20
	tcpFlagFIN         = 0x01
	tcpFlagPSH         = 0x08
)

// offloadFrame is a virtio-net header and an IPv4 packet, which may hold several TCP segments.
type offloadFrame struct {
	data []byte
	// headerSize covers the virtio-net, IP and TCP headers. It and segmentSize are 0 unless the frame can be split.
	headerSize, segmentSize int
	segmentCount            int
}

// parseOffloadFrame needs data to hold a virtio-net and an IPv4 header.
func parseOffloadFrame(data []byte) offloadFrame {
	whole, packet := offloadFrame{data: data, segmentCount: 1}, data[virtioHeaderSize:]
	segmentSize := int(binary.NativeEndian.Uint16(data[virtioSegmentSizeOffset:]))
	isOffloaded := data[virtioTypeOffset] == unix.VIRTIO_NET_HDR_GSO_TCPV4 && segmentSize > 0
	if !isOffloaded || packet[0] != ipv4WithoutOptions || len(packet) < ipv4HeaderSize+minTCPHeaderSize {
		return whole
	}
	tcpHeaderSize := int(packet[ipv4HeaderSize+tcpHeaderSizeOffset]>>4) * 4
	headerSize := virtioHeaderSize + ipv4HeaderSize + tcpHeaderSize
	if tcpHeaderSize < minTCPHeaderSize || len(data) <= headerSize {
		return whole
	}
	return offloadFrame{data, headerSize, segmentSize, (len(data) - headerSize + segmentSize - 1) / segmentSize}
}

// getSize returns the size of a frame that holds the segments from first up to, but excluding, end.
func (f offloadFrame) getSize(first, end int) int {
	return f.headerSize + f.getPayloadSize(first, end)
}

// getPayloadSize counts all of a frame that cannot be split.
func (f offloadFrame) getPayloadSize(first, end int) int {
	if end == f.segmentCount {
		return len(f.data) - f.headerSize - first*f.segmentSize
	}
	return (end - first) * f.segmentSize
}

// getWireSize returns the size of those segments as packets, each with its Ethernet, IP and TCP headers.
func (f offloadFrame) getWireSize(first, end int) int {
	return f.getPayloadSize(first, end) + (end-first)*(f.headerSize-virtioHeaderSize+ethernetHeaderSize)
}

// appendSegments appends the frame that getSize describes to output.
func (f offloadFrame) appendSegments(output []byte, first, end int) []byte {
	if end-first == f.segmentCount {
		return append(output, f.data...)
	}
	start, payloadOffset := len(output), first*f.segmentSize
	output = append(output, f.data[:f.headerSize]...)
	output = append(output, f.data[f.headerSize+payloadOffset:][:f.getPayloadSize(first, end)]...)
	frame := output[start:]
	if end-first == 1 {
		frame[virtioTypeOffset] = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	binary.NativeEndian.PutUint16(frame[virtioHeaderSizeOffset:], uint16(f.headerSize-virtioHeaderSize))
	ip, tcp := frame[virtioHeaderSize:], frame[virtioHeaderSize+ipv4HeaderSize:]
	binary.BigEndian.PutUint16(ip[ipLengthOffset:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[ipChecksumOffset:], 0)
	binary.BigEndian.PutUint16(ip[ipChecksumOffset:], ^computeChecksum(ip[:ipv4HeaderSize], 0))
	sequence := binary.BigEndian.Uint32(tcp[tcpSequenceOffset:]) + uint32(payloadOffset)
	binary.BigEndian.PutUint32(tcp[tcpSequenceOffset:], sequence)
	if end < f.segmentCount {
		tcp[tcpFlagsOffset] &^= tcpFlagFIN | tcpFlagPSH
	}
	// With checksum offload, the field holds the sum of the pseudo-header.
	pseudoHeaderSum := computeChecksum(ip[ipSourceOffset:ipv4HeaderSize], unix.IPPROTO_TCP+uint32(len(tcp)))
	binary.BigEndian.PutUint16(tcp[tcpChecksumOffset:], pseudoHeaderSum)
	return output
}

// computeChecksum returns the ones' complement sum of sum and the 16-bit words of data.
func computeChecksum(data []byte, sum uint32) uint16 {
	for ; len(data) >= 2; data = data[2:] {
		sum += uint32(binary.BigEndian.Uint16(data))
	}
	sum = sum>>16 + sum&0xffff
	return uint16(sum + sum>>16)
}
