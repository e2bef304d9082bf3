package topology

import (
	"fmt"
	"net/url"
)

// Playback says who may watch live streams.
type Playback string

// The zero Playback means that the policy is not known. A relay then admits only viewers with a token.
const (
	PlaybackPublic Playback = "public"
	PlaybackToken  Playback = "token"
)

// Reserve says for which failure the cluster keeps capacity free.
type Reserve string

// The zero Reserve is ReserveRelay. With ReserveDomain, upgrades and the autoscaler also leave capacity for the largest
// failure domain of edges, whose viewers then keep their renditions. It is not the default because it costs goodput and
// rented relays in every sale. Set it if few viewers accept a lower rendition; see journal/domain-reserve.md.
const (
	ReserveRelay  Reserve = "relay"
	ReserveDomain Reserve = "domain"
)

const maxCDNURLLength = 255

// Policy holds the settings that the directory commits for the whole cluster.
type Policy struct {
	Playback Playback `json:"playback,omitempty"`
	// CDNURL is the base URL of a CDN that pulls HLS segments from the owned relays; empty for none.
	CDNURL  string  `json:"cdn_url,omitempty"`
	Reserve Reserve `json:"reserve,omitempty"`
}

// Validate returns an error that names the first invalid field.
func (p Policy) Validate() error {
	if p.Playback != PlaybackPublic && p.Playback != PlaybackToken {
		return fmt.Errorf("playback is %q, expected %q or %q", p.Playback, PlaybackPublic, PlaybackToken)
	}
	if p.Reserve != "" && p.Reserve != ReserveRelay && p.Reserve != ReserveDomain {
		return fmt.Errorf("reserve is %.40q, expected %q or %q", p.Reserve, ReserveRelay, ReserveDomain)
	}
	if p.CDNURL == "" {
		return nil
	}
	parsed, err := url.Parse(p.CDNURL)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || len(p.CDNURL) > maxCDNURLLength ||
		p.CDNURL != (&url.URL{Scheme: parsed.Scheme, Host: parsed.Host}).String() || url.QueryEscape(parsed.Hostname()) != parsed.Hostname() {
		return fmt.Errorf("cdn_url is %q, expected http://HOST[:PORT] or https://HOST[:PORT]", p.CDNURL)
	}
	return nil
}
