package transcode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

const (
	// The first replacement starts at once. Those of processes that had no output wait, from firstRetryDelay on.
	firstRetryDelay, maxRetryDelay = 100 * time.Millisecond, 2 * time.Second
	// timestampOffset keeps the timestamps of a process positive, whatever the composition offsets.
	timestampOffset = 20 * time.Second
)

// run is the state of one process. source.mutex guards it.
type run struct {
	*Job
	origin    time.Duration   // the source's time at the process's timestamp 0
	slotIndex int             // of the source picture whose decode time belongs to pending[0]
	pending   []time.Duration // ascending presentation times of the pictures that were written and have no output
	isFed     bool            // the job's last picture was written
}

// supervise keeps a process running until the job's last picture is encoded or ctx ends.
func (j *Job) supervise(ctx context.Context) {
	for delay := time.Duration(0); ; {
		err := panics.Call(func() error { return j.runProcess(ctx) })
		if recovered, isPanic := errors.AsType[*panics.Error](err); isPanic {
			j.logger.Error("transcoding panicked", "cause", recovered.Cause, "stack", recovered.Stack)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		j.source.mutex.Lock()
		j.failure, delay = err, min(max(2*delay, firstRetryDelay), maxRetryDelay)
		if j.hasOutput {
			delay = 0
		}
		j.hasOutput = false
		j.source.mutex.Unlock()
		j.logger.Warn("replacing the transcoder", "error", err)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

// startRun waits for a keyframe from which the next picture can be decoded. It returns nil if ctx ends or the job has no more pictures.
func (j *Job) startRun(ctx context.Context, kill context.CancelCauseFunc) (r *run, skipCount int) {
	s := j.source
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for j.nextIndex = max(j.nextIndex, s.firstIndex); ; {
		next := s.getPicture(j.nextIndex)
		if next == nil && !s.isClosed && s.waitForChange(ctx.Done()) {
			j.nextIndex = max(j.nextIndex, s.firstIndex)
			continue
		} else if next == nil || !next.Config.IsEqual(j.plan.Source) {
			return nil, 0
		}
		if keyframe, found := s.findKeyframe(j.nextIndex); found {
			j.killProcess, j.overdueAt = kill, time.Time{}
			return &run{Job: j, origin: s.getPicture(keyframe).DecodeTime - timestampOffset, slotIndex: keyframe}, j.nextIndex - keyframe
		}
		j.nextIndex++
	}
}

// runProcess returns nil if no further process is needed.
func (j *Job) runProcess(ctx context.Context) error {
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	r, skipCount := j.startRun(ctx, kill)
	if r == nil {
		return nil
	}
	child, err := j.launch(ctx, &j.plan, skipCount)
	if err != nil {
		return err
	}
	go r.writeInput(ctx, kill, child.input, r.slotIndex)
	var outputs []<-chan videoTag
	for _, output := range child.outputs {
		outputs = append(outputs, streamTags(ctx, kill, output))
	}
	if err = panics.Call(func() error { return r.readOutputs(ctx, outputs) }); err == io.EOF {
		defer time.AfterFunc(hangTimeout, func() { kill(nil) }).Stop() // it exits by itself, with a status that says why
	} else {
		kill(err)
	}
	exitErr := child.wait()
	j.source.mutex.Lock()
	defer j.source.mutex.Unlock()
	if cause := context.Cause(ctx); cause != nil && cause != context.Canceled {
		return cause
	} else if r.isFed && len(r.pending) == 0 {
		return nil
	}
	return exitErr
}

// convertTime returns the timestamp of sourceTime for the process.
func (r *run) convertTime(sourceTime time.Duration) time.Duration {
	return (sourceTime - r.origin).Round(time.Millisecond)
}

// writeInput writes the source's pictures from index on, until its configuration changes. Only the process can block it.
func (r *run) writeInput(ctx context.Context, kill context.CancelCauseFunc, input io.WriteCloser, index int) {
	defer input.Close()
	defer panics.Recover(func(recovered *panics.Error) { kill(recovered) })
	buffer := appendTag([]byte(flvHeader), videoTag{packetType: packetTypeRecord, isKeyframe: true, decodeTime: timestampOffset, presentationTime: timestampOffset, data: r.plan.Source.Record})
	for ; ; index++ {
		tag, found := r.waitForInput(ctx, index)
		if !found {
			return
		}
		buffer = appendTag(buffer, tag)
		if _, err := input.Write(buffer); err != nil {
			return
		}
		buffer = buffer[:0]
	}
}

func (r *run) waitForInput(ctx context.Context, index int) (tag videoTag, found bool) {
	s := r.source
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index == s.getEndIndex() && !s.isClosed && s.waitForChange(ctx.Done()) {
	}
	picture := s.getPicture(index)
	if picture == nil || !picture.Config.IsEqual(r.plan.Source) {
		r.isFed = index >= s.firstIndex && ctx.Err() == nil
		return tag, false
	}
	presentationTime := picture.DecodeTime + picture.CompositionOffset
	position, _ := slices.BinarySearch(r.pending, presentationTime)
	r.pending = slices.Insert(r.pending, position, presentationTime)
	return videoTag{
		packetType: packetTypeFrame, isKeyframe: picture.Keyframe, data: picture.Data,
		decodeTime: r.convertTime(picture.DecodeTime), presentationTime: r.convertTime(presentationTime),
	}, true
}

// readOutputs accepts a picture only once every rung has it, so that a replacement starts all rungs at the same one.
func (r *run) readOutputs(ctx context.Context, outputs []<-chan videoTag) (err error) {
	configs := make([]*media.Config, len(outputs))
	for {
		picture, timestamp := make(Picture, len(outputs)), time.Duration(0)
		for index := 0; index < len(outputs); {
			switch tag, isOpen := <-outputs[index]; {
			case !isOpen:
				return io.EOF
			case tag.packetType == packetTypeRecord:
				if configs[index], err = media.ParseVideoConfig(tag.data, r.plan.Rungs[index].Bitrate); err != nil {
					return fmt.Errorf("ffmpeg's output: %w", err)
				}
				configs[index].PixelAspect, configs[index].Transform = r.plan.Source.PixelAspect, r.plan.Source.Transform
			case tag.packetType == packetTypeFrame && configs[index] != nil:
				picture[index], timestamp = media.Sample{Config: configs[index], Keyframe: tag.isKeyframe, Data: tag.data}, tag.presentationTime
				index++
			}
		}
		if err := r.addOutput(ctx, picture, timestamp); err != nil {
			return err
		}
	}
}

// addOutput gives picture the times of the source's. Pending pictures before timestamp were skipped, or could not be decoded.
func (r *run) addOutput(ctx context.Context, picture Picture, timestamp time.Duration) error {
	s := r.source
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil { // nextIndex may have moved on
		return ctx.Err()
	}
	// Pictures less than 1 ms apart have equal timestamps, so only those that precede timestamp are passed over.
	count := 1
	for count < len(r.pending) && r.convertTime(r.pending[count-1]) < timestamp && r.convertTime(r.pending[count]) <= timestamp {
		count++
	}
	count = max(count, r.nextIndex-r.slotIndex+1)
	slot := s.getPicture(r.slotIndex + count - 1)
	if count > len(r.pending) || slot == nil {
		return errors.New("ffmpeg produced a picture that the retained source lacks")
	}
	// After one picture out of order every later one has a later slot than its own. A new process starts aligned.
	if r.hasOutput && picture[0].Keyframe && timestamp+2*time.Millisecond < r.convertTime(r.pending[count-1]) {
		return errors.New("ffmpeg's keyframes are no longer aligned with those of the source")
	}
	for index := range picture {
		sample := &picture[index]
		sample.DecodeTime, sample.CompositionOffset = slot.DecodeTime, r.pending[count-1]-slot.DecodeTime
		if next := s.getPicture(r.slotIndex + count); next != nil {
			sample.Duration = next.DecodeTime - slot.DecodeTime
		}
		if !r.hasOutput { // a player may be initialized with the parameter sets of another process
			sample.Data = media.InsertParameterSets(sample.Config, sample.Data)
		}
		if len(r.configs) < len(picture) {
			r.configs = append(r.configs, sample.Config)
		}
	}
	r.pending, r.slotIndex = slices.Delete(r.pending, 0, count), r.slotIndex+count
	r.ready, r.nextIndex, r.hasOutput, r.overdueAt = append(r.ready, picture), r.slotIndex, true, time.Time{}
	s.notifyChange()
	return nil
}
