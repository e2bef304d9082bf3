// Package mpegts turns a live MPEG transport stream (ISO/IEC 13818-1) with H.264 and AAC into media samples.
package mpegts

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	packetSize = 188
	syncByte   = 0x47
	// Samples are withheld until every track has a configuration, for at most this duration and size.
	maxStartDuration = time.Second
	maxStartSize     = 4 << 20
	// frameTimeout is how far the other tracks advance before a picture without a successor counts as complete.
	frameTimeout = 500 * time.Millisecond
)

// Demultiplexer takes the first program of a transport stream. Its zero value is ready for use.
type Demultiplexer struct {
	partial []byte // the start of a packet
	tables  tableReader
	tracks  []*track
	clock   clock

	samples   []media.Sample
	heldSize  int
	isStarted bool
}

// packet is a transport packet.
type packet struct {
	pid, counter                                 int
	isStart, isRandomAccess, isDiscontinuous, ok bool
	payload                                      []byte
}

// parsePacket takes packetSize bytes. The result is not ok if the packet is marked as corrupt or has no payload.
func parsePacket(data []byte) packet {
	p := packet{
		pid: int(data[1]&0x1f)<<8 | int(data[2]), counter: int(data[3] & 0x0f),
		isStart: data[1]&0x40 != 0, payload: data[4:],
	}
	if hasAdaptationField := data[3]&0x20 != 0; hasAdaptationField {
		if size := int(data[4]); size > 0 {
			p.isDiscontinuous, p.isRandomAccess = data[5]&0x80 != 0, data[5]&0x40 != 0
		}
		p.payload = data[min(5+int(data[4]), packetSize):]
	}
	p.ok = data[1]&0x80 == 0 && data[3]&0x10 != 0
	return p
}

// AddData takes the next bytes of the stream, which need not be whole packets. It does not retain data.
func (d *Demultiplexer) AddData(data []byte) error {
	if len(d.partial) > 0 {
		data = append(d.partial, data...)
	}
	for len(data) >= packetSize {
		if data[0] != syncByte {
			data = data[1:]
			continue
		}
		if err := d.addPacket(data[:packetSize]); err != nil {
			return err
		}
		data = data[packetSize:]
	}
	d.partial = append(d.partial[:0], data...)
	return nil
}

// MarkLoss states that bytes are missing before the next AddData.
func (d *Demultiplexer) MarkLoss() {
	d.partial = d.partial[:0]
	for _, t := range d.tracks {
		t.markLoss()
	}
}

// Finish releases the last pictures at the end of the stream.
func (d *Demultiplexer) Finish() error {
	d.isStarted = true
	for _, t := range d.tracks {
		if err := t.finishPicture(); err != nil {
			return err
		}
	}
	return nil
}

// TakeSample returns the next sample, if there is one.
func (d *Demultiplexer) TakeSample() (sample media.Sample, ok bool) {
	if !d.isStarted || len(d.samples) == 0 {
		return sample, false
	}
	sample, d.samples[0] = d.samples[0], sample
	d.samples = d.samples[1:]
	return sample, true
}

func (d *Demultiplexer) addPacket(data []byte) error {
	p := parsePacket(data)
	if !p.ok {
		return nil
	}
	index := slices.IndexFunc(d.tracks, func(t *track) bool { return t.pid == p.pid })
	if index < 0 {
		streams, err := d.tables.addPacket(p, data)
		if streams == nil {
			return err
		}
		return d.setStreams(streams)
	}
	if err := d.tracks[index].addPacket(p); err != nil {
		return err
	}
	if !p.isStart {
		return nil
	}
	for _, t := range d.tracks {
		if (d.clock.getTime() - t.lastPacketTime).Abs() < frameTimeout {
			continue
		}
		if err := t.finishPicture(); err != nil {
			return err
		}
	}
	return nil
}

// setStreams applies a program map. A track that it lists as before continues.
func (d *Demultiplexer) setStreams(streams []stream) error {
	tracks := make([]*track, len(streams))
	for index, s := range streams {
		tracks[index] = &track{stream: s, clock: &d.clock, addSample: d.addSample, counter: noCounter}
	}
	for _, t := range d.tracks {
		if index := slices.Index(streams, t.stream); index >= 0 {
			tracks[index] = t
		} else if err := t.finishPicture(); err != nil {
			return err
		}
	}
	d.tracks = tracks
	return nil
}

// addSample queues sample. Until the start, announcements precede all frames, so the packager awaits each track.
func (d *Demultiplexer) addSample(sample media.Sample) {
	if d.isStarted {
		d.samples = append(d.samples, sample)
		return
	}
	firstFrame := slices.IndexFunc(d.samples, func(s media.Sample) bool { return s.Data != nil })
	if firstFrame < 0 {
		firstFrame = len(d.samples)
	}
	if sample.Data == nil {
		d.samples = slices.Insert(d.samples, firstFrame, sample)
	} else {
		d.samples = append(d.samples, sample)
		d.isStarted = (sample.DecodeTime - d.samples[firstFrame].DecodeTime).Abs() > maxStartDuration
	}
	d.heldSize += max(len(sample.Data), 4*packetSize) // also bounds the number of samples
	isConfigured := !slices.ContainsFunc(d.tracks, func(t *track) bool { return t.config == nil })
	d.isStarted = d.isStarted || isConfigured || d.heldSize > maxStartSize
}

// clock removes the wraps of the 33-bit timestamps, which all tracks share.
type clock struct {
	ticks int64 // of the latest timestamp, at 90 kHz
}

func (c *clock) advance(timestamp int64) { c.ticks += subtractTimestamps(timestamp, c.ticks) }

func (c *clock) getTime() time.Duration { return convertFromTicks(c.ticks) }

func subtractTimestamps(a, b int64) int64 { return (a - b) << 31 >> 31 }

func convertFromTicks(ticks int64) time.Duration { return time.Duration(ticks * 100_000 / 9) }
