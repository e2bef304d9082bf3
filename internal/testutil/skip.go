package testutil

import (
	"os"
	"testing"
)

// SkipOutsideCI ends a test that lacks a tool or a privilege. CI provides them all, so there the test fails.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}
