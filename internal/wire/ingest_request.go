package wire

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// IngestPattern is the net/http pattern of a broadcaster's requests: POST asks
// for a grant, and GET with an Upgrade attaches the granted broadcast.
const IngestPattern = "/v1/streams/{stream}/ingest"

// IngestProtocol is the value of the Upgrade header.
const IngestProtocol = "vokalo-ingest/1"

const (
	grantHeader         = "Vokalo-Grant"
	broadcastHeader     = "Vokalo-Broadcast"
	previousGrantHeader = "Vokalo-Previous-Grant"
	// previousTicketHeader is not the parameter ticket, by which release 0001eadc would resume the previous epoch.
	previousTicketHeader = "Vokalo-Previous-Ticket"
	// backfillHeader replaces grantHeader, so that release 5e76e0c refuses the request instead of putting the epoch on air.
	backfillHeader = "Vokalo-Backfill"
)

// IngestGrant is the JSON body of the response to a request for a grant.
type IngestGrant struct {
	Epoch uint32 `json:"epoch"`
	Grant string `json:"grant"`
	// LastEpoch ends the grant's range, which starts at Epoch. Release 0001eadc omits it.
	LastEpoch uint32 `json:"last_epoch,omitempty"`
}

// IngestRequest is a broadcaster's request to attach, resume or follow a handoff.
// Without a Grant it is a request for one.
type IngestRequest struct {
	Stream    string
	Token     string // publish token
	Grant     string
	Broadcast segment.Broadcast // Epoch is one of the grant's, or 0 for its first
	Ticket    string            // the latest queue or resume ticket
	Pinned    bool              // do not redirect
	Handoff   HandoffReason     // set when following a handoff
	Hops      int               // redirects so far; set by relays
	Ladder    LadderTerms
	// IsBackfill attaches an epoch that has left the air, only to store its unacknowledged segments. It needs a resume ticket.
	IsBackfill bool
	// PreviousGrant, in a request for a grant, is that of the broadcaster's epoch on air. Token may then have expired.
	PreviousGrant string
	// AcceptsRange, in a request for a grant, asks for a range of epochs instead of one.
	AcceptsRange bool
	// PreviousTicket is a resume ticket of an earlier epoch of Grant. It replaces Token.
	PreviousTicket string
}

// LadderTerms relates an epoch's renditions to those of the same show's other epochs.
type LadderTerms struct {
	// AcceptLower: if it is queued, the broadcaster starts again at once with only its lowest rendition.
	AcceptLower bool
	// IsWithdrawal: the broadcaster can no longer produce the renditions that this epoch omits, so it cannot wait for their viewers to fit.
	IsWithdrawal bool
	// FullBitrate, unless 0, is the bit/s of all renditions that the broadcaster would send after an upgrade record.
	FullBitrate uint64
	// Continues, unless 0, is the broadcaster's own previous epoch, which stays on air until this one's first chunk.
	Continues uint32
	// EndedInputAge, unless 0, is how long a broadcaster whose input has ended has been waiting for its first acceptance.
	// It must not supersede a broadcast that has begun meanwhile.
	EndedInputAge time.Duration
}

const maxFullBitrate = segment.MaxRenditions * segment.MaxBitrate

// FormatTarget returns the request's path and query.
func (r *IngestRequest) FormatTarget() string {
	query := url.Values{}
	if r.Ticket != "" {
		query.Set("ticket", r.Ticket)
	}
	if r.Pinned {
		query.Set("pin", "1")
	}
	if r.Handoff != "" {
		query.Set("handoff", string(r.Handoff))
	}
	if r.Hops != 0 {
		query.Set("hops", strconv.Itoa(r.Hops))
	}
	if r.AcceptsRange && r.Grant == "" {
		query.Set("range", "1")
	}
	if r.Broadcast.Epoch != 0 {
		query.Set("epoch", strconv.FormatUint(uint64(r.Broadcast.Epoch), 10))
	}
	if r.Ladder.AcceptLower {
		query.Set("lower", "1")
	}
	if r.Ladder.IsWithdrawal {
		query.Set("withdraw", "1")
	}
	if r.Ladder.FullBitrate != 0 {
		query.Set("full_bitrate", strconv.FormatUint(r.Ladder.FullBitrate, 10))
	}
	if r.Ladder.Continues != 0 {
		query.Set("continues", strconv.FormatUint(uint64(r.Ladder.Continues), 10))
	}
	if age := r.Ladder.EndedInputAge.Milliseconds(); age > 0 {
		query.Set("ended_age_ms", strconv.FormatInt(age, 10))
	}
	target := url.URL{Path: "/v1/streams/" + r.Stream + "/ingest", RawQuery: query.Encode()}
	return target.RequestURI()
}

