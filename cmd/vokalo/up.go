package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/web/player"
)

const (
	upReadyTimeout  = time.Minute
	maxUpEdgeCount  = 200
	maxUpClipCount  = 1000
	upTokenLifetime = 7 * 24 * time.Hour
)

// upSettings is what `vokalo up` adds to a bare cluster.
type upSettings struct {
	clipCount int
	ffmpeg    string
	webhook   config.Webhook // its URL may be empty
	backend   []string       // a command, or none
}

func (s upSettings) configureNode(node *config.Node) {
	if node.Relay.Tier == topology.TierCentral {
		node.Relay.FFmpeg = s.ffmpeg
	}
	if node.Directory.AdminListen != "" && s.webhook.URL != "" {
		node.Directory.Webhooks = []config.Webhook{s.webhook}
	}
}

// complete checks s, and fills in what its flags leave open.
func (s *upSettings) complete(requiresFFmpeg bool) error {
	if s.clipCount < 1 || s.clipCount > maxUpClipCount {
		return fmt.Errorf("--clips is %d, expected 1 to %d", s.clipCount, maxUpClipCount)
	}
	receiver, err := url.Parse(s.webhook.URL)
	isValid := err == nil && receiver.Host != "" && (receiver.Scheme == "http" || receiver.Scheme == "https")
	if s.webhook.URL != "" && !isValid {
		return fmt.Errorf("--webhook is %q, expected an http or https URL", s.webhook.URL)
	}
	s.webhook.Secret = rand.Text()
	if s.ffmpeg != "" {
		if s.ffmpeg, err = exec.LookPath(s.ffmpeg); err != nil && requiresFFmpeg {
			return fmt.Errorf("--ffmpeg: %w", err)
		}
	}
	if len(s.backend) > 0 {
		_, err := exec.LookPath(s.backend[0])
		return err
	}
	return nil
}

func newUpCommand() *cobra.Command {
	options := cluster.Options{EnableRTMP: true}
	var settings upSettings
	var edgeCount int
	var edgeMbps float64
	command := &cobra.Command{
		Use:   "up [-- COMMAND...]",
		Short: "Run a local cluster on loopback until Ctrl-C; its keys and disks are temporary",
		Long: "Run a local cluster on loopback until Ctrl-C; its keys and disks are temporary.\n\n" +
			"COMMAND is an app's backend, with which the cluster ends. It gets the variables VOKALO_RELAYS,\n" +
			"VOKALO_ADMIN, VOKALO_READ_TOKEN, VOKALO_BACKEND_KEY and VOKALO_WEBHOOK_SECRET.",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			settings.backend = arguments
			if err := settings.complete(command.Flags().Changed("ffmpeg")); err != nil {
				return err
			}
			options.Configure = settings.configureNode
			if edgeCount < 1 || edgeCount > maxUpEdgeCount || !(edgeMbps > 0) {
				return fmt.Errorf("--edges is %d and --edge-mbps is %g, expected 1 to %d and a positive rate", edgeCount, edgeMbps, maxUpEdgeCount)
			}
			options.Scenario = cluster.NewLocalTopology(edgeCount, edgeMbps)
			if options.Layout, err = cluster.NewLayout(options.Scenario, []cluster.Host{{}}); err != nil {
				return err
			}
			options.Network, options.Logger = network.NewLoopback(), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return runLocalCluster(command.Context(), command.OutOrStdout(), options, settings)
		},
	}
	command.Flags().IntVar(&edgeCount, "edges", 3, "number of edge relays")
	command.Flags().Float64Var(&edgeMbps, "edge-mbps", 1000, "link rate that each edge and cloud relay admits against")
	command.Flags().StringVar(&options.LogDirectory, "logs", "", "directory for the nodes' logs (default: a temporary one)")
	command.Flags().IntVar(&settings.clipCount, "clips", 1, "number of streams that play the test clip")
	command.Flags().StringVar(&settings.ffmpeg, "ffmpeg", "ffmpeg",
		"path or name of ffmpeg, for thumbnails and transcoding if it is installed; empty for none")
	command.Flags().StringVar(&settings.webhook.URL, "webhook", "", "`URL` that receives the webhooks")
	return command
}

