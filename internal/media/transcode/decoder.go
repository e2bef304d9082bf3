package transcode

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/media"
)

// One ffmpeg process decodes the pictures of many streams, since its start costs as much as dozens of them. Black
// frames follow each picture. They push it out of the decoder's reorder buffer, and replace the references from which
// the decoder would conceal the next stream's errors. The remainder of a frame's timestamp gives its role.
const (
	roleReference = iota
	rolePicture   // the only kind that is output
	roleEnd       // the first black frame
	roleCount
)

const (
	decoderNiceness  = 19
	jpegQuantizer    = 5
	outputBufferSize = 64 << 10
	// maxHeldCount is the most frames that an H.264 decoder holds back to reorder them.
	maxHeldCount  = 16
	flushCount    = maxHeldCount + 2
	decodeTimeout = 5 * time.Second
	// maxDecodedPixels is that of 4096x2304.
	maxDecodedPixels = 4096 * 2304
	// maxDecoderFrameCount keeps timestamps within FLV's range, and bounds any leak.
	maxDecoderFrameCount = 1 << 20
)

// ErrUndecodable says that ffmpeg has found no picture in the frames.
var ErrUndecodable = errors.New("the video cannot be decoded")

// decoder is an ffmpeg process that turns pictures into JPEG files. It is not safe for concurrent use.
type decoder struct {
	kill       context.CancelFunc
	wait       func() error
	input      io.Writer
	output     *multipart.Reader
	timestamps *bufio.Scanner // has a line for each frame with rolePicture or roleEnd, before that frame is output
	conversion conversion
	frameCount int
}

func buildDecoderArguments(c conversion) []string {
	filters := []string{
		fmt.Sprintf("select='mod(pts,%d)'", roleCount),
		"metadata=mode=add:key=k:value=1",
		fmt.Sprintf(`metadata=mode=print:key=k:direct=1:file='pipe\:%d'`, firstOutputDescriptor),
		fmt.Sprintf("select='eq(mod(pts,%d),%d)'", roleCount, rolePicture),
		c.formatFilters(),
	}
	return strings.Fields(fmt.Sprintf(`-nostdin -v error -copyts -protocol_whitelist pipe -probesize 32
		-analyzeduration 1 -fpsprobesize 0 -threads 1 -max_pixels %d -noautorotate -reinit_filter 0
		-f flv -i pipe:0 -filter_threads 1 -vf %s -fps_mode passthrough -enc_time_base 1:1000 -threads 1
		-c:v mjpeg -q:v %d -bitexact -flush_packets 1 -f mpjpeg pipe:1`,
		maxDecodedPixels, strings.Join(filters, ","), jpegQuantizer))
}

func (p *Pool) startDecoder(c conversion) (d *decoder, err error) {
	ctx, kill := context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			kill()
		}
	}()
	command := p.newCommand(ctx, buildDecoderArguments(c))
	var messages tailBuffer
	command.Stderr = &messages
	timestamps, timestampWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer timestampWriter.Close()
	context.AfterFunc(ctx, func() { timestamps.Close() })
	command.ExtraFiles = []*os.File{timestampWriter}
	d = &decoder{kill: kill, timestamps: bufio.NewScanner(timestamps), conversion: c}
	if d.input, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	d.output = multipart.NewReader(bufio.NewReaderSize(output, outputBufferSize), "ffmpeg")
	if err := command.Start(); err != nil {
		return nil, err
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, command.Process.Pid, decoderNiceness) // as in launchProcess
	d.wait = func() error {
		command.Wait() // ProcessState has the result
		return fmt.Errorf("ffmpeg ended with %v: %s", command.ProcessState, messages.getLastLine())
	}
	return d, nil
}

// stop ends the process, and returns how it has ended.
func (d *decoder) stop() error {
	d.kill()
	return d.wait()
}

