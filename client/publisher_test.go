package client

import (
	"strings"
	"testing"
	"time"
)

func TestInvalidPublisherOptionsNameTheValue(t *testing.T) {
	for expected, modify := range map[string]func(*PublisherOptions){
		`"a/b"`:        func(o *PublisherOptions) { o.Stream = "a/b" },
		`"relay:80"`:   func(o *PublisherOptions) { o.Entries = []string{"relay:80"} },
		"0 renditions": func(o *PublisherOptions) { o.Renditions = nil },
		"-1s":          func(o *PublisherOptions) { o.ResendBuffer = -time.Second },
	} {
		options := PublisherOptions{Entries: []string{"http://127.0.0.1:1"}, Stream: "shop", Format: FormatFMP4, Renditions: []Rendition{{Name: "low", Bitrate: 1}}}
		modify(&options)
		if err := options.applyDefaults(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %s", err, expected)
		}
	}
}
