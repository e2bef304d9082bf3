package provider

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	requestTimeout = 10 * time.Second
	// maxListBytes bounds a response or a hook's output: about 10,000 instances.
	maxListBytes = 1 << 20
)

// LaunchTokenHeader carries the token of a launch; see TokenSigner.
const LaunchTokenHeader = "Vokalo-Launch-Token"

// Client is a Provider backed by one NewHandler server per host.
type Client struct {
	baseURLs   []string
	secret     string
	signToken  TokenSigner
	httpClient *http.Client
	isDown     []atomic.Bool // by host: its latest list failed

	// launchMutex serializes launches, which keeps the hosts' counts even.
	launchMutex sync.Mutex
}

// NewClient returns a Provider that spreads instances over the servers at baseURLs.
func NewClient(baseURLs []string, secret string, signToken TokenSigner) (*Client, error) {
	if len(baseURLs) == 0 {
		return nil, errors.New("provider client needs at least one URL")
	}
	// The zero Transport uses no proxy, so the secret goes only to baseURLs.
	c := &Client{secret: secret, signToken: signToken, isDown: make([]atomic.Bool, len(baseURLs))}
	c.httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{IdleConnTimeout: time.Minute}}
	for _, baseURL := range baseURLs {
		parsed, err := url.Parse(baseURL)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("provider URL %q must be an absolute http or https URL", baseURL)
		}
		c.baseURLs = append(c.baseURLs, strings.TrimSuffix(baseURL, "/"))
	}
	return c, nil
}

// Launch starts id on the host with the fewest instances that accepts it. It first lists the hosts, so that a
// repeated id is not started on a second one. A host that is down is left out until it answers a List.
func (c *Client) Launch(ctx context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	c.launchMutex.Lock()
	defer c.launchMutex.Unlock()
	lists, err := c.listHosts(ctx, true)
	var hostIndexes []int
	for hostIndex, instances := range lists {
		if slices.ContainsFunc(instances, func(instance Instance) bool { return instance.ID == id }) {
			return nil
		}
		if instances != nil {
			hostIndexes = append(hostIndexes, hostIndex)
		}
	}
	slices.SortStableFunc(hostIndexes, func(a, b int) int { return len(lists[a]) - len(lists[b]) })
	for _, hostIndex := range hostIndexes {
		_, err = c.sendRequest(ctx, http.MethodPut, c.baseURLs[hostIndex]+instancesPath+"/"+id, c.signToken(id))
		if !errors.Is(err, ErrRefused) {
			break
		}
	}
	return err
}

// List implements Provider. It fails if any host fails.
func (c *Client) List(ctx context.Context) ([]Instance, error) {
	lists, err := c.listHosts(ctx, false)
	if err != nil {
		return nil, err
	}
	return slices.Concat(lists...), nil
}

// Terminate implements Provider. Every host is told, so none launches id later.
func (c *Client) Terminate(ctx context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	return c.callHosts(func(hostIndex int) error {
		_, err := c.sendRequest(ctx, http.MethodDelete, c.baseURLs[hostIndex]+instancesPath+"/"+id, "")
		return err
	})
}

// listHosts returns a nil list for each host that failed or was skipped, and their errors.
func (c *Client) listHosts(ctx context.Context, skipDown bool) ([][]Instance, error) {
	lists := make([][]Instance, len(c.baseURLs))
	err := c.callHosts(func(hostIndex int) (err error) {
		if skipDown && c.isDown[hostIndex].Load() {
			return fmt.Errorf("the latest instance list of %s failed", c.baseURLs[hostIndex])
		}
		lists[hostIndex], err = c.listHost(ctx, c.baseURLs[hostIndex])
		c.isDown[hostIndex].Store(err != nil)
		return err
	})
	return lists, err
}

func (c *Client) listHost(ctx context.Context, baseURL string) ([]Instance, error) {
	body, err := c.sendRequest(ctx, http.MethodGet, baseURL+instancesPath, "")
	if err != nil {
		return nil, err
	}
	var list instanceList
	if err := json.Unmarshal(body, &list); err != nil {
		return nil, fmt.Errorf("decode instance list of %s: %w", baseURL, err)
	}
	if list.Instances == nil {
		return nil, fmt.Errorf("response of %s has no instances field", baseURL)
	}
	if err := validateInstances(list.Instances); err != nil {
		return nil, err
	}
	return list.Instances, nil
}

func (c *Client) callHosts(call func(hostIndex int) error) error {
	errs := make([]error, len(c.baseURLs))
	var group sync.WaitGroup
	for hostIndex := range c.baseURLs {
		group.Go(func() { errs[hostIndex] = call(hostIndex) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (c *Client) sendRequest(ctx context.Context, method, requestURL, launchToken string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, requestURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.secret)
	if launchToken != "" {
		request.Header.Set(LaunchTokenHeader, launchToken)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListBytes))
	detail := strings.TrimSpace(string(body))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s %s: %w", method, requestURL, err)
	case response.StatusCode == http.StatusConflict:
		return nil, fmt.Errorf("%w: %.200s", ErrRefused, strings.TrimPrefix(detail, ErrRefused.Error()+": "))
	case response.StatusCode == http.StatusTooManyRequests:
		return nil, fmt.Errorf("%w: %.200s", ErrThrottled, detail)
	case response.StatusCode/100 != 2:
		return nil, fmt.Errorf("%s %s: %s: %.200s", method, requestURL, response.Status, detail)
	}
	return body, nil
}
