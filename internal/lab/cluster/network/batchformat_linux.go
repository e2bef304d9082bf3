package network

import (
	"encoding/binary"
	"iter"
	"net/netip"
)

// A batch is one UDP datagram: batchVersion, then frames that each follow a
// big-endian 16-bit length. A frame is a virtio-net header and an IPv4 packet.
// The header carries the offload state, so a large TCP write stays one frame.
const (
	batchVersion     = 1
	frameLengthSize  = 2
	virtioHeaderSize = 10
	ipv4HeaderSize   = 20
)

// appendFrame adds frame, of under 64 KiB, to batch, which may be empty.
func appendFrame(batch, frame []byte) []byte {
	if len(batch) == 0 {
		batch = append(batch, batchVersion)
	}
	return append(binary.BigEndian.AppendUint16(batch, uint16(len(frame))), frame...)
}

// splitBatch yields the frames of batch, up to the first truncated one. A batch
// of another version has none.
func splitBatch(batch []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(batch) == 0 || batch[0] != batchVersion {
			return
		}
		for rest := batch[1:]; len(rest) >= frameLengthSize; {
			end := frameLengthSize + int(binary.BigEndian.Uint16(rest))
			if end > len(rest) || !yield(rest[frameLengthSize:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// parseFrameAddresses returns zero addresses unless frame holds an IPv4 header.
func parseFrameAddresses(frame []byte) (source, destination netip.Addr) {
	if len(frame) < virtioHeaderSize+ipv4HeaderSize || frame[virtioHeaderSize]>>4 != 4 {
		return source, destination
	}
	header := frame[virtioHeaderSize:]
	return netip.AddrFrom4([4]byte(header[12:])), netip.AddrFrom4([4]byte(header[16:]))
}
