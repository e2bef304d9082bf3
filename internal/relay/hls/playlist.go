package hls

import (
	"fmt"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Media types of responses.
const (
	PlaylistType = "application/vnd.apple.mpegurl"
	MediaType    = "video/mp4"
)

// PlaylistHeader starts every media playlist. Packaged segments round to at most the target duration.
const PlaylistHeader = "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n"

// AppendSegmentTags appends the tags that precede a segment's URI.
func AppendSegmentTags(buffer []byte, captureTime time.Time, duration time.Duration) []byte {
	buffer = captureTime.UTC().AppendFormat(append(buffer, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z")
	return fmt.Appendf(buffer, "\n#EXTINF:%.5f,\n", duration.Seconds())
}

// renderMediaPlaylist needs at least one item.
func renderMediaPlaylist(items []*item, isEnded bool) []byte {
	buffer := fmt.Appendf(nil, "%s#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		PlaylistHeader, items[0].number, items[0].discontinuityNumber)
	for index, i := range items {
		if index == 0 || i.discontinuityNumber != items[index-1].discontinuityNumber {
			if index > 0 {
				buffer = append(buffer, "#EXT-X-DISCONTINUITY\n"...)
			}
			buffer = fmt.Appendf(buffer, "#EXT-X-MAP:URI=\"%d%s\"\n", i.discontinuityNumber, initSuffix)
		}
		buffer = fmt.Appendf(AppendSegmentTags(buffer, i.captureTime, i.duration), "%d%s\n", i.number, segmentSuffix)
	}
	if isEnded {
		buffer = append(buffer, "#EXT-X-ENDLIST\n"...)
	}
	return buffer
}

// renderMultivariant lists the renditions up to the claim's ceiling. Only a movable player is given other
// relays here, because ffmpeg opens every variant. Other players learn of them from the steering manifest.
func (r *relayIndex) renderMultivariant(self *topology.Node, stream, ticket string, c claim, renditions []segment.Rendition) []byte {
	buffer := []byte("#EXTM3U\n#EXT-X-VERSION:7\n")
	if server := r.drawSteeringServer(c.id, self); server != nil {
		buffer = fmt.Appendf(buffer, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s\",PATHWAY-ID=\"%s\"\n", formatSteeringURL(server, stream, ticket), formatPathwayID(self, c))
	}
	nodes := []*topology.Node{self}
	if c.isMovable {
		nodes = append(nodes, r.drawFallbacks(c.id, self)...)
	}
	for _, node := range nodes {
		for index, rendition := range renditions[:c.ceiling+1] {
			buffer = fmt.Appendf(buffer, "#EXT-X-STREAM-INF:BANDWIDTH=%d", rendition.Bitrate)
			if isCodecList(rendition.Codecs) {
				buffer = fmt.Appendf(buffer, ",CODECS=\"%s\"", rendition.Codecs)
			}
			if rendition.Width > 0 && rendition.Height > 0 {
				buffer = fmt.Appendf(buffer, ",RESOLUTION=%dx%d", rendition.Width, rendition.Height)
			}
			buffer = fmt.Appendf(buffer, ",STABLE-VARIANT-ID=\"%d\",PATHWAY-ID=\"%s\"\n%s\n", index, formatPathwayID(node, c), formatPlaylistURL(node, stream, ticket, index))
		}
	}
	return buffer
}

// isCodecList reports whether codecs, which the broadcaster chose, can go into a quoted attribute.
func isCodecList(codecs string) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.,-"
	return codecs != "" && strings.Trim(codecs, alphabet) == ""
}
