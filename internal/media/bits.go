package media

import (
	"math/bits"

	bitstream "github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// bitReader reads big-endian bit fields. Past the end it returns zeros and sets truncated.
type bitReader struct {
	data      []byte
	position  int // in bits
	truncated bool
}

func (r *bitReader) getBits(count int) uint32 {
	if count == 0 {
		return 0
	}
	value, err := bitstream.ReadBits(r.data, &r.position, count)
	r.truncated = r.truncated || err != nil
	return uint32(value)
}

// getGolomb reads an unsigned Exp-Golomb code.
func (r *bitReader) getGolomb() uint32 {
	value, err := bitstream.ReadGolombUnsigned(r.data, &r.position)
	r.truncated = r.truncated || err != nil
	return value
}

// bitWriter appends big-endian bit fields. The unused bits of the last byte are 0.
type bitWriter struct {
	data     []byte
	position int // in bits
}

func (w *bitWriter) putBits(count int, value uint32) {
	for index := count - 1; index >= 0; index-- {
		if w.position%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[w.position/8] |= byte(value>>index&1) << (7 - w.position%8)
		w.position++
	}
}

// putGolomb appends an unsigned Exp-Golomb code for each of values. The code of 0 is also that of a signed 0.
func (w *bitWriter) putGolomb(values ...uint32) {
	for _, value := range values {
		w.putBits(2*bits.Len32(value+1)-1, value+1)
	}
}
