package admin

import (
	"fmt"
	"strings"
)

// LateViewers counts the viewers of one region's relays that miss segments or are about to, by cause.
type LateViewers struct {
	// Region is that of the relays, or their tier if they have none.
	Region      string `json:"region"`
	ViewerCount int    `json:"viewer_count"` // late or not
	// Paths are the viewers' own networks, Relay the link or CPU of their relay, Tree all between the gateway and that
	// relay, and Seller the broadcaster or its uplink.
	Paths  int `json:"paths"`
	Relay  int `json:"relay"`
	Tree   int `json:"tree"`
	Seller int `json:"seller"`
}

// LateCause is one of the counts of a LateViewers, under its JSON name.
type LateCause struct {
	Name        string
	ViewerCount int
}

// ListCauses returns every cause, from the viewers upstream.
func (l LateViewers) ListCauses() []LateCause {
	return []LateCause{{"paths", l.Paths}, {"relay", l.Relay}, {"tree", l.Tree}, {"seller", l.Seller}}
}

// CountLate returns the sum of the causes.
func (l LateViewers) CountLate() int { return l.Paths + l.Relay + l.Tree + l.Seller }

// String returns a text such as "12 of 200 in r01 (paths 2, seller 10)".
func (l LateViewers) String() string {
	var causes []string
	for _, cause := range l.ListCauses() {
		if cause.ViewerCount > 0 {
			causes = append(causes, fmt.Sprintf("%s %d", cause.Name, cause.ViewerCount))
		}
	}
	return fmt.Sprintf("%d of %d in %s (%s)", l.CountLate(), l.ViewerCount, l.Region, strings.Join(causes, ", "))
}
