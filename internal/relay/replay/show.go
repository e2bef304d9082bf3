package replay

import (
	"bytes"
	"math"
	"net/url"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxInterruption is the longest time between two epochs of one show. Viewers wait 30 s for a host to return.
	maxInterruption   = time.Minute
	maxShowEpochCount = 2000
)

// showEpoch is the selected range of one epoch of a show: the consecutive epochs that viewers saw as one
// broadcast, through changes of bitrate or codec parameters and through reconnections.
type showEpoch struct {
	selection
	// startsFile is set if a decoder of the previous epoch cannot take this one without another initialization segment.
	startsFile bool
	// isContinuation is set if the epoch has the previous one's timeline and codec parameters.
	isContinuation bool
}

// resolveShow returns what the request selects, oldest first: the latest show if it names neither an epoch nor a range, and otherwise one range.
func (e *exchange) resolveShow(maxSegmentCount uint32) ([]showEpoch, error) {
	query := e.URL.Query()
	if e.PathValue("epoch") != LatestEpoch || query.Get("first") != "" && query.Get("first") != "0" || query.Get("last") != "" {
		r, err := e.resolveSelection(maxSegmentCount)
		return []showEpoch{{selection: r}}, err
	}
	broadcasts, err := e.listShow()
	if err != nil {
		return nil, err
	}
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
			return nil, newRefusal(wire.CodeBadRequest, "the latest %d epochs have more than the limit of %d segments for one request: name an epoch", len(broadcasts), maxSegmentCount)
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

// listShow returns the epochs of the latest show, oldest first.
func (e *exchange) listShow() (show []history.BroadcastInfo, err error) {
	for highestEpoch := uint32(0); ; {
		broadcasts, err := e.archive.listBroadcasts(e.Context(), highestEpoch)
		if err != nil {
			return nil, err
		} else if len(broadcasts) == 0 && show == nil {
			return nil, newRefusal(wire.CodeNotFound, "stream %q has no stored broadcast %s", e.archive.stream, LatestEpoch)
		}
		for _, info := range broadcasts {
			if show != nil {
				if isJoined, err := e.isInterruptedBy(&info, &show[0]); !isJoined {
					return show, err
				}
			}
			show = slices.Insert(show, 0, info)
		}
		if highestEpoch = show[0].Broadcast.Epoch - 1; len(broadcasts) < history.MaxListedBroadcasts || highestEpoch == 0 {
			return show, nil
		} else if len(show) >= maxShowEpochCount {
			return nil, newRefusal(wire.CodeBadRequest, "the latest broadcast has more than %d epochs: name an epoch", maxShowEpochCount)
		}
	}
}

// isInterruptedBy reports whether the epoch previous was not ended, and next followed it within maxInterruption.
func (e *exchange) isInterruptedBy(previous, next *history.BroadcastInfo) (bool, error) {
	if previous.Ended || previous.Broadcast.Format != segment.FormatFMP4 {
		return false, nil
	}
	last, err := e.readSegment(segment.NewSequence(previous.Broadcast.Epoch, previous.LastIndex), 0)
	return last != nil && next.StartTime.Sub(last.CaptureTime.Add(last.Duration)) <= maxInterruption, err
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
