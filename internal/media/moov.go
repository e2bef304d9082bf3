package media

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// maxTrackCount bounds the tracks of one input, ignored ones included.
	maxTrackCount = 64
	// maxDescriptionCount bounds the sample descriptions of one track.
	maxDescriptionCount  = 64
	objectTypeMPEG2AACLC = 0x67
)

// inputTrack is a track of an MP4 that is being read.
type inputTrack struct {
	inBandConfig *Config // see completeConfig

	number     int // Sample.Track; see assignTrackNumbers
	movieIndex int
	isAdded    bool // Sample.isAddedTrack

	id        uint32
	kind      Kind      // 0 for subtitles, timecodes and the like
	configs   []*Config // by sample description; nil for an ignored track
	isEnabled bool
	timescale int64
	table     []byte // the body of the stbl box
	edits     []edit // at least one
	nextTicks int64  // decode time of the next sample

	defaults fragmentDefaults
	queue    trackQueue
}

// parseMovie returns all tracks. It uses every H.264 track and one audio track, and
// refuses another codec only if that leaves the input without its video or its audio.
func parseMovie(moov []byte) (tracks []*inputTrack, err error) {
	movieTimescale := int64(getFieldAfterTimes(findBox(moov, "mvhd")))
	var codecErrors [Audio + 1]error
	var audio *inputTrack
	defaults := map[uint32]fragmentDefaults{}
	for trex := range listBoxes(findBox(moov, "mvex"), "trex") {
		fields := fieldReader{rest: trex}
		fields.getBytes(4)
		trackID := fields.getUint32()
		defaults[trackID] = fragmentDefaults{fields.getUint32(), fields.getUint32(), fields.getUint32(), fields.getUint32()}
	}
	for trak := range listBoxes(moov, "trak") {
		if len(tracks) == maxTrackCount {
			return nil, NewInputError("the MP4 has more than %d tracks: send only the video renditions and one audio track", maxTrackCount)
		}
		track, err := parseTrack(trak, movieTimescale)
		codecErrors[track.kind] = cmp.Or(codecErrors[track.kind], err)
		track.defaults = defaults[track.id]
		if track.kind == Audio && track.configs != nil && track.isBetterAudioThan(audio) {
			audio = track
		}
		tracks = append(tracks, track)
	}
	for _, track := range tracks {
		if track.kind == Audio && track != audio {
			track.configs = nil
		}
	}
	hasVideo := slices.ContainsFunc(tracks, func(track *inputTrack) bool { return track.kind == Video && track.configs != nil })
	switch {
	case !hasVideo && codecErrors[Video] != nil:
		return nil, codecErrors[Video]
	case audio == nil && codecErrors[Audio] != nil:
		return nil, codecErrors[Audio]
	case !hasVideo && audio == nil:
		return nil, NewInputError("the MP4 has neither a video nor an audio track")
	}
	return tracks, nil
}

// isBetterAudioThan prefers AAC, which more players decode, and then an enabled track. other may be nil.
func (t *inputTrack) isBetterAudioThan(other *inputTrack) bool {
	switch {
	case other == nil:
		return true
	case t.configs[0].IsOpus() != other.configs[0].IsOpus():
		return other.configs[0].IsOpus()
	}
	return t.isEnabled && !other.isEnabled
}

// getFieldAfterTimes returns the field that follows the creation and modification times of a tkhd or mdhd box.
func getFieldAfterTimes(body []byte) uint32 {
	fields := fieldReader{rest: body}
	fields.getBytes(2 * fields.getTimeFieldSize())
	return fields.getUint32()
}

// parseTrack returns an ignored track with any error.
func parseTrack(trak []byte, movieTimescale int64) (*inputTrack, error) {
	tkhd := findBox(trak, "tkhd")
	track := &inputTrack{
		id: getFieldAfterTimes(tkhd), isEnabled: len(tkhd) >= 4 && tkhd[3]&1 != 0,
		timescale: int64(getFieldAfterTimes(findBox(trak, "mdia", "mdhd"))), table: findBox(trak, "mdia", "minf", "stbl"),
	}
	handler, descriptions := fieldReader{rest: findBox(trak, "mdia", "hdlr")}, fieldReader{rest: findBox(track.table, "stsd")}
	handler.getBytes(8)
	descriptions.getBytes(8)
	if track.kind = map[string]Kind{"vide": Video, "soun": Audio}[string(handler.getBytes(4))]; track.kind == 0 {
		return track, nil
	}
	var configs []*Config
	for entryType, entry, rest, ok := splitBox(descriptions.rest); ok && len(configs) < maxDescriptionCount; entryType, entry, rest, ok = splitBox(rest) {
		var config *Config
		var err error
		if track.kind == Video {
			config, err = parseVideoEntry(entryType, entry, tkhd)
		} else {
			config, err = parseAudioEntry(entryType, entry)
		}
		if err != nil {
			return track, err
		}
		configs = append(configs, config)
	}
	if configs == nil || track.timescale == 0 {
		return track, NewInputError("MP4 track %d has no sample description or no timescale", track.id)
	}
	track.configs, track.edits = configs, parseEditList(findBox(trak, "edts", "elst"), movieTimescale, track.timescale)
	return track, nil
}

