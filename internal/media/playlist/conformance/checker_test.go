package conformance

import (
	"strings"
	"testing"
)

const multivariant = `#EXTM3U
#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json",PATHWAY-ID="a"
#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS="avc1,mp4a",PATHWAY-ID="a"
http://a/live.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS="avc1,mp4a",PATHWAY-ID="b"
http://b/live.m3u8
`

const manifest = `{"VERSION":1,"TTL":8,"PATHWAY-PRIORITY":["a","c"],
"PATHWAY-CLONES":[{"URI-REPLACEMENT":{"PER-VARIANT-URIS":{"0":"http://c/live.m3u8"}}}]}`

const media = `#EXTM3U
#EXT-X-VERSION:7
#EXT-X-TARGETDURATION:1
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.5
#EXT-X-PART-INF:PART-TARGET=0.5
#EXT-X-MEDIA-SEQUENCE:10
#EXT-X-DISCONTINUITY-SEQUENCE:2
#EXT-X-MAP:URI="2.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:10.000Z
#EXTINF:1.0,
10.m4s
#EXTINF:1.0,
11.m4s
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:12.000Z
#EXT-X-PART:DURATION=0.5,URI="12.0.m4s",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.45,URI="12.1.m4s"
#EXT-X-PART:DURATION=0.05,URI="12.2.m4s"
#EXTINF:1.0,
12.m4s
#EXT-X-PART:DURATION=0.48,URI="13.0.m4s"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="13.1.m4s"
#EXT-X-RENDITION-REPORT:URI="../1/live.m3u8",LAST-MSN=13
`

// Each case follows the documents above, and breaks the rule of one section, or none.
func TestCheckerFindsEachViolation(t *testing.T) {
	const fresh, reload = "http://x/live.m3u8", "http://a/live.m3u8"
	const pathway, clone = "http://b/live.m3u8", "http://c/live.m3u8"
	const hint = `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="13.1.m4s"`
	slide := []string{"SEQUENCE:10", "SEQUENCE:11", "00:10.000Z\n#EXTINF:1.0,\n10.m4s", "00:11.000Z"}
	for _, test := range []struct {
		section, address, body string
		replacements           []string
	}{
		{"", reload + "?_HLS_msn=13&_HLS_part=0", media, nil},
		{"", reload + "?_HLS_msn=12&_HLS_part=3", media, nil},
		{"", reload, media, append(slide, hint, "#EXTINF:1.0,\n13.m4s")},
		{"", pathway, media, nil},
		{"4.4.1.1", fresh, media, []string{"#EXTM3U", "\uFEFF#EXTM3U"}},
		{"4.2", fresh, media, []string{`URI="2.mp4"`, `URI=2.mp4`}},
		{"4.4.3:", fresh, media, []string{"VERSION:7", "TARGETDURATION:1"}},
		{"4.4.3.1", fresh, media, []string{"1.0,\n12", "1.5,\n12"}},
		{"4.4.3.2", reload, media, []string{hint, "#EXT-X-MEDIA-SEQUENCE:20"}},
		{"4.4.3.2", reload, media, []string{"SEQUENCE:10", "SEQUENCE:18446744073709551615"}},
		{"4.4.3.8", fresh, media, []string{"HOLD-BACK=1.5", "HOLD-BACK=0.9"}},
		{"4.4.3.8", fresh, media, []string{"YES,PART", "YES,HOLD-BACK=2,PART"}},
		{"4.4.4.1", fresh, media, []string{"#EXTINF:1.0,\n11", "11"}},
		{"4.4.4.9", fresh, media, []string{"0.45,", "0.42,"}},
		{"4.4.4.9", fresh, media, []string{"0.48,", "0.51,"}},
		{"4.4.4.9", fresh, media, []string{hint, "#EXT-X-DISCONTINUITY"}},
		{"4.4.5.3", fresh, media + "#EXT-X-ENDLIST\n", nil},
		{"4.4.5.4", fresh, media, []string{`"../1`, `"http://a/1`}},
		{"8:", fresh, media, []string{"VERSION:7", "VERSION:5"}},
		{"6.2.1", fresh, media, []string{"00:12.000Z", "00:10.500Z"}},
		{"6.2.1", reload, media, []string{"11.m4s", "http://b/11.m4s"}},
		{"6.2.1", reload, media, []string{"13.0.m4s", "13.9.m4s"}},
		{"6.2.1", reload, media, []string{"#EXT-X-DISCONTINUITY\n", ""}},
		{"6.2.2", reload, media, []string{"SEQUENCE:10", "SEQUENCE:9"}},
		{"6.2.2", reload, media, slide},
		{"6.2.4", pathway, media, []string{"SEQUENCE:2", "SEQUENCE:3"}},
		{"6.2.4", clone, media, []string{"00:12.000Z", "00:12.100Z"}},
		{"6.2.4", pathway, media, []string{"HOLD-BACK=1.5", "HOLD-BACK=2"}},
		{"6.2.5.2", reload + "?_HLS_msn=13", media, nil},
		{"6.2.5.2", reload + "?_HLS_msn=13&_HLS_part=1", media, nil},
		{"4.4.6.2", fresh, multivariant, []string{"http://a/live.m3u8\n", ""}},
		{"4.4.6.6", fresh, multivariant, []string{`json",PATHWAY-ID="a"`, `json",PATHWAY-ID="c"`}},
		{"7:", "http://a/steering.json", manifest, []string{`"c"]`, `"a"]`}},
	} {
		c := NewChecker()
		for _, document := range [][2]string{
			{"http://a/index.m3u8", multivariant}, {"http://a/steering.json?_HLS_pathway=a", manifest}, {reload, media},
		} {
			if err := c.Add(document[0], []byte(document[1])); err != nil {
				t.Fatal(err)
			}
		}
		err := c.Add(test.address, []byte(strings.NewReplacer(test.replacements...).Replace(test.body)))
		if (err == nil) != (test.section == "") || err != nil && !strings.Contains(err.Error(), test.section) {
			t.Errorf("%s with %q: got error %v, expected section %q",
				test.address, test.replacements, err, test.section)
		}
	}
}

func FuzzAdd(f *testing.F) {
	f.Add(multivariant, media)
	f.Add(media, media)
	f.Add(media+"#EXT-X-MEDIA-SEQUENCE:20\n", media)
	f.Fuzz(func(t *testing.T, first, second string) {
		c := NewChecker()
		firstErr := c.Add("http://a/live.m3u8", []byte(first))
		if err := c.Add("http://a/live.m3u8", []byte(first)); firstErr == nil && err != nil {
			t.Fatalf("an unchanged reload is refused: %v", err)
		}
		_ = c.Add("http://a/live.m3u8", []byte(second)) // it must not panic
	})
}
