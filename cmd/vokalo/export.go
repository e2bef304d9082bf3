package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func newExportCommand() *cobra.Command {
	var originAddress, keyDirectory string
	var epoch uint32
	command := &cobra.Command{
		Use:   "export STREAM --epoch N --origin HOST:PORT",
		Short: "Write what one hall has stored of a broadcast to standard output, as viewer segment records",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := segment.ValidateStreamName(arguments[0]); err != nil {
				return err
			}
			if originAddress == "" || epoch == 0 {
				return errors.New("set --origin and an --epoch of at least 1")
			}
			keys, err := auth.LoadRoleKeys(keyDirectory, topology.RoleAdmin)
			if err != nil {
				return err
			}
			dial := func() (*history.Client, error) {
				hall, err := history.Dial(command.Context(), originAddress, keys)
				if err != nil {
					return nil, fmt.Errorf("--origin %s: %w", originAddress, err)
				}
				return hall, nil
			}
			output := bufio.NewWriter(command.OutOrStdout())
			first, last := segment.NewSequence(epoch, 0), segment.NewSequence(epoch, history.MaxSegmentIndex)
			printAnswer := func(result history.Result) {
				command.PrintErrf("segments %d to %d: %s\n", result.First.Index(), result.Last.Index(), result.Availability)
			}
			isAbsent := false
			err = readWithReconnects(command.Context(), dial, arguments[0], first, last, func(result history.Result) error {
				if result.Availability == history.NotYet && result.First == first && result.Last == last {
					isAbsent = true
				} else if result.Availability != history.Present {
					printAnswer(result)
				}
				for i := range result.Set {
					if _, err := output.Write(append(wire.AppendSegmentHeader(nil, &result.Set[i]), result.Set[i].Payload...)); err != nil {
						return err
					}
				}
				return nil
			})
			if err == nil && isAbsent {
				if err = checkShard(command.Context(), dial, arguments[0], epoch); err == nil {
					printAnswer(history.Result{First: first, Last: last, Availability: history.NotYet})
				}
			}
			return errors.Join(err, output.Flush())
		},
	}
	flags := command.Flags()
	flags.StringVar(&originAddress, "origin", "", "the origin's advertise `address`")
	flags.Uint32Var(&epoch, "epoch", 0, "the broadcast's epoch")
	flags.StringVar(&keyDirectory, "keys", cmp.Or(os.Getenv("VOKALO_KEYS"), "keys"), "directory written by vokalo init (variable VOKALO_KEYS)")
	return command
}

// readWithReconnects is history.Client.ReadSegments for a handle that may block for longer than history.LinkTimeout.
// It continues on a new connection whenever one fails after a result.
func readWithReconnects(
	ctx context.Context, dial func() (*history.Client, error), stream string, first, last segment.Sequence, handle func(history.Result) error,
) error {
	for first <= last {
		hall, err := dial()
		if err != nil {
			return err
		}
		canContinue := false
		err = hall.ReadSegments(ctx, stream, first, last, history.AllRenditions, func(result history.Result) error {
			err := handle(result)
			first, canContinue = result.Last+1, err == nil
			return err
		})
		if hall.Close(); err == nil || !canContinue {
			return err
		}
	}
	return nil
}

// checkShard returns an error if the hall's checkpoint assigns the epoch to another shard.
func checkShard(ctx context.Context, dial func() (*history.Client, error), stream string, epoch uint32) error {
	hall, err := dial()
	if err != nil {
		return err
	}
	defer hall.Close()
	status, err := hall.GetStatus(ctx)
	if err != nil || status.ProtocolVersion == 0 {
		return err
	}
	checkpoint, err := hall.GetCheckpoint(ctx)
	if err != nil || checkpoint == nil {
		return err
	}
	if shard := checkpoint.Shards.ListAssignments(stream).FindShard(epoch); shard != status.Shard {
		return fmt.Errorf("epoch %d of stream %q belongs to shard %d, and origin %s is in shard %d", epoch, stream, shard, hall.GetOriginID(), status.Shard)
	}
	return nil
}
