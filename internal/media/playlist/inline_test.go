package playlist

import (
	"slices"
	"testing"
)

func TestFindStartURIs(t *testing.T) {
	const text = Header + `#EXT-X-MAP:URI="1.mp4"
#EXTINF:1,
a
#D
#EXTINF:1,
b
#EXT-X-MAP:URI="2.mp4"
#EXT-X-PART:DURATION=0.5,URI="c.0",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.5,URI="c.1"
#EXTINF:1,
c
#EXT-X-GAP
#D
#EXTINF:1,
d
#EXT-X-PART:DURATION=0.5,URI="e.0",INDEPENDENT=YES
`
	for distance, expected := range map[int][]string{1: {"2.mp4", "c.0"}, 3: {"1.mp4", "a"}, 9: {"1.mp4", "a"}} {
		if uris := FindStartURIs(text, distance); !slices.Equal(uris, expected) {
			t.Errorf("at distance %d, got %q, expected %q", distance, uris, expected)
		}
	}
	if uris := FindStartURIs(Header+"#D\n#EXTINF:1,\na\n", 1); len(uris) > 0 {
		t.Errorf("without a keyframe, got %q", uris)
	}
}

func FuzzParseInline(f *testing.F) {
	f.Add("2 a\n1\n0 b c\n")
	f.Add("3 a\n12")
	f.Fuzz(func(t *testing.T, data string) {
		resources, _ := ParseInline(data) // none after an error
		resources = append(resources, InlineResource{"0/live.m3u8", data})
		var encoded []byte
		for _, resource := range resources {
			encoded = AppendInline(encoded, resource.Name, []byte(resource.Body))
		}
		if parsed, err := ParseInline(string(encoded)); err != nil || !slices.Equal(parsed, resources) {
			t.Errorf("%q became %q, with error %v", resources, parsed, err)
		}
	})
}
