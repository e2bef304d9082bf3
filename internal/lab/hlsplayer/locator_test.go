package hlsplayer

import (
	"net/url"
	"testing"
)

func FuzzLocatorEqualsPackageURL(f *testing.F) {
	f.Add("https://a:1/v1/x/live.m3u8?_HLS_msn=5", "4294967300.2.m4s")
	f.Add("https://a/x%20y/../z%2F/live.m3u8", "5.bin")
	f.Add("https://a/x%20y/live.m3u8#part", "5.bin")
	f.Add("https://a/x/live.m3u8", "https://b/y/5.bin?ticket=1")
	f.Add("https://a/x/live.m3u8?", "..")
	f.Fuzz(func(t *testing.T, baseText, uri string) {
		base, err := url.Parse(baseText)
		if err != nil {
			return
		}
		var l locator
		for range 2 {
			expected, expectedErr := base.Parse(uri)
			actual, err := l.resolveURI(base, uri)
			if (err == nil) != (expectedErr == nil) || err == nil && actual.String() != expected.String() {
				t.Fatalf("%q resolves to %v and %v, expected %v and %v", uri, actual, err, expected, expectedErr)
			} else if err != nil {
				return
			}
			for _, address := range []*url.URL{actual, base} {
				if relay, target := l.formatURL(address); relay != GetRelay(address) || target != address.RequestURI() {
					t.Fatalf("%v is formatted as %q and %q", address, relay, target)
				}
			}
		}
	})
}
