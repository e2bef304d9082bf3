package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func newInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init KEY_DIRECTORY",
		Short: "Create the keys of a new cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := auth.CreateKeys(arguments[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created keys in %s.\nCopy directory/, origin/ and relay/ to the nodes of that role. Keep admin/ off the nodes: it signs tokens.\n", arguments[0])
			return nil
		},
	}
}

func newRotateKeysCommand() *cobra.Command {
	const distribute = "Copy each role's keys to its nodes, and restart the nodes one at a time."
	instructions := map[auth.RotationStep]string{
		auth.StepTrust:  distribute + " Then run the step switch.",
		auth.StepSwitch: distribute + " Then issue new tokens.\nRun the step retire once no old token is needed and every earlier broadcast has ended.",
		auth.StepRetire: distribute + " That completes the rotation.",
	}
	return &cobra.Command{
		Use:   "rotate-keys KEY_DIRECTORY (trust | switch | retire)",
		Short: "Replace all keys of a running cluster, in three steps",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			step := auth.RotationStep(arguments[1])
			if err := auth.RotateKeys(arguments[0], step); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), instructions[step])
			return nil
		},
	}
}

func newTokenCommand() *cobra.Command {
	scopes := map[string]auth.Scope{"publish": auth.ScopePublish, "play": auth.ScopePlay, "admin": auth.ScopeAdmin}
	var keyDirectory string
	var lifetime time.Duration
	var isJSON bool
	var publishFlags publishTokenFlags
	command := &cobra.Command{
		Use:       "token (publish STREAM | play STREAM | admin)",
		Short:     "Print a signed token; STREAM may be '*' for all streams",
		Args:      cobra.RangeArgs(1, 2),
		ValidArgs: []string{"publish", "play", "admin"},
		RunE: func(command *cobra.Command, arguments []string) error {
			scope, known := scopes[arguments[0]]
			if !known || (scope == auth.ScopeAdmin) != (len(arguments) == 1) {
				return fmt.Errorf("arguments are %q, expected `publish STREAM`, `play STREAM` or `admin`", arguments)
			}
			stream := ""
			if len(arguments) == 2 {
				stream = arguments[1]
				if err := segment.ValidateStreamName(stream); err != nil && stream != auth.AnyStream {
					return err
				}
			}
			keys, err := auth.LoadRoleKeys(keyDirectory, topology.RoleAdmin)
			if err != nil {
				return err
			}
			if lifetime <= 0 {
				return fmt.Errorf("--lifetime is %v, expected a positive duration", lifetime)
			}
			now := time.Now().UTC().Truncate(time.Second)
			var token string
			switch {
			case scope == auth.ScopePublish:
				token, err = publishFlags.signToken(keyDirectory, stream, now, lifetime)
			case publishFlags.bitrate != "":
				err = fmt.Errorf("--bitrate applies to publish tokens, not to a %s token", arguments[0])
			default:
				token, err = keys.SignToken(scope, stream, now, lifetime)
			}
			if err != nil {
				return err
			}
			return printResult(command, isJSON, map[string]any{"token": token, "expires": now.Add(lifetime)}, func(output io.Writer, _ map[string]any) {
				fmt.Fprintln(output, token)
			})
		},
	}
	command.Flags().StringVar(&keyDirectory, "keys", cmp.Or(os.Getenv("VOKALO_KEYS"), "keys"), "directory written by vokalo init (variable VOKALO_KEYS)")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&lifetime, "lifetime", 24*time.Hour, "time until the token expires")
	publishFlags.addFlags(command)
	return command
}
