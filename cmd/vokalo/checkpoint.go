package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const checkpointTimeout = time.Minute // for one origin

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint --origins HOST:PORT,... --output FILE",
		Short: "Save the directory's latest checkpoint from the origins, for vokalo directory --restore",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	addresses := flags.StringSlice("origins", nil, "advertise `addresses` of the origins")
	outputPath := flags.String("output", "", "`file` to write")
	keyDirectory := flags.String("keys", cmp.Or(os.Getenv("VOKALO_KEYS"), "keys"), "`directory` written by vokalo init (variable VOKALO_KEYS)")
	allowsMissing := flags.Bool("allow-missing", false, "accept fewer origins than the cluster has, although another may hold a later checkpoint")
	command.MarkFlagRequired("origins")
	command.MarkFlagRequired("output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		keys, err := auth.LoadRoleKeys(*keyDirectory, topology.RoleAdmin)
		if err != nil {
			return err
		}
		fetch := func(address string) (originCheckpoint, error) {
			return fetchCheckpoint(command.Context(), address, keys)
		}
		latest, originCount, err := fetchLatestCheckpoint(*addresses, fetch, func(err error) bool {
			if *allowsMissing {
				fmt.Fprintf(command.ErrOrStderr(), "warning: an origin counts as lost: %v\n", err)
			}
			return *allowsMissing
		})
		if err != nil {
			return err
		}
		latest.Trust = latest.Trust.Merge(keys.Retirements) // the origins' disks may be from an older backup
		expected := len(topology.Halls) * latest.Shards.Count
		latest.MissingOriginCount = max(expected-originCount, 0)
		if originCount < expected && !*allowsMissing {
			return fmt.Errorf("--origins names %d of the cluster's %d origins; add the others, or --allow-missing if they are lost", originCount, expected)
		}
		encoded, err := json.MarshalIndent(latest, "", "  ")
		if err == nil {
			err = replaceOutput(*outputPath, append(encoded, '\n'))
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Saved checkpoint %d of cluster %s. Shards: %d. Revocations: %d. Deletions: %d. Playback: %s.\n",
				latest.Version, latest.ClusterID, latest.Shards.Count, len(latest.Revocations), len(latest.Deletions), latest.Policy.Playback)
		}
		return err
	}
	return command
}

// originCheckpoint is one origin's answer.
type originCheckpoint struct {
	originID   string
	shard      int
	checkpoint *topology.Checkpoint // nil on an empty disk
}

func fetchCheckpoint(ctx context.Context, address string, keys *auth.Keys) (originCheckpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	hall, err := history.Dial(ctx, address, keys)
	if err != nil {
		return originCheckpoint{}, err
	}
	defer hall.Close()
	status, statusErr := hall.GetStatus(ctx)
	checkpoint, err := hall.GetCheckpoint(ctx)
	return originCheckpoint{hall.GetOriginID(), status.Shard, checkpoint}, cmp.Or(statusErr, err)
}

// fetchLatestCheckpoint returns the checkpoint that includes those of all origins, and the number of distinct origins of
// its shards that are not revoked. It skips an address that accepts no connection if isLost returns true.
func fetchLatestCheckpoint(
	addresses []string, fetch func(address string) (originCheckpoint, error), isLost func(error) bool,
) (latest *topology.Checkpoint, originCount int, err error) {
	checkpoints, shardsByOrigin := make([]*topology.Checkpoint, len(addresses)), map[string]int{}
	for index, address := range addresses {
		answer, err := fetch(address)
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" && isLost(err) {
			continue
		} else if err != nil {
			return nil, 0, fmt.Errorf("origin %s: %w", address, err)
		}
		checkpoints[index], shardsByOrigin[answer.originID] = answer.checkpoint, answer.shard
	}
	latest, index := topology.MergeCheckpoints(checkpoints)
	if latest == nil {
		return nil, 0, errors.New("none of --origins has a checkpoint")
	} else if index >= 0 {
		return nil, 0, fmt.Errorf("origin %s has a checkpoint of directory %s, and another origin an unrelated one of "+
			"directory %s; see docs/guides/recovery.md", addresses[index], checkpoints[index].DirectoryID, latest.DirectoryID)
	}
	maps.DeleteFunc(shardsByOrigin, func(id string, shard int) bool { return shard >= latest.Shards.Count || latest.Trust.IsRevoked(id) })
	return latest, len(shardsByOrigin), nil
}

// resolveOutput follows symbolic links, which a rename would replace. isSpecial is set if the target must be written in
// place: a pipe, a device, or an open descriptor such as /dev/stdout.
func resolveOutput(path string) (target string, isSpecial bool) {
	const maxLinkCount = 40 // as in Linux
	for range maxLinkCount {
		if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
			return path, false
		}
		directory, _ := filepath.Split(path)
		directory, directoryErr := filepath.EvalSymlinks(directory + ".")
		link, err := os.Readlink(path)
		if err != nil || directoryErr != nil || strings.HasPrefix(directory, "/proc/") {
			break
		}
		if path = link; !filepath.IsAbs(link) {
			path = directory + "/" + link // filepath.Join would cancel a link to a directory against ".."
		}
	}
	return path, true
}

// replaceOutput keeps an earlier file at path until data is on the disk. It writes a pipe or device in place.
func replaceOutput(path string, data []byte) error {
	path, isSpecial := resolveOutput(path)
	if isSpecial {
		return os.WriteFile(path, data, 0o600)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func loadCheckpoint(path string) (*topology.Checkpoint, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	checkpoint := new(topology.Checkpoint)
	if err := json.Unmarshal(encoded, checkpoint); err != nil {
		return nil, fmt.Errorf("%s is not a file from `vokalo checkpoint`: %w", path, err)
	}
	return checkpoint, nil
}
