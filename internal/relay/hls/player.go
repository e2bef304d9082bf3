package hls

import (
	"strings"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// basicPlayers stop when their playlist fails, or open every variant that is listed. They are given neither redundant
// variants nor a change of rendition within a playlist.
var basicPlayers = []struct {
	agent string // part of the User-Agent
	quirk playlist.Quirk
}{
	{"Lavf/", playlist.QuirkReloadsInit}, {"libmpv", playlist.QuirkReloadsInit}, {"VLC/", playlist.QuirkForgetsInit}, {"GStreamer", playlist.QuirkKeepsTimeline},
}

// identifyPlayer takes a player that it does not know to follow the specification. An app may set its own User-Agent, so
// the other headers of a player's HTTP library count too.
func identifyPlayer(request *delivery.Request) (canFailOver bool, quirk playlist.Quirk) {
	agent := request.GetField("User-Agent")
	for _, player := range basicPlayers {
		if strings.Contains(agent, player.agent) {
			return false, player.quirk
		}
	}
	// Chrome's built-in player requests as a media element does; a script's player does not.
	isElement := request.GetField("Sec-Fetch-Dest") == "video" || request.GetField("Range") != ""
	if isElement && strings.Contains(agent, "Chrome/") {
		return false, playlist.QuirkStartsBlindly
	}
	// Apple's player may send Icy-MetaData too.
	if request.GetField("Icy-MetaData") == "" || request.GetField("X-Playback-Session-Id") != "" {
		return true, 0
	} else if request.GetField("Range") == "bytes=0-" {
		return false, playlist.QuirkReloadsInit // ffmpeg
	}
	return false, playlist.QuirkKeepsTimeline // GStreamer
}
