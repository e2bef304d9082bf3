//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/bench/internal/srs"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	srsFrameRate = 30
	// frameHeaderSize covers FLV's AVC header, and the length and type of one NAL unit.
	frameHeaderSize                 = 10
	flvHeaderSize, flvTagHeaderSize = 13, 11
	rtmpSetChunkSize, rtmpVideo     = 1, 9
	rtmpCommand, rtmpHandshakeSize  = 20, 1536
)

// srsStream is one stream of synthetic video without audio, which spares SRS 47 tags a second. Frame N is captured N frames after start.
type srsStream struct {
	start         time.Time
	frameSize     int
	framesPerPart int
}

func (s *srsStream) getCaptureTime(frameIndex int) time.Time {
	return s.start.Add(time.Duration(frameIndex) * time.Second / srsFrameRate)
}

// startSRS starts SRS, which has one thread, with a publisher of the first stream.
func (t *testbed) startSRS(ctx context.Context, s setup) (*server, error) {
	link, err := t.attachLink(s, network.Rates{})
	if err != nil {
		return nil, err
	}
	httpAddress, rtmpAddress := link.GetEndpoint().GetListenAddress(0), link.GetEndpoint().GetListenAddress(1)
	executable, err := filepath.Abs(t.srsPath)
	command := exec.Command(executable, "-c", "srs.conf")
	command.Dir, command.Stdout, command.Stderr = t.directory, io.Discard, os.Stderr
	settings := srs.FormatSettings(rtmpAddress, httpAddress, t.srsWriteInterval)
	if err = errors.Join(err, os.WriteFile(filepath.Join(t.directory, "srs.conf"), []byte(settings), 0o600), t.pinCommand(command, s.coreCount)); err == nil {
		err = link.StartProcess(command)
	}
	if err != nil {
		return nil, fmt.Errorf("start SRS: %w", err)
	}
	stream := &srsStream{start: time.Now().Add(2 * time.Second), frameSize: s.segmentSizes[0] / srsFrameRate, framesPerPart: int(srsFrameRate * t.partDuration / time.Second)}
	started := &server{setup: s, address: netip.MustParseAddrPort(httpAddress), processID: command.Process.Pid, watch: stream.watch, stop: func() {
		command.Process.Kill()
		command.Wait()
	}}
	time.Sleep(time.Second)
	conn, err := net.Dial("tcp", rtmpAddress)
	if err == nil {
		go stream.publish(conn) // until SRS stops; a failure shows at the viewers
		err = sleep(ctx, time.Until(stream.start))
	}
	if err != nil {
		started.stop()
		return nil, fmt.Errorf("publish to SRS: %w", err)
	}
	return started, nil
}

// encodeAMF takes strings, numbers, nil, and objects as lists of keys and string values.
func encodeAMF(values ...any) (encoded []byte) {
	appendString := func(value string) {
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(value))), value...)
	}
	for _, value := range values {
		switch value := value.(type) {
		case int:
			encoded = binary.BigEndian.AppendUint64(append(encoded, 0), math.Float64bits(float64(value)))
		case string:
			encoded = append(encoded, 2)
			appendString(value)
		case []string:
			encoded = append(encoded, 3)
			for pair := range slices.Chunk(value, 2) {
				appendString(pair[0])
				encoded = append(encoded, encodeAMF(pair[1])...)
			}
			encoded = append(encoded, 0, 0, 9)
		default:
			encoded = append(encoded, 5)
		}
	}
	return encoded
}

// publish speaks the least RTMP that SRS accepts: one chunk for each message, and no wait for any answer.
func (s *srsStream) publish(conn net.Conn) {
	defer conn.Close()
	go io.Copy(io.Discard, conn)
	sendMessage := func(messageType, streamID byte, millis int, body []byte) error {
		header := []byte{3, byte(millis >> 16), byte(millis >> 8), byte(millis), byte(len(body) >> 16), byte(len(body) >> 8), byte(len(body)), messageType, streamID, 0, 0, 0}
		_, err := conn.Write(append(header, body...))
		return err
	}
	conn.Write(append([]byte{3}, make([]byte, 2*rtmpHandshakeSize)...)) // an error repeats at the first frame
	sendMessage(rtmpSetChunkSize, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<16))
	sendMessage(rtmpCommand, 0, 0, encodeAMF("connect", 1, []string{"app", "live", "tcUrl", "rtmp://" + serverName + "/live"}))
	sendMessage(rtmpCommand, 0, 0, encodeAMF("createStream", 2, nil))
	sendMessage(rtmpCommand, 1, 0, encodeAMF("publish", 3, nil, formatStream(0), "live"))
	frame := make([]byte, s.frameSize)
	for index, err := 0, error(nil); err == nil; index++ {
		copy(frame, binary.BigEndian.AppendUint32([]byte{0x27, 1, 0, 0, 0}, uint32(s.frameSize-frameHeaderSize+1)))
		frame[frameHeaderSize-1] = 1
		binary.BigEndian.PutUint32(frame[frameHeaderSize:], uint32(index))
		newPayloadKey(0, segment.Sequence(index)).Fill(frame[frameHeaderSize+4:], 0)
		time.Sleep(time.Until(s.getCaptureTime(index + 1))) // as with parts, a frame is sent when its duration is over
		err = sendMessage(rtmpVideo, 1, index*1000/srsFrameRate, frame)
	}
}

// watch verifies every frame, and records a delivery for each part's worth. Its delay is that of a part whose first
// frame is as old on arrival as the oldest of these: that age is what a player must buffer for.
func (s *srsStream) watch(v *viewer) error {
	if _, err := fmt.Fprintf(v.conn, "GET /live/%s.flv HTTP/1.1\r\nHost: %s\r\n\r\n", formatStream(0), serverName); err != nil {
		return err
	}
	response, err := readResponse(bufio.NewReaderSize(v.conn, 32<<10))
	if err != nil {
		return err
	}
	v.markAdmitted()
	tag := make([]byte, flvTagHeaderSize+s.frameSize+4)
	_, err = io.ReadFull(response.Body, tag[:flvHeaderSize])
	var maxAge time.Duration
	for frameCount := 1; err == nil; frameCount++ {
		if _, err := io.ReadFull(response.Body, tag); err != nil {
			return err
		}
		payload := tag[flvTagHeaderSize+frameHeaderSize : len(tag)-4]
		index, now := binary.BigEndian.Uint32(payload), time.Now()
		if !newPayloadKey(0, segment.Sequence(index)).Matches(payload[4:], 0) {
			return fmt.Errorf("frame %d differs", index)
		}
		if maxAge = max(maxAge, now.Sub(s.getCaptureTime(int(index)))); frameCount%s.framesPerPart == 0 {
			v.audience.recordDelivery(delivery{viewer: v, endedAt: now.Add(v.audience.testbed.partDuration - maxAge), receivedAt: now})
			maxAge = 0
		}
	}
	return err
}
