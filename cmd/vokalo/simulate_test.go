package main

import (
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"
)

func TestSimulateExitsWithTwoWhenItCannotRun(t *testing.T) {
	const prefix = "../../scenarios/flash-sale.yaml --output unused "
	const hostPrefix = prefix + "--keys keys --hosts 192.0.2.1,192.0.2.2 "
	for arguments, expected := range map[string]string{
		"":                                              "1 arg",
		"../../scenarios/flash-sale.yaml":               "--output",
		"absent.yaml --output unused":                   "absent.yaml",
		prefix + "--seed many":                          "--seed",
		prefix + "--host-index 0":                       "--hosts",
		hostPrefix + "--start-time 1":                   "--host-index",
		hostPrefix + "--host-index 2 --start-time 1":    "expected 0 to 1",
		hostPrefix + "--host-index 0 --start-time noon": "RFC 3339",
		hostPrefix + "--host-index 0 --start-time 1":    "has passed",
	} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(strings.Fields("simulate " + arguments))
		err := root.Execute()
		if exit, ok := errors.AsType[exitError](err); !ok || exit.code != 2 || !strings.Contains(err.Error(), expected) {
			t.Errorf("simulate %s: error = %#v (%v), expected exit code 2 and %q", arguments, err, err, expected)
		}
	}
}

func TestQuoteWordSurvivesTheShell(t *testing.T) {
	for _, word := range []string{"/usr/bin/vokalo", "/Users/A B/vokalo", `it's $HOME; "x"`} {
		output, err := exec.Command("/bin/sh", "-c", "printf %s "+quoteWord(word)).Output()
		if err != nil || string(output) != word {
			t.Errorf("the shell read %q (error %v), expected %q", output, err, word)
		}
	}
}
