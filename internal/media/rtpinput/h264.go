package rtpinput

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	maxPictureSize = 8 << 20
	lengthSize     = 4

	unitTypeMask      = 0x1f
	unitTypeSPS       = 7
	unitTypeDelimiter = 9
	// The packet types of RFC 6184 that its non-interleaved mode allows beside single NAL units.
	unitTypeAggregate = 24
	unitTypeFragment  = 28
)

// picture is an access unit with length-prefixed NAL units.
type picture struct {
	timestamp   uint32
	arrivalTime time.Duration // of its first packet
	data        []byte
}

// h264Depacketizer assembles the pictures of ordered packets (RFC 6184), and omits those that lack a packet.
type h264Depacketizer struct {
	handlePicture func(picture) error

	current       picture
	fragmentStart int // in current.data, of the NAL unit whose last fragment is yet to come; 0 if there is none
	// followsLoss means that the picture of the next packet may have lost its start.
	followsLoss bool
	isDamaged   bool // the picture at current.timestamp
}

func (d *h264Depacketizer) markLoss() {
	d.current.data, d.fragmentStart = d.current.data[:0], 0
	d.followsLoss = true
}

// addPacket reports whether the payload is well-formed.
func (d *h264Depacketizer) addPacket(p packet) (isValid bool, err error) {
	if len(p.payload) == 0 { // padding
		return true, nil
	}
	if p.timestamp != d.current.timestamp {
		if d.fragmentStart > 0 {
			return false, nil
		} else if err := d.finishPicture(); err != nil {
			return true, err
		}
		d.current.timestamp, d.isDamaged = p.timestamp, false
	}
	if d.followsLoss {
		d.followsLoss, d.isDamaged = false, !startsAccessUnit(p.payload)
	}
	if d.isDamaged {
		return true, nil
	}
	if len(d.current.data) == 0 {
		d.current.arrivalTime = p.arrivalTime
	}
	switch {
	case !d.appendPayload(p.payload):
		return false, nil
	case len(d.current.data) > maxPictureSize:
		return true, media.NewInputError("a picture exceeds %d MiB: lower the bitrate", maxPictureSize>>20)
	case p.hasMarker && d.fragmentStart == 0:
		return true, d.finishPicture()
	}
	return true, nil
}

// startsAccessUnit reports whether no slice of its picture can precede payload.
func startsAccessUnit(payload []byte) bool {
	const firstUnitOffset = 3
	unitType := payload[0] & unitTypeMask
	if unitType == unitTypeAggregate && len(payload) > firstUnitOffset {
		unitType = payload[firstUnitOffset] & unitTypeMask
	}
	return unitType == unitTypeSPS || unitType == unitTypeDelimiter
}

func (d *h264Depacketizer) appendPayload(payload []byte) (isValid bool) {
	switch unitType := payload[0] & unitTypeMask; {
	case unitType == unitTypeFragment:
		return d.appendFragment(payload)
	case d.fragmentStart > 0 || unitType > unitTypeAggregate:
		return false
	case unitType < unitTypeAggregate:
		d.appendUnit(payload)
		return true
	}
	for rest := payload[1:]; len(rest) >= 2; {
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end > len(rest) {
			return false
		}
		d.appendUnit(rest[2:end])
		rest = rest[end:]
	}
	return true
}

func (d *h264Depacketizer) appendUnit(unit []byte) {
	if len(unit) > 0 {
		d.current.data = append(binary.BigEndian.AppendUint32(d.current.data, uint32(len(unit))), unit...)
	}
}

func (d *h264Depacketizer) appendFragment(payload []byte) (isValid bool) {
	const headerSize, startBit, endBit = 2, 0x80, 0x40
	if len(payload) < headerSize || (payload[1]&startBit != 0) == (d.fragmentStart > 0) {
		return false
	}
	if d.fragmentStart == 0 {
		d.fragmentStart = len(d.current.data) + lengthSize
		d.appendUnit([]byte{payload[0]&^unitTypeMask | payload[1]&unitTypeMask})
	}
	d.current.data = append(d.current.data, payload[headerSize:]...)
	if payload[1]&endBit != 0 {
		unitSize := len(d.current.data) - d.fragmentStart
		binary.BigEndian.PutUint32(d.current.data[d.fragmentStart-lengthSize:], uint32(unitSize))
		d.fragmentStart = 0
	}
	return true
}

func (d *h264Depacketizer) finishPicture() error {
	if len(d.current.data) == 0 {
		return nil
	}
	finished := d.current
	finished.data = bytes.Clone(finished.data)
	d.current.data = d.current.data[:0]
	return d.handlePicture(finished)
}
