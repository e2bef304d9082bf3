package audit

import (
	"slices"
	"sort"
	"time"
)

// allowance says which of promises 3 and 4 the documents suspend during one step of a scenario. No allowance applies to
// promises 1, 2 and 5.
type allowance struct {
	IsExempt     bool `json:"exempt,omitempty"`       // the fault is outside the conditions of both promises
	ExemptsHLS   bool `json:"exempt_hls,omitempty"`   // an HLS player may miss segments
	ExemptsVideo bool `json:"exempt_video,omitempty"` // the stock encoders' relay fails
	// ProtectedStream is the most watched one on a slow link. Its native viewers are not exempt.
	ProtectedStream string `json:"protected_stream,omitempty"`
	// LostRelays fail together. Their viewers may resume lower if they accept that.
	LostRelays []string `json:"lost_relays,omitempty"`
	// MissCount is the most segments that a native viewer of LostRelays may miss, or unless 0, an exempt one.
	MissCount int `json:"miss_count,omitempty"`
}

func (a *allowance) exempts(stream string) bool {
	return a.IsExempt || a.ExemptsVideo && isVideoStream(stream)
}

// windows are the events of kindWindow, after one for the start of the run.
type windows []event

func indexWindows(history []event) windows {
	list := windows{{Detail: "start", Allowance: &allowance{}}}
	for _, e := range history {
		if e.Kind == kindWindow {
			list = append(list, e)
		}
	}
	return list
}

func (w windows) find(at time.Duration) *event {
	return &w[max(0, sort.Search(len(w), func(index int) bool { return w[index].At > at })-1)]
}

func (w windows) findAllowance(at time.Duration) *allowance { return w.find(at).Allowance }

type viewerWindow struct {
	client      string
	windowStart time.Duration
}

// indexDisplacedViewers returns the clients that one of a window's LostRelays was the last to accept before it.
func indexDisplacedViewers(history []event) map[viewerWindow]bool {
	displaced, relayIDs := map[viewerWindow]bool{}, map[string]string{}
	for _, e := range history {
		if e.Kind == kindAccepted {
			relayIDs[e.Client] = e.Node
		} else if e.Kind == kindWindow && e.Allowance.LostRelays != nil {
			for client, relayID := range relayIDs {
				displaced[viewerWindow{client, e.At}] = slices.Contains(e.Allowance.LostRelays, relayID)
			}
		}
	}
	return displaced
}
