package hls

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

const (
	// probeName follows a rendition's directory. A draining relay refuses it, any other answers it if it can list that
	// rendition, and no cache stores it.
	probeName = "probe.json"
	// probeTimeout covers a CDN's attempts at several sources that do not answer.
	probeTimeout = 10 * time.Second
)

var probeResponse = newResponse("application/json", []byte("{}"))

// probeState is the progress of a draining relay's request to the CDN for probeName.
type probeState uint8

const (
	probeDue probeState = iota
	probeRunning
	probeInconclusive // the relay cannot reach the CDN, or another source is of release 547cd82
)

// FetchStatus is Options.FetchStatus over HTTP.
func FetchStatus(address string) int {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return 0
	}
	request.Close = true
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// startProbe asks the CDN whether another source serves the highest rendition that it pulls here.
// It needs Server.mutex and session.mutex.
func (s *Server) startProbe(current *session) {
	d, version := &current.cdn.drain, current.feed.current.Load()
	directoryURL := s.Overflow.FormatURL(current.feed.stream, &version.status)
	if directoryURL == "" {
		d.probe = probeInconclusive
		return
	}
	rendition := max(len(version.ladder)-1, 0)
	for rendition > 0 && current.feed.stores[rendition].Load() == nil {
		rendition--
	}
	d.probe = probeRunning
	go func() {
		status := s.FetchStatus(directoryURL + strconv.Itoa(rendition) + "/" + probeName)
		current.mutex.Lock()
		defer current.mutex.Unlock()
		switch d.probe = probeDue; {
		case !s.isDraining.Load(), status >= http.StatusInternalServerError:
		case status == http.StatusOK:
			d.hasOtherSource = true
		default:
			d.probe = probeInconclusive
		}
	}()
}
