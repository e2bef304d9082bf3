package hlsplayer

import (
	"net/url"
	"strings"
)

// locator resolves and formats a player's URLs. Nearly all lie in one directory, so it keeps that in its formatted
// form, and leaves only the others to package url, whose escaping was a twentieth of the load generator's time.
type locator struct {
	// directory is the latest, with a Path that ends with a slash. relay and escapedPath are derived from it.
	directory          url.URL
	relay, escapedPath string
}

// isPlainName reports whether name is a file name that needs no escaping, and is not a dot segment.
func isPlainName(name string) bool {
	for _, character := range []byte(name) {
		isLetter := character >= 'a' && character <= 'z'
		if !isLetter && (character < '0' || character > '9') && character != '.' {
			return false
		}
	}
	return name != "" && name[0] != '.'
}

// findName returns the plain name of address within l.directory, which it changes if need be, or else "".
func (l *locator) findName(address *url.URL) string {
	nameStart := strings.LastIndexByte(address.Path, '/') + 1
	path, name := address.Path[:nameStart], address.Path[nameStart:]
	isResolved := strings.HasPrefix(path, "/") && !strings.Contains(path, "/.")
	if !isPlainName(name) || !isResolved || address.RawPath != "" || address.ForceQuery || address.User != nil {
		return ""
	}
	if path != l.directory.Path || address.Host != l.directory.Host || address.Scheme != l.directory.Scheme {
		l.directory = url.URL{Scheme: address.Scheme, Host: address.Host, Path: path}
		l.relay, l.escapedPath = GetRelay(address), l.directory.EscapedPath()
	}
	return name
}

// resolveURI is base.Parse.
func (l *locator) resolveURI(base *url.URL, uri string) (*url.URL, error) {
	if !isPlainName(uri) || l.findName(base) == "" {
		return base.Parse(uri)
	}
	resolved := l.directory
	resolved.Path += uri
	return &resolved, nil
}

// formatURL returns GetRelay(address) and address.RequestURI().
func (l *locator) formatURL(address *url.URL) (relay, target string) {
	switch name := l.findName(address); {
	case name == "":
		return GetRelay(address), address.RequestURI()
	case address.RawQuery == "":
		return l.relay, l.escapedPath + name
	default:
		return l.relay, l.escapedPath + name + "?" + address.RawQuery
	}
}
