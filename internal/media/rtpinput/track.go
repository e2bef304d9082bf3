package rtpinput

import (
	"bytes"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	videoClockRate = 90_000
	// A missing picture costs all until the next keyframe, and a missing audio frame only itself. The waits are below the
	// times after which the packager replaces a track.
	videoLossTimeout = 900 * time.Millisecond
	audioLossTimeout = 400 * time.Millisecond
	// reorderTimeout replaces them if the sender does not retransmit.
	reorderTimeout = 60 * time.Millisecond
	// maxReorderedStep is the largest step back in a track's timestamps that is taken for B-frames, and not for a jump.
	maxReorderedStep = 500 * time.Millisecond
	// maxVideoPause is how far the video may fall behind the audio before the packager replaces it.
	maxVideoPause = time.Second
)

// track is the audio, or one layer of the video.
type track struct {
	receiver *Receiver
	kind     media.Kind
	index    int // of the layer

	hasSource bool
	ssrc      uint32
	buffer    reorderBuffer
	clock     trackClock
	reception reception

	depacketizer   h264Depacketizer
	config         *media.Config
	parameterSets  []byte // that arrived before there was a config
	awaitsKeyframe bool
	// followsPause means that the packager may have repeated a keyframe in place of late pictures, and so needs another.
	followsPause bool
}

// setSource starts the track again if ssrc is a new stream.
func (t *track) setSource(ssrc uint32) {
	if t.hasSource && t.ssrc == ssrc {
		return
	}
	t.buffer.flush()
	*t = track{receiver: t.receiver, kind: t.kind, index: t.index, hasSource: true, ssrc: ssrc}
	if t.kind == media.Audio {
		t.clock.rate = int64(media.OpusConfig.SampleRate)
		t.buffer = reorderBuffer{timeout: audioLossTimeout, handlePacket: t.addAudioPacket, handleLoss: func() {}}
	} else {
		t.clock.rate = videoClockRate
		t.buffer = reorderBuffer{timeout: videoLossTimeout, handlePacket: t.addVideoPacket, handleLoss: t.markLoss}
		t.depacketizer.handlePicture = t.addPicture
		t.awaitsKeyframe = true
	}
	if report := t.receiver.earlyReports[ssrc]; report != nil {
		t.clock.setReport(report)
	}
	if !t.getFormat().HasNACK {
		t.buffer.timeout = reorderTimeout
	}
}

func (t *track) getFormat() *Format {
	if t.kind == media.Audio {
		return t.receiver.description.Audio
	}
	return t.receiver.description.Video
}

func (t *track) markLoss() {
	t.depacketizer.markLoss()
	t.awaitsKeyframe = true
}

func (t *track) addAudioPacket(p packet) {
	if !media.IsOpusPacket(p.payload) {
		return
	}
	isFirst, reference := !t.clock.isStarted, t.receiver.findReferenceClock()
	if t.clock.advance(p.timestamp, p.arrivalTime); isFirst {
		t.clock.alignWith(reference, maxReportError)
	}
	t.receiver.heldAudio = append(t.receiver.heldAudio, media.Sample{
		Config: media.OpusConfig, DecodeTime: t.clock.getDecodeTime(), Keyframe: true, Data: bytes.Clone(p.payload),
	})
}

func (t *track) addVideoPacket(p packet) {
	isValid, err := t.depacketizer.addPacket(p)
	if err != nil {
		t.receiver.fail(err)
	}
	if !isValid || err != nil {
		t.markLoss()
	}
}

func (t *track) addPicture(p picture) (err error) {
	step := t.clock.advance(p.timestamp, p.arrivalTime)
	if step < 0 && step > -maxReorderedStep {
		return media.NewInputError("the video has B-frames, which WebRTC does not carry: turn them off (ffmpeg: -bf 0)")
	}
	audio := t.receiver.audio
	hasAudio := audio != nil && audio.clock.isStarted
	followsPause := hasAudio && audio.clock.getDecodeTime()-(t.clock.getDecodeTime()-step) > maxVideoPause
	limit := maxReportError
	if t.receiver.ladder.layers[t.index].isOnAir {
		limit = max(step, 0) / slewRatio
	}
	t.clock.alignWith(t.receiver.findReferenceClock(), limit)
	if t.config == nil {
		var record []byte
		if record, t.parameterSets = media.CollectParameterSets(t.parameterSets, p.data); record == nil {
			return nil
		} else if t.config, err = media.ParseVideoConfig(record, 0); err != nil {
			return err
		}
	}
	sample := media.Sample{Track: t.index, Config: t.config, DecodeTime: t.clock.getDecodeTime(), Data: p.data}
	sample.Keyframe = media.IsIDR(&sample)
	t.awaitsKeyframe = t.awaitsKeyframe && !sample.Keyframe
	t.followsPause = (t.followsPause || followsPause) && !sample.Keyframe
	if !t.awaitsKeyframe {
		t.receiver.ladder.addPicture(t.receiver.now, sample)
	}
	return nil
}
