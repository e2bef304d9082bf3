//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// encodeClips encodes the same pictures with AAC, and with Opus for WHIP.
func (b *benchmark) encodeClips(ctx context.Context) error {
	const format = "-v error -f lavfi -i testsrc2=s=1280x720:r=30:d=10 -f lavfi -i anoisesrc=r=48000:d=10 -c:v libx264 " +
		"-preset veryfast -b:v %[1]d -minrate %[1]d -maxrate %[1]d -bufsize %[1]d -x264-params nal-hrd=cbr -bf 0 -g 60 " +
		"-sc_threshold 0 -pix_fmt yuv420p -c:a aac -b:a %[2]d"
	b.clipPath, b.opusClipPath = filepath.Join(b.directory, "clip.flv"), filepath.Join(b.directory, "opus.mp4")
	opusOptions := fmt.Sprintf("-c:v copy -c:a libopus -ac 2 -vbr off -b:a %d", audioBitrate)
	for _, arguments := range [][]string{
		append(strings.Fields(fmt.Sprintf(format, videoBitrate, audioBitrate)), b.clipPath),
		slices.Concat([]string{"-v", "error", "-i", b.clipPath}, strings.Fields(opusOptions), []string{b.opusClipPath}),
	} {
		if output, err := exec.CommandContext(ctx, "ffmpeg", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("encode the clip: %w: %s", err, output)
		}
	}
	return nil
}

func (b *benchmark) listRTMPArguments(url string) []string {
	return []string{"-i", b.clipPath, "-c", "copy", "-f", "flv", url}
}

func (b *benchmark) listSRTArguments(address, streamID string) []string {
	url := fmt.Sprintf("srt://%s?latency=400000&streamid=%s", address, streamID)
	return []string{"-i", b.clipPath, "-c", "copy", "-pes_payload_size", "0", "-f", "mpegts", url}
}

func (b *benchmark) listWHIPArguments(url string) []string {
	return []string{"-i", b.opusClipPath, "-c", "copy", "-ts_buffer_size", "4000000", "-f", "whip", url}
}

// startEncoders starts one ffmpeg for each seller of s, spread over a second. listArguments takes a stream's name.
func (b *benchmark) startEncoders(c *cleanups, s *server, listArguments func(stream string) []string) (err error) {
	if s.idleMemory, err = readResidentSize(s.processID); err != nil {
		return err
	}
	for index := range b.sellerCount {
		arguments := append(strings.Fields("-v error -nostdin -re -stream_loop -1"), listArguments(formatStream(index))...)
		command := exec.Command("ffmpeg", arguments...)
		if slices.Contains(arguments, "whip") {
			command = exec.Command(b.whipFFmpeg, arguments...)
		}
		command.Stderr = os.Stderr
		if err := c.startProcess(command); err != nil {
			return err
		}
		time.Sleep(time.Second / time.Duration(b.sellerCount))
	}
	return nil
}

func formatStream(index int) string { return "seller-" + strconv.Itoa(index) }
