package replay

import (
	"context"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// parseClip returns the span of the clip that the request's path names, or the zero value if it names none.
func (e *exchange) parseClip() (segment.Span, error) {
	id, isClip := strings.CutPrefix(e.PathValue("epoch"), ClipPrefix)
	if !isClip {
		return segment.Span{}, nil
	}
	clip, err := segment.ParseSpan(id)
	if err != nil {
		return clip, newRefusal(wire.CodeBadRequest, "%v", err)
	}
	for name := range e.getSelectingQuery() {
		if name != "rendition" {
			return clip, newRefusal(wire.CodeBadRequest, "a clip does not take the parameter %s", name)
		}
	}
	return clip, nil
}

// authorizeSpan returns a refusal unless the request's token opens span.
func (e *exchange) authorizeSpan(span segment.Span) error {
	if err := e.right.CheckSpan(span); err != nil {
		return newRefusal(wire.CodeUnauthorized, "%v", err)
	}
	return nil
}

// authorizeSelection returns a refusal unless the request's token opens what its path names.
func (e *exchange) authorizeSelection() error {
	clip, err := e.parseClip()
	if err != nil {
		return err
	}
	return e.authorizeSpan(clip)
}

// listClip returns the stored epochs of clip, oldest first and narrowed to it.
func (a *archive) listClip(ctx context.Context, clip segment.Span) (epochs []history.BroadcastInfo, err error) {
	a.lowestEpoch = clip.First.Epoch()
	for highestEpoch := clip.Last.Epoch(); highestEpoch >= a.lowestEpoch && len(epochs) < maxShowEpochCount; {
		page, err := a.listBroadcasts(ctx, highestEpoch)
		if err != nil {
			return nil, err
		}
		for _, info := range page {
			epoch := info.Broadcast.Epoch
			first := max(segment.NewSequence(epoch, info.FirstIndex), clip.First)
			last := min(segment.NewSequence(epoch, info.LastIndex), clip.Last)
			if info.FirstIndex, info.LastIndex = first.Index(), last.Index(); first <= last {
				epochs = append(epochs, info)
			}
			highestEpoch = epoch - 1
		}
		if len(page) < history.MaxListedBroadcasts {
			break
		}
	}
	if len(epochs) == 0 {
		return nil, newRefusal(wire.CodeNotFound, "clip %v of stream %q %s", clip, a.stream, absenceCauses)
	}
	slices.Reverse(epochs)
	return epochs, nil
}
