package operations

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// httpsCluster serves HTTPS on every relay.
type httpsCluster struct {
	*cluster.Cluster
	files   config.TLS
	entries []string
	token   string
}

func TestPublishOverHTTPS(t *testing.T) {
	convertToHTTPS := func(url string) string { return strings.Replace(url, "http:", "https:", 1) }
	c := &httpsCluster{files: harness.WriteCertificate(t)}
	c.Cluster = harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if node.Relay.PublicURL != "" {
				node.Relay.TLS, node.Relay.PublicURL = c.files, convertToHTTPS(node.Relay.PublicURL)
			}
		}
	})
	for _, url := range c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL) {
		c.entries = append(c.entries, convertToHTTPS(url))
	}
	c.token = signToken(t, c.GetKeys(), auth.ScopePublish, auth.AnyStream, time.Now())
	t.Run("command", c.testCommand)
	t.Run("failover", c.testFailover)
}

func (c *httpsCluster) testCommand(t *testing.T) {
	if runtime.GOOS == "darwin" {
		t.Skip("SSL_CERT_FILE has no effect on macOS")
	}
	t.Setenv("SSL_CERT_FILE", c.files.CertificateFile)
	t.Setenv("VOKALO_PUBLISH_TOKEN", c.token)
	arguments := []string{"publish", "shop", "--relay", strings.Join(c.entries, ",")}
	if output := requireSuccess(t, append(arguments, "--duration", "2s")...); !strings.Contains(output, "connected https://") || !strings.Contains(output, " acked ") {
		t.Errorf("output is %q, expected a connection and acknowledgements", output)
	}
	requireFailure(t, "token", append(arguments, "--token", "nonsense")...)
	requireFailure(t, "--kbps has 1 values", append(arguments, "--kbps", "400")...)

	// A second command supersedes the first, which fails, and then ends cleanly at an interrupt.
	first := startPublishCommand(t, arguments)
	second := startPublishCommand(t, arguments)
	if err := first.Wait(); err == nil || !strings.Contains(first.readOutput(t), "took over") {
		t.Errorf("the superseded command gave %v and %q, expected a failure that names the takeover", err, first.readOutput(t))
	}
	requireNoError(t, second.Process.Signal(os.Interrupt))
	if err := second.Wait(); err != nil {
		t.Errorf("the interrupted command gave %v and %q, expected success", err, second.readOutput(t))
	}

	t.Setenv("SSL_CERT_FILE", os.DevNull)
	untrusting := startCommand(t, arguments)
	harness.WaitUntil(t, "the certificate is refused", func() bool { return strings.Contains(untrusting.readOutput(t), "certificate") })
}

type runningCommand struct {
	*exec.Cmd
	outputPath string
}

func startCommand(t *testing.T, arguments []string) runningCommand {
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	output, err := os.CreateTemp(t.TempDir(), "")
	requireNoError(t, err)
	defer output.Close()
	command := exec.CommandContext(ctx, harness.GetBinary(), arguments...)
	command.Stdout, command.Stderr = output, output
	t.Cleanup(func() {
		cancel()
		command.Wait() // the test may have waited already
	})
	requireNoError(t, command.Start())
	return runningCommand{command, output.Name()}
}

// startPublishCommand returns once the command has printed an acknowledgement.
func startPublishCommand(t *testing.T, arguments []string) runningCommand {
	command := startCommand(t, arguments)
	harness.WaitUntil(t, "a segment is acknowledged", func() bool { return strings.Contains(command.readOutput(t), " acked ") })
	return command
}

func (c runningCommand) readOutput(t *testing.T) string {
	output, err := os.ReadFile(c.outputPath)
	requireNoError(t, err)
	return string(output)
}

// testFailover puts enough broadcasters on one gateway for it to poll their sockets, and kills it.
func (c *httpsCluster) testFailover(t *testing.T) {
	const publisherCount, chunkSize = 16, 40_000 // several TLS records
	certificate, err := os.ReadFile(c.files.CertificateFile)
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.WaitTimeout)
	defer cancel()
	var ackCount atomic.Int64
	var publishers []*client.Publisher
	for index := range publisherCount {
		publisher, err := client.OpenPublisher(ctx, client.PublisherOptions{
			Entries: c.entries, Pinned: true, Stream: fmt.Sprint("shop", index), Token: c.token, TLSConfig: &tls.Config{RootCAs: roots},
			Format: "raw", Renditions: []client.Rendition{{Name: "high", Bitrate: 8 * chunkSize}},
			OnEvent: func(event client.PublisherEvent) {
				if event.Kind == client.PublisherAcked {
					ackCount.Add(int64(event.Last-event.First) + 1)
				}
			},
		})
		requireNoError(t, err)
		t.Cleanup(publisher.Abort)
		publishers = append(publishers, publisher)
	}
	writeSegments := func(expectedAckCount int64) {
		for _, publisher := range publishers {
			requireNoError(t, publisher.Write(client.Chunk{Duration: time.Second, Keyframe: true, Parts: [][]byte{make([]byte, chunkSize)}}))
		}
		harness.WaitUntil(t, "every segment is acknowledged", func() bool { return ackCount.Load() == expectedAckCount })
	}
	writeSegments(publisherCount)
	c.FindNode("central-1").Kill()
	writeSegments(2 * publisherCount)
	for _, publisher := range publishers {
		requireNoError(t, publisher.Close(ctx))
	}
}
