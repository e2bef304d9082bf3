package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// After relaySilenceTimeout without a byte, a relay is probed, and has as long again to answer.
const relaySilenceTimeout = 15 * time.Second

// livenessMonitor cancels a request whose relay has stopped. A deadline would not do: a relay with little spare capacity
// can take minutes to start a long show's file.
type livenessMonitor struct {
	httpClient *http.Client
	probeURL   string
	ctx        context.Context // of the request
	cancel     context.CancelCauseFunc
	body       io.ReadCloser
}

// sendMonitoredRequest is httpClient.Do with a livenessMonitor, which also covers each read of the body.
func sendMonitoredRequest(httpClient *http.Client, request *http.Request) (*http.Response, error) {
	probeURL := url.URL{Scheme: request.URL.Scheme, Host: request.URL.Host, Path: "/"}
	m := &livenessMonitor{httpClient: httpClient, probeURL: probeURL.String()}
	m.ctx, m.cancel = context.WithCancelCause(request.Context())
	defer m.startProbing()()
	response, err := httpClient.Do(request.WithContext(m.ctx))
	if err != nil {
		defer m.cancel(nil)
		return nil, cmp.Or(context.Cause(m.ctx), err)
	}
	m.body, response.Body = response.Body, m
	return response, nil
}

// startProbing probes the relay after each relaySilenceTimeout, until stop is called.
func (m *livenessMonitor) startProbing() (stop func()) {
	ctx, stop := context.WithCancel(m.ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(relaySilenceTimeout):
			}
			if m.isProbeUnanswered(ctx) {
				m.cancel(fmt.Errorf("%s has not answered for %v", m.probeURL, 2*relaySilenceTimeout))
			}
		}
	}()
	return stop
}

// isProbeUnanswered reports whether a probe timed out. Any status, and a refused connection, shows that the relay is not frozen.
func (m *livenessMonitor) isProbeUnanswered(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, relaySilenceTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.probeURL, nil)
	if err != nil {
		return false
	}
	response, err := m.httpClient.Do(request)
	if err == nil {
		response.Body.Close()
		return false
	}
	failure, isURLError := errors.AsType[*url.Error](err)
	return isURLError && failure.Timeout() // also that of the TLS handshake
}

// Read implements io.Reader.
func (m *livenessMonitor) Read(buffer []byte) (int, error) {
	defer m.startProbing()()
	size, err := m.body.Read(buffer)
	if err != nil && err != io.EOF {
		err = cmp.Or(context.Cause(m.ctx), err)
	}
	return size, err
}

// Close implements io.Closer.
func (m *livenessMonitor) Close() error {
	defer m.cancel(nil)
	return m.body.Close()
}
