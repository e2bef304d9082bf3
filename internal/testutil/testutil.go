// Package testutil holds the helpers that the tests of several packages share. Only tests import it.
package testutil

import (
	"testing"
	"time"
)

// WaitTimeout bounds every wait for a condition. It is generous, since no test asserts a time with it.
const WaitTimeout = 45 * time.Second

const minPollInterval, maxPollInterval = time.Millisecond, 100 * time.Millisecond

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls isDone, at a tenth of the time waited so far, and ends the test after WaitTimeout.
func WaitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for start := time.Now(); !isDone(); time.Sleep(min(max(time.Since(start)/10, minPollInterval), maxPollInterval)) {
		if time.Since(start) > WaitTimeout {
			t.Fatalf("timeout after %v waiting until %s", WaitTimeout, description)
		}
	}
}
