package mpegts

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/asticode/go-astits"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxTablePacketCount exceeds the packets of a section of the largest size, which is 1024 bytes.
const maxTablePacketCount = 32

// stream is an entry of the program map.
type stream struct {
	pid   int
	kind  media.Kind
	index int // among the streams of its kind
}

type codec struct {
	kind media.Kind
	name string
}

// Unsupported codecs, by stream type and by the format identifier of a registration descriptor.
var (
	codecsByType = map[astits.StreamType]codec{
		0x01: {media.Video, "MPEG-1 video"}, 0x02: {media.Video, "MPEG-2 video"}, 0x10: {media.Video, "MPEG-4 video"},
		0x24: {media.Video, "HEVC"}, 0x33: {media.Video, "VVC"},
		0x03: {media.Audio, "MP2 or MP3"}, 0x04: {media.Audio, "MP2 or MP3"}, 0x11: {media.Audio, "AAC in LATM"},
		0x81: {media.Audio, "AC-3"}, 0x87: {media.Audio, "E-AC-3"},
	}
	codecsByFormat = map[string]codec{
		"AV01": {media.Video, "AV1"}, "Opus": {media.Audio, "Opus"},
		"AC-3": {media.Audio, "AC-3"}, "EAC3": {media.Audio, "E-AC-3"},
	}
)

var errNoPacket = errors.New("no packet is pending")

// tableReader finds the map of the first program. It gives astits no media, because astits copies a PES packet again
// for each of its transport packets.
type tableReader struct {
	demuxer     *astits.Demuxer
	pending     []byte
	packetCount int // since the latest table
	program     astits.PATProgram
}

// Read gives the demuxer the pending packet.
func (r *tableReader) Read(buffer []byte) (int, error) {
	if len(r.pending) == 0 {
		return 0, errNoPacket
	}
	size := copy(buffer, r.pending)
	r.pending = r.pending[size:]
	return size, nil
}

// addPacket takes a packet and its bytes. It returns the program's streams if the packet completes their map.
// A malformed table is ignored, since encoders repeat their tables.
func (r *tableReader) addPacket(p packet, data []byte) (streams []stream, err error) {
	if p.pid != int(astits.PIDPAT) && p.pid != int(r.program.ProgramMapID) {
		return nil, nil
	}
	if r.packetCount++; r.demuxer == nil || r.packetCount > maxTablePacketCount {
		r.demuxer = astits.NewDemuxer(context.Background(), r, astits.DemuxerOptPacketSize(packetSize))
		r.packetCount = 0
	}
	r.pending = data
	for {
		table, readErr := r.demuxer.NextData()
		switch {
		case readErr != nil:
			return streams, err
		case table.PAT != nil:
			r.setProgram(table.PAT.Programs)
		case table.PMT != nil && table.PMT.ProgramNumber == r.program.ProgramNumber:
			streams, err = selectStreams(table.PMT.ElementaryStreams)
		}
		r.packetCount = 0
	}
}

func (r *tableReader) setProgram(programs []*astits.PATProgram) {
	// Number 0 names the network information table.
	if index := slices.IndexFunc(programs, func(p *astits.PATProgram) bool { return p.ProgramNumber > 0 }); index >= 0 {
		r.program = *programs[index]
	}
}

// selectStreams returns every H.264 stream and the first in AAC, or nil if there are none.
func selectStreams(entries []*astits.PMTElementaryStream) ([]stream, error) {
	var video, audio []stream
	var audioErr error
	for _, entry := range entries {
		switch unsupported := findUnsupportedCodec(entry); {
		case entry.StreamType == astits.StreamTypeH264Video:
			video = append(video, stream{pid: int(entry.ElementaryPID), kind: media.Video, index: len(video)})
		case entry.StreamType == astits.StreamTypeAACAudio && audio == nil:
			audio = []stream{{pid: int(entry.ElementaryPID), kind: media.Audio}}
		case unsupported.kind == media.Video:
			return nil, media.NewCodecError(media.Video, unsupported.name)
		case unsupported.kind == media.Audio:
			audioErr = media.NewCodecError(media.Audio, unsupported.name)
		}
	}
	switch {
	case audio == nil && audioErr != nil:
		return nil, audioErr
	case len(video) > segment.MaxRenditions:
		return nil, media.NewInputError("got %d video streams: send at most %d", len(video), segment.MaxRenditions)
	}
	return append(video, audio...), nil
}

func findUnsupportedCodec(entry *astits.PMTElementaryStream) codec {
	for _, descriptor := range entry.ElementaryStreamDescriptors {
		if descriptor.Registration == nil {
			continue
		}
		format := binary.BigEndian.AppendUint32(nil, descriptor.Registration.FormatIdentifier)
		if found, ok := codecsByFormat[string(format)]; ok {
			return found
		}
	}
	return codecsByType[entry.StreamType]
}
