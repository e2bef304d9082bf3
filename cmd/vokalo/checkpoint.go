package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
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
		latest, originCount, err := fetchLatestCheckpoint(command.Context(), *addresses, keys)
		if err != nil {
			return err
		}
		expected := len(topology.Halls) * latest.Shards.Count
		latest.MissingOriginCount = max(expected-originCount, 0)
		if originCount < expected && !*allowsMissing {
			return fmt.Errorf("--origins names %d of the cluster's %d origins; add the others, or --allow-missing if they are lost", originCount, expected)
		}
		encoded, err := json.MarshalIndent(latest, "", "  ")
		if err == nil {
			err = os.WriteFile(*outputPath, append(encoded, '\n'), 0o600)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Saved checkpoint %d of cluster %s. Shards: %d. Revocations: %d. Deletions: %d. Playback: %s.\n",
				latest.Version, latest.ClusterID, latest.Shards.Count, len(latest.Revocations), len(latest.Deletions), latest.Policy.Playback)
		}
		return err
	}
	return command
}

// fetchLatestCheckpoint returns the checkpoint that includes those of all origins, and the number of distinct origins.
func fetchLatestCheckpoint(ctx context.Context, addresses []string, keys *auth.Keys) (latest *topology.Checkpoint, originCount int, err error) {
	checkpoints, originIDs := make([]*topology.Checkpoint, len(addresses)), map[string]bool{}
	for index, address := range addresses {
		ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
		hall, err := history.Dial(ctx, address, keys)
		if err == nil {
			checkpoints[index], err = hall.GetCheckpoint(ctx)
			originIDs[hall.GetOriginID()] = true
			hall.Close()
		}
		cancel()
		if err != nil {
			return nil, 0, fmt.Errorf("origin %s: %w", address, err)
		}
	}
	latest, index := topology.MergeCheckpoints(checkpoints)
	if latest == nil {
		return nil, 0, errors.New("none of --origins has a checkpoint")
	} else if index >= 0 {
		return nil, 0, fmt.Errorf("origin %s has a checkpoint of directory %s, and another origin an unrelated one of "+
			"directory %s; see docs/recovery.md", addresses[index], checkpoints[index].DirectoryID, latest.DirectoryID)
	}
	return latest, len(originIDs), nil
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
