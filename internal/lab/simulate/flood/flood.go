// Package flood sends the requests of a scenario's flood fault to one relay of the simulated cluster.
// It runs in processes of its own, so that it cannot stall the clients that are judged.
package flood

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// WorkerCommand is the hidden subcommand of vokalo that calls Run.
const WorkerCommand = "flood-worker"

const (
	// MaxRate is the requests per second that one process can send with full handshakes.
	MaxRate = 2000

	sourceCount    = 1000
	requestTimeout = 2 * time.Second
	batchInterval  = 5 * time.Millisecond
)

// Config describes one process's share of a flood.
type Config struct {
	// Target is a relay's entry port.
	Target netip.AddrPort
	UseTLS bool
	// Sources holds more than sourceCount local addresses.
	Sources netip.Prefix
	// Stream is a stream name, or scenario.UnknownStream.
	Stream       string
	RequestsPerS float64
	Duration     time.Duration
}

// Result counts the requests of a flood.
type Result struct{ SentCount, AnsweredCount int }

// Run sends the requests, open-loop, and returns when the last has ended. It returns an error
// if the machine lacks descriptors or addresses, since the flood would then be smaller than configured.
func Run(ctx context.Context, config Config) (result Result, err error) {
	sources := make([]net.Addr, sourceCount)
	for index, address := 0, config.Sources.Addr().Next(); index < sourceCount; index, address = index+1, address.Next() {
		sources[index] = &net.TCPAddr{IP: address.AsSlice()}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < config.Duration && ctx.Err() == nil; {
		time.Sleep(batchInterval)
		elapsed = min(time.Since(start), config.Duration)
		for ; result.SentCount < int(elapsed.Seconds()*config.RequestsPerS); result.SentCount++ {
			group.Go(func() {
				requestErr := sendRequest(ctx, config, sources[rand.IntN(sourceCount)])
				mutex.Lock()
				defer mutex.Unlock()
				if requestErr == nil {
					result.AnsweredCount++
				} else if errors.Is(requestErr, syscall.EMFILE) || errors.Is(requestErr, syscall.EADDRNOTAVAIL) {
					err = requestErr
				}
			})
		}
	}
	group.Wait()
	return result, err
}

// sendRequest makes one join on a new connection, and closes it at the first byte of the answer.
func sendRequest(ctx context.Context, config Config, source net.Addr) error {
	dialer := net.Dialer{LocalAddr: source, Deadline: time.Now().Add(requestTimeout), KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp4", config.Target.String())
	if err != nil {
		return err
	}
	defer connection.Close()
	connection.SetDeadline(dialer.Deadline)
	var stream io.ReadWriter = connection
	if config.UseTLS {
		stream = tls.Client(connection, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13})
	}
	request := wire.WatchRequest{Stream: config.Stream}
	if config.Stream == scenario.UnknownStream {
		request.Stream = fmt.Sprintf("unknown-%016x", rand.Uint64())
	}
	if _, err := fmt.Fprintf(stream, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", request.FormatTarget(), config.Target); err != nil {
		return err
	}
	_, err = stream.Read(make([]byte, 1))
	return err
}
