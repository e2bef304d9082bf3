package transcode

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

const frameInterval, groupLength = 40 * time.Millisecond, 25

func getClipConfig(t testing.TB) *media.Config {
	samples, err := media.ReadAllSamples(clip.File)
	if err != nil {
		t.Fatal(err)
	}
	return samples[slices.IndexFunc(samples, func(s media.Sample) bool { return s.Config.Kind == media.Video })].Config
}

// makePicture returns the picture at index in decode order, of groups I P B P B. Its data is its index in presentation order.
func makePicture(config *media.Config, index int) media.Sample {
	shown := index
	if position := index % groupLength; position > 0 {
		shown += 2*(position%2) - 1
	}
	return media.Sample{
		Config: config, Keyframe: index%groupLength == 0, Data: binary.BigEndian.AppendUint32(nil, uint32(shown)),
		DecodeTime: time.Duration(index) * frameInterval, CompositionOffset: time.Duration(shown+1-index) * frameInterval,
	}
}

// fakeFFmpeg reorders and copies pictures. At each of faults it exits, or hangs, with only the first rung written.
type fakeFFmpeg struct {
	mutex  sync.Mutex
	faults map[uint32]bool // by index in presentation order; true to hang
}

func (f *fakeFFmpeg) launch(ctx context.Context, plan *Plan, skipCount int) (process, error) {
	reader, input := io.Pipe()
	child, exited := process{input: input}, make(chan struct{})
	child.wait = func() error { <-exited; return errors.New("exited") }
	var writers []*io.PipeWriter
	for range plan.Rungs {
		output, writer := io.Pipe()
		child.outputs, writers = append(child.outputs, output), append(writers, writer)
	}
	exit := sync.OnceFunc(func() {
		reader.Close()
		for _, writer := range writers {
			writer.Close()
		}
		close(exited)
	})
	context.AfterFunc(ctx, exit)
	go func() {
		defer exit()
		time.Sleep(300 * time.Millisecond)
		for _, writer := range writers {
			writer.Write(appendTag([]byte(flvHeader), videoTag{packetType: packetTypeRecord, data: plan.Source.Record}))
		}
		writeFrame := func(tag videoTag) {
			if skipCount--; skipCount >= 0 {
				return
			}
			tag.decodeTime, tag.isKeyframe = tag.presentationTime, tag.isKeyframe || skipCount == -1
			for _, writer := range writers {
				if _, err := writer.Write(appendTag(nil, tag)); err != nil {
					return
				}
				f.mutex.Lock()
				hangs, isFault := f.faults[binary.BigEndian.Uint32(tag.data)]
				delete(f.faults, binary.BigEndian.Uint32(tag.data))
				if f.mutex.Unlock(); hangs {
					<-ctx.Done()
				}
				if isFault {
					exit()
				}
			}
		}
		var held *videoTag
		readTags(reader, func(tag videoTag) {
			if tag.packetType != packetTypeFrame {
				return
			} else if held != nil && tag.presentationTime < held.presentationTime {
				writeFrame(tag)
				return
			} else if held != nil {
				writeFrame(*held)
			}
			held = &tag
		})
		if held != nil {
			writeFrame(*held)
		}
	}()
	return child, nil
}

