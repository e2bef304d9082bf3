package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/console"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// signedTokenLifetime covers a working day with the dashboard open.
	signedTokenLifetime = 12 * time.Hour
	// statusTimeout outlasts an election, and the first attempt at a frozen replica.
	statusTimeout     = 3500 * time.Millisecond
	completionTimeout = 2 * time.Second
)

// newAdminCommand completes command with the connection flags and --json. It prints what call returns, also
// together with an exitError.
func newAdminCommand[Result any](command *cobra.Command, call func(context.Context, *admin.Client, []string) (Result, error), print func(io.Writer, Result)) *cobra.Command {
	flags := command.Flags()
	flags.String("admin", os.Getenv("VOKALO_ADMIN"), "admin `URLs` of the directory replicas, separated by commas (variable VOKALO_ADMIN)")
	flags.String("token", "", "admin token (variable VOKALO_ADMIN_TOKEN)")
	flags.String("keys", os.Getenv("VOKALO_KEYS"), "`directory` written by vokalo init, to sign a token with (variable VOKALO_KEYS)")
	addAuthorityFlag(command)
	isJSON := flags.Bool("json", false, "print JSON")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := newAdminClient(command)
		if err != nil {
			return err
		}
		result, err := call(command.Context(), client, arguments)
		if _, hasResult := errors.AsType[exitError](err); err != nil && !hasResult {
			return err
		}
		return cmp.Or(printResult(command, *isJSON, result, print), err)
	}
	return command
}

func printResult[Result any](command *cobra.Command, isJSON bool, result Result, print func(io.Writer, Result)) error {
	if !isJSON {
		print(command.OutOrStdout(), result)
		return nil
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

func newAdminClient(command *cobra.Command) (*admin.Client, error) {
	getFlag := func(name string) string { return command.Flag(name).Value.String() }
	urls := strings.Split(getFlag("admin"), ",")
	for _, url := range urls {
		if !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://") {
			return nil, fmt.Errorf("--admin or VOKALO_ADMIN is %q, expected URLs such as http://10.0.0.1:7401", getFlag("admin"))
		}
	}
	token := cmp.Or(getFlag("token"), os.Getenv("VOKALO_ADMIN_TOKEN"))
	if token == "" && getFlag("keys") == "" {
		return nil, errors.New("set --token (VOKALO_ADMIN_TOKEN) or --keys (VOKALO_KEYS)")
	} else if token == "" {
		keys, err := auth.LoadRoleKeys(getFlag("keys"), topology.RoleAdmin)
		if err != nil {
			return nil, err
		}
		if token, err = keys.SignToken(auth.ScopeAdmin, "", time.Now(), signedTokenLifetime); err != nil {
			return nil, err
		}
	}
	httpClient, err := newHTTPClient(command)
	client := admin.NewClient(urls, token)
	client.HTTPClient = httpClient
	return client, err
}

// newCompletion completes a command's only argument with the names of what list returns.
func newCompletion[Item any](list func(*admin.Client, context.Context) ([]Item, error), getName func(Item) string) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if client, err := newAdminClient(command); err == nil && len(arguments) == 0 {
			ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
			defer cancel()
			items, _ := list(client, ctx) // a shell has nowhere to show the error
			for _, item := range items {
				names = append(names, getName(item))
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// newParentCommand refuses an unknown subcommand, which cobra would answer with help and success.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(children...)
	return command
}

func newStatusCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{Use: "status", Short: "Show the active problems, load per tier and the autoscaler"}, getStatus, console.PrintStatus)
}

// getStatus returns a directory that does not answer as a problem, with exit status 1.
func getStatus(ctx context.Context, client *admin.Client, _ []string) (admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if !errors.Is(err, context.DeadlineExceeded) {
		return status, err
	}
	problems := []admin.Problem{health.NewProblem(health.KindUnreachable, "", "No directory leader answers: %v", err)}
	if refusal, ok := errors.AsType[*admin.Error](err); ok && len(refusal.Problems) > 0 {
		problems = refusal.Problems
	}
	status.SetProblems(problems)
	return status, exitError{code: 1}
}

func newIncidentsCommand() *cobra.Command {
	list := func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Incident, error) {
		return client.ListIncidents(ctx)
	}
	command := &cobra.Command{Use: "incidents", Short: "List past and active problems, with what they touched"}
	return newAdminCommand(command, list, console.PrintIncidents)
}

func newDashboardCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{Use: "dashboard", Short: "Print a link that signs in to the dashboard"},
		func(ctx context.Context, client *admin.Client, _ []string) (map[string]string, error) {
			_, err := client.GetReplica(ctx) // finds a replica that answers, and checks the token
			return map[string]string{"url": client.GetDashboardURL()}, err
		},
		func(output io.Writer, link map[string]string) { fmt.Fprintln(output, link["url"]) })
}
