// Package conformance checks HLS playlists against the MUSTs of draft-pantos-hls-rfc8216bis-22 that their text can
// show: in one playlist, across its reloads, and across the variants and pathways of a presentation. Errors begin
// with the draft's section. It shares no code with the renderer, and is for tests.
// docs/reference/hls.md lists what it leaves out.
package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// Checker remembers the playlists that one or more players have received. It is safe for concurrent use.
type Checker struct {
	mutex sync.Mutex
	// Both maps are by URL, without delivery directives.
	latest        map[string]*mediaPlaylist
	presentations map[string][]*presentation
}

// NewChecker returns a checker that has seen nothing.
func NewChecker() *Checker {
	return &Checker{latest: map[string]*mediaPlaylist{}, presentations: map[string][]*presentation{}}
}

// Add checks the body of a 200 response to address: a multivariant playlist, a media playlist or a steering manifest.
// The versions of one media playlist must be added in the order in which they were served.
func (c *Checker) Add(address string, body []byte) error {
	base, err := url.Parse(address)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := &fieldParser{base: base}
	if strings.HasPrefix(string(body), "{") {
		c.addManifest(p, body)
	} else if lines, err := splitLines(string(body)); err != nil {
		p.failf("%w", err)
	} else if slices.ContainsFunc(lines, func(l line) bool { return l.name == "EXT-X-STREAM-INF" }) {
		c.addMembers(p.checkMultivariant(lines), &presentation{})
	} else {
		c.addMedia(p, p.parseMedia(lines))
	}
	if len(p.faults) == 0 {
		return nil
	}
	return fmt.Errorf("%s: %w, in\n%s", base.Path, errors.Join(p.faults...), body)
}

// removeDirectives returns address without the query parameters that do not identify a resource.
func removeDirectives(address string) string {
	address, query, _ := strings.Cut(address, "?")
	parameters := slices.DeleteFunc(strings.Split(query, "&"), func(pair string) bool {
		return strings.HasPrefix(pair, "_HLS_")
	})
	return address + "?" + strings.Join(parameters, "&")
}

func (c *Checker) addMembers(addresses []string, owners ...*presentation) {
	// A CDN's playlists belong to the presentation of each of its viewers.
	const maxOwnerCount = 16
	for _, address := range addresses {
		key := removeDirectives(address)
		for _, owner := range owners {
			if known := c.presentations[key]; len(known) < maxOwnerCount && !slices.Contains(known, owner) {
				c.presentations[key] = append(known, owner)
			}
		}
	}
}

func (c *Checker) addMedia(p *fieldParser, m *mediaPlaylist) {
	key := removeDirectives(p.base.String())
	p.checkMedia(m)
	p.checkDirectives(m, p.base.Query())
	if previous := c.latest[key]; previous != nil {
		p.checkReload(previous, m)
	}
	c.latest[key] = m
	for _, variants := range c.presentations[key] {
		p.checkVariant(variants, m)
	}
}

// addManifest checks a steering manifest (section 7), and adds its clones to the presentation.
func (c *Checker) addManifest(p *fieldParser, body []byte) {
	var manifest struct {
		Version   int      `json:"VERSION"`
		TTL       int      `json:"TTL"`
		ReloadURI string   `json:"RELOAD-URI"`
		Priority  []string `json:"PATHWAY-PRIORITY"`
		Clones    []struct {
			Replacement struct {
				URIs map[string]string `json:"PER-VARIANT-URIS"`
			} `json:"URI-REPLACEMENT"`
		} `json:"PATHWAY-CLONES"`
	}
	err := json.Unmarshal(body, &manifest)
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(manifest.Priority))))
	hasValidPriority := distinctCount > 0 && distinctCount == len(manifest.Priority)
	if err != nil || manifest.Version != 1 || manifest.TTL <= 0 || !hasValidPriority {
		p.failf("7: a steering manifest needs VERSION 1, a TTL and a PATHWAY-PRIORITY without repeats (%v)", err)
	}
	addresses := []string{p.resolveURI(manifest.ReloadURI)}
	for _, clone := range manifest.Clones {
		for _, address := range clone.Replacement.URIs {
			addresses = append(addresses, address)
		}
	}
	c.addMembers(addresses, c.presentations[removeDirectives(p.base.String())]...)
}
