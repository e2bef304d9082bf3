package admin

import "time"

// Severity ranks a Problem. Status.Health is the highest of the active ones, or HealthOK.
type Severity string

// With a warning the promises hold, but redundancy or capacity is reduced. A critical problem affects clients now.
const (
	HealthOK         Severity = "ok"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// Problem is one active failure.
type Problem struct {
	// Kind is stable. It determines Severity, Effect and Runbook.
	Kind     string   `json:"kind"`
	Severity Severity `json:"severity"`
	// Node is the ID of the faulty node, or several separated by commas. It is empty for the whole cluster.
	Node    string `json:"node,omitempty"`
	Summary string `json:"summary"`
	Effect  string `json:"effect"`
	// Size is the figure in Summary, for a problem that varies. An incident keeps the highest, with its Summary.
	Size float64 `json:"size,omitempty"`
	// Runbook is a heading of docs/guides/runbook.md.
	Runbook string `json:"runbook"`
	// Since is when a leader first saw the problem.
	Since time.Time `json:"since,omitzero"`
}

// SetProblems sets Problems, which must be in descending order of severity, and what follows from them.
func (s *Status) SetProblems(problems []Problem) {
	s.Problems, s.Health = append([]Problem{}, problems...), HealthOK
	if len(problems) > 0 {
		s.Health = problems[0].Severity
	}
	if s.Health == SeverityCritical {
		s.Ready, s.NotReadyReason = false, problems[0].Summary
	}
}

// ProblemGroup is the problems of one kind.
type ProblemGroup []Problem

// GroupProblems splits a list in which each kind is contiguous.
func GroupProblems(problems []Problem) (groups []ProblemGroup) {
	for index, problem := range problems {
		if index == 0 || problem.Kind != problems[index-1].Kind {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], problem)
	}
	return groups
}
