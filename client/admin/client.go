package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// attemptTimeout is short, to leave a paused replica quickly. It grows with each attempt that uses it up.
	attemptTimeout   = 1500 * time.Millisecond
	retryInterval    = 100 * time.Millisecond
	defaultTimeout   = 15 * time.Second
	maxResponseBytes = 64 << 20
	// leaderRefusalPrefix begins a 503 in which a leader gives its reason.
	leaderRefusalPrefix = "unavailable: "
)

// RequestIDHeader carries RequestID.ID in every attempt of one change.
const RequestIDHeader = "Vokalo-Request-Id"

// RequestID makes a change take effect at most once, and never over a later one.
type RequestID struct {
	ID string `json:"id"` // empty while a replica runs an earlier release
}

// Client calls the admin API. It tries the replicas in turn until one answers or the context ends (after 15 s if the
// context has no deadline). It is safe for concurrent use.
type Client struct {
	// HTTPClient may be replaced before the first call, to set a dialer or TLS roots.
	HTTPClient *http.Client

	urls      []string
	token     string
	preferred atomic.Int64 // index into urls
}

// NewClient returns a client for the replicas' admin URLs, such as "http://127.0.0.1:7401", and a token. A call
// that the token's scope does not permit gives an *Error with status 401 or 403.
func NewClient(urls []string, token string) *Client {
	return &Client{HTTPClient: &http.Client{}, urls: urls, token: token}
}

// GetStatus returns the cluster summary.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callAPI[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// GetReplica returns the state of the replica that answers. To ask a particular one, use a client with only its URL.
func (c *Client) GetReplica(ctx context.Context) (Replica, error) {
	return callAPI[Replica](ctx, c, http.MethodGet, "/v1/replica", nil)
}

// ListNodes returns all nodes in ID order.
func (c *Client) ListNodes(ctx context.Context) ([]Node, error) {
	return callAPI[[]Node](ctx, c, http.MethodGet, "/v1/nodes", nil)
}

// GetNode returns one node. A node that was removed gives an *Error with status 404.
func (c *Client) GetNode(ctx context.Context, id string) (Node, error) {
	return callAPI[Node](ctx, c, http.MethodGet, "/v1/nodes/"+url.PathEscape(id), nil)
}

// DrainNode starts the drain of a relay. The relay is removable once GetNode reports StateSealed.
func (c *Client) DrainNode(ctx context.Context, id string) (Node, error) {
	return callAPI[Node](ctx, c, http.MethodPost, "/v1/nodes/"+url.PathEscape(id)+"/drain", nil)
}

// UndrainNode cancels a drain. It fails with status 409 once the relay is sealed.
func (c *Client) UndrainNode(ctx context.Context, id string) (Node, error) {
	return callAPI[Node](ctx, c, http.MethodPost, "/v1/nodes/"+url.PathEscape(id)+"/undrain", nil)
}

// RemoveNode deletes the record of a decommissioned owned node. It fails with status 409 while the node is live.
func (c *Client) RemoveNode(ctx context.Context, id string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, "/v1/nodes/"+url.PathEscape(id), nil)
	return err
}

// StreamQuery selects among the open and queued streams. Its zero value is the first 1,000 by name.
type StreamQuery struct {
	Search string // keeps the names that contain it, in any case
	// ByViewers puts the most watched streams first. It cannot be combined with After.
	ByViewers bool
	After     string // StreamPage.Next of the previous page
	Limit     int
	// OmitsHolders leaves Stream.Holders empty, which halves the time of a long list.
	OmitsHolders bool
}

// QueryStreams returns one page of the streams that match query.
func (c *Client) QueryStreams(ctx context.Context, query StreamQuery) (StreamPage, error) {
	values := url.Values{"search": {query.Search}, "after": {query.After}, "limit": {strconv.Itoa(query.Limit)}}
	if query.OmitsHolders {
		values.Set("holders", "false")
	}
	if query.ByViewers {
		values.Set("order", "viewers")
	}
	return callAPI[StreamPage](ctx, c, http.MethodGet, "/v1/streams?"+values.Encode(), nil)
}

// ListStreams returns up to limit open streams whose names sort after the given one.
func (c *Client) ListStreams(ctx context.Context, after string, limit int) (StreamPage, error) {
	return c.QueryStreams(ctx, StreamQuery{After: after, Limit: limit})
}

