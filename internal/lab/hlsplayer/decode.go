package hlsplayer

import (
	"bytes"
	"compress/gzip"
	"io"
)

// maxCachedPlaylists exceeds the distinct playlists that one thread's players receive within a part's time.
const maxCachedPlaylists = 512

// Decoder turns response bodies into playlists for the players of one goroutine. Most of them receive the same
// bytes, which it inflates and parses once. The zero value is ready for use.
type Decoder struct {
	playlistsByBody map[string]*mediaPlaylist
	inflater        gzip.Reader
	inflated        bytes.Buffer
}

// decodeText returns the request's body without its content encoding.
func (d *Decoder) decodeText(request *Request) (string, error) {
	if !request.isGzip {
		return string(request.body), nil
	}
	if err := d.inflater.Reset(bytes.NewReader(request.body)); err != nil {
		return "", err
	}
	d.inflated.Reset()
	_, err := d.inflated.ReadFrom(io.LimitReader(&d.inflater, maxPlaylistSize))
	return d.inflated.String(), err
}

func (d *Decoder) decodeMedia(request *Request) (*mediaPlaylist, error) {
	if cached := d.playlistsByBody[string(request.body)]; cached != nil {
		return cached, nil
	}
	text, err := d.decodeText(request)
	if err != nil {
		return nil, err
	}
	playlist, err := parseMedia(text)
	if err != nil {
		return nil, err
	}
	if d.playlistsByBody == nil || len(d.playlistsByBody) == maxCachedPlaylists {
		d.playlistsByBody = map[string]*mediaPlaylist{}
	}
	d.playlistsByBody[string(request.body)] = playlist
	return playlist, nil
}
