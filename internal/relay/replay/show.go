package replay

import (
	"bytes"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const maxShowEpochCount = 2000

// showEpoch is the selected range of one epoch of a show: the consecutive epochs that viewers saw as one
// broadcast, through changes of bitrate or codec parameters and through reconnections.
type showEpoch struct {
	selection
	// startsFile is set if a decoder of the previous epoch cannot take this one without another initialization segment.
	startsFile bool
	// isContinuation is set if the epoch has the previous one's timeline and codec parameters.
	isContinuation bool
	// changesConfig is set if the epoch has other codec parameters than the previous one.
	changesConfig bool
}

// resolveShow returns what the request selects, oldest first: a whole show if it names neither an epoch nor a range, and otherwise one range.
func (e *exchange) resolveShow(maxSegmentCount uint32) ([]showEpoch, error) {
	if clip, err := e.parseClip(); err != nil {
		return nil, err
	} else if clip.First != 0 {
		broadcasts, err := e.archive.listClip(e.Context(), clip)
		if err != nil {
			return nil, err
		}
		e.isClip, e.isEnded = true, true
		return e.selectEpochs(broadcasts, maxSegmentCount)
	}
	name, hasRange := e.PathValue("epoch"), hasIndexRange(e.URL.Query())
	idText, isShow := strings.CutPrefix(name, ShowPrefix)
	if !isShow && (name != LatestEpoch || hasRange) {
		r, err := e.resolveSelection(maxSegmentCount)
		return []showEpoch{{selection: r}}, err
	}
	var id uint32
	if isShow {
		var err error
		if id, err = parseNumber("show", idText, 0, math.MaxUint32); err != nil {
			return nil, err
		} else if id == 0 || hasRange {
			return nil, newRefusal(wire.CodeBadRequest, "a show needs an ID from 1, and takes neither first nor last, which count within one epoch")
		}
	}
	broadcasts, err := e.listShow(id)
	if err != nil {
		return nil, err
	}
	last := broadcasts[len(broadcasts)-1]
	e.showID, e.isEnded = broadcasts[0].Show, e.isEnded || last.Ended
	e.lastStored = segment.NewSequence(last.Broadcast.Epoch, last.LastIndex)
	if broadcasts, err = e.trimToDates(broadcasts); err != nil {
		return nil, err
	}
	return e.selectEpochs(broadcasts, maxSegmentCount)
}

func countSegments(show []showEpoch) (count int) {
	for _, epoch := range show {
		count += int(epoch.last-epoch.first) + 1
	}
	return count
}

// selectEpochs selects the request's rendition in consecutive broadcasts, oldest first.
func (e *exchange) selectEpochs(broadcasts []history.BroadcastInfo, maxSegmentCount uint32) ([]showEpoch, error) {
	query := e.URL.Query()
	e.renditions = broadcasts[len(broadcasts)-1].Broadcast.Renditions
	// Renditions are named by picture size, so an epoch without the requested name gives the one at the same index.
	renditionIndex := math.MaxInt
	if name := query.Get("rendition"); name != "" {
		renditionIndex = -1
		for _, info := range broadcasts {
			renditionIndex = max(renditionIndex, info.Broadcast.FindRendition(name))
		}
	}
	var show []showEpoch
	var segmentCount uint32
	for _, info := range broadcasts {
		name, renditions := query.Get("rendition"), info.Broadcast.Renditions
		if renditionIndex >= 0 && len(renditions) > 0 && info.Broadcast.FindRendition(name) < 0 {
			name = renditions[min(renditionIndex, len(renditions)-1)].Name
		}
		r, err := selectRange(&info, url.Values{"rendition": {name}}, maxSegmentCount)
		if err != nil {
			return nil, err
		}
		if segmentCount += uint32(r.last-r.first) + 1; segmentCount > maxSegmentCount {
			const format = "the show's %d epochs exceed the limit of %d segments: name an epoch, or set start and end"
			return nil, newRefusal(wire.CodeBadRequest, format, len(broadcasts), maxSegmentCount)
		}
		next := showEpoch{selection: r}
		if len(show) > 0 {
			if err := e.compareEpochs(show[len(show)-1].selection, &next); err != nil {
				return nil, err
			}
		}
		show = append(show, next)
	}
	return show, nil
}

// listShow returns the epochs of the show with id, or of the latest if id is 0, oldest first.
func (e *exchange) listShow(id uint32) (show []history.BroadcastInfo, err error) {
	var listed []history.BroadcastInfo // newest first
	e.archive.lowestEpoch = history.LatestShow
	if id != 0 {
		e.archive.lowestEpoch = id - 1 // identifyShows needs the end of the previous show
	}
	for highestEpoch, checkedCount := uint32(0), 0; ; {
		broadcasts, err := e.archive.listBroadcasts(e.Context(), highestEpoch)
		if err != nil {
			return nil, err
		}
		listed = append(listed, broadcasts...)
		isComplete := len(broadcasts) < history.MaxListedBroadcasts || listed[len(listed)-1].Broadcast.Epoch == 1
		if id != 0 && (isComplete || listed[len(listed)-1].Broadcast.Epoch < id) { // no epoch of a show is below its ID
			if err := e.identifyShows(listed); err != nil {
				return nil, err
			}
			e.isEnded = len(listed) > 0 && listed[0].Show > id
			listed = slices.DeleteFunc(listed, func(info history.BroadcastInfo) bool { return info.Show != id })
			break
		}
		isJoined := true
		for ; id == 0 && isJoined && checkedCount+1 < len(listed); checkedCount++ {
			if isJoined, err = e.isSameShow(&listed[checkedCount+1], &listed[checkedCount]); err != nil {
				return nil, err
			} else if !isJoined {
				correctShows(listed)
				listed = listed[:checkedCount+1]
			}
		}
		if !isJoined || isComplete {
			nameOneShow(listed)
			break
		} else if len(listed) >= maxShowEpochCount {
			return nil, newRefusal(wire.CodeBadRequest, "the show does not start within the latest %d epochs: name an epoch", maxShowEpochCount)
		}
		highestEpoch = listed[len(listed)-1].Broadcast.Epoch - 1
	}
	if len(listed) == 0 {
		return nil, newRefusal(wire.CodeNotFound, "%s of stream %q %s", e.PathValue("epoch"), e.stream, absenceCauses)
	}
	slices.Reverse(listed)
	return listed, nil
}

// compareEpochs sets the flags of next from the segments on both sides of its start.
func (e *exchange) compareEpochs(previous selection, next *showEpoch) error {
	var payloads [2]media.Payload
	var configs [2][]*media.Config
	for index, r := range [...]selection{{first: previous.last, rendition: previous.rendition}, next.selection} {
		stored, err := e.readSegment(r.first, r.rendition)
		if err != nil {
			return err
		} else if stored == nil {
			next.startsFile = true // it has just expired
			return nil
		}
		if payloads[index], err = media.ParsePayload(stored.Payload); err == nil {
			configs[index], err = media.ParseInit(payloads[index].Init)
		}
		if err != nil {
			return newRefusal(wire.CodeBadRequest, "segment %v: %v", stored.Sequence, err)
		}
	}
	payloads[0].Numbers.Sequence++
	next.isContinuation = payloads[0].Numbers == payloads[1].Numbers && bytes.Equal(payloads[0].Init, payloads[1].Init)
	next.changesConfig = !slices.EqualFunc(configs[0], configs[1], (*media.Config).IsEqual)
	next.startsFile = !slices.EqualFunc(configs[0], configs[1], (*media.Config).CanChangeInBand)
	return nil
}

// splitFiles groups show into the ranges of each MP4 file.
func splitFiles(show []showEpoch) (files [][]selection) {
	for index, epoch := range show {
		if index == 0 || epoch.startsFile {
			files = append(files, nil)
		}
		files[len(files)-1] = append(files[len(files)-1], epoch.selection)
	}
	return files
}
