package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func newInitCommand() *cobra.Command {
	var clusterID string
	command := &cobra.Command{
		Use:   "init KEY_DIRECTORY",
		Short: "Create the keys of a new cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := auth.CreateClusterKeys(arguments[0], cmp.Or(clusterID, rand.Text())); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created keys in %s. Back them up, and keep them off the nodes.\n"+
				"Give each node its own keys from `vokalo issue-keys`.\n"+
				"Give backend/ to the service that issues tokens to sellers and viewers.\n", arguments[0])
			return nil
		},
	}
	command.Flags().StringVar(&clusterID, "cluster-id", "", "`ID` of an existing cluster whose keys are lost (default: a new one)")
	return command
}

func newAddBackendKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add-backend-key KEY_DIRECTORY",
		Short: "Add the backend's signing key to keys that have none",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := auth.AddBackendKey(arguments[0]); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Copy backend.pub to every node and the cloud image, and restart the nodes one at a time.\n"+
				"Then give backend/ to your backend.")
			return nil
		},
	}
}

func newRotateKeysCommand() *cobra.Command {
	const distribute = "Copy nodes/ID to each node and cloud/ to the cloud image, and restart the nodes one at a time."
	instructions := map[auth.RotationStep]string{
		auth.StepTrust:  distribute + " Then run the step switch.",
		auth.StepSwitch: distribute + " Then give backend/ to your backend, and issue new tokens.\nRun the step retire once no old token is needed and every earlier broadcast has ended.",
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
	scopes := map[string]auth.Scope{"publish": auth.ScopePublish, "play": auth.ScopePlay, "replay": auth.ScopeReplay, "admin": auth.ScopeAdmin}
	scopes["clip"], scopes["read"], scopes["moderate"] = auth.ScopeClip, auth.ScopeRead, auth.ScopeModerate
	var keyDirectory string
	var lifetime time.Duration
	var isJSON bool
	var publishFlags publishTokenFlags
	command := &cobra.Command{
		Use:       "token (publish STREAM | play STREAM | replay STREAM | clip STREAM ID | read | moderate | admin)",
		Short:     "Print a signed token; STREAM may be '*' for all streams",
		Args:      cobra.RangeArgs(1, 3),
		ValidArgs: []string{"publish", "play", "replay", "clip", "read", "moderate", "admin"},
		RunE: func(command *cobra.Command, arguments []string) error {
			scope, known := scopes[arguments[0]]
			argumentCount := 2
			if scope.IsOperator() {
				argumentCount = 1
			} else if scope == auth.ScopeClip {
				argumentCount = 3
			}
			if !known || len(arguments) != argumentCount {
				const expected = "`publish STREAM`, `play STREAM`, `replay STREAM`, `clip STREAM ID`, `read`, `moderate` or `admin`"
				return fmt.Errorf("arguments are %q, expected %s", arguments, expected)
			}
			stream := ""
			if len(arguments) >= 2 {
				stream = arguments[1]
				if err := segment.ValidateStreamName(stream); err != nil && stream != auth.AnyStream {
					return err
				}
			}
			keys, err := auth.LoadSigningKeys(keyDirectory)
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
				token, err = publishFlags.signToken(keys, stream, now, lifetime)
			case publishFlags.bitrate != "":
				err = fmt.Errorf("--bitrate applies to publish tokens, not to a %s token", arguments[0])
			case scope == auth.ScopeClip:
				token, err = keys.SignClipToken(stream, arguments[2], now, lifetime)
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
	addDurationFlag(command, &lifetime, "lifetime", 24*time.Hour, "time until the token expires")
	publishFlags.addFlags(command)
	return command
}
