package media

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Limits on an MP4 input.
const (
	maxMetadataBoxSize     = 1 << 20  // moov or moof of a stream
	maxMediaBoxSize        = 64 << 20 // mdat of a stream: 16 s at the bitrate limit of a rendition
	maxFragmentSampleCount = 65536
	maxSegmentSampleCount  = 2 * maxQueuedSampleCount // of one payload, which has two tracks
	// A file's limits allow 12 hours at 60 frames/s.
	maxFileMetadataBoxSize = 128 << 20
	maxFileSampleCount     = 5_000_000
	fragmentHint           = "with ffmpeg, use -f mp4 -movflags +cmaf+frag_keyframe+empty_moov -frag_duration 200000"
)

// ErrNotFragmented is the InputError for an MP4 that only NewFileReader can read.
var ErrNotFragmented = NewInputError("the MP4 is not fragmented: %s, or send the file with vokalo publish --input", fragmentHint)

// Reader is a Source that demultiplexes MP4 or QuickTime. A new moov box may appear between fragments.
// Sample.Track is the track ID in the first moov box. The tracks of a later one take over those numbers, whatever their IDs.
type Reader struct {
	// MaxBitrate, in bit/s, bounds the speed of the pictures that an edit list hides. 0 means segment.MaxBitrate.
	MaxBitrate uint64

	source   io.Reader
	file     *io.SectionReader // nil for a stream
	position int64             // of the next box
	base     int64             // of the latest ftyp box, from which absolute offsets count in concatenated files
	tracks   []*inputTrack
	// sampleCount is the samples that all boxes so far have declared, of which sampleLimit are allowed.
	sampleCount, sampleLimit int64
	err                      error // returned once every queued sample has been

	interleaver   interleaver
	announcements []Sample
	slots         []trackSlot
	movieCount    int

	// unread waits for its mdat box: a fragment, or the samples that a stream's moov box lists.
	unread    []trackRun
	hasUnread bool
}

// trackRun is consecutive samples of one track.
type trackRun struct {
	track   *inputTrack
	samples []storedSample
}

// NewReader returns a reader of fragmented MP4 as it arrives.
func NewReader(source io.Reader) *Reader { return &Reader{source: source, sampleLimit: math.MaxInt64} }

// NewFileReader returns a reader of a whole file of size bytes, which need not be fragmented.
func NewFileReader(file io.ReaderAt, size int64) *Reader {
	return &Reader{file: io.NewSectionReader(file, 0, size), sampleLimit: size}
}

// ReadSample implements Source. It returns io.EOF only between fragments.
func (r *Reader) ReadSample() (Sample, error) {
	for {
		if len(r.announcements) > 0 {
			sample := r.announcements[0]
			r.announcements = r.announcements[1:]
			return sample, nil
		} else if track, stored := r.interleaver.takeSample(); track != nil {
			sample, err := r.loadSample(track, stored)
			if err == nil {
				sample.Config, err = track.completeConfig(sample.Config, sample.Data)
			}
			return sample, err
		} else if r.err != nil {
			return Sample{}, r.err
		}
		if r.err = r.readBox(); r.err != nil {
			r.interleaver.releaseAll()
		}
	}
}

func (r *Reader) loadSample(track *inputTrack, stored storedSample) (sample Sample, err error) {
	sample = Sample{
		Track: track.number, Config: stored.config, DecodeTime: stored.decodeTime, CompositionOffset: stored.compositionOffset,
		Duration: max(stored.duration, 1), Keyframe: stored.isKeyframe, Data: stored.data,
		movieIndex: track.movieIndex, isAddedTrack: track.isAdded,
	}
	if r.file == nil {
		return sample, nil
	} else if stored.size > maxMediaBoxSize {
		return Sample{}, NewInputError("a sample of MP4 track %d has %d bytes, limit %d", track.id, stored.size, maxMediaBoxSize)
	} else if stored.position < 0 || stored.position > r.file.Size()-int64(stored.size) {
		return Sample{}, NewInputError("the MP4 is truncated: track %d has a sample at offset %d, and the file has %d bytes", track.id, stored.position, r.file.Size())
	}
	sample.Data = make([]byte, stored.size)
	_, err = io.ReadFull(io.NewSectionReader(r.file, stored.position, int64(stored.size)), sample.Data)
	return sample, err
}

