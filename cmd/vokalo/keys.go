package main

import (
	"fmt"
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

func newTokenCommand() *cobra.Command {
	scopes := map[string]auth.Scope{"publish": auth.ScopePublish, "play": auth.ScopePlay, "admin": auth.ScopeAdmin}
	var keyDirectory string
	var lifetime time.Duration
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
			token, err := keys.SignToken(scope, stream, time.Now(), lifetime)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		},
	}
	command.Flags().StringVar(&keyDirectory, "keys", "keys", "directory written by vokalo init")
	command.Flags().DurationVar(&lifetime, "lifetime", 24*time.Hour, "time until the token expires")
	return command
}
