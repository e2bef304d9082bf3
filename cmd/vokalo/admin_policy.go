package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
)

func newPolicyCommand() *cobra.Command {
	show := newAdminCommand(&cobra.Command{Use: "show", Short: "Show the policy"},
		func(ctx context.Context, client *admin.Client, _ []string) (admin.Policy, error) {
			return client.GetPolicy(ctx)
		}, printPolicy)
	return newParentCommand("policy", "Show and change the settings that apply to every relay", show, newPolicySetCommand())
}

func newPolicySetCommand() *cobra.Command {
	command := &cobra.Command{Use: "set", Short: "Change the policy"}
	flags := command.Flags()
	flags.String("playback", "", "who may watch live streams: public, or token for viewers with a play token")
	flags.String("cdn-url", "", "base `URL` of a CDN for HLS viewers who would be queued; empty for none")
	flags.String("reserve", "", "the failure for which capacity stays free: relay, or domain for the largest region")
	names := []string{"playback", "cdn-url", "reserve"}
	command.MarkFlagsOneRequired(names...)
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, _ []string) (admin.Policy, error) {
		fields := map[string]string{}
		for _, name := range names {
			if flag := flags.Lookup(name); flag.Changed {
				fields[strings.ReplaceAll(name, "-", "_")] = flag.Value.String()
			}
		}
		return client.ChangePolicy(ctx, fields)
	}, printPolicy)
}

func printPolicy(output io.Writer, policy admin.Policy) {
	fmt.Fprintf(output, "Playback  %s\nCDN       %s\n", policy.Playback, cmp.Or(policy.CDNURL, "none"))
	fmt.Fprintf(output, "Reserve   %s\n", cmp.Or(policy.Reserve, admin.ReserveRelay))
}
