package media

import "slices"

// fragmentDefaults are the values of a trex or tfhd box.
type fragmentDefaults struct{ descriptionIndex, duration, size, flags uint32 }

// fragmentParser is the state of parsing one moof box.
type fragmentParser struct {
	nextPosition int64 // of the next sample in the input
	sampleCount  int   // includes ignored samples
	sampleLimit  int
}

// parseFragment returns the samples of the used tracks, without their data. Absolute offsets count from base.
func (f *fragmentParser) parseFragment(moof []byte, tracks []*inputTrack, moofPosition, base int64) (runs []trackRun, err error) {
	f.nextPosition = moofPosition
	for traf := range listBoxes(moof, "traf") {
		header := fieldReader{rest: findBox(traf, "tfhd")}
		flags, trackID := header.getUint32(), header.getUint32()
		index := slices.IndexFunc(tracks, func(track *inputTrack) bool { return track.id == trackID })
		if index < 0 {
			return nil, NewInputError("an MP4 fragment names track %d, which the moov box lacks", trackID)
		}
		if flags&tfhdBaseDataOffset != 0 {
			f.nextPosition = base + int64(header.getUint(8))
		} else if flags&tfhdDefaultBaseIsMoof != 0 {
			f.nextPosition = moofPosition
		}
		run := trackRun{track: tracks[index]}
		defaults := fragmentDefaults{
			descriptionIndex: header.getOptionalUint32(flags, tfhdDescriptionIndex, run.track.defaults.descriptionIndex),
			duration:         header.getOptionalUint32(flags, tfhdDefaultDuration, run.track.defaults.duration),
			size:             header.getOptionalUint32(flags, tfhdDefaultSize, run.track.defaults.size),
			flags:            header.getOptionalUint32(flags, tfhdDefaultFlags, run.track.defaults.flags),
		}
		if tfdt := findBox(traf, "tfdt"); tfdt != nil {
			fields := fieldReader{rest: tfdt}
			run.track.nextTicks = fields.getSignedTime(fields.getTimeFieldSize())
		}
		basePosition := f.nextPosition
		for trun := range listBoxes(traf, "trun") {
			if err := f.parseRun(&run, defaults, basePosition, trun); err != nil {
				return nil, err
			}
		}
		if len(run.samples) > 0 {
			runs = append(runs, trackRun{run.track, run.track.edits[0].shiftSamples(run.samples)})
		}
	}
	return runs, nil
}

func (f *fragmentParser) parseRun(run *trackRun, defaults fragmentDefaults, basePosition int64, trun []byte) error {
	fields, track := fieldReader{rest: trun}, run.track
	flags, count := fields.getUint32(), fields.getUint32()
	if uint64(f.sampleCount)+uint64(count) > uint64(f.sampleLimit) {
		return NewInputError("an MP4 fragment has more than %d samples: %s", f.sampleLimit, fragmentHint)
	}
	f.sampleCount += int(count)
	if flags&trunDataOffset != 0 {
		f.nextPosition = basePosition + int64(int32(fields.getUint32()))
	}
	defaultFlags := fields.getOptionalUint32(flags, trunFirstFlags, defaults.flags)
	for range count {
		duration := fields.getOptionalUint32(flags, trunDuration, defaults.duration)
		size := fields.getOptionalUint32(flags, trunSize, defaults.size)
		sampleFlags := fields.getOptionalUint32(flags, trunFlags, defaultFlags)
		compositionOffset := int32(fields.getOptionalUint32(flags, trunCompositionOffset, 0))
		if fields.truncated {
			return NewInputError("a trun box of MP4 track %d is too short for its %d samples", track.id, count)
		}
		if track.configs != nil {
			sample := track.advance(duration, compositionOffset)
			sample.config, sample.position, sample.size = track.getConfig(defaults.descriptionIndex), f.nextPosition, size
			sample.isKeyframe = track.kind == Audio || sampleFlags&sampleIsNonSync == 0
			if size > 0 {
				run.samples = append(run.samples, sample)
			}
		}
		f.nextPosition += int64(size)
		defaultFlags = defaults.flags
	}
	return nil
}
