package hls

import (
	"context"
	"crypto/tls"
	"net"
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
	probeInconclusive // the relay cannot reach the CDN
)

// FetchStatus is Options.FetchStatus over HTTP. getTLSConfig returns a configuration for HTTP/1.1 at a host.
func FetchStatus(address string, getTLSConfig func(host string) *tls.Config) int {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return 0
	}
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: probeTimeout}).DialContext, DisableKeepAlives: true,
		TLSClientConfig: getTLSConfig(request.URL.Hostname()), TLSHandshakeTimeout: probeTimeout,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// startProbe asks the CDN whether another source serves every rendition that it pulls here.
// It needs Server.mutex and session.mutex.
func (s *Server) startProbe(current *session) {
	d, version := &current.cdn.drain, current.feed.current.Load()
	directoryURL := s.Overflow.FormatURL(current.feed.stream, &version.status)
	if directoryURL == "" {
		d.probe = probeInconclusive
		return
	}
	var addresses []string
	for rendition := range max(len(version.ladder), 1) {
		if current.feed.stores[rendition].Load() != nil || rendition == current.feed.findPulledRendition(len(version.ladder)) {
			addresses = append(addresses, directoryURL+strconv.Itoa(rendition)+"/"+probeName)
		}
	}
	d.probe = probeRunning
	go func() {
		status := s.fetchWorstStatus(addresses)
		current.mutex.Lock()
		defer current.mutex.Unlock()
		switch d.probe = probeDue; {
		case !s.isDraining.Load():
		case status >= http.StatusInternalServerError:
			d.hasOtherSource = false
		case status == http.StatusOK:
			d.hasOtherSource = true
		default:
			d.probe = probeInconclusive
		}
	}()
}

// fetchWorstStatus returns 200 only if all addresses do. It continues after a server error, so that a source
// starts every rendition at the first attempt.
func (s *Server) fetchWorstStatus(addresses []string) int {
	worst := http.StatusOK
	for _, address := range addresses {
		if status := s.FetchStatus(address); status >= http.StatusInternalServerError {
			worst = status
		} else if status != http.StatusOK {
			return status
		}
	}
	return worst
}
