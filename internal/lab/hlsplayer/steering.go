package hlsplayer

import (
	"encoding/json"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"
)

// steeringRetryDelay is the wait after a steering request that failed.
const steeringRetryDelay = 5 * time.Second

// steeringManifest is the answer of a content steering server.
type steeringManifest struct {
	TTL       float64  `json:"TTL"`
	ReloadURI string   `json:"RELOAD-URI"`
	Priority  []string `json:"PATHWAY-PRIORITY"`
	Clones    []struct {
		BaseID      string         `json:"BASE-ID"`
		ID          string         `json:"ID"`
		Replacement uriReplacement `json:"URI-REPLACEMENT"`
	} `json:"PATHWAY-CLONES"`
}

// uriReplacement derives the URLs of a cloned pathway from those of its base.
type uriReplacement struct {
	Host           string            `json:"HOST"`
	Parameters     map[string]string `json:"PARAMS"`
	PerVariantURIs map[string]string `json:"PER-VARIANT-URIS"`
}

func (r *uriReplacement) replaceURL(base level) *url.URL {
	address := *base.url
	if replaced, err := url.Parse(r.PerVariantURIs[base.stableID]); err == nil && replaced.IsAbs() {
		address = *replaced
	} else if strings.Contains(r.Host, ":") {
		address.Host = r.Host
	} else if r.Host != "" {
		address.Host = net.JoinHostPort(r.Host, address.Port())
	}
	query := address.Query()
	for name, value := range r.Parameters {
		query.Set(name, value)
	}
	address.RawQuery = query.Encode()
	return &address
}

// addClones returns variants with one more for each clone whose pathway is new.
func (m *steeringManifest) addClones(variants []variant) []variant {
	findPathway := func(id string) int {
		return slices.IndexFunc(variants, func(v variant) bool { return v.pathway == id })
	}
	for _, clone := range m.Clones {
		baseIndex := findPathway(clone.BaseID)
		if baseIndex < 0 || findPathway(clone.ID) >= 0 {
			continue
		}
		added := variants[baseIndex]
		added.pathway, added.levels = clone.ID, slices.Clone(added.levels)
		for index, base := range added.levels {
			address := clone.Replacement.replaceURL(base)
			added.levels[index].url, added.levels[index].relay = address, GetRelay(address)
		}
		added.selectLevel(added.bandwidth)
		variants = append(variants, added)
	}
	return variants
}

func (p *Player) requestSteering(now time.Duration) {
	address := *p.steeringURL
	query := address.Query()
	query.Set("_HLS_pathway", p.variants[p.variantIndex].pathway)
	address.RawQuery = query.Encode()
	p.startRequest(now, &Request{URL: &address, kind: kindSteering})
}

// handleSteering orders the variants by the manifest's priority, and selects the first that has not just failed.
func (p *Player) handleSteering(now time.Duration, base *url.URL, text string) error {
	var manifest steeringManifest
	if err := json.Unmarshal([]byte(text), &manifest); err != nil {
		return err
	}
	if reload, err := base.Parse(manifest.ReloadURI); err == nil && manifest.ReloadURI != "" {
		p.steeringURL = reload
	}
	p.nextSteeringAt = now + time.Duration(max(1, manifest.TTL)*float64(time.Second))
	current := p.variants[p.variantIndex]
	p.variants = manifest.addClones(p.variants)
	getRank := func(v variant) int {
		if rank := slices.Index(manifest.Priority, v.pathway); rank >= 0 {
			return rank
		}
		return len(manifest.Priority)
	}
	slices.SortStableFunc(p.variants, func(a, b variant) int { return getRank(a) - getRank(b) })
	p.variantIndex = slices.IndexFunc(p.variants, func(v variant) bool { return v.url == current.url || now >= v.penalizedUntil })
	return nil
}
