package main

import (
	"runtime/debug"
	"testing"
)

func TestVersionNamesTheReleaseOrCommit(t *testing.T) {
	const unreplaced, pseudoVersion = "$Format$", "v0.0.0-20270108165638-5e76e0c00000"
	for _, test := range []struct{ release, archived, module, expected string }{
		{"v1.2.0", "5e76e0c", pseudoVersion, "v1.2.0"},
		{"", "5e76e0c", "(devel)", "5e76e0c"},
		{"", unreplaced, pseudoVersion, pseudoVersion},
		{"", unreplaced, "(devel)", "unknown"},
	} {
		info := &debug.BuildInfo{Main: debug.Module{Version: test.module}}
		if actual := selectVersion(test.release, test.archived, info); actual != test.expected {
			t.Errorf("%+v gives %q", test, actual)
		}
	}
}
