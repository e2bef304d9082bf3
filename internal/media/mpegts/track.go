package mpegts

import (
	"bytes"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	maxPictureSize = 8 << 20
	noCounter      = -1
)

// track assembles the frames of one elementary stream. A picture ends where the next timestamp begins, since its
// PES packets need not state their length, and may be several.
type track struct {
	stream
	clock     *clock
	addSample func(media.Sample)

	config        *media.Config
	parameterSets []byte // that arrived before there was a config
	counter       int    // the continuity counter of the latest packet
	// isReading is false until the first timestamp, and from a loss until the next.
	isReading      bool
	awaitsKeyframe bool // a picture was lost, and later ones may refer to it
	lastPacketTime time.Duration

	buffer            []byte // the start of a frame
	decodeTime        time.Duration
	compositionOffset time.Duration
	isRandomAccess    bool
	// An audio timestamp is that of the first frame that starts after it.
	nextTime    time.Duration
	hasNextTime bool
}

// pesHeader is the header of a packetized elementary stream's packet.
type pesHeader struct {
	hasTimestamp                           bool
	presentationTimestamp, decodeTimestamp int64
}

// parsePESHeader reports false unless data starts with a whole header.
func parsePESHeader(data []byte) (header pesHeader, payload []byte, ok bool) {
	const fixedSize, timestampSize = 9, 5
	if len(data) < fixedSize || !bytes.HasPrefix(data, []byte{0, 0, 1}) || fixedSize+int(data[8]) > len(data) {
		return header, nil, false
	}
	fields, payload := data[fixedSize:fixedSize+int(data[8])], data[fixedSize+int(data[8]):]
	header.hasTimestamp = data[7]&0x80 != 0 && len(fields) >= timestampSize
	if header.hasTimestamp {
		header.presentationTimestamp = parseTimestamp(fields)
		header.decodeTimestamp = header.presentationTimestamp
	}
	if data[7]&0xc0 == 0xc0 && len(fields) >= 2*timestampSize {
		header.decodeTimestamp = parseTimestamp(fields[timestampSize:])
	}
	return header, payload, true
}

func parseTimestamp(b []byte) int64 {
	return int64(b[0]&0x0e)<<29 | int64(b[1])<<22 | int64(b[2]>>1)<<15 | int64(b[3])<<7 | int64(b[4]>>1)
}

func (t *track) markLoss() {
	t.buffer, t.counter = t.buffer[:0], noCounter
	t.isReading, t.awaitsKeyframe, t.hasNextTime = false, true, false
}

func (t *track) addPacket(p packet) error {
	switch {
	case t.counter == noCounter || p.isDiscontinuous:
	case p.counter == t.counter:
		return nil // a packet may be sent twice
	case p.counter != (t.counter+1)&0x0f:
		t.markLoss()
	}
	t.counter = p.counter
	if p.isStart {
		header, payload, ok := parsePESHeader(p.payload)
		if !ok {
			t.markLoss()
			return nil
		}
		p.payload = payload
		if header.hasTimestamp {
			if err := t.applyTimestamps(header, p.isRandomAccess); err != nil {
				return err
			}
		}
	}
	if !t.isReading {
		t.awaitsKeyframe = true
		return nil
	}
	t.lastPacketTime = t.clock.getTime()
	t.buffer = append(t.buffer, p.payload...)
	if t.kind == media.Audio {
		return t.readAudioFrames()
	} else if len(t.buffer) > maxPictureSize {
		return media.NewInputError("a picture exceeds %d MiB: lower the bitrate", maxPictureSize>>20)
	}
	return nil
}

func (t *track) applyTimestamps(header pesHeader, isRandomAccess bool) error {
	t.clock.advance(header.decodeTimestamp)
	decodeTime := t.clock.getTime()
	isInFrame := len(t.buffer) > 0
	switch {
	case isInFrame && t.kind == media.Audio:
		t.nextTime, t.hasNextTime = decodeTime, true
		return nil
	case isInFrame && decodeTime == t.decodeTime:
		return nil
	}
	err := t.finishPicture()
	t.isReading, t.decodeTime, t.isRandomAccess = true, decodeTime, isRandomAccess
	t.compositionOffset = convertFromTicks(subtractTimestamps(header.presentationTimestamp, header.decodeTimestamp))
	return err
}

// finishPicture passes on the picture in t.buffer, if there is one and it can be decoded.
func (t *track) finishPicture() error {
	if t.kind != media.Video || len(t.buffer) == 0 {
		return nil
	}
	data := media.ReplaceStartCodes(t.buffer)
	t.buffer, t.isReading = t.buffer[:0], false
	if t.config == nil {
		var record []byte
		if record, t.parameterSets = media.CollectParameterSets(t.parameterSets, data); record == nil {
			return nil
		}
		if err := t.setConfig(media.ParseVideoConfig(record, 0)); err != nil {
			return err
		}
	}
	picture := media.Sample{
		Track: t.index, Config: t.config, DecodeTime: t.decodeTime, CompositionOffset: t.compositionOffset, Data: data,
	}
	picture.Keyframe = t.isRandomAccess || media.IsIDR(&picture)
	t.awaitsKeyframe = t.awaitsKeyframe && !picture.Keyframe
	if !t.awaitsKeyframe && len(data) > 0 {
		t.addSample(picture)
	}
	return nil
}

// readAudioFrames passes on the whole ADTS frames in t.buffer.
func (t *track) readAudioFrames() error {
	const headerSize = 7
	rest := t.buffer
	for len(rest) >= headerSize {
		if isHeader := rest[0] == 0xff && rest[1]&0xf6 == 0xf0; !isHeader {
			t.markLoss()
			return nil
		}
		if media.GetADTSSize(rest) > len(rest) {
			break
		}
		record, frame, next, err := media.SplitADTS(rest)
		if err == nil && (t.config == nil || !t.config.MatchesADTS(record)) {
			err = t.setConfig(media.ParseAudioConfig(record[:], 0))
		}
		if err != nil {
			return err
		}
		t.addSample(media.Sample{Config: t.config, DecodeTime: t.decodeTime, Keyframe: true, Data: bytes.Clone(frame)})
		rest = next
		t.decodeTime += t.config.GetAudioDuration(1)
		if t.hasNextTime {
			t.decodeTime, t.hasNextTime = t.nextTime, false
		}
	}
	t.buffer = append(t.buffer[:0], rest...)
	return nil
}

// setConfig announces the track, unless err is set.
func (t *track) setConfig(config *media.Config, err error) error {
	if err == nil {
		t.config = config
		t.addSample(media.Sample{Track: t.index, Config: config})
	}
	return err
}
