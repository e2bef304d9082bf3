package recording

import (
	"net/url"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// NewHLSConfig returns the settings of an HLS player that makes the same request as a native one with the given settings.
func NewHLSConfig(native playback.Config, kind scenario.Player, decoder *hlsplayer.Decoder) (hlsplayer.Config, error) {
	config := hlsplayer.Config{
		UseSteering: kind != scenario.PlayerHLSPlain, RetryInterval: native.RetryInterval, Decoder: decoder,
	}
	request := native.Request
	query := url.Values{"rendition": {request.Rendition}}
	for name, isSet := range map[string]bool{"lower": request.AcceptLower, "pin": request.Pinned, "steering": config.UseSteering} {
		if isSet {
			query.Set(name, "1")
		}
	}
	if kind == scenario.PlayerHLSLowLatency {
		query.Set("latency", "low")
	}
	for _, entry := range native.Entries {
		address, err := url.Parse(entry + "/v1/streams/" + request.Stream + "/index.m3u8?" + query.Encode())
		if err != nil {
			return config, err
		}
		config.Entries = append(config.Entries, address)
	}
	return config, nil
}

// HLSObserver implements hlsplayer.Observer for the session of a Viewer.
type HLSObserver struct {
	Viewer *Viewer

	// matchingRenditions has a bit for each rendition whose payload equals the bytes read so far.
	matchingRenditions uint
	// nextSequence is the lowest sequence that has not been completed, or 0 before the first media.
	nextSequence uint64
	// chunkCount is the number of the broadcaster's chunks that the parts of the current segment have completed.
	chunkCount int
}

// OnAccept states the lowest rendition, so that the first segment, or else the request, sets the session's floor.
func (o *HLSObserver) OnAccept(relay string) {
	v := o.Viewer
	v.IsAdmitted = true
	v.Record.RecordAccept(v.Environment.GetNow(), v.Environment.IdentifyRelay(relay), 0)
}

// OnDependencies implements hlsplayer.Observer.
func (o *HLSObserver) OnDependencies(relays []string) {
	v := o.Viewer
	for index, relay := range relays {
		relays[index] = v.Environment.IdentifyRelay(relay)
	}
	v.Record.RecordDependencies(v.Environment.GetNow(), relays)
}

// OnRefusal implements hlsplayer.Observer.
func (o *HLSObserver) OnRefusal(relay string, hasHint bool) {
	v := o.Viewer
	v.Record.RecordRefusal(v.Environment.GetNow(), v.Environment.IdentifyRelay(relay), hasHint)
}

// OnPayload tells the rendition by the bytes, since a playlist need not state it.
func (o *HLSObserver) OnPayload(sequence uint64, offset int, data []byte) {
	renditionCount := len(o.Viewer.Scenario.Renditions)
	if offset == 0 {
		o.matchingRenditions = 1<<renditionCount - 1
	}
	for rendition := range renditionCount {
		bit := uint(1) << rendition
		if o.matchingRenditions&bit == 0 {
			continue
		}
		if !synthetic.NewKey(o.Viewer.StreamHash, segment.Sequence(sequence), uint8(rendition)).Matches(data, offset) {
			o.matchingRenditions &^= bit
		}
	}
}

// OnMedia implements hlsplayer.Observer.
func (o *HLSObserver) OnMedia(media hlsplayer.Media) {
	v := o.Viewer
	if media.IsAfterMark && o.nextSequence != 0 && media.Sequence > o.nextSequence {
		v.Record.RecordGap(media.ReceivedAt, o.nextSequence, media.Sequence-1)
	}
	o.nextSequence = max(o.nextSequence, media.Sequence)

	received := verify.Segment{Sequence: media.Sequence, CapturedAt: v.Environment.ConvertWallTime(media.CapturedAt)}
	for rendition := range v.Scenario.Renditions {
		size := v.Scenario.GetSegmentBytes(rendition)
		if o.matchingRenditions&(1<<rendition) != 0 && (media.Size == size || !media.IsLast && media.Size < size) {
			received.Rendition, received.Correct = rendition, true
		}
	}
	if media.IsFirst {
		o.chunkCount = 0
		v.Record.RestartSegment(media.Sequence)
	}
	if media.IsLast {
		o.nextSequence = max(o.nextSequence, media.Sequence+1)
		v.Record.RecordSegment(media.ReceivedAt, received)
		return
	}
	// A relay may split and join chunks into parts, so a chunk has arrived when its last byte has.
	shape, size := v.Scenario.Broadcasters.GetShape(), v.Scenario.GetSegmentBytes(received.Rendition)
	firstIndex := o.chunkCount
	for o.chunkCount < shape.CountChunks()-1 && shape.GetOffset(size, o.chunkCount+1) <= media.Size {
		o.chunkCount++
	}
	if o.chunkCount > firstIndex || !received.Correct {
		parts := verify.Parts{Segment: received, FirstIndex: firstIndex, LastIndex: o.chunkCount - 1}
		v.Record.RecordParts(media.ReceivedAt, parts)
	}
}

// OnDisconnect implements hlsplayer.Observer.
func (o *HLSObserver) OnDisconnect() { o.Viewer.OnDisconnect(nil) }

// OnError implements hlsplayer.Observer.
func (o *HLSObserver) OnError(*url.URL, int) {}

// OnEnd implements hlsplayer.Observer.
func (o *HLSObserver) OnEnd(string) { o.Viewer.OnFinish(nil) }
