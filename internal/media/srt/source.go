package srt

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/mpegts"
)

const (
	// queueLength is about 4 s at 10 Mbit/s. SRT cannot slow a live sender down, so later packets are lost.
	queueLength = 4096
	// maxHeldSize bounds what the library holds back for its delivery time, which the caller chooses.
	maxHeldSize   = 32 << 20
	checkInterval = 100 * time.Millisecond
	// frameTimeout ends a connection whose packets give no frame.
	frameTimeout = 30 * time.Second
)

// source is the media.Source of one caller.
type source struct {
	request  gosrt.ConnRequest
	onAccept func()

	mutex      sync.Mutex // ReadSample may still run when the handler has returned
	connection gosrt.Conn

	packets    chan packet.Packet
	receiveErr error         // is set before packets is closed
	isDraining atomic.Bool   // the caller has closed the connection
	done       chan struct{} // is closed with packets

	demultiplexer mpegts.Demultiplexer
	nextNumber    uint32 // the sequence number that follows the latest packet's
	err           error
}

// ReadSample returns io.EOF after the caller has closed its connection.
func (s *source) ReadSample() (media.Sample, error) {
	if s.packets == nil && s.err == nil {
		s.err = s.accept()
	}
	deadline := time.Now().Add(frameTimeout)
	for {
		if sample, ok := s.demultiplexer.TakeSample(); ok {
			return sample, nil
		}
		switch {
		case s.err != nil:
			return media.Sample{}, s.err
		case time.Now().After(deadline):
			s.err = media.NewInputError("no frame arrived in %v: send MPEG-TS with H.264 and AAC", frameTimeout)
		default:
			s.err = s.readPacket()
		}
	}
}

func (s *source) readPacket() error {
	p, ok := <-s.packets
	if !ok && s.receiveErr == io.EOF {
		return cmp.Or(s.demultiplexer.Finish(), io.EOF)
	} else if !ok {
		return s.receiveErr
	}
	defer p.Decommission()
	number := p.Header().PacketSequenceNumber
	if number.Val() != s.nextNumber {
		s.demultiplexer.MarkLoss()
	}
	s.nextNumber = number.Inc().Val()
	return s.demultiplexer.AddData(p.Data())
}

func (s *source) accept() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection, err = s.request.Accept(); err != nil {
		return err
	}
	s.onAccept()
	s.packets = make(chan packet.Packet, queueLength)
	go func() {
		s.receiveErr = s.receivePackets()
		s.connection.Close()
		close(s.packets)
		close(s.done)
	}()
	return nil
}

// receivePackets fills s.packets. It returns io.EOF after the last packet of a caller that has closed.
func (s *source) receivePackets() error {
	lastArrival := time.Now()
	for {
		s.connection.SetReadDeadline(time.Now().Add(checkInterval))
		wasDraining := s.isDraining.Load()
		heldSize, packetCount := s.getHeldSize(), 0
		p, err := s.connection.ReadPacket()
		for ; err == nil; p, err = s.connection.ReadPacket() {
			packetCount++
			select {
			case s.packets <- p:
			default:
				p.Decommission()
			}
		}
		if packetCount > 0 {
			lastArrival = time.Now()
		}
		switch {
		case wasDraining && heldSize == 0 && packetCount == 0:
			return io.EOF
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return errors.New("the SRT connection was closed by the relay")
		case time.Since(lastArrival) > idleTimeout:
			return fmt.Errorf("no SRT data arrived in %v", idleTimeout)
		case heldSize > maxHeldSize:
			return media.NewInputError("over %d MiB wait for their delivery time: lower the latency", maxHeldSize>>20)
		}
	}
}

// getHeldSize returns the memory of the packets that wait for their delivery time.
func (s *source) getHeldSize() uint64 {
	var statistics gosrt.Statistics
	s.connection.Stats(&statistics)
	return statistics.Instantaneous.PktRecvBuf * gosrt.MAX_PAYLOAD_SIZE
}

// drain returns once the packets of a caller that has closed are in s.packets.
func (s *source) drain() {
	s.isDraining.Store(true)
	<-s.done
}

// close ends the connection, or rejects the caller with code if it was not accepted.
func (s *source) close(code gosrt.RejectionReason) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == nil {
		s.request.Reject(code)
	} else {
		s.connection.Close()
	}
}
