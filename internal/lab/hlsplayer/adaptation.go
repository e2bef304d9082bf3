package hlsplayer

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/adaptation"
)

// pathState is what a player has learned of its path, and has decided from that.
type pathState struct {
	// stepDown is nil unless Config.OnLevelChange is set.
	stepDown   *adaptation.StepDownPolicy
	partPolicy adaptation.PartPolicy
	// bandwidths holds those of the listed levels in ascending order. The variants are at bandwidths[levelIndex].
	bandwidths []float64
	levelIndex int
	// ignoresParts follows partPolicy at the next segment.
	ignoresParts bool
	// roundTrip is the shortest wait for the first byte of listed media.
	roundTrip time.Duration
}

// setLevels follows a new multivariant playlist, whose variants are at their highest level.
func (p *Player) setLevels(startBitrate int) {
	path := &p.path
	if path.stepDown != nil && startBitrate > 0 {
		path.stepDown.LimitStart(float64(startBitrate))
	}
	wasLowered := path.levelIndex < len(path.bandwidths)-1
	path.bandwidths = nil
	for _, listed := range p.variants[0].levels {
		path.bandwidths = append(path.bandwidths, float64(listed.bandwidth))
	}
	path.levelIndex = len(path.bandwidths) - 1
	if !p.followStepDown() && wasLowered {
		p.config.OnLevelChange(path.levelIndex)
	}
}

// followStepDown moves every variant to the level that the path carries, and reports whether that is another one.
func (p *Player) followStepDown() bool {
	path := &p.path
	if path.stepDown == nil {
		return false
	}
	index := path.stepDown.ChooseIndex(path.bandwidths)
	if index == path.levelIndex {
		return false
	}
	path.levelIndex = index
	for variantIndex := range p.variants {
		p.variants[variantIndex].selectLevel(int(path.bandwidths[index]))
	}
	p.config.OnLevelChange(index)
	return true
}

// switchLevel reports whether the player has left its playlist for that of another level. It steps down at once, and
// up only between segments.
func (p *Player) switchLevel(now time.Duration) bool {
	path := &p.path
	isWithinSegment := p.next.partIndex > 0
	if path.stepDown == nil || isWithinSegment && path.stepDown.ChooseIndex(path.bandwidths) > path.levelIndex {
		return false
	}
	if !p.followStepDown() {
		return false
	}
	p.closeRequest(p.loading)
	p.playlist, p.reloadAt, p.nextLoadAt = &mediaPlaylist{}, 0, now
	p.next.partIndex, p.size, p.received = 0, 0, download{}
	p.followPartPolicy()
	return true
}

// followPartPolicy must be called between segments. A player below its highest level takes whole ones.
func (p *Player) followPartPolicy() {
	isSuitable := p.path.partPolicy.IsSuitable() && p.path.levelIndex == len(p.path.bandwidths)-1
	if p.path.ignoresParts = p.config.MayGiveUpParts && !isSuitable; p.path.ignoresParts {
		p.playlist = p.playlist.removeParts()
	}
}

// measureRead must precede the update of request.media by size bytes. It reports whether to abandon the download.
func (p *Player) measureRead(now time.Duration, request *Request, size int) bool {
	path, media := &p.path, &request.media
	if media.size == 0 {
		media.firstByteAt = now
		if wait := now - request.startedAt; !media.isHinted {
			path.roundTrip = min(cmp.Or(path.roundTrip, wait), wait)
		}
	}
	if path.stepDown == nil || now == media.firstByteAt {
		return false
	}
	maxDeficit := adaptation.MaxDeficitSeconds
	if request.kind == kindPart {
		maxDeficit = adaptation.MaxPartDeficitSeconds
	}
	wait := now - media.receivedAt
	if !path.stepDown.RecordRead(size, wait.Seconds(), path.bandwidths[path.levelIndex], maxDeficit) {
		return false
	}
	path.partPolicy.GiveUp()
	return path.levelIndex > 0
}

// measureLoad notes a complete download of the given duration. The wait for a hinted part's capture does not count.
func (p *Player) measureLoad(media download, kind requestKind, duration time.Duration) {
	path := &p.path
	if path.stepDown != nil {
		roundTrip := path.roundTrip
		if kind == kindPart { // its playlist loads meanwhile, and partPolicy judges its own round trip
			roundTrip = 0
		}
		path.stepDown.SetRoundTrip(roundTrip.Seconds())
		path.stepDown.RecordMedia(media.size, duration.Seconds())
	}
	loadTime := media.receivedAt - media.requestedAt
	if media.isHinted {
		loadTime = min(loadTime, path.roundTrip+media.receivedAt-media.firstByteAt)
	}
	if kind == kindPart {
		path.partPolicy.RecordPart(duration.Seconds(), loadTime.Seconds())
	} else {
		path.partPolicy.RecordSegment(loadTime.Seconds(), path.roundTrip.Seconds())
	}
	if kind != kindPart && path.stepDown != nil && path.stepDown.RecordLoad(loadTime.Seconds(), duration.Seconds()) {
		path.partPolicy.GiveUp()
	}
}

// selectLevel selects the highest level that is not above maxBandwidth, or else the lowest.
func (v *variant) selectLevel(maxBandwidth int) {
	v.level = v.levels[0]
	for _, listed := range v.levels {
		if listed.bandwidth <= maxBandwidth {
			v.level = listed
		}
	}
}

// removeParts returns the playlist as a player without Low-Latency HLS reads it.
func (m *mediaPlaylist) removeParts() *mediaPlaylist {
	if m.partHoldBack == 0 {
		return m
	}
	plain := *m
	plain.partHoldBack, plain.hintURI = 0, ""
	plain.segments = slices.DeleteFunc(slices.Clone(m.segments), func(s listedSegment) bool { return s.uri == "" })
	for index := range plain.segments {
		plain.segments[index].parts = nil
	}
	return &plain
}
