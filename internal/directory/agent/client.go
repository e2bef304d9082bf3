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

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

// leaderClient sends requests to the leader. Only heartbeats search for it; other calls wait for their result, so the
// search traffic does not grow with the number of waiting broadcasters.
type leaderClient struct {
	httpClient *http.Client
	dialer     protocol.Dialer
	replicas   []string
	logger     *slog.Logger
	answered   signal // after each successful heartbeat
	// A drain has a queue of its own, so that it waits for no seller.
	sellerCalls, drainCalls callQueue

	mutex       sync.Mutex
	leaderIndex int
	// leaderContext is cancelled when leaderIndex changes, which aborts the calls that hang on a paused leader.
	leaderContext context.Context
	cancelLeader  context.CancelFunc
}

func newLeaderClient(keys *auth.Keys, replicas []string, logger *slog.Logger) *leaderClient {
	client := &leaderClient{replicas: replicas, logger: logger}
	client.sellerCalls = callQueue{sendBatch: client.sendBatch, answered: &client.answered}
	client.drainCalls = callQueue{sendBatch: client.sendSingly, answered: &client.answered}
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

// sendHeartbeat sends the result of encode, which is attempt.Heartbeat.
func (c *leaderClient) sendHeartbeat(
	ctx context.Context, attempt Attempt, encode func() ([]byte, error), results chan<- attemptResult,
) {
	result := attemptResult{attempt: attempt}
	encoded, err := encode()
	result.err = err
	if err == nil {
		result.err = c.postBody(ctx, attempt.ReplicaIndex, protocol.PathHeartbeat, encoded, &result.reply)
	}
	select {
	case results <- result:
	case <-ctx.Done():
	}
}

// sendBatch is callQueue.sendBatch.
func (c *leaderClient) sendBatch(calls []protocol.Call) ([]callOutcome, error) {
	var reply protocol.BatchReply
	err := c.postToLeader(protocol.PathBatch, protocol.Batch{Calls: calls}, &reply)
	if refusal, ok := errors.AsType[*RefusalError](err); ok && refusal.StatusCode == http.StatusNotFound {
		return c.sendSingly(calls) // the leader runs release 0001eadc
	} else if err != nil {
		return nil, err
	} else if len(reply.Results) != len(calls) {
		return nil, fmt.Errorf("the leader answered %d of %d calls", len(reply.Results), len(calls))
	}
	outcomes := make([]callOutcome, len(calls))
	for index, result := range reply.Results {
		if outcomes[index].body = result.Body; result.Status != http.StatusOK {
			outcomes[index].err = convertFailure(result.Status, result.Message, "the leader")
		}
	}
	return outcomes, nil
}

// sendSingly is callQueue.sendBatch with a request for each of calls.
func (c *leaderClient) sendSingly(calls []protocol.Call) ([]callOutcome, error) {
	outcomes := make([]callOutcome, len(calls))
	var requests sync.WaitGroup
	for index, call := range calls {
		requests.Go(func() { outcomes[index].err = c.postToLeader(call.Path, call.Body, &outcomes[index].body) })
	}
	requests.Wait()
	return outcomes, nil
}

// postToLeader ends early if a heartbeat finds another leader.
func (c *leaderClient) postToLeader(path string, request, reply any) error {
	body, err := protocol.EncodeBody(request)
	if err != nil {
		return err
	}
	index, leaderContext := c.getLeader()
	ctx, cancel := context.WithTimeout(leaderContext, batchTimeout)
	defer cancel()
	return c.postBody(ctx, index, path, body, reply)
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
	return convertFailure(response.StatusCode, strings.TrimSpace(string(text)), "replica "+c.replicas[index])
}

func convertFailure(statusCode int, message, sender string) error {
	if statusCode < http.StatusInternalServerError {
		return &RefusalError{statusCode, message}
	}
	return fmt.Errorf("%s: %s", sender, message)
}
