//go:build slow

package seeds

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

const (
	repositoryRoot    = "../../../.."
	mutationSeedCount = "200"
)

// mutation undoes one mechanism of the product, by replacing the only occurrence of original in the file at path.
type mutation struct {
	name, path            string
	original, replacement string
	expectedFailure       string
	// further edits undo the mechanism's other lines of defence.
	further []mutation
}

var mutations = []mutation{
	{
		name: "refill", path: "internal/relay/admission/refill.go",
		original: "func (c *Controller) getRefillHold() float64 {", replacement: "func (c *Controller) getRefillHold() float64 { return 0;",
		expectedFailure: "reserve_is_refilled_first",
	},
	{
		name: "ledger_leak", path: "internal/relay/edge/session.go",
		original: "s.core.Admission.Release(s.entry)", replacement: "if reason != fanout.CloseUnreachable { s.core.Admission.Release(s.entry) }",
		expectedFailure: "ledger_matches_what_is_carried",
	},
	{
		name: "ledger_price", path: "internal/relay/ledger/ledger.go",
		original: "c.Rate = rates[rendition]", replacement: "c.Rate = 0.8 * rates[rendition]",
		expectedFailure: "ledger_matches_what_is_carried",
	},
	{
		name: "fencing", path: "internal/live/server.go",
		original: `if grant.ID != "" && grant.Token > slot.Token {`, replacement: "if false {",
		expectedFailure: "superseded_token_is_fenced",
	},
	{
		name: "sealing", path: "internal/directory/autoscale/instance.go",
		original: "case phase == Sealed || phase == Barred:", replacement: "case phase == Sealed || phase == Barred || phase == Draining:",
		expectedFailure: "drain_incomplete",
	},
	{
		name: "both_halls", path: "internal/relay/gateway/forwarding/acks.go",
		original: "if s.countStored() < hallCount {", replacement: "if s.reports[1-hall] = s.reports[hall]; false {",
		expectedFailure: "early_ack|acked_segment_lost|ack_after_both_syncs",
	},
	{
		name: "gap_mark", path: "internal/relay/fanout/serve.go",
		original: "return wire.AppendGap(buffer, next.gap)", replacement: "return buffer",
		expectedFailure: "unmarked_gap",
	},
	{
		name: "intake", path: "internal/httpserver/intake/budget.go",
		original: "func (b *Budget) GetDelay(class Class) time.Duration {", replacement: "func (b *Budget) GetDelay(class Class) time.Duration { return 0;",
		expectedFailure: "intake_gets_what_is_left",
	},
	{
		name: "epochs", path: "internal/directory/state/restore.go",
		original: "if s.IsConfirmed {", replacement: "if s.hasOrigin() {",
		further: []mutation{
			{path: "internal/directory/state/restore.go", original: "s.inheritEpochs(activation.HighestEpoch)"},
			{path: "internal/directory/leader/checkpoint.go", original: " || t.hasNewRefusal {", replacement: " {"},
		},
		expectedFailure: "epoch_is_granted_once",
	},
	{
		name: "erasure", path: "internal/origin/store/erase.go",
		original: "if len(bodies) == 0 {", replacement: "if true {",
		expectedFailure: "deleted_recording_never_returns",
	},
	{
		name: "inventory", path: "internal/origin/repair/inventory.go",
		original: "slices.Clone(ranges), visitMissing", replacement: "slices.Clone(ranges[:0]), visitMissing",
		expectedFailure: "acked_segment_lost",
	},
}

// buildMutant returns the path of a vokalo program with m applied. It changes no file of the repository.
func buildMutant(t *testing.T, m mutation) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(directory, name)
	}
	for index, edit := range append([]mutation{m}, m.further...) {
		path, err := filepath.Abs(filepath.Join(repositoryRoot, edit.path))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		if count := strings.Count(string(source), edit.original); err != nil || count != 1 {
			t.Fatalf("%s has %q %d times (error: %v), expected once; update the mutation", edit.path, edit.original, count, err)
		}
		mutated := strings.Replace(string(source), edit.original, edit.replacement, 1)
		replacements[path] = writeFile(fmt.Sprint("mutated", index, ".go"), []byte(mutated))
	}
	overlay, _ := json.Marshal(map[string]map[string]string{"Replace": replacements})
	program := filepath.Join(directory, "vokalo")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", writeFile("overlay.json", overlay), "-o", program, "./cmd/vokalo")
	build.Dir = repositoryRoot
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build failed: %v\n%s", err, output)
	}
	return program
}

func TestSeedsDetectMutations(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			expectFailedSeed(t, m, "--count", mutationSeedCount)
		})
	}
}

// expectFailedSeed stops at the first expected failure. It allows several others before that, since they may be other
// consequences of the mutation.
func expectFailedSeed(t *testing.T, m mutation, flags ...string) {
	t.Helper()
	arguments := append([]string{"simulate-seeds", "--seed", "0", "--max-failures", "8", "--output", ""}, flags...)
	command := exec.Command(buildMutant(t, m), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	pipe, err := command.StdoutPipe()
	if command.Stderr = command.Stdout; err != nil || command.Start() != nil {
		t.Fatalf("could not start %v: %v", command.Args, err)
	}
	defer command.Wait()
	defer syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // with its workers
	var output strings.Builder
	pattern, lines := regexp.MustCompile(`Seed \d+ failed: .*(`+m.expectedFailure+`)`), bufio.NewScanner(pipe)
	for lines.Scan() {
		if pattern.Match(lines.Bytes()) {
			t.Log(lines.Text())
			return
		}
		fmt.Fprintln(&output, lines.Text())
	}
	t.Fatalf("no seed failed with %s:\n%s", m.expectedFailure, &output)
}
