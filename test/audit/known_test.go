package audit

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// knownIssue is the signature of an open bug in docs/known-issues.md. Delete it with its entry there.
type knownIssue struct {
	scenarioNames []string
	checkName     string
	windowPrefix  string // of the windows' names
	judgedStream  string // if not empty, the stream whose violations always fail the run
	maxCount      int    // of violations; more fail the run
}

var knownIssues = []knownIssue{
	// Only the most watched stream is judged in these windows.
	{scenarioNames: []string{"slow-link"}, checkName: "deadline", windowPrefix: "site egress", maxCount: math.MaxInt},
	// An edge whose upstream connections all stall ends its copy of that stream. The bound is half of its native viewers.
	{scenarioNames: []string{"slow-link"}, checkName: "displacement", windowPrefix: "site egress", maxCount: 88},
	// The tickets of a small stream have no order across relays while the queue of the most watched one stands.
	{
		scenarioNames: []string{"faults", "queue", "ladder-queue", "hls-queue", "regions"},
		checkName:     "queue_order", judgedStream: formatStreamName(0), maxCount: math.MaxInt,
	},
}

// excuse returns original without the violations that have the issue's signature, which it logs.
func (k knownIssue) excuse(original check, logf func(format string, arguments ...any)) check {
	return func(history []event, report reportFunc) {
		windows, count := indexWindows(history), 0
		original(history, func(e event, format string, arguments ...any) {
			isJudged := k.judgedStream != "" && e.Stream == k.judgedStream
			if count < k.maxCount && !isJudged && strings.HasPrefix(windows.find(e.At).Detail, k.windowPrefix) {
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
		for _, name := range issue.scenarioNames {
			if _, isScenario := scenarios[name]; !isScenario {
				t.Errorf("%+v names the unknown scenario %q", issue, name)
			}
		}
		if !slices.Contains([]string{"deadline", "hls_deadline", "displacement", "queue_order"}, issue.checkName) {
			t.Errorf("%+v names a check that is never an expected failure", issue)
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
		{At: 4, Kind: kindGap, Stream: "hot"}}
	judgingIssue := knownIssue{judgedStream: "hot", maxCount: math.MaxInt}
	if violations := listViolations(judgingIssue.excuse(reportAll, t.Logf), history); len(violations) != 1 {
		t.Errorf("with judgedStream the violations are %v, expected only that stream's", violations)
	}
	for maxCount, expected := range []int{3, 2, 1, 1} {
		issue := knownIssue{windowPrefix: "cut", maxCount: maxCount}
		if violations := listViolations(issue.excuse(reportAll, t.Logf), history); len(violations) != expected {
			t.Errorf("with maxCount %d the violations are %v, expected %d", maxCount, violations, expected)
		}
	}
}
