package simulate

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
)

const (
	peerDialTimeout = time.Second
	// observationTimeout exceeds the longest wait for the directory (leaderTimeout).
	observationTimeout = 6 * time.Second
	peerPollInterval   = 500 * time.Millisecond
	// peerSilenceTimeout is how long a host may be unreachable after the run
	// before the others stop waiting for it.
	peerSilenceTimeout  = 10 * time.Second
	clockSampleCount    = 8
	maxPeerResponseSize = 16 << 20
)

// hostStatus is what a host publishes about itself.
type hostStatus struct {
	// RunID identifies the scenario, seed, host list, start time and batch interval.
	RunID string    `json:"run_id"`
	Time  time.Time `json:"time"`
	// IsFinished means that the host no longer needs the other hosts' nodes.
	IsFinished bool `json:"is_finished"`
}

// exchange publishes this host's observations and reads those of the others.
// It is read-only: no request makes a host do anything.
type exchange struct {
	hostIndex int
	// urls holds every host's base URL, this one's included.
	urls   []string
	secret string
	runID  string
	logger *slog.Logger

	// getOnAir returns the channels that this host knows to be on air.
	getOnAir func() load.ChannelSet

	client       *http.Client
	isFinished   atomic.Bool
	observations []publishedObservation
}

type publishedObservation struct {
	done  chan struct{}
	value observation
}

func newExchange(hostIndex int, urls []string, secret, runID string, faultCount int, logger *slog.Logger) *exchange {
	e := &exchange{
		hostIndex: hostIndex, urls: urls, secret: secret, runID: runID, logger: logger,
		client:       &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: peerDialTimeout}).DialContext, IdleConnTimeout: peerDialTimeout}},
		observations: make([]publishedObservation, faultCount),
	}
	for index := range e.observations {
		e.observations[index].done = make(chan struct{})
	}
	return e
}

func (e *exchange) registerHandlers(mux *http.ServeMux) {
	handle := func(pattern string, getValue func(*http.Request) any) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+e.secret)) != 1 {
				http.Error(w, "missing or incorrect bearer token", http.StatusUnauthorized)
			} else if value := getValue(r); value == nil {
				http.NotFound(w, r)
			} else {
				json.NewEncoder(w).Encode(value)
			}
		})
	}
	handle("GET /v1/host", func(*http.Request) any {
		return hostStatus{RunID: e.runID, Time: time.Now(), IsFinished: e.isFinished.Load()}
	})
	handle("GET /v1/on-air", func(*http.Request) any { return e.getOnAir() })
	handle("GET /v1/observations/{fault}", func(r *http.Request) any {
		index, err := strconv.Atoi(r.PathValue("fault"))
		if err != nil || index < 0 || index >= len(e.observations) {
			return nil
		}
		select {
		case <-e.observations[index].done:
			return e.observations[index].value
		case <-r.Context().Done():
			return nil
		}
	})
}

func (e *exchange) fetchValue(ctx context.Context, hostIndex int, path string, value any) error {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.urls[hostIndex]+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+e.secret)
	response, err := e.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return fmt.Errorf("host %d has no %s; if it is still starting, choose a later --start-time", hostIndex, path)
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("host %d answered %s with %s; do all hosts have the same --keys?", hostIndex, path, response.Status)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxPeerResponseSize)).Decode(value)
}

// forEachPeer calls visit for every other host, concurrently.
func (e *exchange) forEachPeer(visit func(hostIndex int) error) error {
	errs := make([]error, len(e.urls))
	var group sync.WaitGroup
	for hostIndex := range e.urls {
		if hostIndex != e.hostIndex {
			group.Go(func() { errs[hostIndex] = visit(hostIndex) })
		}
	}
	group.Wait()
	return errors.Join(errs...)
}

// shareObservation publishes this host's part for a fault and merges all parts.
// An unreachable host's nodes are left out.
func (e *exchange) shareObservation(ctx context.Context, faultIndex int, own observation) observation {
	e.observations[faultIndex].value = own
	close(e.observations[faultIndex].done)
	parts := make([]observation, len(e.urls))
	parts[e.hostIndex] = own
	err := e.forEachPeer(func(hostIndex int) error {
		return e.fetchValue(ctx, hostIndex, fmt.Sprintf("/v1/observations/%d", faultIndex), &parts[hostIndex])
	})
	if err != nil {
		e.logger.Warn("fault is resolved without some hosts", "fault", faultIndex, "error", err)
	}
	return mergeObservations(parts)
}

// followOnAir passes the on-air sets of the given hosts to merge until ctx ends.
func (e *exchange) followOnAir(ctx context.Context, hostIndexes []int, merge func(load.ChannelSet)) {
	e.forEachPeer(func(hostIndex int) error {
		for slices.Contains(hostIndexes, hostIndex) && waitFor(ctx, peerPollInterval) {
			var channels load.ChannelSet
			if e.fetchValue(ctx, hostIndex, "/v1/on-air", &channels) == nil {
				merge(channels)
			}
		}
		return nil
	})
}

// waitForPeers returns once every host answers, and fails if one runs another simulation.
func (e *exchange) waitForPeers(ctx context.Context) error {
	return e.forEachPeer(func(hostIndex int) error {
		var status hostStatus
		for err := e.fetchValue(ctx, hostIndex, "/v1/host", &status); err != nil; err = e.fetchValue(ctx, hostIndex, "/v1/host", &status) {
			if !waitFor(ctx, peerPollInterval) {
				return fmt.Errorf("host %d did not answer before the start time: %w", hostIndex, err)
			}
		}
		if status.RunID != e.runID {
			return fmt.Errorf("host %d was started with another scenario, seed, host list, start time or batch interval", hostIndex)
		}
		return nil
	})
}

// measureClockOffset returns this host's clock minus host 0's, from the fastest
// of several round trips, and half of that round trip as the uncertainty.
func (e *exchange) measureClockOffset(ctx context.Context) (offset, uncertainty time.Duration, err error) {
	if e.hostIndex == 0 {
		return 0, 0, nil
	}
	for index := range clockSampleCount {
		var status hostStatus
		sentAt := time.Now()
		if err := e.fetchValue(ctx, 0, "/v1/host", &status); err != nil {
			return 0, 0, fmt.Errorf("measure the clock offset: %w", err)
		}
		if half := time.Since(sentAt) / 2; index == 0 || half < uncertainty {
			offset, uncertainty = sentAt.Add(half).Sub(status.Time), half
		}
	}
	return offset, uncertainty, nil
}

// finishWithPeers keeps this host's nodes available until every other host has
// finished or is gone.
func (e *exchange) finishWithPeers(ctx context.Context) {
	e.isFinished.Store(true)
	e.forEachPeer(func(hostIndex int) error {
		for heardAt := time.Now(); time.Since(heardAt) < peerSilenceTimeout && waitFor(ctx, peerPollInterval); {
			var status hostStatus
			if e.fetchValue(ctx, hostIndex, "/v1/host", &status) == nil {
				heardAt = time.Now()
			}
			if status.IsFinished {
				// The peer needs one more poll to see that this host has finished too.
				waitFor(ctx, 2*peerPollInterval)
				break
			}
		}
		return nil
	})
}
