package segment

import (
	"html"
	"net/url"
	"path/filepath"
	"strconv"
	"testing"
)

// FuzzStreamName requires that a valid name needs no escaping in a page, URL, log, path or command line.
func FuzzStreamName(f *testing.F) {
	for _, seed := range []string{"shop-1.a_b", "<b>", "a/b", "..", "-rf", "a\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if ValidateStreamName(name) != nil {
			return
		}
		if html.EscapeString(name) != name || url.QueryEscape(name) != name || strconv.Quote(name) != `"`+name+`"` || !filepath.IsLocal(name) || name[0] == '-' {
			t.Errorf("accepted %q", name)
		}
	})
}
