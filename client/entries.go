package client

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// normalizeEntries validates base URLs, and returns a copy without trailing slashes.
func normalizeEntries(entries []string) (normalized []string, err error) {
	if len(entries) == 0 {
		return nil, errors.New("option Entries is empty, expected at least one relay URL")
	}
	for _, entry := range entries {
		parsed, err := url.Parse(entry)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("entry %q is not a URL of the form http://HOST:PORT or https://HOST:PORT", entry)
		}
		normalized = append(normalized, strings.TrimSuffix(entry, "/"))
	}
	return normalized, nil
}
