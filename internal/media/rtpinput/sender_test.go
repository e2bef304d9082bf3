package rtpinput

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

const (
	audioType, videoType, repairType = 111, 102, 103
	layerID, repairedLayerID         = 10, 11
	transportSequenceID              = 3
	audioSSRC, firstVideoSSRC        = 50, 100
	repairSSRCOffset                 = 100
	pictureInterval                  = 40 * time.Millisecond
	audioInterval                    = 20 * time.Millisecond
	// senderStart is the receiver's clock at the sender's time 0.
	senderStart = time.Second
)

// clipKeyframe supplies parameter sets and an IDR slice.
var clipKeyframe = func() media.Sample {
	samples, _ := media.ReadAllSamples(clip.File)
	return samples[slices.IndexFunc(samples, func(s media.Sample) bool { return s.Config.Kind == media.Video })]
}()

// sentStream is one SSRC of a simulation's sender.
type sentStream struct {
	ssrc, firstTimestamp uint32
	clockRate            int64
	name                 string
	nextNumber           uint16
	history              map[uint16]rtp.Packet
	payloader            codecs.H264Payloader
	needsKeyframe        bool
}

func (s *sentStream) getTimestamp(now time.Duration) uint32 {
	return s.firstTimestamp + uint32(int64(now)*s.clockRate/int64(time.Second))
}

type event struct {
	time time.Duration
	run  func()
}

// simulation is a browser, a path and a Receiver in virtual time. Each frame ends with its capture time.
type simulation struct {
	random   *rand.Rand
	receiver *Receiver
	audio    *sentStream
	layers   []*sentStream

	delay, jitter, encoderDelay time.Duration
	lossShare                   float64
	isLayerSent                 func(index int, now time.Duration) bool
	isLost                      func(p *rtp.Packet, now time.Duration) bool

	now             time.Duration
	events          []event
	transportNumber uint16
	samples         []media.Sample
	feedback        []rtcp.Packet
	err             error
}

func newSimulation(seed uint64, layerCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), delay: 50 * time.Millisecond}
	description := Description{
		Audio: &Format{PayloadType: audioType, HasNACK: true, TransportSequenceID: transportSequenceID},
		Video: &Format{
			PayloadType: videoType, RepairPayloadType: repairType, HasNACK: true,
			TransportSequenceID: transportSequenceID, LayerID: layerID, RepairedLayerID: repairedLayerID,
		},
	}
	newStream := func(ssrc uint32, clockRate int64) *sentStream {
		// The numbers wrap within the first seconds.
		return &sentStream{
			ssrc: ssrc, clockRate: clockRate, firstTimestamp: -s.random.Uint32N(200_000), name: strconv.Itoa(int(ssrc)),
			nextNumber: -uint16(s.random.IntN(200)), history: map[uint16]rtp.Packet{}, needsKeyframe: true,
		}
	}
	s.audio = newStream(audioSSRC, 48_000)
	for index := range layerCount {
		s.layers = append(s.layers, newStream(firstVideoSSRC+uint32(index), videoClockRate))
		if layerCount > 1 {
			description.Layers = append(description.Layers, s.layers[index].name)
		}
	}
	s.receiver = NewReceiver(description)
	return s
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	added := event{s.now + delay, run}
	index, _ := slices.BinarySearchFunc(s.events, added.time+1, func(e event, limit time.Duration) int {
		return cmp.Compare(e.time, limit)
	})
	s.events = slices.Insert(s.events, index, added)
}

// transmit runs deliver after the path's delay, or never. The path is lossless in its first half second.
func (s *simulation) transmit(deliver func()) {
	if s.now < time.Second/2 {
		s.schedule(s.delay, deliver)
	} else if s.random.Float64() >= s.lossShare {
		s.schedule(s.delay+time.Duration(s.random.Float64()*float64(s.jitter)), deliver)
	}
}

func (s *simulation) sendPacket(p rtp.Packet) {
	s.transportNumber++
	p.Extensions = slices.Clone(p.Extensions)
	p.SetExtension(transportSequenceID, binary.BigEndian.AppendUint16(nil, s.transportNumber))
	data, _ := p.Marshal()
	if s.isLost == nil || !s.isLost(&p, s.now) {
		s.transmit(func() {
			s.receiver.AddRTP(senderStart+s.now, data)
			s.collectOutput()
		})
	}
}

func (s *simulation) sendFrame(stream *sentStream, payloadType uint8, captureTime time.Duration, payloads [][]byte) {
	for index, payload := range payloads {
		p := rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, PayloadType: payloadType, SSRC: stream.ssrc, SequenceNumber: stream.nextNumber,
			Timestamp: stream.getTimestamp(captureTime), Marker: index == len(payloads)-1,
		}}
		stream.history[stream.nextNumber] = p
		stream.nextNumber++
		p.SetExtension(layerID, []byte(stream.name))
		s.sendPacket(p)
	}
}

