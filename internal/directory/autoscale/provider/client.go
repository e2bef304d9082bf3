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
	hosts      *hostTable
}

// NewClient returns a Provider that spreads instances over the servers at baseURLs.
func NewClient(baseURLs []string, secret string, signToken TokenSigner) (*Client, error) {
	if len(baseURLs) == 0 {
		return nil, errors.New("provider client needs at least one URL")
	}
	// The zero Transport uses no proxy, so the secret goes only to baseURLs.
	c := &Client{secret: secret, signToken: signToken, hosts: newHostTable(len(baseURLs))}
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

// Launch starts id on the host with the fewest instances that accepts it, by the latest List and the launches since.
// It waits for no other host, so a slow one delays only its own launches. A repeated id goes to the host that has it.
func (c *Client) Launch(ctx context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	err := errors.New("the latest instance list of every provider host failed")
	for refusedHosts := map[int]bool{}; ; {
		hostIndex, isRepeat := c.hosts.assignHost(id, refusedHosts, time.Now())
		if hostIndex < 0 {
			return err
		}
		_, err = c.sendRequest(ctx, http.MethodPut, c.getInstanceURL(hostIndex, id), c.signToken(id))
		if isRepeat || !errors.Is(err, ErrRefused) {
			return err
		}
		c.hosts.releaseLaunch(hostIndex, id)
		refusedHosts[hostIndex] = true
	}
}

// List implements Provider. If only some hosts fail, the error wraps ErrPartialList.
func (c *Client) List(ctx context.Context) ([]Instance, error) {
	lists := make([][]Instance, len(c.baseURLs))
	errs := c.callHosts(c.listHostIndexes(), func(hostIndex int) error {
		startedAt := time.Now()
		c.hosts.startList(hostIndex, startedAt)
		instances, err := c.listHost(ctx, c.baseURLs[hostIndex])
		lists[hostIndex] = c.hosts.finishList(hostIndex, instances, err, time.Since(startedAt))
		return err
	})
	switch err := errors.Join(errs...); {
	case err == nil:
		return slices.Concat(lists...), nil
	case slices.Contains(errs, nil):
		return slices.Concat(lists...), fmt.Errorf("%w: %w", ErrPartialList, err)
	default:
		return nil, err
	}
}

// Terminate implements Provider. It tells the hosts that have id, or all of them if none is known to.
func (c *Client) Terminate(ctx context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	hostIndexes := c.hosts.findOwners(id)
	if len(hostIndexes) == 0 {
		hostIndexes = c.listHostIndexes()
	}
	return errors.Join(c.callHosts(hostIndexes, func(hostIndex int) error {
		_, err := c.sendRequest(ctx, http.MethodDelete, c.getInstanceURL(hostIndex, id), "")
		if err == nil {
			c.hosts.releaseLaunch(hostIndex, id)
		}
		return err
	})...)
}

func (c *Client) getInstanceURL(hostIndex int, id string) string {
	return c.baseURLs[hostIndex] + instancesPath + "/" + id
}

func (c *Client) listHostIndexes() []int {
	hostIndexes := make([]int, len(c.baseURLs))
	for hostIndex := range hostIndexes {
		hostIndexes[hostIndex] = hostIndex
	}
	return hostIndexes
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

// callHosts makes the calls concurrently, and returns their errors in the order of hostIndexes.
func (c *Client) callHosts(hostIndexes []int, call func(hostIndex int) error) []error {
	errs := make([]error, len(hostIndexes))
	var group sync.WaitGroup
	for index, hostIndex := range hostIndexes {
		group.Go(func() { errs[index] = call(hostIndex) })
	}
	group.Wait()
	return errs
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
