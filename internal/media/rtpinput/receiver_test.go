package rtpinput

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/vokalo-live/vokalo/internal/media"
)

func selectFrames(samples []media.Sample, kind media.Kind) []media.Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s media.Sample) bool {
		return s.Config.Kind != kind || len(s.Data) == 0
	})
}

func TestRetransmissionsRecoverEveryFrame(t *testing.T) {
	const duration = 20 * time.Second
	for seed := range uint64(10) {
		s := newSimulation(seed, 1)
		s.lossShare, s.jitter = 0.02, 10*time.Millisecond
		samples := s.run(duration + time.Second) // nothing reveals the loss of the very last packets
		for kind, interval := range map[media.Kind]time.Duration{media.Video: pictureInterval, media.Audio: audioInterval} {
			for index, frame := range selectFrames(samples, kind)[:duration/interval] {
				captureTime := time.Duration(index) * interval
				if parseStamp(frame.Data) != captureTime {
					t.Fatalf("seed %d: frame %d of kind %d is of %v", seed, index, kind, parseStamp(frame.Data))
				}
				isDelta := kind == media.Video && !frame.Keyframe
				if isDelta && !bytes.Equal(frame.Data, media.ReplaceStartCodes(encodePicture(false, captureTime))) {
					t.Fatalf("seed %d: picture %d differs from the one that was sent", seed, index)
				}
			}
		}
	}
}

func TestLostPictureIsFollowedByARequestedKeyframe(t *testing.T) {
	const lostTime = 2400 * time.Millisecond
	s := newSimulation(1, 1)
	s.isLost = func(p *rtp.Packet, _ time.Duration) bool {
		return p.SSRC != audioSSRC && p.Timestamp == s.layers[0].getTimestamp(lostTime) && p.Marker
	}
	pictures := selectFrames(s.run(6*time.Second), media.Video)
	index := slices.IndexFunc(pictures, func(p media.Sample) bool { return parseStamp(p.Data) >= lostTime })
	gap := parseStamp(pictures[index].Data) - lostTime
	if !pictures[index].Keyframe || gap == 0 || gap > videoLossTimeout+4*s.delay+2*pictureInterval {
		t.Errorf("video returned after %v with Keyframe %v", gap, pictures[index].Keyframe)
	}
}

func TestFeedbackRequestsKeyframesAndReportsArrivals(t *testing.T) {
	s := newSimulation(1, 1)
	var keyframeTimes []time.Duration
	for _, picture := range selectFrames(s.run(9*time.Second), media.Video) {
		if picture.Keyframe {
			keyframeTimes = append(keyframeTimes, parseStamp(picture.Data).Round(time.Second))
		}
	}
	expected := []time.Duration{0, KeyframeInterval, 2 * KeyframeInterval, 3 * KeyframeInterval, 4 * KeyframeInterval}
	if !slices.Equal(keyframeTimes, expected) {
		t.Errorf("got keyframes at %v, expected %v", keyframeTimes, expected)
	}
	reportedCount := 0
	for _, p := range s.feedback {
		if arrivals, ok := p.(*rtcp.TransportLayerCC); ok {
			reportedCount += len(arrivals.RecvDeltas)
		} else if _, isRequest := p.(*rtcp.TransportLayerNack); isRequest {
			t.Error("a packet was requested on a lossless path")
		}
	}
	const unreportedCount = 20 // of the last interval
	if sentCount := int(s.transportNumber); reportedCount > sentCount || reportedCount < sentCount-unreportedCount {
		t.Errorf("got the arrival times of %d packets, expected about %d", reportedCount, sentCount)
	}
}

func TestSenderReportsRemoveTheVideoEncodersDelay(t *testing.T) {
	s := newSimulation(1, 1)
	s.encoderDelay = 200 * time.Millisecond
	samples := s.run(5 * time.Second)
	getOffset := func(kind media.Kind) time.Duration {
		frames := selectFrames(samples, kind)
		last := frames[len(frames)-1]
		return last.DecodeTime - parseStamp(last.Data)
	}
	if skew := getOffset(media.Video) - getOffset(media.Audio); skew.Abs() > time.Millisecond {
		t.Errorf("the video is %v behind the audio", skew)
	}
}