// NewHTTPRequest returns r as a request to location, which is a base URL followed
// by FormatTarget, or the Location of a redirect.
func (r *IngestRequest) NewHTTPRequest(location string) (*http.Request, error) {
	request, err := http.NewRequest(http.MethodPost, location, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "") // suppresses the default
	request.Header.Set("Authorization", "Bearer "+r.Token)
	if r.Grant == "" {
		if r.PreviousGrant != "" {
			request.Header.Set(previousGrantHeader, r.PreviousGrant)
		}
		request.Close = true
		return request, nil
	}
	description, err := json.Marshal(r.Broadcast)
	request.Method = http.MethodGet
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", IngestProtocol)
	request.Header.Set(r.getGrantHeader(), r.Grant)
	request.Header.Set(broadcastHeader, string(description))
	if r.PreviousTicket != "" {
		request.Header.Set(previousTicketHeader, r.PreviousTicket)
	}
	return request, err
}

func (r *IngestRequest) getGrantHeader() string {
	if r.IsBackfill {
		return backfillHeader
	}
	return grantHeader
}

// ingestParameters lists every query parameter of an IngestRequest.
var ingestParameters = []string{
	"token", "ticket", "pin", "handoff", "hops", "lower", "full_bitrate", "continues", "withdraw", "ended_age_ms",
	"range", "epoch",
}

// ParseIngestRequest validates and decodes a request for stream, except for its
// Token. The result has a Grant if and only if the method is GET.
func ParseIngestRequest(stream string, request *http.Request) (IngestRequest, error) {
	// The query parameters that a viewer has too mean the same.
	query, err := ParseWatchRequest(stream, request.URL.RawQuery)
	if err != nil {
		return IngestRequest{}, err
	}
	parsed := IngestRequest{Stream: stream, Ticket: query.Ticket, Pinned: query.Pinned, Handoff: query.Handoff, Hops: query.Hops}
	values := request.URL.Query()
	if err := CheckParameters(values, ingestParameters...); err != nil {
		return IngestRequest{}, err
	}
	parseNumber := func(name string, limit uint64) uint64 {
		number, parseErr := strconv.ParseUint(cmp.Or(values.Get(name), "0"), 10, 64)
		if parseErr != nil || number > limit {
			err = fmt.Errorf("parameter %s is %.40q, expected a decimal integer from 0 to %d", name, values.Get(name), limit)
		}
		return number
	}
	parsed.Ladder = LadderTerms{
		AcceptLower: query.AcceptLower, FullBitrate: parseNumber("full_bitrate", maxFullBitrate), Continues: uint32(parseNumber("continues", math.MaxUint32)),
		IsWithdrawal:  parseNumber("withdraw", 1) == 1,
		EndedInputAge: time.Duration(parseNumber("ended_age_ms", math.MaxUint32)) * time.Millisecond,
	}
	parsed.AcceptsRange = parseNumber("range", 1) == 1
	epoch := uint32(parseNumber("epoch", math.MaxUint32))
	if err != nil {
		return IngestRequest{}, err
	}
	switch upgrade := request.Header.Get("Upgrade"); {
	case request.Method == http.MethodPost:
		parsed.PreviousGrant = request.Header.Get(previousGrantHeader)
		return parsed, nil
	case request.Method != http.MethodGet:
		return IngestRequest{}, fmt.Errorf("method is %s, expected POST or GET", request.Method)
	case !strings.EqualFold(upgrade, IngestProtocol):
		return IngestRequest{}, fmt.Errorf("header Upgrade is %q, expected %q", upgrade, IngestProtocol)
	}
	parsed.IsBackfill = request.Header.Get(backfillHeader) != ""
	if parsed.Grant = request.Header.Get(parsed.getGrantHeader()); parsed.Grant == "" {
		return IngestRequest{}, fmt.Errorf("header %s is required; POST to this path to get a grant", grantHeader)
	}
	if err := json.Unmarshal([]byte(request.Header.Get(broadcastHeader)), &parsed.Broadcast); err != nil {
		return IngestRequest{}, fmt.Errorf("header %s is not a JSON description of the broadcast: %w", broadcastHeader, err)
	}
	parsed.Broadcast.Epoch, parsed.PreviousTicket = epoch, request.Header.Get(previousTicketHeader)
	return parsed, parsed.Broadcast.Validate()
}
