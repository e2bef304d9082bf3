//go:build video

package cdn

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	pollInterval     = 500 * time.Millisecond
	steeringInterval = 10 * time.Second
	// startCount is the segments from the end at which a viewer starts, as HOLD-BACK says.
	startCount = 4
	// maxAdmittedCount joins may find capacity that a full cluster has freed, such as that of an ended subscription.
	maxAdmittedCount = 3
)

var (
	errAdmitted = errors.New("a relay admitted the join, expected the CDN")

	uriPattern      = regexp.MustCompile(`(?m)^[^#\n].*$`)
	steeringPattern = regexp.MustCompile(`SERVER-URI="([^"]+)`)
)

// audience is viewers of one-second segments who must overflow, half by HLS and half by the native protocol.
type audience struct {
	t         *testing.T
	ctx       context.Context
	client    *http.Client
	streamURL string
	token     string
	cdnURL    string
	running   sync.WaitGroup

	admittedCount atomic.Int32

	mutex   sync.Mutex
	viewers []*viewer
	// Both maps are by sequence. receivedAt is the latest download by a viewer that had started before.
	capturedAt, receivedAt map[uint64]time.Time
}

// viewer is guarded by audience.mutex.
type viewer struct {
	lastSequence uint64
	segmentCount int
	// playedUntil is when its buffer runs empty, and stall the time for which it has been empty.
	playedUntil time.Time
	stall       time.Duration
}

func newAudience(t *testing.T, streamURL, token, cdnURL string) *audience {
	ctx, cancel := context.WithCancel(context.Background())
	transport := &http.Transport{MaxIdleConnsPerHost: 1000}
	a := &audience{
		t: t, ctx: ctx, client: &http.Client{Transport: transport}, streamURL: streamURL, token: token, cdnURL: cdnURL,
		capturedAt: map[uint64]time.Time{}, receivedAt: map[uint64]time.Time{},
	}
	t.Cleanup(func() {
		cancel()
		a.running.Wait()
		transport.CloseIdleConnections()
	})
	return a
}

