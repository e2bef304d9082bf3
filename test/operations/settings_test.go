package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// createKeys returns a directory that `vokalo init` wrote.
func createKeys(t *testing.T) string {
	keys := filepath.Join(harness.CreateDirectory(t), "keys")
	requireSuccess(t, "init", keys)
	return keys
}

// listNodeArguments returns the command line of a node whose only replica is itself, or does not exist.
func listNodeArguments(role, keys string, extra ...string) []string {
	return slices.Concat([]string{
		role, "--id", "node", "--advertise", "127.0.0.1:1", "--replicas", "127.0.0.1:1", "--egress-mbps", "100",
		"--key-directory", filepath.Join(keys, role), "--data-directory", filepath.Join(filepath.Dir(keys), "data"),
	}, extra)
}

func TestCheckVerifiesKeysAndCertificates(t *testing.T) {
	keys, files := createKeys(t), harness.WriteCertificate(t)
	check := func(extra ...string) []string {
		return append(listNodeArguments("relay", keys, "--check", "--tier", "edge", "--public-url", "https://127.0.0.1",
			"--tls-certificate-file", files.CertificateFile, "--tls-key-file", files.KeyFile), extra...)
	}
	requireContains(t, requireSuccess(t, check()...), "tier: edge")
	requireFailure(t, "key_directory: key directory", check("--key-directory", keys)...)
	requireFailure(t, "create its keys with `vokalo issue-keys`", check("--key-directory", filepath.Join(keys, "origin"))...)
	for kind, expected := range map[string]string{"origin": `origin "node"`, "central": `central relay "node"`} {
		issued := strings.TrimSpace(requireSuccess(t, "issue-keys", keys, kind, "node"))
		requireFailure(t, "the certificate is that of "+expected, check("--key-directory", issued)...)
	}
	requireSuccess(t, check("--key-directory", strings.TrimSpace(requireSuccess(t, "issue-keys", keys, "edge", "node")))...)
	requireFailure(t, "relay.tls: open", check("--tls-key-file", files.KeyFile+".absent")...)
	requireFailure(t, "does not match", check("--tls-key-file", filepath.Join(keys, "admin", "node.key"))...)
	requireFailure(t, "not edge.invalid", check("--public-url", "https://edge.invalid")...)
	harness.ReplaceCertificate(t, files, time.Now().Add(-time.Hour))
	requireFailure(t, "relay.tls: the node has an HTTPS certificate that expired", check()...)

	otherAuthority, err := os.ReadFile(filepath.Join(createKeys(t), "relay", "ca.crt"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(keys, "relay", "ca.crt"), otherAuthority, 0o600))
	requireFailure(t, "node.crt: x509", check()...)
}

func TestCheckVerifiesProviderAndSecrets(t *testing.T) {
	keys := createKeys(t)
	check := func(section string) []string {
		path := filepath.Join(t.TempDir(), "directory.yaml")
		requireNoError(t, os.WriteFile(path, []byte("version: 1\ndirectory: "+section), 0o600))
		return listNodeArguments("directory", keys, "--check", "--config", path)
	}
	checkCommand := func(command string) []string {
		return check("{cloud: {quota: 1, node_mbps: 100, command: " + command + "}}")
	}
	requireSuccess(t, checkCommand(`[sh, -c, 'test "$1 $2" = "v1 list"', provider]`)...)
	requireFailure(t, "directory.cloud.command: provider command", checkCommand("[/absent/provider.sh]")...)
	requireFailure(t, "no credentials", checkCommand(`[sh, -c, 'echo no credentials >&2; exit 1']`)...)

	sample, err := os.ReadFile("../../deploy/vokalo.yaml")
	requireNoError(t, err)
	_, secret, _ := strings.Cut(string(sample), "#  secret: ")
	requireFailure(t, "placeholder", check("{webhooks: [{url: 'http://127.0.0.1:1', secret: "+strings.Fields(secret)[0]+"}]}")...)
}

func TestRetentionTakesDays(t *testing.T) {
	path := filepath.Join(t.TempDir(), "origin.yaml")
	requireNoError(t, os.WriteFile(path, []byte("version: 1\norigin: {hall: a, retention: 30d}"), 0o600))
	requireContains(t, requireSuccess(t, listNodeArguments("origin", createKeys(t), "--check", "--config", path)...), "retention: 720h")
}

// startRelay returns a running relay process without a directory, and a function that reads its log.
func startRelay(t *testing.T, command *exec.Cmd) (readLog func() string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "relay.log"))
	requireNoError(t, err)
	defer log.Close()
	command.Stderr = log
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		command.Process.Kill()
		command.Wait()
	})
	return func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
}

func TestHangupDoesNotEndRelay(t *testing.T) {
	command := exec.Command(harness.GetBinary(), listNodeArguments("relay", createKeys(t),
		"--tier", "edge", "--public-url", "http://127.0.0.1", "--listen", "127.0.0.1:0", "--public-listen", "127.0.0.1:0")...)
	readLog := startRelay(t, command)
	harness.WaitUntil(t, "the relay has started", func() bool { return strings.Contains(readLog(), "relay started") })
	for count := 1; count <= 2; count++ {
		requireNoError(t, command.Process.Signal(syscall.SIGHUP))
		harness.WaitUntil(t, "the signal is logged", func() bool { return strings.Count(readLog(), "SIGHUP is ignored") == count })
	}
}

func TestClientsTrustAuthorityFile(t *testing.T) {
	files := harness.WriteCertificate(t)
	c := harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if node.Relay.PublicURL != "" {
				node.Relay.TLS, node.Relay.PublicURL = files, strings.Replace(node.Relay.PublicURL, "http:", "https:", 1)
				node.Relay.ResumeURL = node.Relay.PublicURL
			}
		}
	})
	t.Setenv("VOKALO_KEYS", c.KeyDirectory)
	relay := strings.Replace(c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[0], "http:", "https:", 1)
	withRelay := func(arguments ...string) []string {
		return append(arguments, "--relay", relay, "--ca-file", files.CertificateFile)
	}
	signToken := func(scope string) string {
		return strings.TrimSpace(requireSuccess(t, "token", scope, "shop", "--lifetime", "1d"))
	}

	publish := exec.CommandContext(t.Context(), harness.GetBinary(), withRelay("publish", "shop", "--clip", "--token", signToken("publish"))...)
	publish.Stderr = t.Output()
	requireNoError(t, publish.Start())
	t.Cleanup(func() { publish.Wait() })
	harness.WaitUntil(t, "the stream is live", func() bool {
		stream, _ := c.Admin.GetStream(t.Context(), "shop")
		return stream.Open
	})
	requireContains(t, requireSuccess(t, withRelay("watch", "shop", "--count", "2")...), "segment ")
	requireContains(t, requireSuccess(t, withRelay("replay", "shop", "--token", signToken("replay"))...), "EPOCH")
	requireFailure(t, "unknown authority", "replay", "shop", "--token", signToken("replay"), "--relay", relay)
	requireFailure(t, "no PEM certificate", "watch", "shop", "--relay", relay, "--ca-file", files.KeyFile)
}
