package media

import "fmt"

// maxTrackCount bounds the tracks of one input, ignored ones included.
const maxTrackCount = 32

// inputTrack is a track of a fragmented MP4 that is being read.
type inputTrack struct {
	id        uint32
	config    *Config // nil for an ignored track, such as subtitles
	timescale int64
	editTicks int64 // media time at which presentation starts
	nextTicks int64 // decode time of the next sample

	defaultDuration, defaultSize, defaultFlags uint32
}

func parseMovie(moov []byte) ([]*inputTrack, error) {
	extends := findBox(moov, "mvex")
	if extends == nil {
		return nil, NewInputError("the MP4 is not fragmented: %s", fragmentHint)
	}
	var tracks []*inputTrack
	for trak := range listBoxes(moov, "trak") {
		if len(tracks) == maxTrackCount {
			return nil, NewInputError("the MP4 has more than %d tracks: send only the video renditions and one audio track", maxTrackCount)
		}
		track, err := parseTrack(trak)
		if err != nil {
			return nil, err
		}
		for trex := range listBoxes(extends, "trex") {
			fields := fieldReader{rest: trex}
			if fields.getBytes(4); fields.getUint32() == track.id {
				fields.getBytes(4)
				track.defaultDuration, track.defaultSize, track.defaultFlags = fields.getUint32(), fields.getUint32(), fields.getUint32()
			}
		}
		tracks = append(tracks, track)
	}
	return tracks, nil
}

// getFieldAfterTimes returns the field that follows the creation and modification times of a tkhd or mdhd box.
func getFieldAfterTimes(body []byte) uint32 {
	fields := fieldReader{rest: body}
	fields.getBytes(2 * fields.getTimeFieldSize())
	return fields.getUint32()
}

func parseTrack(trak []byte) (track *inputTrack, err error) {
	track = &inputTrack{
		id:        getFieldAfterTimes(findBox(trak, "tkhd")),
		timescale: int64(getFieldAfterTimes(findBox(trak, "mdia", "mdhd"))),
		editTicks: parseEditList(findBox(trak, "edts", "elst")),
	}
	table := findBox(trak, "mdia", "minf", "stbl")
	handler, descriptions := fieldReader{rest: findBox(trak, "mdia", "hdlr")}, fieldReader{rest: findBox(table, "stsd")}
	handler.getBytes(8)
	descriptions.getBytes(8)
	entryType, entry, _, ok := splitBox(descriptions.rest)
	if !ok || track.timescale == 0 {
		return nil, NewInputError("MP4 track %d has no sample description or no timescale", track.id)
	}
	switch string(handler.getBytes(4)) {
	case "vide":
		track.config, err = parseVideoEntry(entryType, entry)
	case "soun":
		track.config, err = parseAudioEntry(entryType, entry)
	}
	return track, err
}

// parseEditList returns the media time of the first edit that is not empty.
func parseEditList(elst []byte) int64 {
	fields := fieldReader{rest: elst}
	size := fields.getTimeFieldSize()
	fields.getBytes(4)
	for !fields.truncated {
		fields.getBytes(size)
		if mediaTime := fields.getUint(size); mediaTime>>(8*size-1) == 0 {
			return int64(mediaTime)
		}
		fields.getBytes(4)
	}
	return 0
}

// getStatedBitrate returns the larger of the maximum and average bitrate, which follow skipSize bytes.
func getStatedBitrate(body []byte, skipSize int) uint64 {
	fields := fieldReader{rest: body}
	fields.getBytes(skipSize)
	return max(fields.getUint(4), fields.getUint(4))
}

func parseVideoEntry(entryType string, entry []byte) (*Config, error) {
	if entryType != "avc1" && entryType != "avc3" {
		return nil, NewCodecError(Video, entryType)
	}
	const visualSampleEntrySize = 78
	children := entry[min(visualSampleEntrySize, len(entry)):]
	record := findBox(children, "avcC")
	if len(record) == 0 {
		return nil, NewInputError("the H.264 track has no decoder configuration: with ffmpeg, add -flags +global_header")
	}
	return ParseVideoConfig(record, getStatedBitrate(findBox(children, "btrt"), 4))
}

func parseAudioEntry(entryType string, entry []byte) (*Config, error) {
	if entryType != "mp4a" {
		return nil, NewCodecError(Audio, entryType)
	}
	const audioSampleEntrySize, dependsOnStream, hasURL, hasClockStream = 28, 0x80, 0x40, 0x20
	fields := fieldReader{rest: findBox(entry[min(audioSampleEntrySize, len(entry)):], "esds")}
	fields.getBytes(4)
	fields.rest = getDescriptor(&fields, tagElementaryStream)
	flags := fields.getUint(3)
	if flags&dependsOnStream != 0 {
		fields.getBytes(2)
	}
	if flags&hasURL != 0 {
		fields.getBytes(int(fields.getUint(1)))
	}
	if flags&hasClockStream != 0 {
		fields.getBytes(2)
	}
	decoderConfig := getDescriptor(&fields, tagDecoderConfig)
	fields.rest = decoderConfig
	if objectType := fields.getUint(1); objectType != objectTypeAAC {
		return nil, NewCodecError(Audio, fmt.Sprintf("mp4a.%02x", objectType))
	}
	fields.getBytes(12)
	return ParseAudioConfig(getDescriptor(&fields, tagDecoderSpecific), getStatedBitrate(decoderConfig, 5))
}

// getDescriptor reads an MPEG-4 descriptor and returns its body, or nil if it has another tag.
func getDescriptor(fields *fieldReader, expectedTag uint64) []byte {
	tag, size := fields.getUint(1), uint64(0)
	for range 4 {
		b := fields.getUint(1)
		if size = size<<7 | b&0x7f; b&0x80 == 0 {
			break
		}
	}
	if body := fields.getBytes(int(size)); tag == expectedTag {
		return body
	}
	return nil
}
