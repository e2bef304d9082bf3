package media

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

// IsEmptyVideoRecord reports whether an AVCDecoderConfigurationRecord lists no sequence parameter set, as that of avc3 may.
func IsEmptyVideoRecord(record []byte) bool {
	return len(record) >= avcHeaderLength && len(record) <= maxRecordSize && record[0] == 1 && record[5]&0x1f == 0
}

// completeConfig returns config, or if its record is empty, the configuration from the parameter sets of the track's first frame.
func (t *inputTrack) completeConfig(config *Config, frame []byte) (*Config, error) {
	if config.Kind != Video || !IsEmptyVideoRecord(config.Record) {
		return config, nil
	} else if t.inBandConfig != nil {
		return t.inBandConfig, nil
	}
	completed, err := applyParameterSets(config, frame)
	if completed == config {
		return nil, NewInputError("neither the decoder configuration of MP4 track %d nor its first frame has parameter sets: with ffmpeg, add -flags +global_header", t.id)
	}
	t.inBandConfig = completed
	return completed, err
}

func appendUnit(data, unit []byte, lengthSize int) []byte {
	var length [4]byte
	binary.BigEndian.PutUint32(length[:], uint32(len(unit)))
	return append(append(data, length[4-lengthSize:]...), unit...)
}

// pictureSetCache holds the picture parameter sets that a track has changed in band. It repeats them in every later
// keyframe, so that a viewer can start there. A new layout instead would cost an epoch at each change.
type pictureSetCache struct {
	config *Config
	byID   map[uint32][]byte
	size   int // bytes, at most maxRecordSize
}

// completePicture records the sets that precede the slices of picture, and adds those that a keyframe lacks.
func (c *pictureSetCache) completePicture(picture *Sample) {
	if !picture.Config.IsEqual(c.config) {
		*c = pictureSetCache{config: picture.Config, byID: map[uint32][]byte{}}
	}
	lengthSize, sliceStart := getLengthSize(c.config), 0
	for unit, rest, _ := splitUnit(picture.Data, lengthSize); unit != nil && unit[0]&0x1f > nalTypeIDR; unit, rest, _ = splitUnit(rest, lengthSize) {
		if sliceStart = len(picture.Data) - len(rest); unit[0]&0x1f == nalTypePPS {
			c.addSet(unit)
		}
	}
	if !picture.Keyframe || len(c.byID) == 0 {
		return
	}
	// A repeated set is harmless, so only the end of a long prefix is searched.
	prefix, missing := picture.Data[max(sliceStart-2*maxRecordSize, 0):sliceStart], []byte(nil)
	for _, id := range slices.Sorted(maps.Keys(c.byID)) {
		if encoded := appendUnit(nil, c.byID[id], lengthSize); !bytes.Contains(prefix, encoded) {
			missing = append(missing, encoded...)
		}
	}
	if missing != nil {
		picture.Data = slices.Concat(picture.Data[:sliceStart], missing, picture.Data[sliceStart:])
	}
}

func (c *pictureSetCache) addSet(unit []byte) {
	const maxID = 255
	fields := bitReader{data: unit[1:]}
	id := fields.getGolomb()
	previous, isChanged := c.byID[id]
	if size := c.size + len(unit) - len(previous); id <= maxID && size <= maxRecordSize && (isChanged || !bytes.Contains(c.config.Record, appendUnit(nil, unit, 2))) {
		c.byID[id], c.size = bytes.Clone(unit), size
	}
}
