package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

const (
	// hedgeDelay is how long the known leader has to answer a heartbeat before the other replicas are asked too.
	hedgeDelay = 400 * time.Millisecond
	// roundTimeout ends the attempts for one heartbeat, whose report is stale by then.
	roundTimeout = 3 * time.Second
	// Within a round a replica is asked again after retryInterval, or after outageRetryInterval if the last round failed.
	retryInterval       = 250 * time.Millisecond
	outageRetryInterval = 750 * time.Millisecond
	// maxConcurrentCalls stays below the server's HTTP/2 stream limit, so that heartbeats never wait for a stream.
	maxConcurrentCalls = 512
)

// refusalError is a 4xx answer, which a retry would not change.
type refusalError struct {
	statusCode int
	message    string
}

func (e *refusalError) Error() string { return "the directory refused: " + e.message }

// leaderClient sends requests to the leader. Only heartbeats search for it; other calls wait for their result, so the
// search traffic does not grow with the number of waiting broadcasters.
type leaderClient struct {
	httpClient *http.Client
	replicas   []string
	logger     *slog.Logger
	callSlots  chan struct{}
	answered   signal // after each successful heartbeat
	inOutage   bool   // heartbeat loop only

	mutex       sync.Mutex
	leaderIndex int
	// leaderContext is cancelled when leaderIndex changes, which aborts the calls that hang on a paused leader.
	leaderContext context.Context
	cancelLeader  context.CancelFunc
}

func newLeaderClient(httpClient *http.Client, replicas []string, logger *slog.Logger) *leaderClient {
	client := &leaderClient{httpClient: httpClient, replicas: replicas, logger: logger, callSlots: make(chan struct{}, maxConcurrentCalls)}
	client.leaderContext, client.cancelLeader = context.WithCancel(context.Background())
	return client
}

func (c *leaderClient) getLeader() (int, context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leaderIndex, c.leaderContext
}

func (c *leaderClient) setLeader(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index != c.leaderIndex {
		c.cancelLeader()
		c.leaderIndex = index
		c.leaderContext, c.cancelLeader = context.WithCancel(context.Background())
		c.logger.Info("directory leader changed", "address", c.replicas[index])
	}
}

type attemptResult struct {
	replicaIndex int
	reply        protocol.HeartbeatReply
	err          error
}

// sendHeartbeat returns the first reply of a leader that is not behind heartbeat.Revision.
func (c *leaderClient) sendHeartbeat(ctx context.Context, heartbeat protocol.Heartbeat) (protocol.HeartbeatReply, error) {
	body, err := protocol.EncodeBody(heartbeat)
	if err != nil {
		return protocol.HeartbeatReply{}, err
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	results, interval := make(chan attemptResult), retryInterval
	if c.inOutage {
		interval = outageRetryInterval
	}
	startAttempts := func(index int) {
		attempts.Go(func() { c.repeatHeartbeat(ctx, index, body, heartbeat.Revision, interval, results) })
	}
	leaderIndex, _ := c.getLeader()
	startAttempts(leaderIndex)
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	for {
		select {
		case <-hedge.C:
			for index := range c.replicas {
				if index != leaderIndex {
					startAttempts(index)
				}
			}
		case result := <-results:
			if err = result.err; isFinal(err) {
				c.inOutage = false
				c.setLeader(result.replicaIndex)
				c.answered.notifyAll()
				return result.reply, err
			}
			if hedge.Stop() {
				hedge.Reset(0)
			}
		case <-ctx.Done():
			c.inOutage = true
			return protocol.HeartbeatReply{}, fmt.Errorf("no directory leader answered within %s: %w", roundTimeout, errors.Join(err, ctx.Err()))
		}
	}
}

func (c *leaderClient) repeatHeartbeat(ctx context.Context, index int, body []byte, revision uint64, interval time.Duration, results chan<- attemptResult) {
	for {
		result := attemptResult{replicaIndex: index}
		result.err = c.postBody(ctx, index, protocol.PathHeartbeat, body, &result.reply)
		if result.err == nil && result.reply.Revision < revision {
			result.err = fmt.Errorf("replica %s is at revision %d, behind this node's %d", c.replicas[index], result.reply.Revision, revision)
		}
		select {
		case results <- result:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(addJitter(interval)):
		case <-ctx.Done():
			return
		}
	}
}

// callLeader repeats a request after each successful heartbeat, until it is answered or ctx ends.
func (c *leaderClient) callLeader(ctx context.Context, path string, request, reply any) error {
	body, err := protocol.EncodeBody(request)
	if err != nil {
		return err
	}
	select {
	case c.callSlots <- struct{}{}:
		defer func() { <-c.callSlots }()
	case <-ctx.Done():
		return fmt.Errorf("%d directory requests are already waiting: %w", maxConcurrentCalls, ctx.Err())
	}
	for {
		answered := c.answered.getChannel()
		index, leaderContext := c.getLeader()
		attemptContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(leaderContext, cancel)
		err := c.postBody(attemptContext, index, path, body, reply)
		stop()
		cancel()
		if isFinal(err) {
			return err
		}
		select {
		case <-answered:
		case <-ctx.Done():
			return fmt.Errorf("the directory is unavailable: %w; last attempt: %v", ctx.Err(), err)
		}
	}
}

func isFinal(err error) bool {
	_, refused := errors.AsType[*refusalError](err)
	return err == nil || refused
}

func (c *leaderClient) postBody(ctx context.Context, index int, path string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.replicas[index]+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return protocol.DecodeBody(response.Body, reply)
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status code suffices if this fails
	message := strings.TrimSpace(string(text))
	if response.StatusCode < http.StatusInternalServerError {
		return &refusalError{response.StatusCode, message}
	}
	return fmt.Errorf("replica %s: %s", c.replicas[index], message)
}
