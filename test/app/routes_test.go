//go:build video

package app

import (
	"encoding/json"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/internal/wire"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// checkLoggedRoutes requires an operation for each pattern that a node has registered.
func checkLoggedRoutes(t *testing.T, c *cluster.Cluster, contracts map[string]*contract) {
	// The patterns of subtrees, and the one without a method, stand for these.
	equivalents := map[string][]string{
		"/v1/": nil, "/": {"GET /"}, "GET /debug/pprof/": {"GET /debug/pprof/{name}"},
		wire.IngestPattern: {"GET " + wire.IngestPattern, "POST " + wire.IngestPattern},
	}
	normalize := func(pattern string) string {
		return templatePattern.ReplaceAllString(strings.TrimSuffix(pattern, "/{$}"), "{}")
	}
	described, routeCounts := map[string]bool{}, map[string]int{}
	for api, contract := range contracts {
		for _, route := range contract.operations {
			described[api+" "+normalize(route.Method+" "+route.Path)] = true
		}
	}
	for _, id := range []string{"directory-1", "central-1", "edge-1-1"} {
		line := regexp.MustCompile(`msg="route added".* api=(\w+) pattern="?([^"\n]+)`)
		for _, match := range line.FindAllStringSubmatch(harness.ReadLog(c, c.FindNode(id)), -1) {
			api, patterns := match[1], []string{match[2]}
			if others, hasOthers := equivalents[match[2]]; hasOthers {
				patterns = others
			}
			for _, pattern := range patterns {
				if routeCounts[api]++; !described[api+" "+normalize(pattern)] {
					t.Errorf("docs/openapi/%s.yaml lacks %s, which %s serves", api, pattern, id)
				}
			}
		}
	}
	if len(routeCounts) != len(contracts) {
		t.Errorf("the logs have the routes %v, expected some of each API", routeCounts)
	}
}

// listSourceWords returns each string in the relay's source that could be a segment of a path.
func listSourceWords(t *testing.T) []string {
	words := map[string]bool{}
	for _, directory := range []string{"../../internal/relay", "../../internal/wire"} {
		requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, match := range regexp.MustCompile(`"/?([a-z][a-z0-9.-]*)/?"`).FindAllSubmatch(source, -1) {
				words[string(match[1])] = true
			}
			return err
		}))
	}
	return slices.Sorted(maps.Keys(words))
}

// checkUnloggedRoutes looks for routes of the delivery engine, which parses targets itself.
func checkUnloggedRoutes(relay *caller) {
	foundCount := 0
	for _, word := range listSourceWords(relay.t) {
		for _, prefix := range []string{"/v1/", "/v1/streams/absent/",
			"/v1/streams/shop/hls/" + relay.values["session"] + "/"} {
			for _, method := range []string{http.MethodGet, http.MethodPost} {
				got := sendRequest(relay.t, method, relay.baseURL+prefix+word, "", "Connection", "close")
				isFromMux := strings.HasPrefix(got.Header.Get("Content-Type"), "text/plain")
				isMalformed := strings.Contains(prefix, "/hls/") && got.StatusCode == http.StatusBadRequest
				if isFromMux || isMalformed {
					continue
				}
				if foundCount++; !relay.describesRequest(method, prefix+word) {
					relay.t.Errorf("docs/openapi/relay.yaml lacks %s %s, which answers %s", method, prefix+word,
						got.Status)
				}
			}
		}
	}
	if foundCount < 10 {
		relay.t.Errorf("the search has found only %d routes", foundCount)
	}
}

// A running cluster leaves out most optional fields, so the schemas are also compared with the types.
func TestOpenAPISchemasHaveTheFieldsOfTheTypes(t *testing.T) {
	for api, types := range map[string]map[string]any{
		"admin": {
			"Status": admin.Status{}, "History": admin.History{}, "Node": admin.Node{},
			"StreamPage":  admin.StreamPage{},
			"StreamRelay": admin.StreamRelay{}, "Sale": admin.Sale{}, "Error": admin.Error{}, "Policy": admin.Policy{},
			"Shards": admin.Shards{}, "Trust": admin.Trust{}, "Withdrawal": admin.Withdrawal{},
			"Deletion": admin.Deletion{}, "Recordings": admin.Recordings{}, "ClipRequest": admin.ClipRequest{},
			"CueReceipt": admin.CueReceipt{}, "ExperienceSummary": admin.ExperienceSummary{},
		},
		"relay": {
			"Refusal": wire.Refusal{}, "Grant": wire.IngestGrant{}, "Entries": wire.Entries{},
			"StoredBroadcast": history.BroadcastInfo{}, "WhipStatus": whip.Status{}, "Cues": replay.Cues{},
		},
	} {
		schemas := loadContract(t, api).Components.Schemas
		for name, value := range types {
			compareSchema(t, api+".yaml: "+name, schemas[name].Value, reflect.TypeOf(value))
		}
	}
}

func compareSchema(t *testing.T, name string, schema *openapi3.Schema, goType reflect.Type) {
	switch kind := goType.Kind(); {
	case goType == reflect.TypeFor[json.RawMessage]():
	case kind == reflect.Pointer:
		compareSchema(t, name, schema, goType.Elem())
	case kind == reflect.Slice && schema.Items != nil:
		compareSchema(t, name, schema.Items.Value, goType.Elem())
	case kind == reflect.Map && schema.AdditionalProperties.Schema != nil:
		compareSchema(t, name, schema.AdditionalProperties.Schema.Value, goType.Elem())
	case kind == reflect.Struct && schema.Format != "date-time":
		remaining := maps.Clone(schema.Properties)
		for _, field := range reflect.VisibleFields(goType) {
			key, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if key == "" || key == "-" {
				continue
			} else if remaining[key] == nil {
				t.Errorf("%s lacks the field %s", name, key)
				continue
			} else if strings.HasPrefix(options, "omit") && slices.Contains(schema.Required, key) {
				t.Errorf("%s requires the optional field %s", name, key)
			}
			if options != "string" {
				compareSchema(t, name+"."+key, remaining[key].Value, field.Type)
			}
			delete(remaining, key)
		}
		for key := range remaining {
			t.Errorf("%s has the field %s, which %v lacks", name, key, goType)
		}
	default:
		expected := map[reflect.Kind]string{
			reflect.Bool: "boolean", reflect.String: "string", reflect.Struct: "string", reflect.Float32: "number",
			reflect.Float64: "number", reflect.Slice: "array", reflect.Map: "a map",
		}[kind]
		if expected == "" {
			expected = "integer"
		}
		if !schema.Type.Is(expected) {
			t.Errorf("%s has the type %v, expected %s", name, schema.Type, expected)
		}
	}
}
