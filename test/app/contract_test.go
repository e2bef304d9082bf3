//go:build video

package app

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// contract is one file of docs/openapi.
type contract struct {
	*openapi3.T
	operations map[string]*routers.Route // by ID
	succeeded  sync.Map                  // the IDs of the operations that have had their expected answer
}

// loadContract closes every object's schema. The file leaves them open, for clients of a later release.
func loadContract(t *testing.T, name string) *contract {
	document, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi/" + name + ".yaml")
	requireNoError(t, err)
	requireNoError(t, document.Validate(t.Context()))
	c := &contract{T: document, operations: map[string]*routers.Route{}}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			c.operations[operation.OperationID] = &routers.Route{
				Spec: document, Path: path, PathItem: item, Method: method, Operation: operation,
			}
			for _, response := range operation.Responses.Map() {
				for _, content := range response.Value.Content {
					closeSchema(content.Schema)
				}
			}
		}
	}
	for _, schema := range document.Components.Schemas {
		closeSchema(schema)
	}
	return c
}

func closeSchema(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	if len(schema.Value.Properties) > 0 {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	closeSchema(schema.Value.Items)
	for _, property := range schema.Value.Properties {
		closeSchema(property)
	}
}

var templatePattern = regexp.MustCompile(`\{\w+\}`)

// describesRequest reports whether an operation has method and path.
func (c *contract) describesRequest(method, path string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.operations)), func(route *routers.Route) bool {
		pattern := "^" + templatePattern.ReplaceAllString(strings.ReplaceAll(route.Path, ".", `\.`), "[^/]+") + "$"
		return route.Method == method && regexp.MustCompile(pattern).MatchString(path)
	})
}

// caller sends the operations of a contract to one server.
type caller struct {
	*contract
	t       *testing.T
	baseURL string
	tokens  map[string]string // by kind, as in x-scopes; no operation takes one of another kind
	values  map[string]string // of path parameters
}

// input is the part of a request that its operation leaves open.
type input struct {
	query, body string
	header      []string // names and values in turn
	// expectedStatus is 0 for any success.
	expectedStatus int
	prepare        func() // if set, precedes each permitted request
}

// callOperation requires a refusal with every token that the operation does not list, and a success with each that it
// does. It returns the last answer.
func (c *caller) callOperation(id string, in input) (got answer) {
	c.t.Helper()
	route := c.operations[id]
	if route == nil {
		c.t.Fatalf("no operation is called %s", id)
	}
	permitted := []any{"none"}
	if scopes, isListed := route.Operation.Extensions["x-scopes"].([]any); isListed {
		permitted = scopes
		for kind, token := range c.tokens {
			if slices.Contains(scopes, any(kind)) {
				continue
			}
			got = c.sendUntilAvailable(route, in, token)
			if got.StatusCode != http.StatusUnauthorized && got.StatusCode != http.StatusForbidden {
				c.t.Errorf("%s with the token %q: got %s %.200q, expected a refusal", id, kind, got.Status, got.body)
			}
		}
	}
	for _, kind := range permitted {
		if in.prepare != nil {
			in.prepare()
		}
		got = c.sendUntilAvailable(route, in, c.tokens[kind.(string)])
		isSuccess := got.StatusCode < http.StatusMultipleChoices
		if got.StatusCode != in.expectedStatus && !(in.expectedStatus == 0 && isSuccess) {
			c.t.Fatalf("%s with the token %q: got %s %.300q", id, kind, got.Status, got.body)
		}
	}
	c.succeeded.Store(id, true)
	return got
}

// sendUntilAvailable repeats a request that a node on a busy machine has put off, or that has been redirected.
func (c *caller) sendUntilAvailable(route *routers.Route, in input, token string) (got answer) {
	c.t.Helper()
	baseURL := c.baseURL
	harness.WaitUntil(c.t, route.Operation.OperationID+" is available", func() bool {
		if got = c.sendChecked(baseURL, route, in, token); got.StatusCode == http.StatusTemporaryRedirect {
			location, err := got.Location()
			requireNoError(c.t, err)
			baseURL = "http://" + location.Host
		}
		retried := []int{http.StatusTemporaryRedirect, http.StatusFailedDependency, http.StatusServiceUnavailable}
		return got.StatusCode == in.expectedStatus || !slices.Contains(retried, got.StatusCode)
	})
	return got
}

// sendChecked fails the test unless the request and its answer conform.
func (c *caller) sendChecked(baseURL string, route *routers.Route, in input, token string) answer {
	c.t.Helper()
	id, values := route.Operation.OperationID, maps.Clone(c.values)
	query, err := url.ParseQuery(in.query)
	requireNoError(c.t, err)
	if values["token"] = cmp.Or(token, "none"); token != "" && !strings.Contains(route.Path, "{token}") {
		query.Set("token", token)
	}
	path := templatePattern.ReplaceAllStringFunc(route.Path, func(name string) string {
		return values[strings.Trim(name, "{}")]
	})
	target := baseURL + path + strings.TrimSuffix("?"+query.Encode(), "?")
	request, err := http.NewRequestWithContext(c.t.Context(), route.Method, target, strings.NewReader(in.body))
	requireNoError(c.t, err)
	hasJSONBody := false
	if body := route.Operation.RequestBody; body != nil {
		for contentType := range body.Value.Content {
			request.Header.Set("Content-Type", contentType)
			hasJSONBody = contentType == "application/json"
		}
	}
	for index := 0; index < len(in.header); index += 2 {
		request.Header.Set(in.header[index], in.header[index+1])
	}
	checked := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: values, Route: route, Options: &openapi3filter.Options{
			AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, ExcludeRequestBody: !hasJSONBody,
			SkipSettingDefaults: true,
		},
	}
	if err := openapi3filter.ValidateRequest(c.t.Context(), checked); err != nil &&
		in.expectedStatus != http.StatusBadRequest {
		c.t.Errorf("the request of %s does not conform: %v", id, err)
	}
	request.Close = request.Header.Get("Upgrade") == "" // a relay limits the requests of one connection
	response, err := httpClient.Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	got := answer{Response: response}
	contentType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if isEndless := contentType == "application/vnd.vokalo.live" || response.StatusCode < http.StatusOK; !isEndless {
		got.body, err = io.ReadAll(response.Body)
		requireNoError(c.t, err)
	}
	c.checkAnswer(checked, got, contentType)
	return got
}

func (c *caller) checkAnswer(request *openapi3filter.RequestValidationInput, got answer, contentType string) {
	c.t.Helper()
	route := request.Route
	id, described := route.Operation.OperationID, route.Operation.Responses.Status(got.StatusCode)
	if described == nil {
		c.t.Errorf("%s does not describe the status %d of %.200q", id, got.StatusCode, got.body)
		return
	}
	content := described.Value.Content
	isBodyIgnored := len(got.body) == 0 || got.StatusCode == http.StatusTemporaryRedirect
	if route.Method == http.MethodHead {
		return
	} else if isDescribed := content[contentType] != nil || len(content) == 0 && isBodyIgnored; !isDescribed {
		c.t.Errorf("%s does not describe %q with status %d", id, contentType, got.StatusCode)
	}
	for name, header := range described.Value.Headers {
		if header.Value.Required && len(got.Header.Values(name)) == 0 {
			c.t.Errorf("the answer of %s lacks the header %s", id, name)
		}
	}
	if contentType != "application/json" {
		return
	}
	err := openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: request, Status: got.StatusCode, Header: got.Header,
		Body: io.NopCloser(bytes.NewReader(got.body)),
	})
	if err != nil {
		c.t.Errorf("the answer of %s does not conform: %.600v", id, err)
	}
}
