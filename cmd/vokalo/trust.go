package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func newIssueKeysCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "issue-keys KEY_DIRECTORY (directory ID... | origin ID... | central ID... | edge ID... | cloud)",
		Short: "Write the key directory of each node, or of the cloud image, and print its path",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			paths, err := issueKeys(arguments[0], arguments[1], arguments[2:])
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
}

func issueKeys(rootDirectory, kind string, ids []string) (paths []string, err error) {
	identity, isOwned := map[string]auth.Identity{
		"directory": {Role: topology.RoleDirectory},
		"origin":    {Role: topology.RoleOrigin},
		"central":   {Role: topology.RoleRelay, Tier: topology.TierCentral},
		"edge":      {Role: topology.RoleRelay, Tier: topology.TierEdge},
	}[kind]
	if kind == "cloud" && len(ids) == 0 {
		path, err := auth.IssueCloudKeys(rootDirectory)
		if err != nil {
			return nil, err
		}
		return []string{path}, nil
	}
	if !isOwned || len(ids) == 0 {
		return nil, fmt.Errorf(
			"got %q and %d IDs, expected directory, origin, central or edge with IDs, or cloud with none", kind, len(ids))
	}
	for _, identity.NodeID = range ids {
		if err := config.ValidateName(identity.NodeID); err != nil {
			return paths, fmt.Errorf("node ID: %w", err)
		}
		path, err := auth.IssueNodeKeys(rootDirectory, identity)
		if err != nil {
			return paths, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

func newNodeRevokeCommand() *cobra.Command {
	command := describeNodeAction("revoke ID", "Refuse a node's certificate for good, and replace the ticket key")
	isForced := command.Flags().Bool("force", false,
		"also if the ID is not registered, or running nodes have the shared certificate")
	revoke := func(ctx context.Context, client *admin.Client, arguments []string) (admin.Trust, error) {
		return client.WithdrawCredentials(ctx, admin.Withdrawal{NodeID: arguments[0], IsForced: *isForced})
	}
	return newAdminCommand(command, revoke, printTrust)
}

func newTrustCommand() *cobra.Command {
	show := &cobra.Command{Use: "show", Short: "Show the revoked nodes, and which shared keys are still accepted"}
	getTrust := func(ctx context.Context, client *admin.Client, _ []string) (admin.Trust, error) {
		return client.GetTrust(ctx)
	}
	return newParentCommand("trust", "Show revocations, and retire the keys that nodes shared in earlier releases",
		newAdminCommand(show, getTrust, printTrust), newRetireCertificatesCommand(), newRetireStreamKeysCommand())
}

func newRetireCertificatesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire-certificates",
		Short: "Refuse the shared certificates and ticket key, and give backend/ in --keys a new key for stream keys",
	}
	isForced := command.Flags().Bool("force", false, "lock out the running nodes that still have a shared certificate")
	retire := func(ctx context.Context, client *admin.Client, _ []string) (admin.Trust, error) {
		rootDirectory := command.Flag("keys").Value.String()
		if _, err := auth.LoadRoleKeys(rootDirectory, topology.RoleDirectory); err != nil {
			return admin.Trust{}, fmt.Errorf("--keys (VOKALO_KEYS) must name all that vokalo init wrote: %w", err)
		}
		trust, err := client.WithdrawCredentials(ctx, admin.Withdrawal{SharedCertificates: true, IsForced: *isForced})
		if err != nil {
			return trust, err
		}
		return trust, errors.Join(auth.RemoveSharedKeys(rootDirectory), auth.RecordRetirements(rootDirectory, false))
	}
	return newAdminCommand(command, retire, printTrust)
}

func newRetireStreamKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire-stream-keys",
		Short: "Refuse the compact publish tokens that were signed before retire-certificates",
	}
	retire := func(ctx context.Context, client *admin.Client, _ []string) (admin.Trust, error) {
		rootDirectory := command.Flag("keys").Value.String()
		if err := auth.CheckConverted(rootDirectory); err != nil {
			return admin.Trust{}, err
		}
		trust, err := client.WithdrawCredentials(ctx, admin.Withdrawal{SharedStreamKeys: true})
		if err != nil {
			return trust, err
		}
		return trust, auth.RecordRetirements(rootDirectory, true)
	}
	return newAdminCommand(command, retire, printTrust)
}

func printTrust(output io.Writer, trust admin.Trust) {
	formatNames := func(names []string) string {
		if len(names) == 0 {
			return "none"
		}
		return strings.Join(names, ", ")
	}
	verdicts := map[bool]string{true: "accepted", false: "refused"}
	fmt.Fprintln(output, "Revoked nodes       ", formatNames(trust.RevokedIDs))
	fmt.Fprintln(output, "Shared certificates ", verdicts[trust.AcceptsSharedCertificates])
	if trust.AcceptsSharedCertificates {
		fmt.Fprintln(output, "  still used by     ", formatNames(trust.SharedCertificateUsers))
	}
	fmt.Fprintln(output, "Shared stream keys  ", verdicts[trust.AcceptsSharedStreamKeys])
}
