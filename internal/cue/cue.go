// Package cue defines the small JSON events that travel inside a stream's video, and their limits. See docs/guides/cues.md.
package cue

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"
)

// The limits of one stream's cues from one Issuer.
const (
	MaxSize  = 1024 // bytes of JSON, without insignificant white space
	Interval = time.Second
	Burst    = 5
)

// ErrTooFrequent reports a cue beyond the rate limit.
var ErrTooFrequent = fmt.Errorf("too many cues: the limit is %d at once, and then one in %v", Burst, Interval)

// Cue is one event. A repeat of it has the same ID.
type Cue struct {
	ID   uint32 `json:"id"`
	Data string `json:"data"` // a JSON object
	// IsRepeat, on the way to a broadcaster, says that an earlier epoch was sent it.
	IsRepeat bool `json:"repeat,omitempty"`
	// Epoch, on the way to a gateway, is that of the connection for which it is meant. It is 0 up to release 547cd82.
	Epoch uint32 `json:"epoch,omitempty"`
}

// Compact returns data without insignificant white space, or an error unless it is a JSON object within MaxSize.
func Compact(data []byte) (string, error) {
	var compacted bytes.Buffer
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if err := json.Compact(&compacted, data); err != nil {
		return "", fmt.Errorf("cue is not JSON: %w", err)
	}
	switch text := compacted.String(); {
	case text[0] != '{':
		return "", fmt.Errorf("cue is %.40q, expected a JSON object", text)
	case !utf8.ValidString(text):
		return "", errors.New("cue is not valid UTF-8")
	case len(text) > MaxSize:
		return "", fmt.Errorf("cue has %d bytes, limit %d", len(text), MaxSize)
	default:
		return text, nil
	}
}

// Source is who numbers a cue. It is the lowest bit of the ID, so that the two never collide.
type Source uint32

// The sources of cues.
const (
	SourceDirectory Source = iota
	SourcePublisher
)

// GetSource returns who has numbered c.
func (c Cue) GetSource() Source { return Source(c.ID & 1) }

// idUnit is the resolution of the clock in an ID, which wraps around after 6.8 years.
const idUnit = 100 * time.Millisecond

// IsAfter reports whether id was issued after other, by the same source. An other of 0 stands for none.
func IsAfter(id, other uint32) bool { return other == 0 || int32(id-other) > 0 }

// Issuer numbers one stream's cues and limits their rate. IDs count time, so that a successor, such as the next
// leader of the directory, needs no state to continue them. It is not safe for concurrent use.
type Issuer struct {
	source  Source
	limiter *rate.Limiter
	lastID  uint32
}

// NewIssuer returns an issuer with a full burst.
func NewIssuer(source Source) *Issuer {
	return &Issuer{source: source, limiter: rate.NewLimiter(rate.Every(Interval), Burst)}
}

// Issue returns the cue with data, which Compact has returned, or ErrTooFrequent.
func (i *Issuer) Issue(now time.Time, data string) (Cue, error) {
	if !i.limiter.AllowN(now, 1) {
		return Cue{}, ErrTooFrequent
	}
	id := uint32(now.UnixNano()/int64(idUnit))<<1 | uint32(i.source)
	return Cue{ID: i.takeID(id), Data: data}, nil
}

// IssueIDAfter returns a new ID that follows other, which a predecessor with a faster clock may have issued.
func (i *Issuer) IssueIDAfter(other uint32) uint32 { return i.takeID(other + 2) }

func (i *Issuer) takeID(id uint32) uint32 {
	if !IsAfter(id, i.lastID) {
		id = i.lastID + 2
	}
	if id == 0 {
		id = 2
	}
	i.lastID = id
	return id
}
