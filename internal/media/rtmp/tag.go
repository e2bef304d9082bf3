package rtmp

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
)

// Fields of FLV tags and their Enhanced RTMP (v2) extensions.
const (
	frameTypeKey     = 1
	frameTypeCommand = 5
	videoCodecAVC    = 7
	videoIsEnhanced  = 0x80
	soundFormatAAC   = 10
	soundIsEnhanced  = 9

	packetSequenceStart   = 0
	packetCodedFrames     = 1
	packetCodedFramesX    = 3 // video without a composition offset
	packetAudioMultitrack = 5
	packetVideoMultitrack = 6
	packetModEx           = 7

	multitrackOneTrack   = 0
	multitrackManyCodecs = 2
)

const (
	// maxDroppedAudioCount is about 5 s of audio.
	maxDroppedAudioCount = 250
	// Some encoders state bitrates in bit/s. No live encoder means kbit/s by these values or higher ones.
	minVideoBitsPerSecond = 100_000
	minAudioBitsPerSecond = 8000
)

var (
	errTruncatedTag  = media.NewInputError("an RTMP audio or video message is truncated")
	legacyVideoNames = map[byte]string{2: "Sorenson H.263", 4: "VP6", 12: "HEVC"}
	legacyAudioNames = map[byte]string{0: "PCM", 1: "ADPCM", 2: "MP3", 3: "PCM", 11: "Speex", 14: "MP3"}
)

type trackKey struct {
	kind media.Kind
	id   int
}

// packet is one track's share of an audio or video message.
type packet struct {
	trackKey
	packetType byte
	keyframe   bool
	body       []byte
}

// demultiplexer turns audio, video and metadata messages into samples.
type demultiplexer struct {
	hasStartCodes bool // the latest picture came in Annex B form
	configs       map[trackKey]*media.Config
	metadata      amf0.Object
	samples       []media.Sample // output
	// parameterSets are the NAL units that a video track has sent before it had a configuration.
	parameterSets     map[trackKey][]byte
	restorers         map[trackKey]*media.DecodeTimeRestorer
	hasAudioConfig    bool
	droppedAudioCount int
	packetCount       int // of the current message

	lastTimestamp uint32
	decodeTime    time.Duration // lastTimestamp without its wraps
}

// addMessage appends the samples of an audio or video message to d.samples.
func (d *demultiplexer) addMessage(m message) error {
	if len(m.body) < 2 {
		return nil // some encoders open a track with an empty message
	}
	d.decodeTime += time.Duration(int32(m.timestamp-d.lastTimestamp)) * time.Millisecond
	d.lastTimestamp = m.timestamp
	high, low := m.body[0]>>4, m.body[0]&0x0f
	if m.messageType == typeAudio {
		p := packet{trackKey: trackKey{kind: media.Audio}, keyframe: true}
		switch high {
		case soundIsEnhanced:
			return d.addEnhanced(p, low, m.body[1:])
		case soundFormatAAC:
			p.packetType, p.body = m.body[1], m.body[2:]
			return d.addPacket(p)
		}
		return media.NewCodecError(media.Audio, cmp.Or(legacyAudioNames[high], fmt.Sprintf("FLV sound format %d", high)))
	}
	p := packet{trackKey: trackKey{kind: media.Video}, keyframe: high&7 == frameTypeKey}
	switch {
	case high&7 == frameTypeCommand:
		return nil
	case m.body[0]&videoIsEnhanced != 0:
		return d.addEnhanced(p, low, m.body[1:])
	case low != videoCodecAVC:
		return media.NewCodecError(media.Video, cmp.Or(legacyVideoNames[low], fmt.Sprintf("FLV codec %d", low)))
	}
	if p.packetType, p.body = m.body[1], m.body[2:]; p.packetType == packetSequenceStart {
		p.body = p.body[min(3, len(p.body)):] // the legacy format has a composition offset here too
	}
	return d.addPacket(p)
}

// addAggregate takes the FLV tags of an aggregate message (RTMP specification, section 7.1.6). The first has the
// message's timestamp, and the others keep their distance from it.
func (d *demultiplexer) addAggregate(aggregate message) error {
	const headerSize, backPointerSize = 11, 4
	var offset uint32
	for rest := aggregate.body; len(rest) > 0; {
		if len(rest) < headerSize || int(getUint24(rest[1:])) > len(rest)-headerSize {
			return errTruncatedTag
		}
		timestamp, end := getUint24(rest[4:])|uint32(rest[7])<<24, headerSize+int(getUint24(rest[1:]))
		if len(rest) == len(aggregate.body) {
			offset = aggregate.timestamp - timestamp
		}
		switch m := (message{rest[0], timestamp + offset, rest[headerSize:end:end]}); m.messageType {
		case typeAudio, typeVideo:
			if err := d.addMessage(m); err != nil {
				return err
			}
		case typeData, typeDataAMF3:
			d.setMetadata(m.body)
		}
		if err := d.countPacket(); err != nil {
			return err
		}
		rest = rest[min(end+backPointerSize, len(rest)):]
	}
	return nil
}

