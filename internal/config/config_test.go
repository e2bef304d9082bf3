package config

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const samplePath = "../../deploy/vokalo.yaml"

var roles = []topology.Role{topology.RoleRelay, topology.RoleOrigin, topology.RoleDirectory}

// readSample returns the sample, and the same with its optional keys uncommented and a real secret.
func readSample(t testing.TB) (sample, complete string) {
	data, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	complete = regexp.MustCompile(`(?m)^( *)#([a-z-]|  )`).ReplaceAllString(string(data), "$1$2")
	return string(data), strings.ReplaceAll(complete, sampleSecret, "0123456789abcdef-secret")
}

func parseText(role topology.Role, text string) (Node, error) {
	return parseFile(role, []byte(text), Sources{Path: "node.yaml"})
}

func TestSampleLoadsHoweverItIsSaved(t *testing.T) {
	sample, complete := readSample(t)
	for _, role := range roles {
		for _, text := range []string{sample, complete} {
			expected, err := parseText(role, text)
			if err != nil {
				t.Fatal(err)
			}
			for name, variant := range map[string]string{
				"CRLF": strings.ReplaceAll(text, "\n", "\r\n"), "byte-order mark": "\ufeff" + text,
				"trailing spaces and blank lines": strings.ReplaceAll(text, "\n", "  \n\n"), "no final newline": strings.TrimSpace(text),
			} {
				if node, err := parseText(role, variant); err != nil || !reflect.DeepEqual(node, expected) {
					t.Errorf("%s, %s: got %+v, %v", role, name, node, err)
				}
			}
		}
	}
}

func TestDefaultsAndRoundTrip(t *testing.T) {
	node, err := Load(topology.RoleRelay, Sources{Path: samplePath})
	if err != nil || node.Listen != ":7400" || node.Relay.PublicListen != ":443" || node.KeyDirectory != "/etc/vokalo/keys/relay" || node.Origin.Retention != 0 {
		t.Fatalf("got %+v, %v", node, err)
	}
	node.Origin.Retention = time.Hour
	path := filepath.Join(t.TempDir(), "saved.yaml")
	if err := Save(path, node); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(topology.RoleRelay, Sources{Path: path}); err != nil || !reflect.DeepEqual(loaded, node) {
		t.Errorf("got %+v, %v; expected %+v", loaded, err, node)
	}
}

func TestErrorsNameFileKeyAndCause(t *testing.T) {
	_, complete := readSample(t)
	for _, test := range []struct {
		role               topology.Role
		old, new, expected string
	}{
		{topology.RoleRelay, "version: 1", "version: 2", "version: expected 1, got 2"},
		{topology.RoleRelay, "id: node-1", "", "id: required key is missing"},
		{topology.RoleRelay, "id: node-1", "id: a\nid: b", "id: duplicate key"},
		{topology.RoleRelay, "  tier: edge", "  teir: edge", "relay.teir: unknown key"},
		{topology.RoleRelay, "tier: edge", "tier: cloud", "relay.srt_listen: a cloud relay cannot"},
		{topology.RoleRelay, "change-this-passphrase", "short", "relay.srt_passphrase: expected 10 to 79"},
		{topology.RoleRelay, "tier: edge", "tier: cloud", "relay.rtmp_listen: a cloud relay cannot"},
		{topology.RoleRelay, "egress_mbps: 1000", "egress_mbps: 1,000", `egress_mbps: expected a finite number, got the string "1,000"`},
		{topology.RoleRelay, "advertise: 10.0.0.1", "advertise: 0.0.0.0", "advertise: expected a host:port that other nodes can dial"},
		{topology.RoleRelay, "https://edge-1", "http://edge-1", "relay.public_url: expected https"},
		{topology.RoleRelay, "  - 10.0.0.3:7400", "", "replicas: expected 1, 3, 5 or 7 addresses, got 2"},
		{topology.RoleOrigin, "retention: 30d", "retention: 30", "origin.retention: expected a duration"},
		{topology.RoleOrigin, "bucket: vokalo-recordings", "", "origin.archive.bucket: required key is missing"},
		{topology.RoleOrigin, "amazonaws.com", "amazonaws.com/bucket", "origin.archive.endpoint: expected an http"},
		{topology.RoleOrigin, "secret_access_key: replace-with-the-secret", "", "secret_access_key: required"},
		{topology.RoleOrigin, "local_retention: 1h", "local_retention: 31d", "local_retention: expected at most"},
		{topology.RoleOrigin, "shard: 0", "shard: 0.5", "origin.shard: expected an integer"},
		{topology.RoleRelay, `hall: ""`, "hall: a", `relay.hall: needs tier central, got tier "edge"`},
		{topology.RoleRelay, `hall: ""`, "hall: c", `relay.hall: expected one of ["a" "b"], got "c"`},
		{topology.RoleOrigin, "hall: a", "hall: c", `origin.hall: expected one of ["a" "b"], got "c"`},
		{topology.RoleDirectory, "advertise: 10.0.0.1", "advertise: 10.0.0.9", "advertise: expected one of replicas"},
		{topology.RoleDirectory, "0123456789abcdef-secret", "short", "directory.webhooks[0].secret: expected at least 16 bytes, got 5"},
	} {
		_, err := parseText(test.role, strings.Replace(complete, test.old, test.new, 1))
		if err == nil || !strings.HasPrefix(err.Error(), "node.yaml: ") || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q gave %v, expected %q", test.new, err, test.expected)
		}
	}
}

