package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/vokalo-live/vokalo/internal/config/strictyaml"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Sources are the inputs of Load, in ascending order of precedence. Each is optional.
type Sources struct {
	Path      string
	LookupEnv func(name string) (string, bool)
	Flags     map[string]string // the flags that were given, by Setting.Flag
}

// Load returns the validated settings of a node of role, with defaults applied. An error names the file, variable or
// flag, the key and the cause.
func Load(role topology.Role, sources Sources) (Node, error) {
	if sources.Path == "" {
		return resolveSettings(role, Node{Version: Version}, sources)
	}
	data, err := strictyaml.ReadFile(sources.Path)
	if err != nil {
		return Node{}, fmt.Errorf("read config: %w", err)
	}
	return parseFile(role, data, sources)
}

func parseFile(role topology.Role, data []byte, sources Sources) (Node, error) {
	var node Node
	if err := strictyaml.Decode(data, &node); err != nil {
		return Node{}, fmt.Errorf("%s: %w", sources.Path, err)
	}
	return resolveSettings(role, node, sources)
}

func resolveSettings(role topology.Role, node Node, sources Sources) (Node, error) {
	sourceByKey, err := node.applyOverrides(role, sources)
	if err != nil {
		return Node{}, err
	}
	node.applyDefaults(role)
	var failures []error
	for _, problem := range node.validate(role) {
		failures = append(failures, fmt.Errorf("%s: %s: %s", cmp.Or(sourceByKey[problem.key], sources.Path, "config"), problem.key, problem.cause))
	}
	return node, errors.Join(failures...)
}

func (n *Node) applyDefaults(role topology.Role) {
	n.KeyDirectory = cmp.Or(n.KeyDirectory, "/etc/vokalo/keys/"+string(role))
	n.DataDirectory = cmp.Or(n.DataDirectory, "/var/lib/vokalo/"+string(role))
	n.LogLevel, n.LogFormat = cmp.Or(n.LogLevel, "info"), cmp.Or(n.LogFormat, "text")
	if _, port, err := net.SplitHostPort(n.Advertise); err == nil {
		n.Listen = cmp.Or(n.Listen, ":"+port)
	}
	n.Relay.PublicURL, n.Relay.ResumeURL = strings.TrimRight(n.Relay.PublicURL, "/"), strings.TrimRight(n.Relay.ResumeURL, "/")
	if parsed, err := url.Parse(n.Relay.PublicURL); err == nil && defaultPorts[parsed.Scheme] != "" {
		n.Relay.PublicListen = cmp.Or(n.Relay.PublicListen, ":"+getPort(parsed))
	}
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// Save writes node to a file that only its owner can read.
func Save(path string, node Node) error {
	node.Version = Version
	data, err := yaml.Marshal(node)
	return errors.Join(err, os.WriteFile(path, data, 0o600))
}

// FormatRedacted returns the settings of role as YAML, without secrets or the paths of webhook URLs.
func (n Node) FormatRedacted(role topology.Role) ([]byte, error) {
	const redacted = "REDACTED"
	if role != topology.RoleRelay {
		n.Relay = Relay{}
	}
	if role != topology.RoleOrigin {
		n.Origin = Origin{}
	}
	if role != topology.RoleDirectory {
		n.Directory = Directory{}
	}
	if n.Relay.CDNSecret != "" {
		n.Relay.CDNSecret = redacted
	}
	if n.Relay.SRTPassphrase != "" {
		n.Relay.SRTPassphrase = redacted
	}
	if n.Relay.LaunchToken != "" {
		n.Relay.LaunchToken = redacted
	}
	if n.Origin.Archive.SecretAccessKey != "" {
		n.Origin.Archive.SecretAccessKey = redacted
	}
	if n.Directory.Cloud.Secret != "" {
		n.Directory.Cloud.Secret = redacted
	}
	webhooks := n.Directory.Webhooks
	n.Directory.Webhooks = nil
	for _, webhook := range webhooks {
		n.Directory.Webhooks = append(n.Directory.Webhooks, Webhook{URL: webhook.GetOrigin() + "/" + redacted, Secret: redacted})
	}
	return yaml.Dump(n, yaml.WithIndent(2))
}

// GetOrigin returns the scheme and host of the URL. The rest of it may be a credential, and is never logged.
func (w Webhook) GetOrigin() string {
	parsed, err := url.Parse(w.URL)
	if err != nil {
		return ""
	}
	return parsed.Scheme + "://" + parsed.Host
}
