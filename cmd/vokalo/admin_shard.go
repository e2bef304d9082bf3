package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/adminview"
)

func newShardCommand() *cobra.Command {
	list := newAdminCommand(&cobra.Command{Use: "list", Short: "List the origin shards"},
		func(ctx context.Context, client *admin.Client, _ []string) (admin.Shards, error) {
			return client.GetShards(ctx)
		}, printShards)
	grow := newAdminCommand(&cobra.Command{Use: "grow COUNT", Short: "Raise the number of shards to COUNT, as their origins start", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, client *admin.Client, arguments []string) (admin.Shards, error) {
			count, err := strconv.Atoi(arguments[0])
			if err != nil {
				return admin.Shards{}, fmt.Errorf("COUNT is %q, expected the total number of shards", arguments[0])
			}
			return client.GrowShards(ctx, count)
		}, printShards)
	return newParentCommand("shard", "List and add origin shards", list, grow)
}

func printShards(output io.Writer, shards admin.Shards) {
	fmt.Fprintln(output, "SHARD  GROUPS  FROM EPOCH")
	initialCount := shards.Count - len(shards.Additions)
	for shard, groups := range adminview.ParseShards(shards).ListGroups() {
		firstEpoch := uint32(1)
		if shard >= initialCount {
			firstEpoch = shards.Additions[shard-initialCount].FirstEpoch
		}
		fmt.Fprintf(output, "%-5d  %-6d  %d\n", shard, len(groups), firstEpoch)
	}
	for shard := shards.Count; shard < shards.TargetCount; shard++ {
		fmt.Fprintf(output, "Shard %d is added once origins with origin.shard: %d run in halls a and b.\n", shard, shard)
	}
}
