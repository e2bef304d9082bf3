package media

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
)

// Limits on a fragmented MP4 input.
const (
	maxMetadataBoxSize     = 1 << 20  // moov or moof
	maxMediaBoxSize        = 64 << 20 // mdat: 16 s at the bitrate limit of a rendition
	maxFragmentSampleCount = 16384
	fragmentHint           = "with ffmpeg, use -f mp4 -movflags +cmaf+frag_keyframe+empty_moov -frag_duration 200000"
)

// Reader is a Source that demultiplexes fragmented MP4 as it arrives. A new
// moov box may appear between fragments. Sample.Track is the MP4 track ID.
type Reader struct {
	source   io.Reader
	position int64 // of the next byte of source
	tracks   []*inputTrack
	pending  []Sample

	moof         []byte // waiting for its mdat
	moofPosition int64
}

// NewReader returns a reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// ReadSample implements Source. It returns io.EOF only between fragments.
func (r *Reader) ReadSample() (Sample, error) {
	for len(r.pending) == 0 {
		if err := r.readBox(); err != nil {
			return Sample{}, err
		}
	}
	sample := r.pending[0]
	r.pending[0] = Sample{}
	r.pending = r.pending[1:]
	return sample, nil
}

func (r *Reader) readBox() error {
	start := r.position
	boxType, size, err := r.readBoxHeader()
	if err == io.EOF && r.moof != nil {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	limit := uint64(maxMetadataBoxSize)
	switch {
	case start == 0 && boxType != "ftyp":
		return NewInputError("the input does not start with an MP4 ftyp box: %s", fragmentHint)
	case boxType == "mdat" && r.moof == nil:
		return NewInputError("the MP4 has media data outside a fragment: %s", fragmentHint)
	case boxType == "moof" && r.tracks == nil:
		return NewInputError("the MP4 has a fragment before its moov box: %s", fragmentHint)
	case boxType != "moov" && boxType != "moof":
		limit = maxMediaBoxSize
	}
	if size > limit {
		return NewInputError("MP4 box %q has %d bytes, limit %d: %s", boxType, size, limit, fragmentHint)
	}
	bodyPosition := r.position
	body, err := AppendFull(nil, r.source, int(size))
	if err != nil {
		return err
	}
	r.position += int64(size)
	switch boxType {
	case "moov":
		return r.setMovie(body)
	case "moof":
		r.moof, r.moofPosition = body, start
	case "mdat":
		return r.parseFragment(body, bodyPosition)
	}
	return nil
}

func (r *Reader) readBoxHeader() (boxType string, bodySize uint64, err error) {
	header := make([]byte, boxHeaderSize, 2*boxHeaderSize)
	if _, err := io.ReadFull(r.source, header); err != nil {
		return "", 0, err
	}
	size := uint64(binary.BigEndian.Uint32(header))
	if size == 1 {
		if header, err = AppendFull(header, r.source, 8); err != nil {
			return "", 0, err
		}
		size = binary.BigEndian.Uint64(header[boxHeaderSize:])
	}
	r.position += int64(len(header))
	boxType = string(header[4:boxHeaderSize])
	if size < uint64(len(header)) {
		return "", 0, NewInputError("MP4 box %q has size %d: %s", boxType, size, fragmentHint)
	}
	return boxType, size - uint64(len(header)), nil
}

// AppendFull appends exactly size bytes of source to buffer, or fails with an
// error other than io.EOF. The buffer grows with the bytes received, so that a
// length field alone allocates little.
func AppendFull(buffer []byte, source io.Reader, size int) ([]byte, error) {
	for size > 0 {
		start := len(buffer)
		step := min(size, max(start, 64<<10))
		buffer = slices.Grow(buffer, step)[:start+step]
		if _, err := io.ReadFull(source, buffer[start:]); err == io.EOF {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
		size -= step
	}
	return buffer, nil
}

func (r *Reader) setMovie(moov []byte) (err error) {
	if r.tracks, err = parseMovie(moov); err != nil {
		return err
	}
	r.moof = nil
	for _, track := range r.tracks {
		if track.config != nil {
			r.pending = append(r.pending, Sample{Track: int(track.id), Config: track.config})
		}
	}
	if len(r.pending) == 0 {
		return NewInputError("the MP4 has neither a video nor an audio track")
	}
	return nil
}

// fragment is the state of parsing one moof and its mdat.
type fragment struct {
	data         []byte // the body of the mdat box
	dataPosition int64  // of data in the input
	nextPosition int64  // of the next sample in the input
	samples      []Sample
	sampleCount  int // includes ignored samples
	totalSize    int
}

func (r *Reader) parseFragment(data []byte, dataPosition int64) error {
	f := fragment{data: data, dataPosition: dataPosition, nextPosition: r.moofPosition}
	for traf := range listBoxes(r.moof, "traf") {
		if err := r.parseTrackFragment(&f, traf); err != nil {
			return err
		}
	}
	slices.SortStableFunc(f.samples, func(a, b Sample) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	r.pending, r.moof = f.samples, nil
	return nil
}

func (r *Reader) parseTrackFragment(f *fragment, traf []byte) error {
	header := fieldReader{rest: findBox(traf, "tfhd")}
	flags, trackID := header.getUint32(), header.getUint32()
	index := slices.IndexFunc(r.tracks, func(track *inputTrack) bool { return track.id == trackID })
	if index < 0 {
		return NewInputError("an MP4 fragment names track %d, which the moov box lacks", trackID)
	}
	if flags&tfhdBaseDataOffset != 0 {
		f.nextPosition = int64(header.getUint(8))
	} else if flags&tfhdDefaultBaseIsMoof != 0 {
		f.nextPosition = r.moofPosition
	}
	header.getOptionalUint32(flags, tfhdDescriptionIndex, 0)
	track := *r.tracks[index] // the defaults apply to this fragment only
	track.defaultDuration = header.getOptionalUint32(flags, tfhdDefaultDuration, track.defaultDuration)
	track.defaultSize = header.getOptionalUint32(flags, tfhdDefaultSize, track.defaultSize)
	track.defaultFlags = header.getOptionalUint32(flags, tfhdDefaultFlags, track.defaultFlags)
	if tfdt := findBox(traf, "tfdt"); tfdt != nil {
		fields := fieldReader{rest: tfdt}
		track.nextTicks = fields.getSignedTime(fields.getTimeFieldSize())
	}
	basePosition := f.nextPosition
	for trun := range listBoxes(traf, "trun") {
		if err := f.parseRun(&track, basePosition, trun); err != nil {
			return err
		}
	}
	r.tracks[index].nextTicks = track.nextTicks
	return nil
}

func (f *fragment) parseRun(track *inputTrack, basePosition int64, trun []byte) error {
	fields := fieldReader{rest: trun}
	flags, count := fields.getUint32(), fields.getUint32()
	if uint64(f.sampleCount)+uint64(count) > maxFragmentSampleCount {
		return NewInputError("an MP4 fragment has more than %d samples: %s", maxFragmentSampleCount, fragmentHint)
	}
	f.sampleCount += int(count)
	if flags&trunDataOffset != 0 {
		f.nextPosition = basePosition + int64(int32(fields.getUint32()))
	}
	defaultFlags := fields.getOptionalUint32(flags, trunFirstFlags, track.defaultFlags)
	for range count {
		duration := int64(fields.getOptionalUint32(flags, trunDuration, track.defaultDuration))
		size := int64(fields.getOptionalUint32(flags, trunSize, track.defaultSize))
		sampleFlags := fields.getOptionalUint32(flags, trunFlags, defaultFlags)
		compositionOffset := int64(int32(fields.getOptionalUint32(flags, trunCompositionOffset, 0)))
		offset := f.nextPosition - f.dataPosition
		f.totalSize += int(size)
		if fields.truncated || offset < 0 || offset > int64(len(f.data))-size || f.totalSize > len(f.data) {
			return NewInputError("a sample of MP4 track %d, with %d bytes at offset %d, does not fit its mdat box of %d bytes", track.id, size, offset, len(f.data))
		}
		if track.config != nil && size > 0 {
			f.samples = append(f.samples, Sample{
				Track:             int(track.id),
				Config:            track.config,
				DecodeTime:        convertFromTicks(track.nextTicks-track.editTicks, track.timescale),
				CompositionOffset: convertFromTicks(compositionOffset, track.timescale),
				Duration:          convertFromTicks(duration, track.timescale),
				Keyframe:          track.config.Kind == Audio || sampleFlags&sampleIsNonSync == 0,
				Data:              f.data[offset : offset+size : offset+size],
			})
		}
		track.nextTicks += duration
		f.nextPosition += size
		defaultFlags = track.defaultFlags
	}
	return nil
}
