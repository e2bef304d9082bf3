// Package rtpinput turns the RTP and RTCP packets of one WebRTC sender into media samples, and decides the feedback that
// the sender needs: retransmission and keyframe requests, and the reports by which it adapts its bitrate.
// It reads no clock and has no socket. Times are positive, and from any fixed origin.
package rtpinput

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	never = time.Duration(math.MaxInt64)
	// maxHeldAudioCount is a second of the shortest usual frames.
	maxHeldAudioCount = 100
)

// Format is what an offer and its answer have agreed for the audio or the video.
type Format struct {
	PayloadType uint8
	// RepairPayloadType is that of retransmissions (RFC 4588), or 0.
	RepairPayloadType uint8
	HasNACK           bool
	// The IDs of header extensions are 0 for those that are not used.
	TransportSequenceID, LayerID, RepairedLayerID uint8
}

// Description is what a sender has agreed to send: Opus, H.264, or both.
type Description struct {
	Audio, Video *Format
	// Layers are the RIDs of simulcast video, or nil.
	Layers []string
}

// Receiver is the state of one sender. It is not safe for concurrent use.
type Receiver struct {
	description Description
	tracks      []*track // audio, then videos
	audio       *track   // may be nil
	videos      []*track
	// layerBySSRC remembers the RIDs, which a sender stops stating once it has a report about the stream.
	layerBySSRC map[uint32]*track
	// earlyReports have overtaken the first packets of their streams.
	earlyReports map[uint32]*rtcp.SenderReport
	ladder       ladder
	arrivals     *twcc.Recorder

	now                                                     time.Duration
	keyframeRequestTime, congestionFeedbackTime, reportTime time.Duration

	parsed            rtp.Packet
	heldAudio         []media.Sample
	latestPictureTime time.Duration // of samples
	samples           []media.Sample
	err               error
}

// NewReceiver returns the receiver of a sender that has sent nothing yet. The caller bounds the number of its SSRCs.
func NewReceiver(description Description) *Receiver {
	r := &Receiver{
		description: description, arrivals: twcc.NewRecorder(receiverSSRC),
		layerBySSRC: map[uint32]*track{}, earlyReports: map[uint32]*rtcp.SenderReport{},
	}
	if description.Audio != nil {
		r.audio = &track{receiver: r, kind: media.Audio}
		r.tracks = append(r.tracks, r.audio)
		r.addSample(media.Sample{Config: media.OpusConfig})
	}
	if description.Video != nil {
		for index := range max(len(description.Layers), 1) {
			r.videos = append(r.videos, &track{receiver: r, kind: media.Video, index: index})
		}
	}
	r.tracks = append(r.tracks, r.videos...)
	r.ladder = ladder{layers: make([]layer, len(r.videos)), addSample: r.addSample}
	return r
}

// TakeSamples appends the samples that are complete to samples. Its error is final, and follows them.
func (r *Receiver) TakeSamples(samples []media.Sample) ([]media.Sample, error) {
	r.releaseAudio()
	samples = append(samples, r.samples...)
	clear(r.samples)
	r.samples = r.samples[:0]
	return samples, r.err
}

// releaseAudio passes on the audio, except while video waits for retransmissions or keyframes. The packager would take
// audio that is far ahead to mean that the video has stopped, and it cannot use that audio any sooner.
func (r *Receiver) releaseAudio() {
	count := len(r.heldAudio)
	isRepairing := slices.ContainsFunc(r.videos, func(t *track) bool { return len(t.buffer.window) > 0 })
	if count > 0 && (isRepairing || r.ladder.holdDeadline != 0) {
		limit := max(r.latestPictureTime+maxVideoPause/2, r.heldAudio[count-1].DecodeTime-videoLossTimeout)
		for count > 0 && r.heldAudio[count-1].DecodeTime > limit && len(r.heldAudio)-count < maxHeldAudioCount {
			count--
		}
	}
	for _, sample := range r.heldAudio[:count] {
		r.addSample(sample)
	}
	r.heldAudio = slices.Delete(r.heldAudio, 0, count)
}

// Flush gives up the missing packets at the end of the input, and completes what has waited for them.
func (r *Receiver) Flush() {
	for _, t := range r.tracks {
		t.buffer.flush()
	}
	r.ladder.releaseHeld()
}

func (r *Receiver) addSample(sample media.Sample) {
	if sample.Config.Kind == media.Video {
		r.latestPictureTime = sample.DecodeTime
	}
	if r.err == nil {
		sample.IsSynchronized = true
		r.samples = append(r.samples, sample)
	}
}