func (a *audience) fetch(address string, expectedStatus int) ([]byte, error) {
	request, err := http.NewRequestWithContext(a.ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := a.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK && expectedStatus == http.StatusServiceUnavailable {
		a.running.Go(func() { io.Copy(io.Discard, response.Body) }) // the session keeps its capacity until a.ctx ends
		return nil, errAdmitted
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus {
		return nil, fmt.Errorf("%s has status %d, expected %d: %s", request.URL.Path, response.StatusCode, expectedStatus, body)
	}
	return body, err
}

// grow adds viewers up to count.
func (a *audience) grow(count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := len(a.viewers); index < count; index++ {
		v, join := &viewer{}, a.joinByHLS
		if index%2 == 1 {
			join = a.joinNatively
		}
		a.viewers = append(a.viewers, v)
		a.running.Go(func() {
			time.Sleep(time.Duration(index%20) * pollInterval / 20)
			listSegments, err := join()
			for errors.Is(err, errAdmitted) && a.admittedCount.Add(1) <= maxAdmittedCount {
				listSegments, err = join()
			}
			for ; err == nil; time.Sleep(pollInterval) {
				var addresses []string
				if addresses, err = listSegments(); err == nil {
					err = a.download(v, addresses)
				}
			}
			if a.ctx.Err() == nil {
				a.t.Errorf("viewer %d: %v", index, err)
			}
		})
	}
}

func (a *audience) joinByHLS() (listSegments func() ([]string, error), err error) {
	address, checker := a.streamURL+"/index.m3u8?latency=low&token="+a.token, conformance.NewChecker()
	fetchChecked := func(address string) (string, error) {
		body, err := a.fetch(address, http.StatusOK)
		if err == nil {
			err = checker.Add(address, body)
		}
		return string(body), err
	}
	text, err := fetchChecked(address)
	variant := uriPattern.FindString(text)
	if err != nil {
		return nil, err
	} else if !strings.HasPrefix(variant, a.cdnURL) {
		return nil, errAdmitted
	}
	steeringURL, steeredAt := steeringPattern.FindStringSubmatch(text)[1], time.Time{}
	return func() (addresses []string, err error) {
		if time.Since(steeredAt) > steeringInterval {
			steeredAt = time.Now()
			query := fmt.Sprint("?_HLS_pathway=cdn&_HLS_throughput=", steeredAt.Nanosecond())
			if _, err := fetchChecked(steeringURL + query); err != nil {
				return nil, err
			}
		}
		text, err := fetchChecked(variant)
		base, _ := url.Parse(variant)
		for _, uri := range uriPattern.FindAllString(text, -1) {
			addresses = append(addresses, base.JoinPath("..", uri).String())
		}
		return addresses, err
	}, nil
}

func (a *audience) joinNatively() (listSegments func() ([]string, error), err error) {
	var refusal wire.Refusal
	body, err := a.fetch(a.streamURL+"/live?cdn=1&token="+a.token, http.StatusServiceUnavailable)
	if err != nil {
		return nil, err
	} else if json.Unmarshal(body, &refusal) != nil || !strings.HasPrefix(refusal.CDN, a.cdnURL) {
		return nil, fmt.Errorf("the join got %q, expected the CDN", body)
	}
	return func() (addresses []string, err error) {
		var listing struct {
			Broadcasts []struct {
				Segments []struct {
					Sequence          uint64 `json:",string"`
					CaptureTimeMicros int64  `json:"capture_time_us"`
				}
			}
		}
		// The recipe must keep such a query from the cache and from the relays.
		body, err := a.fetch(fmt.Sprint(refusal.CDN, "live.json?random=", rand.Uint64()), http.StatusOK)
		if err == nil {
			err = json.Unmarshal(body, &listing)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, broadcast := range listing.Broadcasts {
			for _, listed := range broadcast.Segments {
				addresses = append(addresses, fmt.Sprint(refusal.CDN, "0/w-", listed.Sequence, ".m4s"))
				a.capturedAt[listed.Sequence] = time.UnixMicro(listed.CaptureTimeMicros)
			}
		}
		return addresses, err
	}, nil
}

// download fetches the segments after the viewer's last one, and requires that none is missing.
func (a *audience) download(v *viewer, addresses []string) error {
	if v.lastSequence == 0 {
		if len(addresses) < startCount {
			return nil
		}
		addresses = addresses[len(addresses)-startCount:]
	}
	for _, address := range addresses {
		sequence, err := strconv.ParseUint(strings.Trim(strings.TrimSuffix(path.Base(address), ".m4s"), "w-"), 10, 64)
		if err == nil && sequence <= v.lastSequence {
			continue
		} else if err != nil || v.lastSequence != 0 && sequence != v.lastSequence+1 {
			return fmt.Errorf("%s follows segment %d", path.Base(address), v.lastSequence)
		}
		if _, err := a.fetch(address, http.StatusOK); err != nil {
			return err
		}
		a.mutex.Lock()
		if now := time.Now(); now.After(v.playedUntil) {
			if v.segmentCount >= startCount {
				v.stall += now.Sub(v.playedUntil)
			}
			v.playedUntil = now
		}
		v.lastSequence, v.playedUntil = sequence, v.playedUntil.Add(time.Second)
		if v.segmentCount++; v.segmentCount > startCount {
			a.receivedAt[sequence] = time.Now()
		}
		a.mutex.Unlock()
	}
	return nil
}

// measureProgress returns the least segment count of a viewer, the lowest last sequence, and the longest stall.
func (a *audience) measureProgress() (segmentCount int, sequence uint64, stall time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	segmentCount, sequence = a.viewers[0].segmentCount, a.viewers[0].lastSequence
	for _, v := range a.viewers {
		segmentCount = min(segmentCount, v.segmentCount)
		sequence = min(sequence, v.lastSequence)
		stall = max(stall, v.stall)
	}
	return segmentCount, sequence, stall
}

// measureDelay returns the longest time from the capture of a segment's first frame until a viewer had it.
func (a *audience) measureDelay() (longest time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for sequence, receivedAt := range a.receivedAt {
		if capturedAt, isKnown := a.capturedAt[sequence]; isKnown {
			longest = max(longest, receivedAt.Sub(capturedAt))
		}
	}
	return longest
}
