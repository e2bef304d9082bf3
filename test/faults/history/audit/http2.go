package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"time"
)

// sendHTTP2Request is sendRequest for a viewer's GET over HTTP/2. address must be an HTTPS URL.
func sendHTTP2Request(ctx context.Context, address string, redirectLimit int) response {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	requestContext, cancelRequest := context.WithCancel(context.Background())
	stopCancel := context.AfterFunc(ctx, cancelRequest)
	request, err := http.NewRequestWithContext(requestContext, http.MethodGet, address, nil)
	if err != nil {
		return response{}
	}
	transport := &http.Transport{TLSClientConfig: clientTLSConfig.Clone(), ForceAttemptHTTP2: true,
		DialContext: func(_ context.Context, network, host string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(requestContext, network, host)
			if err == nil {
				context.AfterFunc(requestContext, func() { socket.Close() })
			}
			return socket, err
		}}
	head, err := transport.RoundTrip(request)
	if err != nil {
		return response{}
	}
	result := response{status: head.StatusCode, relay: "https://" + request.URL.Host, retryHeader: head.Header.Get("Retry-After")}
	switch {
	case result.status == 307 && redirectLimit > 0:
		cancelRequest()
		if result = sendHTTP2Request(ctx, head.Header.Get("Location"), redirectLimit-1); result.connection != nil {
			result.connection.redirectCount++
		}
	case result.status == 200:
		if !stopCancel() {
			return response{}
		}
		readEnd, writeEnd := net.Pipe()
		go func() {
			io.Copy(writeEnd, head.Body) // The reader sees any error as the end of the connection.
			writeEnd.Close()
			cancelRequest()
		}()
		result.connection = &connection{Conn: readEnd, socket: readEnd, relay: result.relay, onClose: cancelRequest, idleTimeout: time.Second}
		result.connection.reader = bufio.NewReader(result.connection)
	case result.status != 307:
		if json.NewDecoder(head.Body).Decode(&result) != nil && ctx.Err() != nil {
			return response{}
		}
	}
	return result
}
