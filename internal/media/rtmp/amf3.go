package rtmp

import (
	"math"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

// Type markers (AMF3 specification, section 3.1). Metadata and commands need no others.
const (
	amf3Undefined = 0x00
	amf3Null      = 0x01
	amf3False     = 0x02
	amf3True      = 0x03
	amf3Integer   = 0x04
	amf3Double    = 0x05
	amf3String    = 0x06
	amf3Date      = 0x08
	amf3Array     = 0x09
	amf3Object    = 0x0a
)

// amf3Traits are the members of a class.
type amf3Traits struct {
	names     []string
	isDynamic bool
}

// readU29 reads an unsigned integer of 1 to 4 bytes.
func (d *valueDecoder) readU29() (value uint64) {
	for range 3 {
		next := d.readInteger(1)
		if value = value<<7 | next&0x7f; next < 0x80 {
			return value
		}
	}
	return value<<8 | d.readInteger(1)
}

// readHeader returns the size or flags of a value that follows, or else the index of an earlier one.
func (d *valueDecoder) readHeader() (value uint64, isReference bool) {
	header := d.readU29()
	return header >> 1, header&1 == 0
}

func (d *valueDecoder) readAMF3String() string {
	value, isReference := d.readHeader()
	if isReference {
		if d.failed = d.failed || value >= uint64(len(d.strings)); d.failed {
			return ""
		}
		return d.strings[value]
	}
	text := string(d.readBytes(value))
	if text != "" {
		d.strings = append(d.strings, text)
	}
	return text
}

// readAMF3Value returns the AMF0 equivalent of a value. An array keeps only its named elements, and a reference is nil.
func (d *valueDecoder) readAMF3Value(depth int) any {
	d.failed = d.failed || depth > maxValueDepth
	switch marker := d.readInteger(1); marker {
	case amf3Undefined, amf3Null:
	case amf3False, amf3True:
		return marker == amf3True
	case amf3Integer:
		return float64(int32(d.readU29()<<3) >> 3)
	case amf3Double:
		return math.Float64frombits(d.readInteger(8))
	case amf3String:
		return d.readAMF3String()
	case amf3Date:
		if _, isReference := d.readHeader(); !isReference {
			return math.Float64frombits(d.readInteger(8))
		}
	case amf3Array:
		if count, isReference := d.readHeader(); !isReference {
			object := d.appendAMF3Properties(nil, depth)
			for ; count > 0 && !d.failed; count-- {
				d.readAMF3Value(depth + 1)
			}
			return object
		}
	case amf3Object:
		if flags, isReference := d.readHeader(); !isReference {
			return d.readAMF3Object(d.readAMF3Traits(flags), depth)
		}
	default:
		d.failed = true
	}
	return nil
}

func (d *valueDecoder) readAMF3Traits(flags uint64) (traits amf3Traits) {
	const isInline, isExternalizable, isDynamic, flagCount = 1, 2, 4, 3
	if flags&isInline == 0 {
		if d.failed = d.failed || flags>>1 >= uint64(len(d.traits)); d.failed {
			return traits
		}
		return d.traits[flags>>1]
	}
	d.failed, traits.isDynamic = d.failed || flags&isExternalizable != 0, flags&isDynamic != 0
	d.readAMF3String() // class name
	for count := flags >> flagCount; count > 0 && !d.failed; count-- {
		traits.names = append(traits.names, d.readAMF3String())
	}
	d.traits = append(d.traits, traits)
	return traits
}

func (d *valueDecoder) readAMF3Object(traits amf3Traits, depth int) (object amf0.Object) {
	for index := 0; index < len(traits.names) && !d.failed; index++ {
		object = append(object, amf0.ObjectEntry{Key: traits.names[index], Value: d.readAMF3Value(depth + 1)})
	}
	if traits.isDynamic {
		return d.appendAMF3Properties(object, depth)
	}
	return object
}

// appendAMF3Properties reads names and values up to an empty name.
func (d *valueDecoder) appendAMF3Properties(object amf0.Object, depth int) amf0.Object {
	for key := d.readAMF3String(); key != ""; key = d.readAMF3String() {
		object = append(object, amf0.ObjectEntry{Key: key, Value: d.readAMF3Value(depth + 1)})
	}
	return object
}
