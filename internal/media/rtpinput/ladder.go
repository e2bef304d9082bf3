package rtpinput

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// layerTimeout is how long a layer may be silent while others are not, before it counts as stopped. A browser stops its
	// higher layers when its uplink is short.
	layerTimeout = 500 * time.Millisecond
	// maxPacketGap is how much of a pause of all layers counts towards that.
	maxPacketGap = 100 * time.Millisecond
	// holdTimeout is how long a keyframe waits for those of the other layers, including their retransmissions.
	holdTimeout = 600 * time.Millisecond
	// keyframeTolerance is how far apart the keyframes of one instant may be before sender reports align the layers.
	keyframeTolerance = 150 * time.Millisecond
)

// layer is the state of one video track in a ladder.
type layer struct {
	isOnAir        bool
	lastActiveTime time.Duration  // ladder.activeTime at its latest packet
	config         *media.Config  // of the latest picture on air
	held           []media.Sample // from a keyframe on
}

// ladder turns simulcast layers into renditions. Every rendition of an epoch must start with a keyframe at the same
// instant, so layers go on and off air only where all that are being sent have one.
type ladder struct {
	layers    []layer // by Sample.Track
	addSample func(media.Sample)

	// activeTime is a clock that stops while all layers pause.
	activeTime, lastArrival time.Duration
	holdDeadline            time.Duration // 0 unless a layer holds pictures
}

// recordArrival takes a packet of a layer that has a payload.
func (l *ladder) recordArrival(now time.Duration, index int) {
	l.activeTime += min(now-l.lastArrival, maxPacketGap)
	l.lastArrival = now
	l.layers[index].lastActiveTime = l.activeTime
}

// isSending reports whether the sender still encodes a layer. At first, every layer of the offer is expected.
func (l *ladder) isSending(index int) bool {
	return l.activeTime > 0 && l.activeTime-l.layers[index].lastActiveTime <= layerTimeout
}

// needsKeyframes reports whether the layers on air are not those that are being sent.
func (l *ladder) needsKeyframes() bool {
	for index := range l.layers {
		if l.holdDeadline == 0 && l.layers[index].isOnAir != l.isSending(index) {
			return true
		}
	}
	return false
}

// addPicture takes a picture that can be decoded after those before it in its track.
func (l *ladder) addPicture(now time.Duration, picture media.Sample) {
	if picture.Keyframe && len(l.layers[picture.Track].held) > 0 {
		l.releaseHeld()
	}
	switch own := &l.layers[picture.Track]; {
	case picture.Keyframe || len(own.held) > 0:
		own.held = append(own.held, picture)
		if l.holdDeadline == 0 {
			l.holdDeadline = now + holdTimeout
		}
		l.advance(now)
	case own.isOnAir:
		l.addSample(picture)
	}
}

// advance releases the held pictures if every layer that is being sent has a keyframe, or the wait is over.
func (l *ladder) advance(now time.Duration) {
	if l.holdDeadline == 0 {
		return
	}
	isComplete := true
	first, last := never, -never
	var lastOnAir time.Duration
	for index, candidate := range l.layers {
		if len(candidate.held) > 0 {
			decodeTime := candidate.held[0].DecodeTime
			first, last = min(first, decodeTime), max(last, decodeTime)
			if candidate.isOnAir {
				lastOnAir = max(lastOnAir, decodeTime)
			}
		} else if l.isSending(index) {
			isComplete = false
		}
	}
	if isComplete && last-first <= keyframeTolerance {
		l.switchLayers(cmp.Or(lastOnAir, last))
	} else if isComplete || now >= l.holdDeadline {
		l.releaseHeld()
	}
}

// switchLayers puts exactly the layers that hold a keyframe on air, and gives those keyframes decodeTime.
func (l *ladder) switchLayers(decodeTime time.Duration) {
	// The packager must learn of a change before the keyframe of a layer that continues lets it package past decodeTime.
	var changes, continuations, rest []media.Sample
	for index := range l.layers {
		own := &l.layers[index]
		if len(own.held) == 0 {
			if own.isOnAir {
				ending := media.Sample{Track: index, Config: own.config, DecodeTime: decodeTime, EndsTrack: true}
				changes = append(changes, ending)
			}
			own.isOnAir = false
			continue
		}
		keyframe := own.held[0]
		keyframe.DecodeTime = decodeTime
		if own.isOnAir {
			continuations = append(continuations, keyframe)
		} else {
			changes = append(changes, keyframe)
		}
		rest = append(rest, own.held[1:]...)
		own.isOnAir, own.config, own.held = true, keyframe.Config, nil
	}
	l.holdDeadline = 0
	for _, sample := range slices.Concat(changes, continuations, rest) {
		l.addSample(sample)
	}
}

// releaseHeld passes on the held pictures of the layers on air. If there are none, one layer goes on air alone.
func (l *ladder) releaseHeld() {
	isAnyOnAir := slices.ContainsFunc(l.layers, func(candidate layer) bool { return candidate.isOnAir })
	for index := range l.layers {
		own := &l.layers[index]
		if !isAnyOnAir && len(own.held) > 0 {
			isAnyOnAir = true
			own.isOnAir, own.config = true, own.held[0].Config
		}
		for _, picture := range own.held {
			if own.isOnAir {
				l.addSample(picture)
			}
		}
		own.held = nil
	}
	l.holdDeadline = 0
}
