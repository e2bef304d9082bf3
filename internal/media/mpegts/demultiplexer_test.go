package mpegts

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

const videoPID, audioPID = 256, 257

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readClip returns the frames of the built-in clip up to duration. Its keyframes carry their parameter sets.
func readClip(t testing.TB, duration time.Duration) (samples []media.Sample) {
	loop, err := clip.NewLoop()
	requireNoError(t, err)
	for {
		sample, err := loop.ReadSample()
		requireNoError(t, err)
		if sample.DecodeTime > duration {
			break
		} else if sample.Config.Kind == media.Video && sample.Keyframe && sample.Data != nil {
			sample.Data = media.InsertParameterSets(sample.Config, sample.Data)
		}
		if sample.Data != nil && (sample.Config.Kind == media.Audio || sample.Track == 1) {
			samples = append(samples, sample)
		}
	}
	slices.SortStableFunc(samples, func(a, b media.Sample) int { return int(a.DecodeTime - b.DecodeTime) })
	return samples
}

// muxer writes a transport stream, whose timestamps start at offset.
type muxer struct {
	bytes.Buffer
	t      testing.TB
	output *astits.Muxer
	offset int64
}

func newMuxer(t testing.TB, streamTypes ...astits.StreamType) *muxer {
	m := &muxer{t: t, offset: 90_000}
	m.output = astits.NewMuxer(t.Context(), m)
	for index, streamType := range streamTypes {
		entry := astits.PMTElementaryStream{ElementaryPID: uint16(videoPID + index), StreamType: streamType}
		requireNoError(t, m.output.AddElementaryStream(entry))
	}
	m.output.SetPCRPID(videoPID)
	_, err := m.output.WriteTables()
	requireNoError(t, err)
	return m
}

func newStandardMuxer(t testing.TB) *muxer {
	return newMuxer(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio)
}

// writePES writes data with the timestamps of sample, or with none if sample is nil.
func (m *muxer) writePES(pid uint16, sample *media.Sample, data []byte) {
	header := &astits.PESOptionalHeader{MarkerBits: 2}
	if sample != nil {
		convert := func(value time.Duration) *astits.ClockReference {
			return &astits.ClockReference{Base: (m.offset + int64(value)*9/100_000) % (1 << 33)}
		}
		header.PTSDTSIndicator = astits.PTSDTSIndicatorBothPresent
		header.DTS, header.PTS = convert(sample.DecodeTime), convert(sample.DecodeTime+sample.CompositionOffset)
	}
	pes := &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: data}
	_, err := m.output.WriteData(&astits.MuxerData{PID: pid, PES: pes})
	requireNoError(m.t, err)
}

func (m *muxer) writeSamples(samples ...media.Sample) {
	for _, sample := range samples {
		pid, data := encodeFrame(m.t, sample)
		m.writePES(pid, &sample, data)
	}
}

// encodeFrame returns sample in Annex B or ADTS form.
func encodeFrame(t testing.TB, sample media.Sample) (pid uint16, data []byte) {
	if config := sample.Config; config.Kind == media.Audio {
		data, err := mpeg4audio.ADTSPackets{{
			Type: mpeg4audio.ObjectTypeAACLC, SampleRate: config.SampleRate,
			ChannelConfig: uint8(config.ChannelCount), AU: sample.Data,
		}}.Marshal()
		requireNoError(t, err)
		return audioPID, data
	}
	data = bytes.Clone(sample.Data)
	for rest := data; len(rest) > 0; {
		size := binary.BigEndian.Uint32(rest)
		binary.BigEndian.PutUint32(rest, 1)
		rest = rest[4+size:]
	}
	return videoPID, data
}

func takeSamples(d *Demultiplexer) (samples []media.Sample) {
	for sample, ok := d.TakeSample(); ok; sample, ok = d.TakeSample() {
		samples = append(samples, sample)
	}
	return samples
}

// finishStream adds data in pieces that are not whole packets, and returns all samples.
func finishStream(t *testing.T, d *Demultiplexer, data []byte) []media.Sample {
	for piece := range slices.Chunk(data, 1000) {
		requireNoError(t, d.AddData(piece))
	}
	requireNoError(t, d.Finish())
	return takeSamples(d)
}

func selectFrames(samples []media.Sample, kind media.Kind) []media.Sample {
	isOther := func(s media.Sample) bool { return s.Data == nil || s.Config.Kind != kind }
	return slices.DeleteFunc(slices.Clone(samples), isOther)
}

// checkFrames compares the frames of both kinds. All decode times must differ from the expected ones by one offset.
func checkFrames(t *testing.T, samples, expectedSamples []media.Sample) {
	t.Helper()
	const tolerance = 50 * time.Microsecond
	offset := selectFrames(samples, media.Video)[0].DecodeTime - selectFrames(expectedSamples, media.Video)[0].DecodeTime
	for _, kind := range []media.Kind{media.Video, media.Audio} {
		frames, expectedFrames := selectFrames(samples, kind), selectFrames(expectedSamples, kind)
		if len(frames) != len(expectedFrames) {
			t.Fatalf("got %d frames of kind %d, expected %d", len(frames), kind, len(expectedFrames))
		}
		for index, frame := range frames {
			expected := expectedFrames[index]
			timeError := max((frame.DecodeTime - offset - expected.DecodeTime).Abs(),
				(frame.CompositionOffset - expected.CompositionOffset).Abs())
			if !bytes.Equal(frame.Data, expected.Data) || frame.Keyframe != expected.Keyframe || timeError > tolerance {
				t.Fatalf("frame %d of kind %d differs; its time is off by %v", index, kind, timeError)
			}
		}
	}
}

