package audit

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
)

const (
	minPartSeconds, maxPartSeconds = 0.179, 0.210
	// maxTimestampStep is in seconds, between two segments without a discontinuity.
	maxTimestampStep = 0.15
	videoTimescale   = 90000
)

// mediaPosition is what a player of real video has of the segment nextNumber, and where its previous one ended.
type mediaPosition struct {
	partNames           []string
	partPayload         []byte
	endTime             uint64 // 0 if not known
	discontinuityNumber int
}

func (s *hlsSession) recordMalformed(format string, arguments ...any) {
	s.addOwnEvent(event{Kind: kindMalformed, Index: s.nextNumber, Detail: fmt.Sprintf(format, arguments...)})
}

// fetchParts fetches the listed parts of entry that the player lacks, and returns the first status other than 200.
func (s *hlsSession) fetchParts(ctx context.Context, playlistURL *url.URL, entry playlistEntry) int {
	position := &s.position
	for index, part := range entry.parts {
		name, isLast := path.Base(part.uri), index == len(entry.parts)-1
		if index < len(position.partNames) {
			if position.partNames[index] != name {
				s.recordMalformed("part %d changed from %s to %s", index, position.partNames[index], name)
				position.partNames[index] = name
			}
			continue
		}
		if part.seconds > maxPartSeconds || part.seconds < minPartSeconds && !isLast {
			s.recordMalformed("part %s lasts %.3f s", name, part.seconds)
		}
		status, body, _ := s.fetchResource(ctx, playlistURL, part.uri)
		if status != http.StatusOK {
			return status
		}
		position.partNames = append(position.partNames, name)
		position.partPayload = append(position.partPayload, body...)
	}
	return http.StatusOK
}

// fetchVideoSegment is fetchSegment for real video. It fetches parts wherever they are listed.
func (s *hlsSession) fetchVideoSegment(ctx context.Context, playlistURL *url.URL, entry playlistEntry) int {
	status := s.fetchParts(ctx, playlistURL, entry)
	if status != http.StatusOK || entry.uri == "" {
		return status
	}
	payload, name := s.position.partPayload, path.Base(entry.uri)
	if entry.isGap {
		payload = nil // the player may have its first parts from another holder
	} else if len(entry.parts) == 0 {
		if status, payload, _ = s.fetchResource(ctx, playlistURL, entry.uri); status != http.StatusOK {
			return status
		}
	}
	summary, isDiscontinuous := summarizeMedia(payload), s.position.discontinuityNumber != entry.discontinuityNumber
	isContinued := s.position.endTime != 0 && !isDiscontinuous && summary.frameCount > 0
	step := (float64(summary.startTime) - float64(s.position.endTime)) / videoTimescale
	if isContinued && math.Abs(step) > maxTimestampStep {
		s.recordMalformed("%s starts %.3f s after its predecessor ended, without a discontinuity", name, step)
	}
	sequence, err := strconv.ParseUint(strings.TrimSuffix(name, ".m4s"), 10, 64)
	isFiller := entry.isGap || err != nil
	if s.isMarked = s.isMarked || isFiller || isDiscontinuous; !isFiller {
		s.recordSegment(event{
			Sequence: sequence, Index: entry.number, DiscontinuityNumber: entry.discontinuityNumber,
			PayloadDigest: summary.getDigest(),
		})
	}
	s.nextNumber++
	s.position = mediaPosition{endTime: summary.endTime, discontinuityNumber: entry.discontinuityNumber}
	return http.StatusOK
}