// getConfig returns the configuration of a sample description, counted from 1. It takes the first for any that does not exist.
func (t *inputTrack) getConfig(descriptionIndex uint32) *Config {
	if descriptionIndex-1 < uint32(len(t.configs)) {
		return t.configs[descriptionIndex-1]
	}
	return t.configs[0]
}

// getStatedBitrate returns the larger of the maximum and average bitrate, which follow skipSize bytes.
func getStatedBitrate(body []byte, skipSize int) uint64 {
	fields := fieldReader{rest: body}
	fields.getBytes(skipSize)
	return max(fields.getUint(4), fields.getUint(4))
}

// parseVideoEntry also applies tkhd, the body of the track header.
func parseVideoEntry(entryType string, entry, tkhd []byte) (*Config, error) {
	if entryType != "avc1" && entryType != "avc3" {
		return nil, NewCodecError(Video, entryType)
	}
	const visualSampleEntrySize = 78
	children := entry[min(visualSampleEntrySize, len(entry)):]
	record := findBox(children, "avcC")
	if len(record) == 0 {
		return nil, NewInputError("the H.264 track has no decoder configuration: with ffmpeg, add -flags +global_header")
	}
	bitrate := getStatedBitrate(findBox(children, "btrt"), 4)
	config, err := ParseVideoConfig(record, bitrate)
	if IsEmptyVideoRecord(record) {
		config = &Config{Kind: Video, Record: record, Bitrate: bitrate} // see completeConfig
	} else if err != nil {
		return nil, err
	}
	header := fieldReader{rest: tkhd}
	header.getBytes(3*header.getTimeFieldSize() + 24)
	var matrix [9]int32
	for index := range matrix {
		matrix[index] = int32(header.getUint32())
	}
	if transform := [4]int32{matrix[0], matrix[1], matrix[3], matrix[4]}; transform != [4]int32{fixedOne, 0, 0, fixedOne} {
		config.Transform = transform
	}
	// The pasp box overrides the parameter set. Without either, the track's size may state the shape of a pixel.
	if pasp := (fieldReader{rest: findBox(children, "pasp")}); len(pasp.rest) >= 8 {
		config.PixelAspect = reducePixelAspect(pasp.getUint(4), pasp.getUint(4))
	} else if width, height := header.getUint(4)>>16, header.getUint(4)>>16; config.PixelAspect[1] == 0 && height == uint64(config.Height) {
		config.PixelAspect = reducePixelAspect(width, uint64(config.Width))
	}
	return config, nil
}

func parseAudioEntry(entryType string, entry []byte) (*Config, error) {
	if entryType == "Opus" {
		const audioFieldsSize = 28
		return parseOpusConfig(findBox(entry[min(audioFieldsSize, len(entry)):], "dOps"))
	} else if entryType != "mp4a" {
		return nil, NewCodecError(Audio, entryType)
	}
	const dependsOnStream, hasURL, hasClockStream = 0x80, 0x40, 0x20
	fields := fieldReader{rest: findElementaryDescriptor(entry)}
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
	if objectType := fields.getUint(1); objectType != objectTypeAAC && objectType != objectTypeMPEG2AACLC {
		return nil, NewCodecError(Audio, fmt.Sprintf("mp4a.%02x", objectType))
	}
	fields.getBytes(12)
	return ParseAudioConfig(getDescriptor(&fields, tagDecoderSpecific), getStatedBitrate(decoderConfig, 5))
}

// findElementaryDescriptor returns the body of an audio sample entry's esds box. QuickTime's
// entries of version 1 and 2 are longer than those of MP4, and wrap it in a wave box.
func findElementaryDescriptor(entry []byte) []byte {
	for _, size := range [...]int{28, 44, 64} {
		children := entry[min(size, len(entry)):]
		if esds := findBox(children, "esds"); esds != nil {
			return esds
		} else if esds := findBox(children, "wave", "esds"); esds != nil {
			return esds
		}
	}
	return nil
}

// getDescriptor reads an MPEG-4 descriptor and returns its body, or nil if it has another tag.
func getDescriptor(fields *fieldReader, expectedTag uint64) []byte {
	tag, size := fields.getUint(1), uint64(0)
	for range 4 {
		b := fields.getUint(1)
		size = size<<7 | b&0x7f
		if b&0x80 == 0 {
			break
		}
	}
	if body := fields.getBytes(int(size)); tag == expectedTag {
		return body
	}
	return nil
}
