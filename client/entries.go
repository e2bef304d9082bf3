package client

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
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

// normalizeBackupEntries is normalizeEntries for a list that may be empty. firstEntry is as for race.IsAllowedURL.
func normalizeBackupEntries(entries []string, firstEntry string) ([]string, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	normalized, err := normalizeEntries(entries)
	for _, entry := range normalized {
		if !race.IsAllowedURL(entry, firstEntry) {
			return nil, fmt.Errorf("backup entry %q is plain HTTP, expected HTTPS like the entry %q", entry, firstEntry)
		}
	}
	return normalized, err
}