// convertPicture returns the last of samples. After an error other than ErrUndecodable the decoder must be stopped.
func (d *decoder) convertPicture(samples []media.Sample) ([]byte, error) {
	var input []byte
	if d.frameCount == 0 { // ffmpeg takes the stream's parameters from its first frames
		input, _ = d.appendBlackFrames([]byte(flvHeader), roleReference)
	}
	input, pictureTime := d.appendSamples(input, samples)
	input, endTime := d.appendBlackFrames(input, roleEnd)
	defer time.AfterFunc(decodeTimeout, d.kill).Stop()
	written := make(chan error, 1)
	go func() {
		_, err := d.input.Write(input)
		written <- err
	}()
	encoded, err := d.readPicture(pictureTime, endTime)
	if err != nil && err != ErrUndecodable {
		d.kill()
	}
	if writeErr := <-written; writeErr != nil || err != nil {
		return nil, cmp.Or(writeErr, err)
	}
	return encoded, nil
}

// readPicture returns the frame with pictureTime, once that with endTime is decoded.
func (d *decoder) readPicture(pictureTime, endTime int) (encoded []byte, err error) {
	for d.timestamps.Scan() {
		var index, timestamp int
		if _, err := fmt.Sscanf(d.timestamps.Text(), "frame:%d pts:%d", &index, &timestamp); err != nil {
			continue // the line of the metadata
		}
		switch {
		case timestamp == endTime && encoded == nil:
			return nil, ErrUndecodable
		case timestamp == endTime:
			return encoded, nil
		case timestamp != pictureTime:
			return nil, fmt.Errorf("ffmpeg output a frame at %d ms, expected %d ms", timestamp, pictureTime)
		}
		part, err := d.output.NextRawPart()
		if err == nil {
			encoded, err = readPart(part)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, cmp.Or(d.timestamps.Err(), io.ErrUnexpectedEOF)
}

func readPart(part *multipart.Part) ([]byte, error) {
	size, err := strconv.ParseUint(part.Header.Get("Content-Length"), 10, 23)
	if err != nil {
		return nil, fmt.Errorf("ffmpeg output a picture without a valid length: %w", err)
	}
	data := make([]byte, size)
	_, err = io.ReadFull(part, data)
	return data, err
}

// appendSamples gives samples the next timestamps, in their order of presentation, and returns that of the last.
func (d *decoder) appendSamples(input []byte, samples []media.Sample) (_ []byte, pictureTime int) {
	order := make([]int, len(samples))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(samples[a].DecodeTime+samples[a].CompositionOffset,
			samples[b].DecodeTime+samples[b].CompositionOffset)
	})
	times := make([]int, len(samples))
	for rank, index := range order {
		times[index] = (d.frameCount + maxHeldCount + rank) * roleCount
	}
	times[len(times)-1] += rolePicture
	input = d.appendRecord(input, samples[0].Config)
	for index, sample := range samples {
		input = d.appendFrame(input, sample, times[index])
	}
	return input, times[len(times)-1]
}

// appendBlackFrames gives the first frame role, and returns its timestamp.
func (d *decoder) appendBlackFrames(input []byte, role int) (_ []byte, firstTime int) {
	black := media.ListBlackPictures()
	input = d.appendRecord(input, black[0].Config)
	firstTime = (d.frameCount+maxHeldCount)*roleCount + role
	input = d.appendFrame(input, black[0], firstTime)
	for index := 1; index < flushCount; index++ {
		input = d.appendFrame(input, black[index%len(black)], (d.frameCount+maxHeldCount)*roleCount)
	}
	return input, firstTime
}

func (d *decoder) getDecodeTime() time.Duration {
	return time.Duration(d.frameCount*roleCount) * time.Millisecond
}

func (d *decoder) appendRecord(input []byte, config *media.Config) []byte {
	return appendTag(input, videoTag{
		packetType: packetTypeRecord, isKeyframe: true, data: config.Record,
		decodeTime: d.getDecodeTime(), presentationTime: d.getDecodeTime(),
	})
}

func (d *decoder) appendFrame(input []byte, sample media.Sample, timestamp int) []byte {
	input = appendTag(input, videoTag{
		packetType: packetTypeFrame, isKeyframe: sample.Keyframe, data: sample.Data,
		decodeTime: d.getDecodeTime(), presentationTime: time.Duration(timestamp) * time.Millisecond,
	})
	d.frameCount++
	return input
}
