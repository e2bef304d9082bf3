package origin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/monitor"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// storeDirectoryName is the subdirectory of the data directory that holds the log and its index.
const storeDirectoryName = "segments"

// catalogDirectoryName is the subdirectory that holds the catalog of the archive.
const catalogDirectoryName = "archive"

// The heap is four seconds of payloads, which hold no pointers, so on a large one a collection is cheap and Go's
// doubling between collections is not. It grows by minHeapGrowth bytes or minCollectionPercent, whichever is more.
const (
	minHeapGrowth                              = 64 << 20
	minCollectionPercent, maxCollectionPercent = 25, 200
)

// warmUpDuration covers the relays' redial and one whole segment. If the peer restarted sooner, neither hall could cut
// the segments in progress. See journal/rolling-restart.md.
const warmUpDuration = 3 * time.Second

// Run runs an origin process until ctx ends. It returns an error if it cannot start or its disk fails.
func Run(ctx context.Context, settings config.Node, logger *slog.Logger, registerer prometheus.Registerer) error {
	if err := validateSettings(settings); err != nil {
		return err
	}
	keys, err := auth.LoadNodeKeys(settings.KeyDirectory, auth.NewIdentity(settings.Describe(topology.RoleOrigin)))
	if err != nil {
		return err
	}
	disk, err := store.OpenDirectory(filepath.Join(settings.DataDirectory, storeDirectoryName))
	if err != nil {
		return err
	}
	defer disk.Close()
	directory, err := agent.New(settings, keys, logger)
	if err != nil {
		return err
	}
	var archiveOptions *ArchiveOptions
	catalogPath := filepath.Join(settings.DataDirectory, catalogDirectoryName)
	if settings.Origin.Archive.Bucket != "" {
		catalogDisk, err := store.OpenDirectory(catalogPath)
		if err != nil {
			return err
		}
		defer catalogDisk.Close()
		archiveOptions = &ArchiveOptions{
			Settings: settings.Origin.Archive, FileSystem: catalogDisk, GetAnswerTime: directory.GetAnswerTime,
		}
	} else if _, err := os.Stat(catalogPath); err == nil {
		return fmt.Errorf("origin.archive.bucket is not set, and %s lists recordings that may exist only in a bucket; "+
			"set it, or remove that directory to give them up", catalogPath)
	}
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	defer listener.Close()
	o, err := Open(Options{
		Node: settings.Describe(topology.RoleOrigin), Keys: keys, FileSystem: disk, Checkpoints: directory,
		Archive: archiveOptions,
		Store:   store.Options{RetainFor: settings.Origin.Retention, GetClockLead: directory.GetClockLead}, Logger: logger, Registerer: registerer,
	})
	if err != nil {
		return err
	}
	logger.Info("origin started", "hall", settings.Origin.Hall, "shard", settings.Origin.Shard, "log_bytes", o.store.GetLogBytes())
	startedAt := time.Now()
	monitor.RegisterReadiness(registerer, func() error {
		if err := monitor.CheckFaults(o.listFaults()); err != nil { // first, since only these need an operator
			return err
		}
		if time.Since(startedAt) < warmUpDuration {
			return errors.New("only the peer hall has the start of the segments in progress")
		}
		if !directory.IsActivated() {
			return errors.New("the directory has not activated this origin")
		}
		if !o.repairer.IsInSync() {
			return errors.New("the origin is not in sync with its peer hall")
		}
		return nil
	})
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return o.Serve(groupContext, listener, directory) })
	group.Go(func() error { return directory.Run(groupContext, o.GetReport) })
	return group.Wait()
}

func validateSettings(settings config.Node) error {
	switch section := settings.Origin; {
	case settings.DataDirectory == "":
		return errors.New("data_directory is required")
	case !slices.Contains(topology.Halls[:], section.Hall):
		return fmt.Errorf("origin.hall is %q, expected one of %q", section.Hall, topology.Halls)
	case section.Shard < 0 || section.Shard >= topology.MaxShardCount:
		return fmt.Errorf("origin.shard is %d, expected 0 to %d", section.Shard, topology.MaxShardCount-1)
	case section.Retention < 0:
		return fmt.Errorf("origin.retention is %v, expected 0 (keep everything) or a positive duration", section.Retention)
	case !(settings.EgressMbps > 0 && settings.IngressMbps >= 0):
		return fmt.Errorf("egress_mbps is %v and ingress_mbps is %v, expected the positive rates of the origin's link", settings.EgressMbps, settings.IngressMbps)
	}
	return nil
}
