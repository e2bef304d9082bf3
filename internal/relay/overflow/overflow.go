// Package overflow sends viewers who would be queued to a CDN, and estimates how many are there. Such a viewer holds
// nothing at any relay. Package hls serves the CDN's pulls. See docs/internals/cdn.md.
package overflow

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// Directory follows a stream's path in the URLs of the CDN, and precedes the ticket.
	Directory = "cdn/"
	// ReturnInterval is how often a viewer at the CDN decides whether to try the relays.
	ReturnInterval = 10 * time.Second

	// meanViewingTime is assumed, since no relay learns that a viewer has left the CDN.
	meanViewingTime = 10 * time.Minute
	// minViewerCount is the estimate below which an audience is forgotten.
	minViewerCount = 0.1
	// maxHintAge is the age of the directory's load hints above which nobody is asked to return.
	maxHintAge = 5 * time.Second
)

// GetShow returns the ID of the show of status. If upstream has not named one, the epoch stands for it.
func GetShow(status *wire.Status) uint32 { return cmp.Or(status.Show, status.Broadcast.Epoch) }

// VerifyTicket returns the show that a CDN's ticket is valid for. It is 0 for the ticket of a relay
// of the previous release, which names no show and expires instead.
func VerifyTicket(keys *auth.Keys, encoded, stream string, now time.Time) (show uint32, err error) {
	ticket, err := keys.VerifyTicket(encoded, stream, now)
	if err == nil && ticket.Kind != auth.TicketCDN {
		err = errors.New("ticket is not for a CDN")
	}
	return uint32(ticket.Session), err
}

// Options configures a Table. GetView and GetLoads return nil until the relay has heard from the directory.
type Options struct {
	Keys     *auth.Keys
	Streams  *live.Table
	GetView  func() *topology.View
	GetLoads func() *topology.Loads
}

// Table is the audiences that one relay has sent to the CDN. A nil Table has no CDN. It is safe for concurrent use.
type Table struct {
	options Options

	mutex     sync.Mutex // no other lock is taken under it
	audiences map[string]*audience
	tickedAt  time.Time

	offers         map[uint32]offer // by topology.HashCDNStream
	latestCopyRate float64
}

// estimate is the viewers of one show.
type estimate struct {
	show uint32
	// Viewers who can be asked to return, and would then take returningRate, and the others.
	returningCount, returningRate, stayingCount float64
}

type audience struct {
	estimate // guarded by Table.mutex
	// subscription keeps the stream's status known here, so that later viewers need not wait for it. Tick owns it.
	subscription *live.Subscription
}

// NewTable returns an empty table, whose owner calls Tick about once a second.
func NewTable(options Options) *Table {
	return &Table{options: options, audiences: map[string]*audience{}, offers: map[uint32]offer{}}
}

// GetCDNURL returns the base URL of the CDN, or "" if viewers cannot be sent to one.
func (t *Table) GetCDNURL() string {
	if t == nil {
		return ""
	}
	view := t.options.GetView()
	if view == nil {
		return ""
	}
	return view.Policy.CDNURL
}

// GetReturnShare returns the share of the CDN's viewers that should try the relays in one ReturnInterval.
func (t *Table) GetReturnShare(now time.Time) float64 {
	if loads := t.options.GetLoads(); loads != nil && now.Sub(loads.ReceivedAt) < maxHintAge {
		return loads.CDN.ReturnShare
	}
	return 0
}

// FormatURL returns the directory of a show at the CDN, or "" if there is none. It is the same at every relay.
func (t *Table) FormatURL(stream string, status *wire.Status) string {
	baseURL := t.GetCDNURL()
	if baseURL == "" {
		return ""
	}
	ticket := auth.NewCDNTicket(GetShow(status))
	return FormatDirectoryURL(baseURL, stream, t.options.Keys.SignTicket(ticket, stream))
}

// FormatDirectoryURL returns the directory of ticket at the CDN with baseURL.
func FormatDirectoryURL(baseURL, stream, ticket string) string {
	return baseURL + "/v1/streams/" + stream + "/" + Directory + ticket + "/"
}

// AddViewer counts a viewer who would have taken rate at a relay. canReturn: its player follows GetReturnShare.
func (t *Table) AddViewer(stream string, status *wire.Status, rate float64, canReturn bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.audiences[stream]
	if current == nil {
		current = &audience{}
		t.audiences[strings.Clone(stream)] = current
	}
	if show := GetShow(status); show > current.show {
		current.estimate = estimate{show: show}
	}
	if canReturn {
		current.returningCount++
		current.returningRate += rate
	} else {
		current.stayingCount++
	}
}

// FillReport sets the report's estimate of the CDN's audience.
func (t *Table) FillReport(report *topology.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report.CDN = &topology.CDNReport{HasSharedTimeline: true, NeedsTickets: t.options.Keys.NeedsCDNTickets()}
	for _, current := range t.audiences {
		report.CDN.Viewers += current.returningCount + current.stayingCount
		report.CDN.ReturningViewers += current.returningCount
		report.CDN.Rate += current.returningRate
	}
}

// Tick ages the estimates, and forgets those whose shows are over. Calls must not overlap.
func (t *Table) Tick(now time.Time) {
	audiences := t.ageAudiences(now)
	for _, stream := range slices.Sorted(maps.Keys(audiences)) {
		current := audiences[stream]
		if current.subscription == nil {
			current.subscription = t.options.Streams.Subscribe(stream, live.Lease{}, idleSink{})
		}
		status := t.options.Streams.PeekStatus(stream)
		t.mutex.Lock()
		isOver := status.State != wire.StatePending && !status.State.IsOnAir() || status.Show > current.show
		isForgotten := isOver || current.returningCount+current.stayingCount < minViewerCount
		if isForgotten {
			delete(t.audiences, stream)
		}
		t.mutex.Unlock()
		if isForgotten {
			current.subscription.Close()
		}
	}
}

// ageAudiences takes out the viewers who have left or returned since the last call, and returns all audiences.
func (t *Table) ageAudiences(now time.Time) map[string]*audience {
	share := t.GetReturnShare(now)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := now.Sub(cmp.Or(t.tickedAt, now)).Seconds()
	t.tickedAt = now
	watchingShare := math.Exp(-elapsed / meanViewingTime.Seconds())
	waitingShare := watchingShare * math.Exp(-share*elapsed/ReturnInterval.Seconds())
	for _, current := range t.audiences {
		current.stayingCount *= watchingShare
		current.returningCount *= waitingShare
		current.returningRate *= waitingShare
	}
	return maps.Clone(t.audiences)
}

// idleSink is a live.Sink that requests no rendition.
type idleSink struct{}

func (idleSink) HandleStatus(wire.Status)  {}
func (idleSink) HandleSegment(*live.Entry) {}