func runLocalCluster(ctx context.Context, output io.Writer, options cluster.Options, settings upSettings) error {
	local, err := cluster.New(options)
	if err != nil {
		return err
	}
	defer local.Close()
	readyContext, cancel := context.WithTimeout(ctx, upReadyTimeout)
	defer cancel()
	if err := local.Start(readyContext); err != nil {
		return err
	}
	if err := local.WaitUntilReady(readyContext); err != nil {
		return err
	}
	local.StartClock(time.Now())
	watchURL, stopClip, err := local.StartClip()
	if err != nil {
		return err
	}
	defer stopClip()
	for number := 2; number <= settings.clipCount; number++ {
		_, stopClip, err := local.StartNamedClip(fmt.Sprint("clip-", number))
		if err != nil {
			return err
		}
		defer stopClip()
	}
	if err := printInstructions(output, local, watchURL); err != nil {
		return err
	}
	if len(settings.backend) > 0 {
		return runBackend(ctx, output, local, settings)
	} else if settings.webhook.URL != "" {
		fmt.Fprintf(output, "Webhook secret: %s\n", settings.webhook.Secret)
	}
	<-ctx.Done()
	return nil
}

func printInstructions(output io.Writer, local *cluster.Cluster, watchURL string) error {
	const stream = "demo"
	keys, err := auth.LoadSigningKeys(local.KeyDirectory)
	if err != nil {
		return err
	}
	token, err := new(publishTokenFlags).signToken(keys, stream, time.Now(), upTokenLifetime)
	if err != nil {
		return err
	}
	replayToken, err := keys.SignToken(auth.ScopeReplay, path.Base(watchURL), time.Now(), upTokenLifetime)
	if err != nil {
		return err
	}
	// The full path also works for a binary that `go run` built.
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	program := quoteWord(executable)
	edges := listEntryURLs(local)
	relays := strings.Join(edges, ",")
	fmt.Fprintf(output, "The cluster is up: %d processes. Ctrl-C stops it and deletes its data.\n\n", len(local.ListNodes()))
	fmt.Fprintf(output, "Video plays now at\n  %s\n\n", watchURL)
	fmt.Fprintf(output, "With a seek bar:\n  %s?rewind=%s\n\n", watchURL, replayToken)
	fmt.Fprintf(output, "Publish:\n  %s publish %s --relay %s --token %s\n\n", program, stream, relays, token)
	fmt.Fprintf(output, "Watch:\n  %s watch %s --relay %s\n\n", program, stream, relays)
	fmt.Fprintf(output, "HLS, for real video:\n  %s%s\n\n", edges[0], hls.FormatEntryPath(stream))
	ingest := local.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0]
	ingestURL := local.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[0]
	fmt.Fprintf(output, "Go live from this browser:\n  %s%s#token=%s\n\n", ingestURL, player.FormatBroadcastPath(stream), token)
	fmt.Fprintf(output, "OBS or ffmpeg:\n  Server:     rtmp://%s/live\n  Stream key: %s?token=%s\n", ingest, stream, token)
	fmt.Fprintf(output, "  Or by SRT:  srt://%s, with that key as the stream ID\n", ingest)
	fmt.Fprintf(output, "  Or by WHIP: %s%s, with that token as the bearer token\n", ingestURL, whip.FormatPath(stream))
	fmt.Fprintf(output, "  Watch page: %s%s\n\n", edges[0], player.FormatWatchPath(stream))
	fmt.Fprintf(output, "Operate:\n  %s status --admin %s --keys %s\n\n", program, local.ListAdminURLs()[0], quoteWord(local.KeyDirectory))
	fmt.Fprintf(output, "Dashboard: %s\n", local.Admin.GetDashboardURL())
	fmt.Fprintf(output, "Admin API: %s\nKeys:      %s\nLogs:      %s\n", strings.Join(local.ListAdminURLs(), ","), local.KeyDirectory, local.LogDirectory)
	return nil
}

// quoteWord quotes word for a POSIX shell, if it needs that.
func quoteWord(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
