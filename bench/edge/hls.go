//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// firstPlaylistDelay is how long a new broadcast takes to fill a playlist.
	firstPlaylistDelay = 3 * time.Second
	// steeringInterval is the relay's TTL in segments.
	steeringInterval = 8
)

var variantPattern = regexp.MustCompile(`PATHWAY-ID="([^"]+)"\n\w+://[^/]+(/\S+/)0/live.m3u8`)

// writeFragmentedMP4 publishes the bytes that nginx serves, behind the header of an fmp4 payload, until the publisher ends.
func writeFragmentedMP4(publisher *client.Publisher, streamIndex, size int) {
	start := time.Now()
	err := publisher.RestartTimeline(start)
	for number := uint64(0); err == nil; number++ {
		payload := media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), time.Duration(number)*time.Second, media.Numbers{Sequence: number})
		payload = append(payload, make([]byte, size)...)
		newPayloadKey(streamIndex, segment.Sequence(number)).Fill(payload[len(payload)-size:], 0)
		time.Sleep(time.Until(start.Add(time.Duration(number+1) * time.Second)))
		err = publisher.Write(client.Chunk{Duration: time.Second, Keyframe: true, BeforeKeyframe: true, Parts: [][]byte{payload}})
	}
}

// parseLastSegment returns the URI, the number and the end of capture of a playlist's last segment. Segments last a second, and are numbered by their index.
func parseLastSegment(playlist string) (uri string, number uint64, endedAt time.Time, err error) {
	const dateTag = "#EXT-X-PROGRAM-DATE-TIME:"
	lines := strings.Fields(playlist[max(strings.LastIndex(playlist, dateTag), 0):])
	if len(lines) < 3 {
		return "", 0, time.Time{}, fmt.Errorf("playlist does not end with a segment: %q", playlist)
	}
	uri = lines[len(lines)-1]
	if endedAt, err = time.Parse(time.RFC3339, strings.TrimPrefix(lines[0], dateTag)); err == nil {
		number, err = strconv.ParseUint(strings.TrimSuffix(uri, ".m4s"), 10, 64)
	}
	return uri, uint64(segment.Sequence(number).Index()), endedAt.Add(time.Duration(len(lines)/2) * time.Second), err
}

// watchRelayLikeHLSJS joins a relay over HTTP/2.
func watchRelayLikeHLSJS(v *viewer) error {
	target := hls.FormatEntryPath(formatStream(v.streamIndex)) + "?pin=1&steering=1"
	if v.audience.server.hasParts {
		target += "&latency=low"
	}
	return watchLikeHLSJS(v, target, nil)
}

// watchHLS joins a relay and plays with blocking reloads and content steering, as hls.js does, on one connection.
func watchHLS(v *viewer) error {
	reader := bufio.NewReaderSize(v.conn, 512)
	fetchFile := func(format string, arguments ...any) (*http.Response, error) {
		if _, err := fmt.Fprintf(v.conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", fmt.Sprintf(format, arguments...), serverName); err != nil {
			return nil, err
		}
		return readResponse(reader)
	}
	fetchText := func(format string, arguments ...any) (string, error) {
		response, err := fetchFile(format, arguments...)
		if err != nil {
			return "", err
		}
		text, err := io.ReadAll(response.Body)
		return string(text), err
	}
	text, err := fetchText("%s?pin=1&steering=1", hls.FormatEntryPath(formatStream(v.streamIndex)))
	if err != nil {
		return err
	}
	match := variantPattern.FindStringSubmatch(text)
	if match == nil {
		return fmt.Errorf("multivariant playlist has no variant: %q", text)
	}
	pathwayID, session := match[1], match[2]
	v.markAdmitted()
	for next := uint64(0); ; {
		if text, err = fetchText("%s0/live.m3u8?_HLS_msn=%d", session, next); err != nil {
			return err
		}
		uri, number, endedAt, err := parseLastSegment(text)
		if err != nil {
			return err
		} else if number < next {
			continue // the reload timed out
		} else if number > next && next > 0 {
			return fmt.Errorf("the reload for segment %d returned segment %d", next, number)
		}
		next = number + 1
		response, err := fetchFile("%s0/%s", session, uri)
		if err == nil {
			err = v.readPayload(response.Body, segment.Sequence(number), int(response.ContentLength), endedAt)
		}
		if err == nil && (int(number)+v.index)%steeringInterval == 0 {
			_, err = fetchText("%ssteering.json?_HLS_pathway=%s", session, pathwayID)
		}
		if err != nil {
			return err
		}
	}
}
