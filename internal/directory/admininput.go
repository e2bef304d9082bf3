package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file refuses a change whose query or body has anything that its endpoint does not define.

// changeInput is what a change defines besides its path and its token.
type changeInput struct {
	parameters []string
	hasBody    bool
}

// changeInputs has an entry for each pattern of newLeaderAdminHandler that takes any input.
var changeInputs = map[string]changeInput{
	"DELETE /v1/nodes/{id}":         {parameters: []string{incarnationCondition}},
	"POST /v1/nodes/{id}/drain":     {parameters: []string{incarnationCondition}},
	"POST /v1/nodes/{id}/undrain":   {parameters: []string{incarnationCondition}},
	"POST /v1/streams/{name}/end":   {parameters: []string{"revoke", epochCondition}},
	"POST /v1/streams/{name}/cues":  {hasBody: true},
	"POST /v1/streams/{name}/clips": {hasBody: true},
	"PATCH /v1/policy":              {hasBody: true},
	"POST /v1/trust/withdrawals":    {hasBody: true},
	"PUT /v1/shards":                {hasBody: true},
	"POST /v1/sales":                {hasBody: true},
	"DELETE /v1/sales/{id}":         {parameters: []string{digestCondition}},
}

// requireDefinedInput must precede forwardToLeader, whose proxy drops malformed parameters, and whose leader may run a
// release that ignores unknown ones. It passes on a request that routes does not know.
func requireDefinedInput(routes *http.ServeMux, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, pattern := routes.Handler(request); isChange(request) && pattern != "" {
			if err := changeInputs[pattern].checkRequest(request); err != nil {
				writeError(writer, err)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

func (c changeInput) checkRequest(request *http.Request) error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err == nil {
		err = wire.CheckParameters(query, append([]string{"token"}, c.parameters...)...)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	if c.hasBody {
		return nil
	}
	body, err := readBody(request)
	isEmpty := slices.Contains([]string{"", "{}", "null"}, strings.TrimSpace(string(body)))
	if err == nil && !isEmpty {
		err = fmt.Errorf("%w: the body is %.40q, but this request takes none", state.ErrInvalid, body)
	}
	return err
}

// decodeAdminBody decodes a body that is one JSON value, whose keys value defines.
func decodeAdminBody(request *http.Request, value any) error {
	var body bytes.Buffer
	decoder := json.NewDecoder(io.TeeReader(http.MaxBytesReader(nil, request.Body, maxAdminBodyBytes), &body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return fmt.Errorf("%w: the body must be one JSON value of at most %d bytes", state.ErrInvalid, maxAdminBodyBytes)
	}
	return checkDistinctKeys(&body)
}

// checkDistinctKeys refuses a JSON object that repeats a key. encoding/json would use the last, and ignores case.
func checkDistinctKeys(body io.Reader) error {
	decoder, isUsed := json.NewDecoder(body), map[string]bool{}
	if opening, _ := decoder.Token(); opening != json.Delim('{') {
		return nil
	}
	for decoder.More() {
		token, _ := decoder.Token() // Decode fails after an error
		key := strings.ToLower(fmt.Sprint(token))
		if isUsed[key] {
			return fmt.Errorf("%w: the body has the key %.40q twice", state.ErrInvalid, key)
		}
		isUsed[key] = true
		if err := decoder.Decode(new(json.RawMessage)); err != nil {
			return fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
	}
	return nil
}
