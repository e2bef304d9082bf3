package transcode

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

const (
	// niceness gives ffmpeg a tenth of the weight of the process that delivers live video.
	niceness = 10
	// firstOutputDescriptor is that of exec.Cmd.ExtraFiles[0].
	firstOutputDescriptor = 3
	// outputQueueLength is how many pictures one rung may be ahead of another.
	outputQueueLength = 256
)

// process is one running ffmpeg. Tests replace it with a fake.
type process struct {
	input   io.WriteCloser
	outputs []io.ReadCloser // by rung
	// wait returns why the process has exited.
	wait func() error
}

// launchFunc starts a process that decodes its first skipCount pictures without encoding them, and is killed when ctx ends.
type launchFunc func(ctx context.Context, plan *Plan, skipCount int) (process, error)

// buildArguments makes every stage output a picture as soon as it has one, with its timestamp, and a keyframe wherever the source has one.
func buildArguments(plan *Plan, skipCount int) []string {
	graph := fmt.Sprintf("[0:v]trim=start_frame=%d,split=%d", skipCount, len(plan.Rungs))
	var scalers, outputs string
	for index, rung := range plan.Rungs {
		graph += fmt.Sprintf("[in%d]", index)
		scalers += fmt.Sprintf(";[in%d]scale=%d:%d:flags=bilinear,format=yuv420p,setsar=1[out%[1]d]", index, rung.Width, rung.Height)
		outputs += fmt.Sprintf(` -map [out%d] -fps_mode passthrough -enc_time_base 1:1000 -c:v libx264 -preset veryfast -tune zerolatency -threads %d
			-b:v %d -maxrate %[3]d -bufsize %[3]d -force_key_frames source -forced-idr 1
			-x264-params fps=%d:force-cfr=1:keyint=infinite:scenecut=0:vbv-init=0.5 -flush_packets 1 -flvflags no_duration_filesize -f flv pipe:%d`,
			index, plan.countThreads(rung), rung.Bitrate, plan.FrameRate, firstOutputDescriptor+index)
	}
	return strings.Fields(`-nostdin -v error -copyts -protocol_whitelist pipe -probesize 32 -analyzeduration 1 -fpsprobesize 0
		-threads 1 -noautorotate -f flv -i pipe:0 -filter_complex_threads 1 -filter_complex ` + graph + scalers + outputs)
}

// newCommand gives ffmpeg no secret of the environment, since it decodes a seller's bytes.
func (p *Pool) newCommand(ctx context.Context, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, p.ffmpeg, arguments...)
	command.Env = []string{"PATH=" + os.Getenv("PATH")}
	if libraryPath := os.Getenv("LD_LIBRARY_PATH"); libraryPath != "" {
		command.Env = append(command.Env, "LD_LIBRARY_PATH="+libraryPath)
	}
	return command
}

func (p *Pool) launchProcess(ctx context.Context, plan *Plan, skipCount int) (started process, err error) {
	command := p.newCommand(ctx, buildArguments(plan, skipCount))
	var messages tailBuffer
	command.Stderr = &messages
	defer func() {
		for index, file := range command.ExtraFiles {
			file.Close()
			if err != nil {
				started.outputs[index].Close()
			}
		}
	}()
	for range plan.Rungs {
		reader, writer, err := os.Pipe()
		if err != nil {
			return started, err
		}
		started.outputs, command.ExtraFiles = append(started.outputs, reader), append(command.ExtraFiles, writer)
	}
	if started.input, err = command.StdinPipe(); err != nil {
		return started, err
	}
	if err := command.Start(); err != nil {
		return started, err
	}
	// Its threads inherit this, since it creates them after its first input. It fails only if the process has exited or is nicer already.
	_ = unix.Setpriority(unix.PRIO_PROCESS, command.Process.Pid, niceness)
	started.wait = func() error {
		command.Wait() // ProcessState has the result
		return fmt.Errorf("ffmpeg ended with %v%s", command.ProcessState, strings.TrimSuffix(": "+messages.getLastLine(), ": "))
	}
	return started, nil
}

// streamTags returns the tags of output, which it closes at its end or when ctx ends. A panic goes to kill.
func streamTags(ctx context.Context, kill context.CancelCauseFunc, output io.ReadCloser) <-chan videoTag {
	tags := make(chan videoTag, outputQueueLength)
	context.AfterFunc(ctx, func() { output.Close() })
	go func() {
		defer close(tags)
		defer panics.Recover(func(recovered *panics.Error) { kill(recovered) })
		readTags(bufio.NewReader(output), func(tag videoTag) { // the process's exit explains any error
			select {
			case tags <- tag:
			case <-ctx.Done():
			}
		})
	}()
	return tags
}

// tailBuffer keeps the end of what is written to it.
type tailBuffer struct{ data []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	const maxSize = 512
	b.data = append(b.data, data...)
	b.data = bytes.Clone(b.data[max(len(b.data)-maxSize, 0):])
	return len(data), nil
}

func (b *tailBuffer) getLastLine() string {
	text := strings.TrimSpace(string(b.data))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
