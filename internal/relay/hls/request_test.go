package hls

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestParseTarget(t *testing.T) {
	for suffix, expected := range map[string]request{
		"2/live.m3u8": {kind: resourcePlaylist, variantIndex: 2},
		"0/live.m3u8?a=b&_HLS_msn=17&_HLS_part=0": {kind: resourcePlaylist, blockNumber: 17, blockPart: 1},
		"1/42.m4s?hops=2&left=7":                  {kind: resourceMedia, variantIndex: 1, name: playlist.Name{Sequence: 42}, hopCount: 2, leftRelay: 7},
		"1/3.mp4?x":                               {kind: resourceMedia, variantIndex: 1, name: playlist.Name{Kind: playlist.KindInit, Discontinuity: 3}},
		"steering.json?_HLS_pathway=a&_x=1":       {kind: resourceSteering, pathwayID: "a"},
	} {
		expected.stream, expected.sessionName = "shop", sessionName{"T", "a-b", "c", ""}
		if actual, err := parseTarget("/v1/streams/shop/hls/T.a-b.c/" + suffix); err != nil || actual != expected {
			t.Errorf("%s: got %+v and error %v, expected %+v", suffix, actual, err, expected)
		}
	}
	for _, suffix := range []string{"", "8/live.m3u8", "-8/live.m3u8", "-1/1.m4s", "01/1.m4s", "0/live.m3u8?_HLS_msn=x", "0/live.m3u8?_HLS_part=1", "0/.m4s", "0/1.ts", "0/1/2.m4s"} {
		if _, err := parseTarget("/v1/streams/shop/hls/T/" + suffix); err == nil || err == errForeignTarget {
			t.Errorf("%q: got error %v, expected a description of the fault", suffix, err)
		}
	}
}

func FuzzParseTarget(f *testing.F) {
	f.Add("/v1/streams/shop/hls/T/0/live.m3u8?_HLS_msn=17")
	f.Add("/v1/streams/shop/hls/T/steering.json?_HLS_pathway=a")
	f.Fuzz(func(t *testing.T, target string) {
		r, err := parseTarget(target)
		if err == nil && (r.kind == 0 || r.variantIndex < 0 || r.variantIndex >= segment.MaxRenditions || segment.ValidateStreamName(r.stream) != nil) {
			t.Fatalf("%q gave %+v", target, r)
		}
	})
}
