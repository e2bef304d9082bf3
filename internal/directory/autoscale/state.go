// Package autoscale decides when to rent and return cloud relays.
//
// Planner is pure: observations and the time go in, actions come out.
// Controller runs it on the directory leader and performs the actions against
// the replicated State and a provider. All rates are wire bytes per second.
package autoscale

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

// instanceIDPrefix starts the ID of every instance that a Controller launches.
const instanceIDPrefix = "auto-"

// IsLaunchedID reports whether id has the form that a Controller gives its
// instances. The directory must refuse to activate such a relay unless its
// record is Ordered, Active or Draining: with no record, it was removed.
// Any other cloud relay, such as an initial instance, activates with no prior
// record, and the Controller manages it once the provider lists its ID.
func IsLaunchedID(id string) bool { return strings.HasPrefix(id, instanceIDPrefix) }

// Phase is the committed lifecycle state of a relay:
//
//	Ordered -> Active <-> Draining -> Sealed -> (removed)
//	Ordered -> Barred -> (removed)
//
// Sealed and Barred are irreversible for a cloud instance. That fences
// termination: whoever once saw either phase may terminate at any later time.
type Phase string

const (
	// Ordered is an instance that is recorded and has never activated.
	Ordered Phase = "ordered"
	// Active is a relay that may have clients, whether or not it is reachable.
	Active Phase = "active"
	// Draining is a relay that is handing off its clients and leases.
	Draining Phase = "draining"
	// Sealed is a relay that has declared itself permanently empty.
	Sealed Phase = "sealed"
	// Barred is an instance that never activated and never may.
	Barred Phase = "barred"
)

// Load is the part of a relay's latest report that scaling uses.
type Load struct {
	// Limit is what admission may fill: the link's share less the failover reserve.
	Limit float64
	// DomainReserve is the part of Limit that should stay free for the loss of a failure domain.
	DomainReserve float64
	// Reserved is the total of all duties; ViewerReserved is the viewers' part of it.
	Reserved, ViewerReserved float64
	// Deficit is the extra rate that viewers running below their requested rendition need.
	Deficit float64
	// Queued is the rate, at the requested renditions, of clients waiting for relay
	// capacity, in the queue or unanswered. It excludes broadcasters that wait for a full origin.
	Queued float64
	// IsSiteLinkFull says that this central relay's share of the site's link has no capacity for newcomers.
	IsSiteLinkFull bool
	// ViewerCount is the number of attached viewers.
	ViewerCount int
}

// Relay is one relay of any tier, or one recorded cloud instance.
type Relay struct {
	ID string
	// Cloud is true for the cloud tier and for every recorded instance.
	Cloud   bool
	Central bool
	// LinkRate is the rate of its link, or 0 if unknown.
	LinkRate float64
	Phase    Phase
	// LeaseExpired is true when this or an earlier leader has committed that the relay is silent.
	LeaseExpired bool
	// AutomaticDrain is true when State.StartDrain, not an operator, began the drain.
	AutomaticDrain bool
	// IsFaulty is true while its health score asks for a replacement.
	IsFaulty bool
	// Reported is true when this leader has a report; ReportAge is then its monotonic age.
	Reported  bool
	ReportAge time.Duration
	Load
}

// Sale is a calendar entry. It need not be true.
type Sale struct {
	Stream          string
	Opens, Ends     time.Time
	ExpectedViewers int
	// CurrentViewers is the stream's present audience, or 0 if unknown.
	CurrentViewers int
	// LowestRate and HighestRate are what a viewer of the stream's lowest and highest rendition costs, or 0 if unknown.
	LowestRate, HighestRate float64
}

// Catalog describes the live streams, as far as origins have reported their bitrates.
type Catalog struct {
	// MeanHighestRate is the cost of a viewer of the highest rendition, averaged over the streams.
	MeanHighestRate float64
	// WatchedHighestRate is the same, averaged over the viewers.
	WatchedHighestRate float64
}

// Observation is a snapshot of the directory.
type Observation struct {
	Relays []Relay
	Sales  []Sale
	// Catalog may be zero if there are no Sales.
	Catalog Catalog
	// IsAudienceUnknown is true while Sale.CurrentViewers may lack viewers that the relays' loads include.
	IsAudienceUnknown bool
	// IsUnconfirmed is true while the cluster may have had another directory, whose instances have no record in this one.
	IsUnconfirmed bool
}

// mayHaveUnrecordedLaunches reports whether the quota may be in use by instances that this directory did not launch.
func (o Observation) mayHaveUnrecordedLaunches() bool {
	isAdopted := func(relay Relay) bool { return relay.Cloud && !IsLaunchedID(relay.ID) }
	return o.IsUnconfirmed || slices.ContainsFunc(o.Relays, isAdopted)
}

// State is the replicated directory as the Controller uses it. Each mutating
// method returns nil only after the change is committed and applied, evaluates
// its precondition when it is applied, and is idempotent.
type State interface {
	// Observe returns the leader's current snapshot, which may be stale.
	Observe() Observation
	// RecordInstance creates the Ordered record of id. It fails if id has another phase.
	RecordInstance(ctx context.Context, id string) error
	// BarInstance makes id Barred. It succeeds only if id is Ordered, Barred or has no record.
	BarInstance(ctx context.Context, id string) error
	// StartDrain makes the Active cloud relay id Draining, with AutomaticDrain set.
	StartDrain(ctx context.Context, id string) error
	// CancelDrain makes id Active again. It fails unless id is in an automatic drain or Active.
	CancelDrain(ctx context.Context, id string) error
	// RemoveInstance deletes the cloud relay id, in any phase, and its leases.
	// The Controller calls it only after the provider has terminated id.
	RemoveInstance(ctx context.Context, id string) error
}

// Settings configure scaling. The zero value of each switch is the default.
type Settings struct {
	// InstanceRate is the link rate of one cloud instance.
	InstanceRate float64
	// Quota is the most instances that may exist at once.
	Quota int
	// DisableForecast and DisableCalendar turn off one demand signal each. They
	// exist for comparisons (journal/predictive-scaling.md): they save some
	// node-seconds and make viewers wait longer.
	DisableForecast, DisableCalendar bool
}

// Status is what the autoscaler publishes for retry hints and for operators.
type Status = admin.AutoscalerStatus

// BootingInstance is capacity that is expected to arrive.
type BootingInstance = admin.BootingInstance
