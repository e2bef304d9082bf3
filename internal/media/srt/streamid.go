package srt

import (
	"errors"
	"net/url"
	"strings"
)

// accessControlPrefix starts a stream ID in the form of SRT's access control guidelines.
const accessControlPrefix = "#!::"

// parseStreamID returns the stream key "STREAM?token=TOKEN" of a stream ID that is either such a key, or
// "#!::r=STREAM,m=publish,s=TOKEN". In that form r may be a whole key, and "token", "bitrate" and "lower" are keys too.
func parseStreamID(streamID string) (streamKey string, err error) {
	if unescaped, err := url.PathUnescape(streamID); err == nil {
		streamID = unescaped // some encoders pass on the escapes of their URL
	}
	pairs, ok := strings.CutPrefix(streamID, accessControlPrefix)
	if !ok {
		return streamID, nil
	}
	parameters := url.Values{}
	for pair := range strings.SplitSeq(pairs, ",") {
		switch key, value, _ := strings.Cut(pair, "="); key {
		case "r":
			streamKey = value
		case "s":
			parameters.Set("token", value)
		case "token", "bitrate", "lower":
			parameters.Set(key, value)
		case "m":
			if value != "publish" {
				return "", errors.New("the stream ID has a mode other than publish")
			}
		}
	}
	switch {
	case len(parameters) == 0:
		return streamKey, nil
	case strings.Contains(streamKey, "?"):
		return streamKey + "&" + parameters.Encode(), nil
	}
	return streamKey + "?" + parameters.Encode(), nil
}
