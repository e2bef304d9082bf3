package transcode

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

const (
	// audioCores is what one conversion reserves; see journal/whip.md.
	audioCores = 0.03
	aacBitrate = 128_000
	// maxAudioLag is how far ffmpeg may fall behind before the video waits for it. The packager would replace audio that
	// is twice as late with silence.
	maxAudioLag = 400 * time.Millisecond
	// audioTimeout ends a conversion whose ffmpeg makes no progress. It allows for a start on a busy machine.
	audioTimeout = 10 * time.Second
	// resultQueueLength spares the goroutines a switch for each sample.
	resultQueueLength = 64
)

var aacConfig, _ = media.NewAudioConfig(media.OpusConfig.SampleRate, media.OpusConfig.ChannelCount, 0)

// audioArguments make ffmpeg output each frame as soon as it has one.
var audioArguments = strings.Fields(fmt.Sprintf(`-nostdin -v error -protocol_whitelist pipe -probesize 32 -analyzeduration 1
	-threads 1 -f mp4 -i pipe:0 -filter_threads 1 -c:a aac -aac_coder fast -b:a %d -flush_packets 1 -f adts pipe:1`, aacBitrate))

// ConvertAudio returns source with its Opus as AAC, which every player decodes. If ffmpeg fails, Opus passes
// unchanged from then on. It stops reading source when ctx ends.
func (p *Pool) ConvertAudio(ctx context.Context, source media.Source, logger *slog.Logger) media.Source {
	return &convertedSource{
		pool: p, ctx: ctx, source: source, logger: logger, results: make(chan readResult, resultQueueLength),
	}
}

type readResult struct {
	sample media.Sample
	err    error
}

// convertedSource merges the input's video with the output of an audioEncoder.
type convertedSource struct {
	pool    *Pool
	ctx     context.Context
	source  media.Source
	logger  *slog.Logger
	results chan readResult

	isStarted bool
	err       error

	// These belong to readInput.
	encoder   *audioEncoder
	hasFailed bool
}

func (s *convertedSource) ReadSample() (media.Sample, error) {
	if !s.isStarted {
		s.isStarted = true
		go func() { s.sendResult(readResult{err: panics.Call(s.readInput)}) }()
	}
	if s.err != nil {
		return media.Sample{}, s.err
	}
	select {
	case result := <-s.results:
		s.err = result.err
		return result.sample, result.err
	case <-s.ctx.Done():
		return media.Sample{}, context.Cause(s.ctx)
	}
}

func (s *convertedSource) sendResult(result readResult) {
	select {
	case s.results <- result:
	case <-s.ctx.Done():
	}
}

func (s *convertedSource) sendSample(sample media.Sample) { s.sendResult(readResult{sample: sample}) }

// readInput returns the error of the source, after the last converted frame.
func (s *convertedSource) readInput() error {
	defer s.stopEncoder()
	for s.ctx.Err() == nil {
		sample, err := s.source.ReadSample()
		if err != nil {
			return err
		} else if !sample.Config.IsOpus() || s.hasFailed {
			s.sendSample(sample)
		} else if err := s.convertSample(sample); err != nil {
			s.hasFailed = true
			err = cmp.Or(s.stopEncoder(), err)
			s.logger.Warn("the audio stays Opus, which some players do not decode", "error", err)
			s.sendSample(sample)
		}
	}
	return context.Cause(s.ctx)
}

// convertSample starts ffmpeg only at the first frame, so that a sender that never connects costs none.
func (s *convertedSource) convertSample(sample media.Sample) (err error) {
	if len(sample.Data) == 0 {
		sample.Config = aacConfig
		s.sendSample(sample)
		return nil
	}
	if s.encoder == nil {
		if s.encoder, err = s.pool.startAudioEncoder(s.ctx, sample, s.sendSample); err != nil {
			return err
		}
	}
	return s.encoder.writeFrame(sample)
}

func (s *convertedSource) stopEncoder() error {
	stopped := s.encoder
	if s.encoder = nil; stopped == nil {
		return nil
	}
	return stopped.close()
}

// audioEncoder is one ffmpeg. It gets the Opus frames without their gaps, and anchors give its output their times again.
type audioEncoder struct {
	input          *os.File
	kill           context.CancelFunc
	progressed     chan struct{} // has an element after a frame of output
	outputPosition atomic.Int64  // of the latest such frame
	done           chan error    // gets the result once all output has been passed on

	buffer   []byte
	position time.Duration // of the next input frame

	mutex   sync.Mutex
	anchors []anchor // from the one that the next output frame follows
}

