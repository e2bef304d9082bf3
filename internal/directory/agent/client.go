package agent

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

// maxConcurrentCalls stays below the server's HTTP/2 stream limit, so that heartbeats never wait for a stream.
const maxConcurrentCalls = 512

// leaderClient sends requests to the leader. Only heartbeats search for it; other calls wait for their result, so the
// search traffic does not grow with the number of waiting broadcasters.
type leaderClient struct {
	httpClient *http.Client
	dialer     protocol.Dialer
	replicas   []string
	logger     *slog.Logger
	callSlots  chan struct{}
	answered   signal // after each successful heartbeat

	mutex       sync.Mutex
	leaderIndex int
	// leaderContext is cancelled when leaderIndex changes, which aborts the calls that hang on a paused leader.
	leaderContext context.Context
	cancelLeader  context.CancelFunc
}

func newLeaderClient(keys *auth.Keys, replicas []string, logger *slog.Logger) *leaderClient {
	client := &leaderClient{replicas: replicas, logger: logger, callSlots: make(chan struct{}, maxConcurrentCalls)}
	client.httpClient = client.dialer.NewHTTPClient(keys)
	client.leaderContext, client.cancelLeader = context.WithCancel(context.Background())
	return client
}

func (c *leaderClient) getLeader() (int, context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leaderIndex, c.leaderContext
}

// setLeader follows each answered heartbeat.
func (c *leaderClient) setLeader(index int) {
	defer c.answered.notifyAll()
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
	attempt Attempt
	reply   protocol.HeartbeatReply
	err     error
}

func (c *leaderClient) sendHeartbeat(ctx context.Context, attempt Attempt, results chan<- attemptResult) {
	result := attemptResult{attempt: attempt}
	body, err := protocol.EncodeBody(attempt.Heartbeat)
	result.err = err
	if err == nil {
		result.err = c.postBody(ctx, attempt.ReplicaIndex, protocol.PathHeartbeat, body, &result.reply)
	}
	select {
	case results <- result:
	case <-ctx.Done():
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
		if IsFinal(err) {
			return err
		}
		select {
		case <-answered:
		case <-ctx.Done():
			return fmt.Errorf("the directory is unavailable: %w; last attempt: %v", ctx.Err(), err)
		}
	}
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
	var leaderIndex uint
	var leaderAddress string
	if _, err := fmt.Sscan(response.Header.Get(protocol.LeaderHeader), &leaderIndex, &leaderAddress); err == nil && leaderIndex < uint(len(c.replicas)) {
		c.dialer.SetAlternative(c.replicas[leaderIndex], leaderAddress)
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status code suffices if this fails
	message := strings.TrimSpace(string(text))
	if response.StatusCode < http.StatusInternalServerError {
		return &RefusalError{response.StatusCode, message}
	}
	return fmt.Errorf("replica %s: %s", c.replicas[index], message)
}
