package audit

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// knownIssue is the signature of an open bug in docs/known-issues.md. Delete it with its entry there.
type knownIssue struct {
	scenarioName, checkName string
	windowPrefix            string // of the windows' names
	maxCount                int    // of violations; more fail the run
}

var knownIssues = []knownIssue{
	// Only the most watched stream is judged in these windows.
	{scenarioName: "slow-link", checkName: "deadline", windowPrefix: "site egress", maxCount: math.MaxInt},
}

// excuse returns original without the violations that have the issue's signature, which it logs.
func (k knownIssue) excuse(original check, logf func(format string, arguments ...any)) check {
	return func(history []event, report reportFunc) {
		windows, count := indexWindows(history), 0
		original(history, func(e event, format string, arguments ...any) {
			if count < k.maxCount && strings.HasPrefix(windows.find(e.At).Detail, k.windowPrefix) {
				count++
			} else {
				report(e, format, arguments...)
			}
		})
		logf("expected failure of %s: %d violations", k.checkName, count)
	}
}

func TestKnownIssuesExcuseOnlyPromises3And4(t *testing.T) {
	for _, issue := range knownIssues {
		_, isScenario := scenarios[issue.scenarioName]
		if !isScenario || !slices.Contains([]string{"deadline", "hls_deadline", "displacement"}, issue.checkName) {
			t.Errorf("%+v names no scenario, or a check that is never an expected failure", issue)
		}
	}
}

func TestKnownIssueExcusesOnlyItsSignature(t *testing.T) {
	reportAll := func(history []event, report reportFunc) {
		for _, e := range history {
			if e.Kind == kindGap {
				report(e, "gap")
			}
		}
	}
	history := []event{{At: 1, Kind: kindGap}, {At: 2, Kind: kindWindow, Detail: "cut"}, {At: 3, Kind: kindGap},
		{At: 4, Kind: kindGap}}
	for maxCount, expected := range []int{3, 2, 1, 1} {
		issue := knownIssue{windowPrefix: "cut", maxCount: maxCount}
		if violations := listViolations(issue.excuse(reportAll, t.Logf), history); len(violations) != expected {
			t.Errorf("with maxCount %d the violations are %v, expected %d", maxCount, violations, expected)
		}
	}
}