// epoch is the payloads of one layout's segments, by rendition.
type epoch struct {
	layout   *media.Layout
	payloads [][][]byte
}

func packageSamples(t *testing.T, samples []media.Sample) (epochs []epoch) {
	var packager media.Packager
	var chunks []media.Chunk
	for _, sample := range samples {
		completed, err := packager.Add(sample)
		if err != nil {
			t.Fatal(err)
		}
		chunks = append(chunks, completed...)
	}
	for _, chunk := range append(chunks, packager.Flush()...) {
		if len(epochs) == 0 || epochs[len(epochs)-1].layout != chunk.Layout {
			epochs = append(epochs, epoch{chunk.Layout, make([][][]byte, len(chunk.Parts))})
		}
		payloads := epochs[len(epochs)-1].payloads
		for index, part := range chunk.Parts {
			if chunk.Offset == 0 {
				payloads[index] = append(payloads[index], nil)
			}
			last := &payloads[index][len(payloads[index])-1]
			*last = append(*last, part...)
		}
	}
	return epochs
}

func (e epoch) readFrames(t *testing.T, renditionIndex int, kind media.Kind) (frames []media.Sample) {
	for _, payload := range e.payloads[renditionIndex] {
		samples, err := media.ReadAllSamples(payload)
		if err != nil {
			t.Fatal(err)
		}
		frames = append(frames, selectFrames(samples, kind)...)
	}
	return frames
}

func TestSimulcastLayersBecomeRenditionsAtCommonKeyframes(t *testing.T) {
	const duration = 20 * time.Second
	for seed := range uint64(20) {
		s := newSimulation(seed, 3)
		s.lossShare, s.encoderDelay = 0.01, 30*time.Millisecond
		phase := time.Duration(seed%20) * 100 * time.Millisecond
		s.isLayerSent = func(index int, now time.Duration) bool { // one layer, then three, two and three
			now -= phase
			return index == 0 || now > 2*time.Second && (index == 1 || now < 7*time.Second || now > 12*time.Second)
		}
		var renditionCounts []int
		var lowest []media.Sample
		for _, e := range packageSamples(t, s.run(duration+time.Second)) {
			renditionCounts = append(renditionCounts, len(e.layout.Renditions))
			first := e.readFrames(t, 0, media.Video)
			lowest = append(lowest, first...)
			for index := range e.layout.Renditions {
				start := e.readFrames(t, index, media.Video)[0]
				if !start.Keyframe || start.DecodeTime != first[0].DecodeTime {
					t.Errorf("seed %d: rendition %d of epoch %d starts at %v with Keyframe %v, and the first at %v",
						seed, index, len(renditionCounts), start.DecodeTime, start.Keyframe, first[0].DecodeTime)
				}
			}
		}
		if expected := []int{1, 3, 2, 3}; !slices.Equal(renditionCounts, expected) {
			t.Errorf("seed %d: the epochs have %v renditions, expected %v", seed, renditionCounts, expected)
		}
		for index, picture := range lowest[:duration/pictureInterval] {
			if parseStamp(picture.Data) != time.Duration(index)*pictureInterval {
				t.Fatalf("seed %d: picture %d of the lowest layer is of %v", seed, index, parseStamp(picture.Data))
			}
		}
	}
}

func TestLayerThatStopsDuringAFreezeLeavesOnce(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed, 3)
		pauseStart := 3*time.Second + time.Duration(seed%20)*100*time.Millisecond
		s.isLayerSent = func(index int, now time.Duration) bool {
			return now < pauseStart || index < 2 && now > pauseStart+2*time.Second
		}
		var renditionCounts []int
		for _, e := range packageSamples(t, s.run(12*time.Second)) {
			renditionCounts = append(renditionCounts, len(e.layout.Renditions))
		}
		if expected := []int{3, 2}; !slices.Equal(renditionCounts, expected) {
			t.Errorf("seed %d: the epochs have %v renditions, expected %v", seed, renditionCounts, expected)
		}
	}
}

