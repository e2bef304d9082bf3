package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const backendStopTimeout = 5 * time.Second

// runBackend runs an app's backend against local until it exits or ctx ends. It gets no admin token.
func runBackend(ctx context.Context, output io.Writer, local *cluster.Cluster, settings upSettings) error {
	keys, err := auth.LoadSigningKeys(local.KeyDirectory)
	if err != nil {
		return err
	}
	readToken, err := keys.SignToken(auth.ScopeRead, "", time.Now(), upTokenLifetime)
	if err != nil {
		return err
	}
	backend := exec.CommandContext(ctx, settings.backend[0], settings.backend[1:]...)
	backend.Stdout, backend.Stderr, backend.WaitDelay = output, os.Stderr, backendStopTimeout
	backend.Cancel = func() error { return backend.Process.Signal(syscall.SIGTERM) }
	backend.Env = append(os.Environ(),
		"VOKALO_RELAYS="+strings.Join(listEntryURLs(local), ","),
		"VOKALO_ADMIN="+strings.Join(local.ListAdminURLs(), ","),
		"VOKALO_READ_TOKEN="+readToken,
		"VOKALO_BACKEND_KEY="+filepath.Join(local.KeyDirectory, "backend", "backend.key"),
		"VOKALO_WEBHOOK_SECRET="+settings.webhook.Secret,
	)
	if err := backend.Run(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w", settings.backend[0], err)
	}
	return nil
}

// listEntryURLs returns the base URLs of up to three edges.
func listEntryURLs(local *cluster.Cluster) []string {
	edges := local.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)
	return edges[:min(3, len(edges))]
}