// anchor is a frame's position in ffmpeg's input, and its decode time.
type anchor struct{ position, decodeTime time.Duration }

// startAudioEncoder passes the converted frames of the track of first to handleFrame, in a goroutine of its own.
func (p *Pool) startAudioEncoder(
	ctx context.Context, first media.Sample, handleFrame func(media.Sample),
) (*audioEncoder, error) {
	// Sound is not optional, so its cores are booked even if none are free. Later sellers then wait.
	release, err := p.ReserveCores(audioCores, audioCores)
	if err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		release()
		return nil, err
	}
	defer reader.Close()
	ctx, kill := context.WithCancel(ctx)
	var messages tailBuffer
	command := p.newCommand(ctx, audioArguments)
	command.Stdin, command.Stderr = reader, &messages
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		kill()
		writer.Close()
		release()
		return nil, err
	}
	e := &audioEncoder{input: writer, kill: kill, progressed: make(chan struct{}, 1), done: make(chan error, 1)}
	e.buffer = media.AppendInit(nil, []*media.Config{first.Config})
	go func() {

		if panics.Call(func() error { return e.readFrames(output, first, handleFrame) }) != io.EOF {
			kill()
		}
		err := command.Wait()
		release()
		if err != nil {
			e.done <- fmt.Errorf("ffmpeg ended with %w: %s", err, messages.getLastLine())
		}
		close(e.done)
	}()
	return e, nil
}

func (e *audioEncoder) writeFrame(frame media.Sample) error {
	e.mutex.Lock()
	e.anchors = append(e.anchors, anchor{e.position, frame.DecodeTime})
	e.mutex.Unlock()
	frame.DecodeTime, frame.Duration = e.position, frame.Config.GetFrameDuration(frame.Data)
	e.position += frame.Duration
	e.buffer = media.AppendFragment(e.buffer, 1, [][]media.Sample{{frame}})
	e.input.SetWriteDeadline(time.Now().Add(audioTimeout))
	_, err := e.input.Write(e.buffer)
	e.buffer = e.buffer[:0]
	if err == nil {
		err = e.waitForOutput()
	}
	if err != nil {
		e.kill()
	}
	return err
}

// waitForOutput returns nil once the output is within maxAudioLag of the input.
func (e *audioEncoder) waitForOutput() error {
	for e.position-time.Duration(e.outputPosition.Load()) > maxAudioLag {
		select {
		case <-e.progressed:
		case err := <-e.done:
			return cmp.Or(err, errors.New("ffmpeg ended before its input"))
		case <-time.After(audioTimeout):
			return fmt.Errorf("ffmpeg gave no frame in %v", audioTimeout)
		}
	}
	return nil
}

// readFrames returns io.EOF after the last frame.
func (e *audioEncoder) readFrames(output io.Reader, template media.Sample, handleFrame func(media.Sample)) error {
	const headerSize = 7
	reader := bufio.NewReader(output)
	// The encoder's first frame only primes the decoder.
	for index := int64(-1); ; index++ {
		header, err := reader.Peek(headerSize)
		if err != nil {
			return err
		}
		data := make([]byte, max(media.GetADTSSize(header), headerSize))
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		if index >= 0 {
			template.Config, template.Keyframe, template.Data = aacConfig, true, data[headerSize:]
			template.DecodeTime = e.findDecodeTime(aacConfig.GetAudioDuration(index))
			handleFrame(template)
			e.outputPosition.Store(int64(aacConfig.GetAudioDuration(index)))
			select {
			case e.progressed <- struct{}{}:
			default:
			}
		}
	}
}

// findDecodeTime is called with rising positions.
func (e *audioEncoder) findDecodeTime(position time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for len(e.anchors) > 1 && e.anchors[1].position <= position {
		e.anchors = e.anchors[1:]
	}
	return e.anchors[0].decodeTime + position - e.anchors[0].position
}

// close returns once the last frame has been passed on.
func (e *audioEncoder) close() error {
	defer e.kill()
	e.input.Close()
	defer time.AfterFunc(audioTimeout, e.kill).Stop()
	return <-e.done
}