func TestLostAudioBecomesSilenceAndTheRestKeepsItsTime(t *testing.T) {
	s := newSimulation(1, 1)
	s.isLost = func(p *rtp.Packet, _ time.Duration) bool { return p.SSRC == audioSSRC && p.SequenceNumber%10 == 5 }
	epochs := packageSamples(t, s.run(5*time.Second))
	if codecs := epochs[0].layout.Renditions[0].Codecs; len(epochs) != 1 || !strings.HasSuffix(codecs, ",opus") {
		t.Fatalf("got %d epochs, the first with the codecs %q", len(epochs), codecs)
	}
	silentCount := 0
	for _, frame := range epochs[0].readFrames(t, 0, media.Audio) {
		if bytes.Equal(frame.Data, media.EncodeSilentFrame(media.OpusConfig)) {
			silentCount++
		} else if frame.DecodeTime != parseStamp(frame.Data) {
			t.Fatalf("the frame of %v is at %v", parseStamp(frame.Data), frame.DecodeTime)
		}
	}
	if silentCount < 24 || silentCount > 26 {
		t.Errorf("got %d silent frames, expected a tenth of 250", silentCount)
	}
}

func TestPaddingOfAnotherStreamDisturbsNoPicture(t *testing.T) {
	const duration = 3 * time.Second
	s := newSimulation(1, 1)
	s.schedule(time.Second, func() {
		s.sendPacket(rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: videoType, Padding: true, PaddingSize: 200}})
	})
	if count := len(selectFrames(s.run(duration), media.Video)); count != int(duration/pictureInterval) {
		t.Errorf("got %d pictures, expected %d", count, duration/pictureInterval)
	}
}

func TestBFramesAreRefused(t *testing.T) {
	s := newSimulation(1, 1)
	stream := s.layers[0]
	for _, index := range []time.Duration{0, 2, 1} {
		captureTime := index * pictureInterval
		s.sendFrame(stream, videoType, captureTime, stream.payloader.Payload(1200, encodePicture(index == 0, captureTime)))
	}
	if s.run(0); s.err == nil || !strings.Contains(s.err.Error(), "B-frames") {
		t.Errorf("got the error %v, expected one about B-frames", s.err)
	}
}

// FuzzReceiver takes packets that are separated by 0xee 0xee.
func FuzzReceiver(f *testing.F) {
	s := newSimulation(1, 2)
	var packets [][]byte
	s.isLost = func(p *rtp.Packet, _ time.Duration) bool {
		short := *p
		short.Payload = p.Payload[:min(len(p.Payload), 80)]
		data, _ := short.Marshal()
		packets = append(packets, data)
		return false
	}
	s.run(3 * pictureInterval)
	separator := []byte{0xee, 0xee}
	f.Add(bytes.Join(packets, separator))
	f.Fuzz(func(t *testing.T, input []byte) {
		receiver, now := NewReceiver(s.receiver.description), senderStart
		for data := range bytes.SplitSeq(input, separator) {
			now += 30 * time.Millisecond
			receiver.AddRTP(now, data)
			receiver.AddRTCP(now, data)
			for _, p := range receiver.TakeFeedback(now) {
				p.Marshal()
			}
		}
		receiver.Flush()
		samples, _ := receiver.TakeSamples(nil)
		var packager media.Packager
		size := 0
		for _, sample := range samples {
			size += len(sample.Data)
			if _, err := packager.Add(sample); err != nil {
				return
			}
		}
		packager.Flush()
		if size > 2*len(input) {
			t.Errorf("%d bytes of packets gave %d of samples", len(input), size)
		}
	})
}