// ListTopStreams returns the limit open streams with the most viewers, in descending order.
func (c *Client) ListTopStreams(ctx context.Context, limit int) ([]Stream, error) {
	page, err := c.QueryStreams(ctx, StreamQuery{ByViewers: true, Limit: limit})
	return page.Streams, err
}

// GetStream returns one stream, open or ended.
func (c *Client) GetStream(ctx context.Context, name string) (Stream, error) {
	return callAPI[Stream](ctx, c, http.MethodGet, "/v1/streams/"+url.PathEscape(name), nil)
}

// EndStream ends the current broadcast. With revoke, it also invalidates the stream's existing publish tokens.
func (c *Client) EndStream(ctx context.Context, name string, revoke bool) (Stream, error) {
	path := "/v1/streams/" + url.PathEscape(name) + "/end?revoke=" + strconv.FormatBool(revoke)
	return callAPI[Stream](ctx, c, http.MethodPost, path, nil)
}

// AddSale adds or replaces a calendar entry and returns it with its ID.
func (c *Client) AddSale(ctx context.Context, sale Sale) (Sale, error) {
	body, err := json.Marshal(sale)
	if err != nil {
		return Sale{}, err
	}
	return callAPI[Sale](ctx, c, http.MethodPost, "/v1/sales", body)
}

// ListSales returns the calendar in order of opening time.
func (c *Client) ListSales(ctx context.Context) ([]Sale, error) {
	return callAPI[[]Sale](ctx, c, http.MethodGet, "/v1/sales", nil)
}

// RemoveSale deletes a calendar entry.
func (c *Client) RemoveSale(ctx context.Context, id string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, "/v1/sales/"+strings.ReplaceAll(url.PathEscape(id), ".", "%2E"), nil)
	return err
}

// callAPI gives all attempts of a change one RequestID, and replaces one that has become stale without an effect.
func callAPI[Result any](ctx context.Context, c *Client, method, path string, body []byte) (result Result, err error) {
	if len(c.urls) == 0 {
		return result, errors.New("no directory admin URL is configured")
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
	}
	if method == http.MethodGet {
		return tryReplicas[Result](ctx, c, method, path, "", body)
	}
	for {
		id, err := tryReplicas[RequestID](ctx, c, http.MethodGet, "/v1/request-id", "", nil)
		// An earlier release has no IDs, and a publish token gets none. The change itself repeats any other refusal.
		if err != nil && ctx.Err() != nil {
			return result, err
		}
		result, err = tryReplicas[Result](ctx, c, method, path, id.ID, body)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.StatusCode != http.StatusPreconditionFailed {
			return result, err
		}
	}
}

// tryReplicas retries transport failures and 5xx answers until ctx ends. Other refusals are final.
func tryReplicas[Result any](ctx context.Context, c *Client, method, path, requestID string, body []byte) (result Result, err error) {
	var lastRefusal error // says more than a later replica's failure to answer
	for timeout := attemptTimeout; ; {
		index := c.preferred.Load()
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err = c.sendRequest(attemptContext, method, strings.TrimSuffix(c.urls[index], "/")+path, requestID, body, &result)
		if attemptContext.Err() != nil {
			timeout += timeout / 2
		}
		cancel()
		if refusal, ok := errors.AsType[*Error](err); err == nil || ok && refusal.StatusCode < http.StatusInternalServerError {
			return result, err
		} else if ok && (len(refusal.Problems) > 0 || lastRefusal == nil || strings.HasPrefix(refusal.Message, leaderRefusalPrefix)) {
			lastRefusal = err
		}
		c.preferred.CompareAndSwap(index, (index+1)%int64(len(c.urls)))
		select {
		case <-ctx.Done():
			return result, fmt.Errorf("%s %s: %w; last answer: %w", method, path, ctx.Err(), cmp.Or(lastRefusal, err))
		case <-time.After(retryInterval):
		}
	}
}

func (c *Client) sendRequest(ctx context.Context, method, url, requestID string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return &Error{StatusCode: http.StatusBadRequest, Message: err.Error()}
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if requestID != "" {
		request.Header.Set(RequestIDHeader, requestID)
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		refusal := &Error{StatusCode: response.StatusCode}
		if json.Unmarshal(data, refusal) != nil {
			refusal.Message = http.StatusText(response.StatusCode)
		}
		return refusal
	}
	return json.Unmarshal(data, result)
}
