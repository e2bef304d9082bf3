package media

import "time"

// storedSample is a sample of an MP4 input. data is nil until it has been read.
type storedSample struct {
	config                                  *Config
	decodeTime, compositionOffset, duration time.Duration
	position                                int64
	size                                    uint32
	isKeyframe                              bool
	data                                    []byte
}

// advance returns the times of the track's next sample, given in ticks.
func (t *inputTrack) advance(duration uint32, compositionOffset int32) storedSample {
	sample := storedSample{
		decodeTime: convertFromTicks(t.nextTicks, t.timescale), duration: convertFromTicks(int64(duration), t.timescale),
		compositionOffset: convertFromTicks(int64(compositionOffset), t.timescale),
	}
	t.nextTicks += int64(duration)
	return sample
}

// openTable returns the entries of a box in stbl that has a version, flags and an entry count.
func openTable(stbl []byte, boxType string) fieldReader {
	fields := fieldReader{rest: findBox(stbl, boxType)}
	fields.getBytes(8)
	return fieldReader{rest: fields.rest}
}

// runLengthTable expands the entries of an stts or ctts box. Past the end it repeats the last value.
type runLengthTable struct {
	fields           fieldReader
	remaining, value uint32
}

func (t *runLengthTable) getNext() uint32 {
	for t.remaining == 0 && len(t.fields.rest) >= 8 {
		t.remaining, t.value = t.fields.getUint32(), t.fields.getUint32()
	}
	t.remaining = max(t.remaining, 1) - 1
	return t.value
}

// parseSampleTable returns the samples that a track's stbl box lists, at most limit, without their data. Offsets count from base.
func parseSampleTable(track *inputTrack, base int64, limit int) ([]storedSample, error) {
	sizes := fieldReader{rest: findBox(track.table, "stsz")}
	sizes.getBytes(4)
	constantSize, count := sizes.getUint32(), sizes.getUint32()
	if findBox(track.table, "stz2") != nil {
		return nil, NewInputError("MP4 track %d has compact sample sizes (stz2): remux it with ffmpeg -c copy", track.id)
	} else if int64(count) > int64(limit) {
		return nil, NewInputError("MP4 track %d lists %d samples, limit %d: %s", track.id, count, limit, fragmentHint)
	}
	offsets, offsetSize := openTable(track.table, "stco"), 4
	if len(offsets.rest) == 0 {
		offsets, offsetSize = openTable(track.table, "co64"), 8
	}
	durations, compositionOffsets := runLengthTable{fields: openTable(track.table, "stts")}, runLengthTable{fields: openTable(track.table, "ctts")}
	chunks, keyframes := openTable(track.table, "stsc"), openTable(track.table, "stss")
	// QuickTime lists the keyframes of open groups of pictures apart.
	openKeyframes := openTable(track.table, "stps")
	isAllKeyframes := track.kind == Audio || len(keyframes.rest) == 0
	nextKeyframe, nextOpenKeyframe, nextChunkRun := keyframes.getUint32(), openKeyframes.getUint32(), chunks.getUint32()

	samples := make([]storedSample, 0, count)
	var chunkNumber, samplesPerChunk, descriptionIndex, remainingInChunk uint32
	var position int64
	for number := uint32(1); number <= count; number++ {
		for remainingInChunk == 0 && !offsets.truncated {
			if chunkNumber++; chunkNumber == nextChunkRun {
				samplesPerChunk, descriptionIndex, nextChunkRun = chunks.getUint32(), chunks.getUint32(), chunks.getUint32()
			}
			position, remainingInChunk = base+int64(offsets.getUint(offsetSize)), samplesPerChunk
		}
		sample := track.advance(durations.getNext(), int32(compositionOffsets.getNext()))
		sample.config, sample.position, sample.size = track.getConfig(descriptionIndex), position, constantSize
		if constantSize == 0 {
			sample.size = sizes.getUint32()
		}
		if offsets.truncated || sizes.truncated {
			return nil, NewInputError("the sample table of MP4 track %d ends at sample %d of %d", track.id, number, count)
		}
		sample.isKeyframe = isAllKeyframes || number == nextKeyframe || number == nextOpenKeyframe
		if number == nextKeyframe {
			nextKeyframe = keyframes.getUint32()
		}
		if number == nextOpenKeyframe {
			nextOpenKeyframe = openKeyframes.getUint32()
		}
		position, remainingInChunk = position+int64(sample.size), remainingInChunk-1
		if sample.size > 0 {
			samples = append(samples, sample)
		}
	}
	return samples, nil
}