// appendStamp appends captureTime without a zero byte, which could form a start code.
func appendStamp(data []byte, captureTime time.Duration) []byte {
	return strconv.AppendInt(append(data, '@'), captureTime.Milliseconds(), 10)
}

func parseStamp(data []byte) time.Duration {
	start := len(data)
	for start > 0 && data[start-1] != '@' {
		start--
	}
	milliseconds, _ := strconv.Atoi(string(data[start:]))
	return time.Duration(milliseconds) * time.Millisecond
}

func encodePicture(isKeyframe bool, captureTime time.Duration) (annexB []byte) {
	if !isKeyframe {
		frameNumber := byte(captureTime/pictureInterval) & 0xf
		header := []byte{0, 0, 0, 1, 0x41, 0x9a | frameNumber>>3, frameNumber<<5 | 1}
		return appendStamp(append(header, slices.Repeat([]byte{0xaa}, 2500)...), captureTime)
	}
	for rest := media.InsertParameterSets(clipKeyframe.Config, clipKeyframe.Data); len(rest) > 0; {
		end := lengthSize + binary.BigEndian.Uint32(rest)
		annexB = append(append(annexB, 0, 0, 0, 1), rest[lengthSize:end]...)
		rest = rest[end:]
	}
	return appendStamp(annexB, captureTime)
}

func (s *simulation) capture() {
	captureTime := s.now
	if captureTime%audioInterval == 0 {
		s.sendFrame(s.audio, audioType, captureTime, [][]byte{appendStamp([]byte{0xf8}, captureTime)})
	}
	for index, stream := range s.layers {
		if s.isLayerSent != nil && !s.isLayerSent(index, captureTime) {
			stream.needsKeyframe = true
		} else if captureTime%pictureInterval == 0 {
			payloads := stream.payloader.Payload(1200, encodePicture(stream.needsKeyframe, captureTime))
			stream.needsKeyframe = false
			s.schedule(s.encoderDelay, func() { s.sendFrame(stream, videoType, captureTime, payloads) })
		}
	}
	if captureTime%time.Second == time.Second/2 {
		for _, stream := range append(s.layers, s.audio) {
			const unixEpoch = 2_208_988_800 << 32
			ntpTime := unixEpoch + uint64(captureTime.Milliseconds())<<32/1000
			data, _ := (&rtcp.SenderReport{SSRC: stream.ssrc, NTPTime: ntpTime, RTPTime: stream.getTimestamp(s.now)}).Marshal()
			s.transmit(func() { s.receiver.AddRTCP(senderStart+s.now, data) })
		}
	}
}

func (s *simulation) collectOutput() {
	if feedback := s.receiver.TakeFeedback(senderStart + s.now); len(feedback) > 0 {
		s.feedback = append(s.feedback, feedback...)
		s.transmit(func() { s.handleFeedback(feedback) })
	}
	s.samples, s.err = s.receiver.TakeSamples(s.samples)
}

func (s *simulation) handleFeedback(feedback []rtcp.Packet) {
	for _, p := range feedback {
		switch p := p.(type) {
		case *rtcp.PictureLossIndication:
			s.layers[p.MediaSSRC-firstVideoSSRC].needsKeyframe = true
		case *rtcp.TransportLayerNack:
			for _, pair := range p.Nacks {
				for _, number := range pair.PacketList() {
					s.retransmit(p.MediaSSRC, number)
				}
			}
		}
	}
}

func (s *simulation) retransmit(ssrc uint32, number uint16) {
	if ssrc == audioSSRC {
		s.sendPacket(s.audio.history[number])
		return
	}
	stream := s.layers[ssrc-firstVideoSSRC]
	p := stream.history[number]
	p.SSRC, p.PayloadType, p.SequenceNumber = ssrc+repairSSRCOffset, repairType, s.transportNumber
	p.Payload = append(binary.BigEndian.AppendUint16(nil, number), p.Payload...)
	p.SetExtension(repairedLayerID, []byte(stream.name))
	s.sendPacket(p)
}

// run captures for duration, and returns the samples once the path is empty.
func (s *simulation) run(duration time.Duration) []media.Sample {
	for captureTime := time.Duration(0); captureTime < duration; captureTime += audioInterval {
		s.schedule(captureTime, s.capture)
	}
	for len(s.events) > 0 {
		next := s.events[0]
		s.now, s.events = next.time, s.events[1:]
		next.run()
	}
	s.receiver.Flush()
	s.samples, s.err = s.receiver.TakeSamples(s.samples)
	return s.samples
}