func TestEveryPictureIsEncodedOnceThroughFaults(t *testing.T) {
	const pictureCount, chunkLength, wait = 10 * groupLength, 5, 120 * time.Millisecond
	config := getClipConfig(t)
	rapid.Check(t, func(r *rapid.T) {
		firstIndex, ffmpeg := rapid.IntRange(0, 6).Draw(r, "firstChunk")*chunkLength, &fakeFFmpeg{faults: map[uint32]bool{}}
		for _, start := range []uint32{50, 120} {
			ffmpeg.faults[start+rapid.Uint32Range(0, 30).Draw(r, "faultIndex")] = rapid.Bool().Draw(r, "hangs")
		}
		var output []Picture
		var worstDelay time.Duration
		source, reservedCores := new(Source), 0.0
		pool := &Pool{ReserveCores: func(cores, _ float64) (func(), error) {
			reservedCores += cores
			return func() { reservedCores -= cores }, nil
		}}
		testutil.RunInBubble(t, func(*testing.T) {
			start := time.Now()
			go func() {
				defer source.Close()
				for index := range pictureCount {
					time.Sleep(time.Until(start.Add(time.Duration(index) * frameInterval)))
					source.AddPicture(makePicture(config, index))
				}
			}()
			var job *Job
			for index := 0; index < pictureCount; index += chunkLength {
				end := time.Duration(index+chunkLength) * frameInterval
				if time.Sleep(time.Until(start.Add(end))); index == firstIndex {
					plan := Plan{Source: config, FrameRate: 25, Rungs: make([]Rung, 2)}
					job, _ = pool.startJob(&Job{source: source, plan: plan, launch: ffmpeg.launch, logger: slog.New(slog.DiscardHandler)}, time.Duration(index)*frameInterval, nil)
				}
				if job != nil {
					pictures, _ := job.WaitForPictures(end, start.Add(end+wait))
					job.Consume(len(pictures))
					if output = append(output, pictures...); len(pictures) > 0 {
						worstDelay = max(worstDelay, time.Since(start)-pictures[0][0].DecodeTime)
					}
				}
				source.Release(end, job)
			}
			job.Stop()
			time.Sleep(time.Second)
		})
		if len(output) != pictureCount-firstIndex || worstDelay > 1500*time.Millisecond || len(source.pictures) > groupLength || reservedCores != 0 {
			r.Fatalf("got %d pictures from index %d, up to %v late; %d pictures and %v cores are held", len(output), firstIndex, worstDelay, len(source.pictures), reservedCores)
		}
		for position, picture := range output {
			index := firstIndex + position
			for _, sample := range picture {
				if !bytes.HasSuffix(sample.Data, binary.BigEndian.AppendUint32(nil, uint32(index))) || index%groupLength == 0 && !sample.Keyframe ||
					sample.DecodeTime != time.Duration(index)*frameInterval || sample.CompositionOffset != frameInterval {
					r.Fatalf("picture %d is %+v", index, sample)
				}
			}
		}
	})
}

func TestPlanKeepsOrientationAndSavesBitrate(t *testing.T) {
	for _, test := range []struct {
		width, height, frameRate int
		maxBitrate               uint64
		expected                 []Rung
	}{
		{720, 1280, 30, 1_500_000, []Rung{{360, 640, 350_000}, {540, 960, 1_000_000}}},
		{1920, 1080, 30, 3_500_000, []Rung{{640, 360, 350_000}, {1280, 720, 2_200_000}}},
		{1920, 1080, 60, 3_500_000, []Rung{{640, 360, 350_000}}},
		{1280, 720, 30, 600_000, []Rung{{640, 360, 350_000}}},
		{640, 360, 15, 600_000, []Rung{{320, 180, 150_000}}},
		{1280, 720, 30, 100_000, nil},
		{3840, 2160, 30, 9_000_000, nil},
	} {
		plan, err := NewPlan(&media.Config{Width: test.width, Height: test.height}, time.Second/time.Duration(test.frameRate), test.maxBitrate)
		if !slices.Equal(plan.Rungs, test.expected) || (err == nil) != (test.expected != nil) {
			t.Errorf("%+v: got %v and error %v", test, plan.Rungs, err)
		}
	}
}

func FuzzReadTags(f *testing.F) {
	f.Add(appendTag([]byte(flvHeader), videoTag{packetType: packetTypeFrame, decodeTime: 5 * time.Hour, presentationTime: 5*time.Hour - time.Second, data: []byte{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		readTags(bytes.NewReader(data), func(tag videoTag) {
			var again videoTag
			readTags(bytes.NewReader(appendTag([]byte(flvHeader), tag)), func(read videoTag) { again = read })
			if again.decodeTime != tag.decodeTime || again.presentationTime != tag.presentationTime || !bytes.Equal(again.data, tag.data) {
				t.Fatalf("%+v was read back as %+v", tag, again)
			}
		})
	})
}

func TestKeyframeInALaterSlotReplacesTheProcess(t *testing.T) {
	source, config := new(Source), getClipConfig(t)
	source.AddPicture(makePicture(config, 0))
	r := &run{Job: &Job{source: source, hasOutput: true}, pending: []time.Duration{2 * frameInterval}}
	if err := r.addOutput(t.Context(), Picture{{Config: config, Keyframe: true}}, frameInterval); err == nil {
		t.Error("a keyframe got the time of the next picture, expected an error")
	}
}

func TestProcessIsKeptThroughAPauseOfTheSource(t *testing.T) {
	source := new(Source)
	source.AddPicture(makePicture(getClipConfig(t), 0))
	job := &Job{source: source, plan: Plan{Source: getClipConfig(t)}, killProcess: func(cause error) { t.Errorf("the process was killed: %v", cause) }}
	job.WaitForPictures(2*maxLag, time.Time{})
}