func (r *Reader) readBox() error {
	start, limit := r.position, int64(maxMetadataBoxSize)
	if r.file != nil {
		r.source, limit = io.NewSectionReader(r.file, start, r.file.Size()-start), maxFileMetadataBoxSize
	}
	boxType, size, err := r.readBoxHeader()
	switch {
	case err == io.EOF && r.hasUnread:
		return io.ErrUnexpectedEOF
	case err == io.EOF && r.file != nil && r.tracks == nil:
		return NewInputError("the MP4 has no moov box: its recording was not finished, or the file is truncated")
	case err != nil:
		return err
	case start == 0 && !slices.Contains([]string{"ftyp", "moov", "mdat", "wide", "free", "skip"}, boxType): // old QuickTime files have no ftyp
		return NewInputError("the input does not start with an MP4 ftyp box: %s", fragmentHint)
	case boxType == "mdat" && r.file == nil && r.tracks == nil:
		return ErrNotFragmented
	case boxType == "mdat" && r.file == nil && !r.hasUnread && size > 0:
		return NewInputError("the MP4 has media data outside a fragment: %s", fragmentHint)
	case boxType == "moof" && r.tracks == nil:
		return NewInputError("the MP4 has a fragment before its moov box: %s", fragmentHint)
	case boxType == "moof" && len(r.unread) > 0:
		return NewInputError("the MP4 has samples without an mdat box: %s", fragmentHint)
	case boxType == "ftyp":
		r.base = start
	}
	isMetadata := boxType == "moov" || boxType == "moof"
	bodyPosition := r.position
	if r.file != nil && !isMetadata {
		r.position += min(size, r.file.Size()-r.position)
		return nil
	} else if !isMetadata {
		limit = maxMediaBoxSize
	}
	if size > limit && boxType == "moov" && r.file == nil {
		return ErrNotFragmented // only sample tables are that large
	} else if size > limit {
		return NewInputError("MP4 box %q has %d bytes, limit %d: %s", boxType, size, limit, fragmentHint)
	}
	body, err := AppendFull(nil, r.source, int(size))
	if err != nil {
		return err
	}
	r.position += size
	switch boxType {
	case "moov":
		err = r.setMovie(body)
	case "moof":
		parser := fragmentParser{sampleLimit: r.limitSampleCount(maxFragmentSampleCount)}
		r.unread, err = parser.parseFragment(body, r.tracks, start, r.base)
		r.hasUnread, r.sampleCount = true, r.sampleCount+int64(parser.sampleCount)
	case "mdat":
		err = attachData(r.unread, body, bodyPosition)
	}
	if err == nil && (r.file != nil || boxType == "mdat") {
		r.interleaver.addRuns(r.unread)
		r.unread, r.hasUnread = nil, false
	}
	return err
}

// limitSampleCount returns how many samples the next box may declare, at most boxLimit. A few bytes can declare any
// number, but a real sample has at least one byte, so only those of a stream's latest box may be ahead of the input.
func (r *Reader) limitSampleCount(boxLimit int) int {
	limit := r.sampleLimit
	if r.file == nil {
		limit = min(limit, r.position+maxFragmentSampleCount)
	}
	return int(min(int64(boxLimit), limit-r.sampleCount))
}

func (r *Reader) readBoxHeader() (boxType string, bodySize int64, err error) {
	header := make([]byte, boxHeaderSize, 2*boxHeaderSize)
	if _, err := io.ReadFull(r.source, header); err != nil {
		return "", 0, err
	}
	size := int64(binary.BigEndian.Uint32(header))
	switch size {
	case 0: // to the end of the file
		size = math.MaxInt64
	case 1:
		if header, err = AppendFull(header, r.source, 8); err != nil {
			return "", 0, err
		}
		size = int64(binary.BigEndian.Uint64(header[boxHeaderSize:]))
	}
	r.position += int64(len(header))
	boxType = string(header[4:boxHeaderSize])
	if size < int64(len(header)) {
		return "", 0, NewInputError("MP4 box %q has size %d: %s", boxType, size, fragmentHint)
	}
	return boxType, size - int64(len(header)), nil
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
	isFragmented, sampleLimit := findBox(moov, "mvex") != nil, maxFragmentSampleCount
	if r.file != nil {
		sampleLimit = int(min(maxFileSampleCount, r.file.Size()))
	}
	if r.tracks, err = parseMovie(moov); err != nil {
		return err
	} else if !isFragmented && r.file == nil {
		return ErrNotFragmented
	}
	r.unread = nil
	var used []*inputTrack
	for _, track := range r.tracks {
		if track.configs == nil {
			continue
		}
		samples, err := parseSampleTable(track, r.base, r.limitSampleCount(sampleLimit))
		r.sampleCount += int64(cap(samples)) // which includes the empty ones
		if err == nil && !isFragmented {
			samples, err = applyEditList(track.edits, samples, sampleLimit, min(cmp.Or(r.MaxBitrate, segment.MaxBitrate), segment.MaxBitrate))
		} else {
			samples = track.edits[0].shiftSamples(samples)
		}
		if err != nil {
			return err
		}
		sampleLimit -= len(samples)
		if len(samples) > 0 {
			r.unread = append(r.unread, trackRun{track, samples})
		}
		if len(samples) > 0 || isFragmented {
			used = append(used, track)
		}
	}
	r.slots = assignTrackNumbers(r.slots, used)
	for _, track := range used {
		isPredecessor := func(other *inputTrack) bool { return other.kind == track.kind && other.number == track.number }
		track.movieIndex, track.isAdded = r.movieCount, r.movieCount > 0 && !slices.ContainsFunc(r.interleaver.tracks, isPredecessor)
		if track.kind == Audio || !IsEmptyVideoRecord(track.configs[0].Record) {
			r.announcements = append(r.announcements, Sample{Track: track.number, Config: track.configs[0]})
		}
	}
	r.movieCount++
	r.hasUnread = r.unread != nil
	r.interleaver.setTracks(used)
	return nil
}

// attachData gives each sample of runs its bytes in data, the body of an mdat box at dataPosition.
func attachData(runs []trackRun, data []byte, dataPosition int64) error {
	totalSize := 0
	for _, run := range runs {
		for index := range run.samples {
			sample := &run.samples[index]
			offset, size := sample.position-dataPosition, int64(sample.size)
			if totalSize += int(size); offset < 0 || offset > int64(len(data))-size || totalSize > len(data) {
				return NewInputError("a sample of MP4 track %d, with %d bytes at offset %d, does not fit its mdat box of %d bytes", run.track.id, size, offset, len(data))
			}
			sample.data = data[offset : offset+size : offset+size]
		}
	}
	return nil
}
