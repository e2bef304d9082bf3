package main

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by deploy/release.sh.
var releaseVersion string

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build := map[string]string{"version": getVersion(), "go": runtime.Version(), "platform": runtime.GOOS + "/" + runtime.GOARCH}
			return printResult(command, isJSON, build, func(output io.Writer, build map[string]string) {
				fmt.Fprintln(output, "vokalo", build["version"], build["go"], build["platform"])
			})
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