func (r *Receiver) fail(err error) { r.err = cmp.Or(r.err, err) }

// AddRTP takes a decrypted packet, and keeps no reference to it. It ignores one that is malformed or was not agreed.
func (r *Receiver) AddRTP(now time.Duration, data []byte) {
	r.now = now
	p := &r.parsed
	if p.Unmarshal(data) != nil {
		return
	}
	format, isRepair := r.findFormat(p.PayloadType)
	if format == nil {
		return
	}
	if number := getExtension(p, format.TransportSequenceID); len(number) >= 2 {
		r.arrivals.Record(p.SSRC, binary.BigEndian.Uint16(number), now.Microseconds())
	}
	t := r.findTrack(p, format)
	if t == nil {
		return
	}
	number, payload := p.SequenceNumber, p.Payload
	if isRepair {
		if !t.hasSource || len(payload) < 2 { // padding, with which the sender probes its uplink
			return
		}
		number, payload = binary.BigEndian.Uint16(payload), payload[2:]
		if int16(number-uint16(t.reception.highestNumber)) < -maxWindowLength {
			return
		}
	} else if isOwn := t.hasSource && p.SSRC == t.ssrc; len(payload) == 0 && !isOwn {
		return // a probe with an SSRC of its own is no new source
	} else {
		r.startKeyframeInterval(t)
		t.setSource(p.SSRC)
		t.reception.addPacket(number)
		if t.kind == media.Video && len(payload) > 0 {
			r.ladder.recordArrival(now, t.index)
		}
	}
	t.buffer.addPacket(number, packet{timestamp: p.Timestamp, hasMarker: p.Marker, payload: payload, arrivalTime: now})
}

// startKeyframeInterval counts a track's first packet as a requested keyframe, since a sender starts with one.
func (r *Receiver) startKeyframeInterval(t *track) {
	if t.kind == media.Video && !t.hasSource {
		r.keyframeRequestTime = r.now
	}
}

// AddRTCP takes a decrypted compound packet.
func (r *Receiver) AddRTCP(now time.Duration, data []byte) {
	packets, _ := rtcp.Unmarshal(data) // there are none with an error
	for _, p := range packets {
		if report, isReport := p.(*rtcp.SenderReport); isReport {
			r.addSenderReport(now, report)
		}
	}
}

func (r *Receiver) addSenderReport(now time.Duration, report *rtcp.SenderReport) {
	for _, t := range r.tracks {
		if t.hasSource && t.ssrc == report.SSRC {
			t.clock.setReport(report)
			t.reception.senderReportID, t.reception.senderReportTime = uint32(report.NTPTime>>16), now
			return
		}
	}
	if len(r.earlyReports) < 2*len(r.tracks) {
		r.earlyReports[report.SSRC] = report
	}
}

func (r *Receiver) findFormat(payloadType uint8) (format *Format, isRepair bool) {
	for _, format := range [...]*Format{r.description.Video, r.description.Audio} {
		switch {
		case format == nil:
		case payloadType == format.PayloadType:
			return format, false
		case payloadType == format.RepairPayloadType && payloadType != 0:
			return format, true
		}
	}
	return nil, false
}

func (r *Receiver) findTrack(p *rtp.Packet, format *Format) *track {
	switch {
	case format == r.description.Audio:
		return r.audio
	case len(r.videos) == 1:
		return r.videos[0]
	case r.layerBySSRC[p.SSRC] != nil:
		return r.layerBySSRC[p.SSRC]
	}
	name := cmp.Or(string(getExtension(p, format.RepairedLayerID)), string(getExtension(p, format.LayerID)))
	if index := slices.Index(r.description.Layers, name); index >= 0 {
		r.layerBySSRC[p.SSRC] = r.videos[index]
	}
	return r.layerBySSRC[p.SSRC]
}

func getExtension(p *rtp.Packet, id uint8) []byte {
	if id == 0 {
		return nil
	}
	return p.GetExtension(id)
}

// findReferenceClock returns the clock that the others follow: that of the audio, which cannot be stretched, if it has a
// sender report.
func (r *Receiver) findReferenceClock() *trackClock {
	for _, t := range r.tracks {
		isCurrent := t.kind == media.Audio || r.ladder.layers[t.index].isOnAir
		if _, isKnown := t.clock.getSenderOffset(); isKnown && isCurrent {
			return &t.clock
		}
	}
	return &r.tracks[0].clock
}
