package harness

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// CDN is nginx with deploy/nginx-cdn.conf, on plain HTTP.
type CDN struct {
	URL     string
	logPath string
}

// Pull is one request of the CDN to a relay.
type Pull struct {
	Address string // host:port of the relay that was asked last
	Size    int    // bytes received
}

const cdnMainConfiguration = `daemon off; master_process off; pid pid; error_log stderr error; user root;
events { worker_connections 4096; }
http {
	log_format pulls '$upstream_addr $upstream_bytes_received';
	access_log pulls.log pulls if=$upstream_addr;
	client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary;
	uwsgi_temp_path temporary; scgi_temp_path temporary;
	include recipe.conf;
}`

// StartCDN runs the documented recipe in front of relayURLs until the test ends. It replaces only the recipe's
// addresses and paths, and leaves out its certificates. The test's package must be a directory of test/.
func StartCDN(t *testing.T, relayURLs []string) *CDN {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireNoError(t, err)
	address, directory := listener.Addr().String(), CreateDirectory(t)
	listener.Close()
	recipe, err := os.ReadFile("../../deploy/nginx-cdn.conf")
	RequireNoError(t, err)
	var servers, scheme string
	for _, relayURL := range relayURLs {
		parsed, err := url.Parse(relayURL)
		RequireNoError(t, err)
		servers, scheme = servers+"server "+parsed.Host+"$1\n", parsed.Scheme
	}
	for pattern, replacement := range map[string]string{
		`server relay-1\S+(.*)`: servers, `server relay-2.*|(proxy_)?ssl_\w+ .*`: "",
		`listen .*`:      "listen " + address + ";",
		`https://vokalo`: scheme + "://vokalo", `/var/cache/nginx/vokalo`: "cache",
	} {
		recipe = regexp.MustCompile(pattern).ReplaceAll(recipe, []byte(replacement))
	}
	RequireNoError(t, os.WriteFile(filepath.Join(directory, "recipe.conf"), recipe, 0o600))
	RequireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(cdnMainConfiguration), 0o600))
	command := exec.Command("/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	RequireNoError(t, command.Start())
	t.Cleanup(func() {
		command.Process.Kill()
		command.Wait() // its error is the signal
	})
	testutil.WaitUntil(t, "nginx listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return &CDN{URL: "http://" + address, logPath: filepath.Join(directory, "pulls.log")}
}

// ListPulls returns the completed pulls so far.
func (c *CDN) ListPulls(t *testing.T) (pulls []Pull) {
	t.Helper()
	text, err := os.ReadFile(c.logPath)
	RequireNoError(t, err)
	for line := range strings.Lines(string(text)) {
		// Several attempts give a list of addresses, and then one of sizes.
		var pull Pull
		for _, field := range strings.Fields(strings.ReplaceAll(line, ",", "")) {
			var size int
			if strings.Contains(field, ".") {
				pull.Address = field
			} else if _, err := fmt.Sscan(field, &size); err == nil {
				pull.Size += size
			}
		}
		pulls = append(pulls, pull)
	}
	return pulls
}
