package replay

import (
	"context"
	"fmt"
	"strings"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// deriveDescriptions describes, from their first segments, those of broadcasts whose description no hall has. The
// retention of release 547cd82 deletes it with a broadcast's first log file. broadcasts is newest first.
func (a *archive) deriveDescriptions(ctx context.Context, broadcasts []history.BroadcastInfo) {
	for index := range broadcasts {
		info := &broadcasts[index]
		if len(info.Broadcast.Renditions) > 0 {
			continue
		}
		first := segment.NewSequence(info.Broadcast.Epoch, info.FirstIndex)
		sets, err := a.reads.runRead(ctx, initialPayloadSize, func() ([]segment.Set, error) {
			return a.readBatch(ctx, first, first, history.AllRenditions)
		})
		if err != nil || len(sets) == 0 {
			continue // only a request for this broadcast fails
		}
		renditions, err := deriveRenditions(sets[0])
		if err != nil { // another format
			continue
		}
		info.Broadcast.Format, info.Broadcast.Renditions, info.Show = segment.FormatFMP4, renditions, info.Broadcast.Epoch
		if index > 0 && broadcasts[index-1].Show != 0 { // a show's ID is its first epoch
			info.Show = min(info.Show, broadcasts[index-1].Show)
		}
	}
}

func deriveRenditions(set segment.Set) ([]segment.Rendition, error) {
	var derived segment.Broadcast
	for index, stored := range set {
		payload, err := media.ParsePayload(stored.Payload)
		if err != nil {
			return nil, err
		}
		configs, err := media.ParseInit(payload.Init)
		if err != nil {
			return nil, err
		}
		rendition := segment.Rendition{Name: "audio", Bitrate: uint64(8 * float64(len(stored.Payload)) / stored.Duration.Seconds())}
		var codecs []string
		for _, config := range configs {
			if codecs = append(codecs, config.Codec); config.Kind == media.Video {
				rendition.Name = fmt.Sprintf("%dp", min(config.Width, config.Height))
				rendition.Width, rendition.Height = uint32(config.Width), uint32(config.Height)
			}
		}
		if derived.FindRendition(rendition.Name) >= 0 {
			rendition.Name = fmt.Sprintf("%s-%d", rendition.Name, index)
		}
		rendition.Codecs = strings.Join(codecs, ",")
		derived.Renditions = append(derived.Renditions, rendition)
	}
	return derived.Renditions, nil
}