func TestFramesSurviveATimestampWrap(t *testing.T) {
	input, m := readClip(t, 3*time.Second), newStandardMuxer(t)
	m.offset = 1<<33 - 90_000
	m.writeSamples(input...)
	samples := finishStream(t, new(Demultiplexer), append([]byte("not a packet"), m.Bytes()...))
	if samples[0].Data != nil || samples[1].Data != nil {
		t.Error("a frame precedes the announcements of the two tracks")
	}
	checkFrames(t, samples, input)
}

func TestFramesMaySpanPESPackets(t *testing.T) {
	input, m := readClip(t, time.Second), newStandardMuxer(t)
	var audioRest []byte
	for _, sample := range input {
		pid, data := encodeFrame(t, sample)
		if half := len(data) / 2; pid == videoPID {
			m.writePES(pid, &sample, data[:half])
			m.writePES(pid, nil, data[half:])
		} else {
			m.writePES(pid, &sample, slices.Concat(audioRest, data[:half]))
			audioRest = data[half:]
		}
	}
	m.writePES(audioPID, nil, audioRest)
	checkFrames(t, finishStream(t, new(Demultiplexer), m.Bytes()), input)
}

func TestLossDropsPicturesUntilAKeyframe(t *testing.T) {
	input := readClip(t, 5*time.Second)
	lostIndex := slices.IndexFunc(input, func(s media.Sample) bool {
		return s.Config.Kind == media.Video && s.DecodeTime > 300*time.Millisecond
	})
	pictures := selectFrames(input, media.Video)
	index := len(selectFrames(input[:lostIndex], media.Video))
	nextKeyframe := index + slices.IndexFunc(pictures[index:], func(s media.Sample) bool { return s.Keyframe })
	// Nothing shows that the picture before the loss was complete.
	expected := slices.Concat(pictures[:index-1], pictures[nextKeyframe:], selectFrames(input, media.Audio))
	for _, isMarked := range []bool{false, true} {
		m, d := newStandardMuxer(t), new(Demultiplexer)
		m.writeSamples(input[:lostIndex]...)
		requireNoError(t, d.AddData(m.Bytes()))
		m.writeSamples(input[lostIndex])
		m.Reset()
		if isMarked {
			d.MarkLoss()
		}
		m.writeSamples(input[lostIndex+1:]...)
		checkFrames(t, finishStream(t, d, m.Bytes()), expected)
	}
}

func TestStillPictureIsReleasedWhileAudioContinues(t *testing.T) {
	input := slices.DeleteFunc(readClip(t, 2*time.Second), func(s media.Sample) bool {
		return s.Config.Kind == media.Video && s.DecodeTime > time.Second
	})
	m, d := newStandardMuxer(t), new(Demultiplexer)
	m.writeSamples(input...)
	requireNoError(t, d.AddData(m.Bytes()))
	checkFrames(t, takeSamples(d), input)
}

func TestMissingTrackDelaysTheOtherForASecond(t *testing.T) {
	input := selectFrames(readClip(t, maxStartDuration+200*time.Millisecond), media.Audio)
	m, d := newStandardMuxer(t), new(Demultiplexer)
	m.writeSamples(input...)
	requireNoError(t, d.AddData(m.Bytes()))
	if count := len(selectFrames(takeSamples(d), media.Audio)); count != len(input) {
		t.Errorf("got %d audio frames, expected %d", count, len(input))
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	oversized := newStandardMuxer(t)
	oversized.writePES(videoPID, &media.Sample{}, make([]byte, maxPictureSize+1))
	for cause, m := range map[string]*muxer{
		"HEVC":    newMuxer(t, astits.StreamTypeH265Video, astits.StreamTypeAACAudio),
		"MP2":     newMuxer(t, astits.StreamTypeH264Video, astits.StreamTypeMPEG1Audio),
		"9 video": newMuxer(t, slices.Repeat([]astits.StreamType{astits.StreamTypeH264Video}, 9)...),
		"8 MiB":   oversized,
	} {
		err := new(Demultiplexer).AddData(m.Bytes())
		if _, ok := errors.AsType[*media.InputError](err); !ok || !strings.Contains(err.Error(), cause) {
			t.Errorf("got error %v, expected an InputError with %q", err, cause)
		}
	}
	further := newMuxer(t, astits.StreamTypeH264Video, astits.StreamTypeAC3Audio, astits.StreamTypeAACAudio)
	requireNoError(t, new(Demultiplexer).AddData(further.Bytes()))
}

func FuzzDemultiplexer(f *testing.F) {
	m := newStandardMuxer(f)
	for _, sample := range readClip(f, 60*time.Millisecond) {
		pid, data := encodeFrame(f, sample)
		if pid == videoPID {
			data = data[:min(len(data), 150)]
		}
		m.writePES(pid, &sample, data)
	}
	f.Add(m.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		d := new(Demultiplexer)
		err := errors.Join(d.AddData(data), d.Finish())
		if _, ok := errors.AsType[*media.InputError](err); err != nil && !ok {
			t.Errorf("got error %v, expected an InputError", err)
		}
		for _, sample := range takeSamples(d) {
			if sample.Config == nil {
				t.Error("a sample has no configuration")
			}
		}
	})
}