func (d *demultiplexer) countPacket() error {
	if d.packetCount++; d.packetCount > maxPacketCount {
		return media.NewInputError("one RTMP message has more than %d packets: send each frame in a message of its own", maxPacketCount)
	}
	return nil
}

// addEnhanced parses what follows the first byte of an Enhanced RTMP message.
func (d *demultiplexer) addEnhanced(p packet, packetType byte, rest []byte) error {
	truncated := false
	takeBytes := func(size int) (field []byte) {
		if size > len(rest) {
			truncated, rest = true, nil
			return make([]byte, 4)
		}
		field, rest = rest[:size], rest[size:]
		return field
	}
	for packetType == packetModEx { // nanosecond timestamp offsets, which are below this pipeline's resolution
		size := int(takeBytes(1)[0]) + 1
		if size == 256 {
			field := takeBytes(2)
			size = int(field[0])<<8 + int(field[1]) + 1
		}
		takeBytes(size)
		packetType = takeBytes(1)[0] & 0x0f
	}
	expectedCodec, multitrack := "avc1", packetType == packetVideoMultitrack
	if p.kind == media.Audio {
		expectedCodec, multitrack = "mp4a", packetType == packetAudioMultitrack
	}
	arrangement := byte(multitrackOneTrack)
	if multitrack {
		field := takeBytes(1)[0]
		arrangement, packetType = field>>4, field&0x0f
	}
	var codec []byte
	for p.packetType = packetType; codec == nil || len(rest) > 0; {
		if codec == nil || arrangement == multitrackManyCodecs {
			codec = takeBytes(4)
		}
		if multitrack {
			p.id = int(takeBytes(1)[0])
		}
		size := len(rest)
		if arrangement != multitrackOneTrack {
			size = int(getUint24(takeBytes(3)))
		}
		p.body = takeBytes(size)
		if truncated {
			return errTruncatedTag
		}
		var err error
		if string(codec) == expectedCodec {
			err = d.addPacket(p)
		} else {
			err = d.refusePacket(p, media.NewCodecError(p.kind, string(codec)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refusePacket returns cause, unless p is of a further audio track, which is never used beside one in AAC.
// That one's sequence header may still follow the first few.
func (d *demultiplexer) refusePacket(p packet, cause error) error {
	if p.kind != media.Audio || p.id == 0 {
		return cause
	}
	if d.droppedAudioCount++; d.droppedAudioCount > maxDroppedAudioCount && !d.hasAudioConfig {
		return cause
	}
	return d.countPacket()
}

func (d *demultiplexer) addPacket(p packet) error {
	if err := d.countPacket(); err != nil {
		return err
	}
	sample := media.Sample{Track: p.id, Config: d.configs[p.trackKey], DecodeTime: d.decodeTime, Keyframe: p.keyframe, Data: p.body}
	switch {
	case p.packetType == packetSequenceStart && len(p.body) > 0:
		return d.setConfig(p)
	case p.packetType == packetCodedFrames && p.kind == media.Video:
		if len(p.body) < 3 {
			return errTruncatedTag
		}
		sample.CompositionOffset, sample.Data = time.Duration(int32(getUint24(p.body)<<8)>>8)*time.Millisecond, p.body[3:]
	case p.packetType != packetCodedFrames && p.packetType != packetCodedFramesX:
		return nil
	}
	switch {
	case len(sample.Data) == 0:
		return nil
	case p.kind == media.Audio:
		return d.addAudio(p, sample)
	}
	return d.addVideo(p, sample)
}

// addAudio takes one raw AAC frame, or any number with ADTS headers, which override the sequence header's sample rate and channels.
func (d *demultiplexer) addAudio(p packet, sample media.Sample) error {
	for rest, frameCount := sample.Data, int64(0); len(rest) > 0; frameCount++ {
		record, frame, next, err := media.SplitADTS(rest)
		if err == nil && frameCount > 0 {
			err = d.countPacket()
		}
		switch {
		case err != nil:
			return err
		case frame == nil && frameCount > 0:
			return nil // padding
		case frame == nil:
			frame, next = rest, nil
		case sample.Config == nil || !sample.Config.MatchesADTS(record):
			if err := d.setConfig(packet{trackKey: p.trackKey, body: record[:]}); err != nil {
				return err
			}
		}
		if sample.Config = d.configs[p.trackKey]; sample.Config == nil {
			return d.dropAudio()
		}
		sample.Data, sample.DecodeTime, rest = frame, d.decodeTime+sample.Config.GetAudioDuration(frameCount), next
		d.samples = append(d.samples, sample)
	}
	return nil
}

// dropAudio accounts for a frame that nothing describes. A sequence header may still follow the first few.
func (d *demultiplexer) dropAudio() error {
	if d.droppedAudioCount++; d.droppedAudioCount > maxDroppedAudioCount && !d.hasAudioConfig {
		return media.NewInputError("%d AAC frames arrived with neither a sequence header nor ADTS headers: with ffmpeg, add -flags +global_header", d.droppedAudioCount)
	}
	return nil
}

// addVideo takes NAL units. Without a sequence header, the parameter sets among them make the configuration.
func (d *demultiplexer) addVideo(p packet, sample media.Sample) error {
	sample.Data, d.hasStartCodes = media.ConvertAnnexB(sample.Data, d.hasStartCodes)
	if sample.Config == nil {
		if d.parameterSets == nil {
			d.parameterSets = map[trackKey][]byte{}
		}
		record, pending := media.CollectParameterSets(d.parameterSets[p.trackKey], sample.Data)
		d.parameterSets[p.trackKey] = pending
		if record == nil {
			return nil
		}
		if err := d.setConfig(packet{trackKey: p.trackKey, body: record}); err != nil {
			return err
		}
		sample.Config = d.configs[p.trackKey]
	}
	d.restorers[p.trackKey].Restore(&sample)
	d.samples = append(d.samples, sample)
	return nil
}

func (d *demultiplexer) setConfig(p packet) error {
	parseConfig, prefix := media.ParseVideoConfig, "video"
	if p.kind == media.Audio {
		parseConfig, prefix = media.ParseAudioConfig, "audio"
	} else if media.IsEmptyVideoRecord(p.body) {
		return nil // the parameter sets follow in band
	}
	config, err := parseConfig(p.body, d.getBitrate(prefix, p.id))
	if err != nil && d.configs[p.trackKey] != nil {
		return err
	} else if err != nil {
		return d.refusePacket(p, err)
	}
	d.hasAudioConfig = d.hasAudioConfig || p.kind == media.Audio
	if d.configs == nil {
		d.configs, d.restorers = map[trackKey]*media.Config{}, map[trackKey]*media.DecodeTimeRestorer{}
	}
	if p.kind == media.Video && d.restorers[p.trackKey] == nil {
		d.restorers[p.trackKey] = new(media.DecodeTimeRestorer)
	}
	d.configs[p.trackKey] = config
	d.samples = append(d.samples, media.Sample{Track: p.id, Config: config})
	return nil
}

// getProperties returns the metadata of a track. prefix is "audio" or "video".
func (d *demultiplexer) getProperties(prefix string, trackID int) amf0.Object {
	if trackID == 0 {
		return d.metadata
	}
	return getObject(getObject(d.metadata, prefix+"TrackIdInfoMap"), strconv.Itoa(trackID))
}

func (d *demultiplexer) getBitrate(prefix string, trackID int) uint64 {
	// The specification says kbit/s; ffmpeg divides by 1024.
	rate, _ := d.getProperties(prefix, trackID).GetFloat64(prefix + "datarate")
	switch {
	case !(rate > 0 && rate < 1e9):
		return 0
	case rate >= minVideoBitsPerSecond || prefix == "audio" && rate >= minAudioBitsPerSecond:
		return uint64(rate)
	}
	return uint64(rate * 1000)
}

// setMetadata keeps the properties of an onMetaData message. Metadata is only a hint, so errors are ignored.
func (d *demultiplexer) setMetadata(body []byte) {
	if len(body) > maxCommandSize {
		return
	}
	// In an AMF3 message, a format selector of 0 precedes the values. The first of those is never a number.
	values := decodeValues(bytes.TrimPrefix(body, []byte{0}))
	if count := len(values); count >= 2 && values[count-2] == "onMetaData" {
		d.metadata = convertToObject(values[count-1])
		d.announceAudio()
	}
}

// announceAudio passes on what the metadata says of an audio track that has not started, so that the silence before it has its format.
func (d *demultiplexer) announceAudio() {
	sampleRate, _ := d.metadata.GetFloat64("audiosamplerate")
	if !(sampleRate >= 8000 && sampleRate <= 96_000) || d.configs[trackKey{kind: media.Audio}] != nil {
		return
	}
	channelCount := 2
	stereo, _ := d.metadata.Get("stereo")
	if channels, _ := d.metadata.GetFloat64("audiochannels"); stereo == false || channels == 1 {
		channelCount = 1
	}
	if config, err := media.NewAudioConfig(int(sampleRate), channelCount, d.getBitrate("audio", 0)); err == nil {
		d.samples = append(d.samples, media.Sample{Config: config})
	}
}

func getObject(parent amf0.Object, key string) amf0.Object {
	value, _ := parent.Get(key)
	return convertToObject(value)
}

func convertToObject(value any) amf0.Object {
	object, _ := value.(amf0.Object)
	return object
}
