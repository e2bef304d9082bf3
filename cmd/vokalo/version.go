package main

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the Makefile and deploy/release.sh.
var releaseVersion string

// archivedCommit is replaced by `git archive`; see .gitattributes.
const archivedCommit = "$Format:%h$"

func getVersion() string {
	info, _ := debug.ReadBuildInfo()
	return selectVersion(releaseVersion, archivedCommit, info)
}

// selectVersion returns the release or commit that the build knows. info may be nil.
func selectVersion(release, archived string, info *debug.BuildInfo) string {
	switch {
	case release != "":
		return release
	case !strings.HasPrefix(archived, "$"):
		return archived
	case info != nil && info.Main.Version != "" && info.Main.Version != "(devel)":
		return info.Main.Version // a tag, or a pseudo-version that ends with the commit
	}
	return "unknown"
}

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the release or commit",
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