func TestFlagsOverrideVariablesOverrideFile(t *testing.T) {
	variables := map[string]string{
		"VOKALO_ID": "from-variable", "VOKALO_REGION": "null", "VOKALO_REPLICAS": "a:1, b:1,c:1",
		"VOKALO_EGRESS_MBPS": "2.5", "VOKALO_REQUIRE_PLAYBACK_TOKEN": "true",
	}
	sources := Sources{Path: samplePath, Flags: map[string]string{"id": "007"}, LookupEnv: func(name string) (string, bool) {
		value, found := variables[name]
		return value, found
	}}
	node, err := Load(topology.RoleRelay, sources)
	if err != nil || node.ID != "007" || node.Relay.Region != "null" || node.Replicas[1] != "b:1" || node.EgressMbps != 2.5 || !node.Relay.RequirePlaybackToken {
		t.Errorf("got %+v, %v", node, err)
	}
	for value, expected := range map[string]string{"fast": "expected a finite number", "-1": "expected the link rate"} {
		variables["VOKALO_EGRESS_MBPS"] = value
		if _, err := Load(topology.RoleRelay, sources); err == nil || !strings.HasPrefix(err.Error(), "VOKALO_EGRESS_MBPS: egress_mbps: "+expected) {
			t.Errorf("%q gave %v", value, err)
		}
	}
}

func TestFormatRedactedHidesSecrets(t *testing.T) {
	node := Node{Directory: Directory{Cloud: Cloud{Secret: "hidden"}, Webhooks: []Webhook{{URL: "https://user:hidden@example.com/hidden", Secret: "hidden"}}}}
	text, err := node.FormatRedacted(topology.RoleDirectory)
	if err != nil || strings.Contains(string(text), "hidden") || !strings.Contains(string(text), "example.com") || node.Directory.Webhooks[0].Secret != "hidden" {
		t.Errorf("got %s, %v", text, err)
	}
}

func FuzzParseFile(f *testing.F) {
	sample, complete := readSample(f)
	f.Add(sample, "1000")
	f.Add(complete, "0x10")
	f.Fuzz(func(t *testing.T, text, flag string) {
		for _, role := range roles {
			node, err := parseFile(role, []byte(text), Sources{Path: "node.yaml", Flags: map[string]string{"ingress-mbps": flag}})
			if err == nil && (node.ID == "" || node.Listen == "") {
				t.Errorf("accepted %+v", node)
			} else if err != nil && !strings.HasPrefix(err.Error(), "node.yaml: ") && !strings.HasPrefix(err.Error(), "--ingress-mbps: ") {
				t.Errorf("error names no source: %v", err)
			}
		}
	})
}
