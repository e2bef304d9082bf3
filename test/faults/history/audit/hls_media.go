package main

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
)

const minPartSeconds, maxPartSeconds = 0.179, 0.210 // HL11.

var (
	uriAttributePattern = regexp.MustCompile(`URI="([^"]*)"`)
	partDurationPattern = regexp.MustCompile(`DURATION=([\d.]+)`)
)

// mediaItem is one segment of a playlist of real video. The last one has no uri while only its parts are listed.
type mediaItem struct {
	playlistItem
	discontinuityNumber int
	partURIs            []string
	partDurations       []float64
}

// mediaPosition is what a player of real video has of the segment nextNumber, and where its previous one ended.
type mediaPosition struct {
	partNames           []string
	partPayload         []byte
	endTime             uint64 // 0 if not known.
	discontinuityNumber int
}

// parseMediaPlaylist returns the items, and the URI of the preload hint.
func parseMediaPlaylist(body []byte, location *url.URL) (items []mediaItem, hintURI string) {
	resolveURI := func(reference string) string {
		resolved, _ := location.Parse(reference)
		return resolved.String()
	}
	var item mediaItem
	for line := range strings.FieldsSeq(string(body)) {
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			item.number, _ = strconv.Atoi(value)
		case tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
			item.discontinuityNumber, _ = strconv.Atoi(value)
		case tag == "#EXT-X-DISCONTINUITY":
			item.discontinuityNumber, item.isDiscontinuous = item.discontinuityNumber+1, true
		case tag == "#EXT-X-GAP":
			item.isGap = true
		case tag == "#EXT-X-PART":
			duration, _ := strconv.ParseFloat(partDurationPattern.FindStringSubmatch(value)[1], 64)
			item.partURIs, item.partDurations = append(item.partURIs, resolveURI(uriAttributePattern.FindStringSubmatch(value)[1])), append(item.partDurations, duration)
		case tag == "#EXT-X-PRELOAD-HINT":
			hintURI = resolveURI(uriAttributePattern.FindStringSubmatch(value)[1])
		case line[0] != '#':
			item.uri = resolveURI(line)
			items = append(items, item)
			item = mediaItem{playlistItem: playlistItem{number: item.number + 1}, discontinuityNumber: item.discontinuityNumber}
		}
	}
	if len(item.partURIs) > 0 {
		items = append(items, item)
	}
	return items, hintURI
}

func (h *hlsViewer) recordError(format string, arguments ...any) {
	h.recordEvent(Event{Kind: kindError, Reason: fmt.Sprintf(format, arguments...)})
}

// followMediaPlaylist is followPlaylist for real video. It fetches parts wherever they are listed.
func (h *hlsViewer) followMediaPlaylist(ctx context.Context, address string) (hasFailed bool) {
	h.listedURIs = map[int]string{}
	for query, lastNumber := "", 0; ctx.Err() == nil; {
		result, body, location := h.fetchResource(address + query)
		if result.status != 200 {
			body = nil
		}
		items, hintURI := parseMediaPlaylist(body, location)
		hasEnded := strings.Contains(string(body), "#EXT-X-ENDLIST")
		if len(items) == 0 && !hasEnded {
			h.recordFailure(result, "playlist")
			return true
		}
		for _, item := range items {
			if h.nextNumber < 0 {
				h.nextNumber, h.position = items[len(items)-1].number, mediaPosition{}
			}
			if previous := h.listedURIs[item.number]; previous != "" && previous != item.uri {
				h.recordError("HL2: the URI of number %d changed from %s to %s", item.number, previous, item.uri)
			}
			if h.listedURIs[item.number] = item.uri; item.number >= h.nextNumber && !h.fetchMediaItem(item) {
				return true
			}
		}
		if hasEnded {
			h.endSession()
			break
		}
		last := items[len(items)-1]
		if last.number < lastNumber {
			h.recordError("HL1: the last number fell from %d to %d at %s", lastNumber, last.number, result.relay)
		}
		if lastNumber, query = last.number, fmt.Sprint("?_HLS_msn=", h.nextNumber); hintURI != "" {
			query += fmt.Sprint("&_HLS_part=", len(h.position.partNames))
		}
	}
	return false
}

// fetchMediaItem fetches what is listed of item, and reports whether no request failed.
func (h *hlsViewer) fetchMediaItem(item mediaItem) bool {
	position, name := &h.position, path.Base(item.uri)
	if item.number > h.nextNumber {
		h.recordEvent(Event{Kind: kindHLSGap, Index: item.number})
		h.nextNumber, *position = item.number, mediaPosition{}
	}
	for index, uri := range item.partURIs {
		isLast := index == len(item.partURIs)-1
		if index < len(position.partNames) {
			if position.partNames[index] != path.Base(uri) {
				h.recordError("HL2: part %d of number %d changed from %s to %s", index, item.number, position.partNames[index], path.Base(uri))
				position.partNames[index] = path.Base(uri)
			}
			continue
		}
		if duration := item.partDurations[index]; duration > maxPartSeconds || duration < minPartSeconds && !isLast {
			h.recordError("HL11: part %s lasts %.3f s", path.Base(uri), duration)
		}
		result, body, _ := h.fetchResource(uri)
		if result.status != 200 {
			h.recordFailure(result, "part "+path.Base(uri))
			return false
		}
		position.partNames, position.partPayload = append(position.partNames, path.Base(uri)), append(position.partPayload, body...)
	}
	if item.uri == "" {
		return true
	}
	payload, relay := position.partPayload, ""
	if len(item.partURIs) == 0 && !item.isGap {
		result, body, _ := h.fetchResource(item.uri)
		if result.status != 200 {
			h.recordFailure(result, "segment "+name)
			return false
		}
		payload, relay = body, result.relay
	}
	summary := summarizeMedia(payload)
	isContinued := position.endTime != 0 && position.discontinuityNumber == item.discontinuityNumber && summary.frameCount > 0
	if step := (float64(summary.startTime) - float64(position.endTime)) / 90000; isContinued && math.Abs(step) > 0.15 {
		h.recordError("HL1: %s, number %d, starts %.3f s after its predecessor ended, without a discontinuity", name, item.number, step)
	}
	sequence, err := strconv.ParseUint(strings.TrimSuffix(name, ".m4s"), 10, 64)
	if item.isGap || err != nil || position.discontinuityNumber != item.discontinuityNumber {
		h.recordEvent(Event{Kind: kindHLSGap, Index: item.number, Detail: name})
	}
	if !item.isGap && err == nil {
		h.recordEvent(Event{Kind: kindHLSSegment, Sequence: sequence, Index: item.number, DiscontinuityNumber: item.discontinuityNumber,
			Relay: relay, Checksums: []uint32{computeChecksum(payload)}})
	}
	h.nextNumber, *position = item.number+1, mediaPosition{endTime: summary.endTime, discontinuityNumber: item.discontinuityNumber}
	return true
}
