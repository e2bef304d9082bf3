package rtmp

import (
	"encoding/binary"
	"math"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

// Type markers (AMF0 specification, section 2.1).
const (
	markerNumber      = 0x00
	markerBoolean     = 0x01
	markerString      = 0x02
	markerObject      = 0x03
	markerMovieClip   = 0x04
	markerNull        = 0x05
	markerUndefined   = 0x06
	markerReference   = 0x07
	markerECMAArray   = 0x08
	markerObjectEnd   = 0x09
	markerStrictArray = 0x0a
	markerDate        = 0x0b
	markerLongString  = 0x0c
	markerUnsupported = 0x0d
	markerRecordSet   = 0x0e
	markerXMLDocument = 0x0f
	markerTypedObject = 0x10
	markerAMF3        = 0x11

	maxValueDepth = 32
)

// decodeValues returns the AMF0 values of body up to the first that is malformed. Package amf0 refuses a
// whole message for one date, long string, reference or typed object, and encoders send those in connect.
// A date becomes its milliseconds, and a type that carries nothing of use becomes nil.
func decodeValues(body []byte) (values amf0.Data) {
	for decoder := (valueDecoder{rest: body}); len(decoder.rest) > 0; {
		value := decoder.readValue(0)
		if decoder.failed {
			break
		}
		values = append(values, value)
	}
	return values
}

// valueDecoder returns zero values once it has failed.
type valueDecoder struct {
	rest   []byte
	failed bool
	// Later AMF3 values can refer to these.
	strings []string
	traits  []amf3Traits
}

func (d *valueDecoder) readBytes(size uint64) (field []byte) {
	if d.failed = d.failed || size > uint64(len(d.rest)); !d.failed {
		field, d.rest = d.rest[:size], d.rest[size:]
	}
	return field
}

// readInteger reads a big-endian integer of size bytes, at most 8.
func (d *valueDecoder) readInteger(size uint64) uint64 {
	var padded [8]byte
	copy(padded[8-size:], d.readBytes(size))
	return binary.BigEndian.Uint64(padded[:])
}

func (d *valueDecoder) readString(lengthSize uint64) string {
	return string(d.readBytes(d.readInteger(lengthSize)))
}

func (d *valueDecoder) readValue(depth int) any {
	d.failed = d.failed || depth > maxValueDepth
	switch d.readInteger(1) {
	case markerNumber:
		return math.Float64frombits(d.readInteger(8))
	case markerBoolean:
		return d.readInteger(1) != 0
	case markerString:
		return d.readString(2)
	case markerLongString, markerXMLDocument:
		return d.readString(4)
	case markerObject:
		return d.readProperties(depth)
	case markerTypedObject:
		d.readString(2) // class name
		return d.readProperties(depth)
	case markerECMAArray:
		d.readInteger(4) // a count that encoders do not keep accurate
		return d.readProperties(depth)
	case markerStrictArray:
		var elements amf0.StrictArray
		for count := d.readInteger(4); count > 0 && !d.failed; count-- {
			elements = append(elements, d.readValue(depth+1))
		}
		return elements
	case markerDate:
		milliseconds := math.Float64frombits(d.readInteger(8))
		d.readInteger(2) // time zone
		return milliseconds
	case markerAMF3:
		return d.readAMF3Value(depth)
	case markerReference:
		d.readInteger(2)
	case markerNull, markerUndefined, markerUnsupported, markerMovieClip, markerRecordSet:
	default:
		d.failed = true
	}
	return nil
}

// readProperties also accepts the end of the message in place of the end marker, which some cameras omit.
func (d *valueDecoder) readProperties(depth int) (object amf0.Object) {
	for len(d.rest) > 0 && !d.failed {
		key := d.readString(2)
		if key == "" && len(d.rest) > 0 && d.rest[0] == markerObjectEnd {
			d.readBytes(1)
			break
		}
		object = append(object, amf0.ObjectEntry{Key: key, Value: d.readValue(depth + 1)})
	}
	return object
}
