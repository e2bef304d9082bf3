// Package harness builds the vokalo binary and runs local clusters for the tests that use real processes.
package harness

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// WaitTimeout bounds every wait for a condition. It is generous, since no test asserts a time with it.
const WaitTimeout = testutil.WaitTimeout

const binaryVariable = "VOKALO_TEST_BINARY"

// GetBinary returns the path of the binary that RunTests built.
func GetBinary() string { return os.Getenv(binaryVariable) }

// CreateDirectory returns a new directory whose path, unlike that of t.TempDir, is short and needs no quoting. It is
// removed when the test ends, and RunTests removes what a child process wrote after that.
func CreateDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp(filepath.Dir(GetBinary()), "")
	RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

// RunTests is the body of a TestMain. A simulation starts its own executable as load workers, which RunTests passes on
// to the vokalo binary.
func RunTests(m *testing.M) {
	var err error
	if len(os.Args) > 1 && os.Args[1] == load.WorkerCommand {
		err = syscall.Exec(GetBinary(), os.Args, os.Environ())
	} else {
		err = buildAndRun(m)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	directory, err := os.MkdirTemp("", "vokalo-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	os.Setenv(binaryVariable, filepath.Join(directory, "vokalo"))
	if output, err := exec.Command("go", "build", "-o", GetBinary(), "github.com/vokalo-live/vokalo/cmd/vokalo").CombinedOutput(); err != nil {
		return fmt.Errorf("build vokalo: %w\n%s", err, output)
	}
	m.Run() // the test binary exits with its result
	return nil
}

// WaitUntil polls isDone, and fails the test after WaitTimeout.
var WaitUntil = testutil.WaitUntil

// RequireNoError ends the test if err is not nil.
var RequireNoError = testutil.RequireNoError

// StartCluster returns a ready cluster on loopback, with two central relays and no cloud. It applies each of modifiers
// to the options first. When the test ends, it fails the test if a node crashed or logged a token.
func StartCluster(t *testing.T, edgeCount int, modifiers ...func(*cluster.Options)) *cluster.Cluster {
	t.Helper()
	options := cluster.Options{
		Scenario: cluster.NewLocalTopology(edgeCount, 1000), Network: network.NewLoopback(),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Executable: GetBinary(), EnableRTMP: true,
		RaiseNodePriority: true,
	}
	options.Scenario.Topology.Cloud = nil
	for _, modify := range modifiers {
		modify(&options)
	}
	configure := options.Configure
	options.Configure = func(node *config.Node) {
		// Most tests wait for the end of a broadcast, and few restart an encoder.
		if node.Relay.StopWindow = time.Millisecond; configure != nil {
			configure(node)
		}
	}
	var err error
	options.Layout, err = cluster.NewLayout(options.Scenario, []cluster.Host{{}})
	RequireNoError(t, err)
	c, err := cluster.New(options)
	RequireNoError(t, err)
	t.Cleanup(func() { checkAndClose(t, c) })
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	RequireNoError(t, c.Start(ctx))
	RequireNoError(t, c.WaitUntilReady(ctx))
	return c
}

// ReadLog returns everything that node's processes have written.
func ReadLog(c *cluster.Cluster, node *cluster.Node) string {
	log, _ := os.ReadFile(filepath.Join(c.LogDirectory, node.ID+".log")) // a node that never started has none
	return string(log)
}

// tokenPattern matches a JWT, which starts with {"alg":, and a compact publish token.
var tokenPattern = regexp.MustCompile(`eyJhbGciOi|\bA[g-v][\w-]{37}([^\w-]|$)`)

func checkAndClose(t *testing.T, c *cluster.Cluster) {
	const logTailSize = 2000
	defer c.Close()
	c.StopNodes()
	for _, crash := range c.ListCrashes() {
		t.Error(crash)
	}
	for _, node := range c.ListNodes() {
		log := ReadLog(c, node)
		if tokenPattern.MatchString(log) {
			t.Errorf("node %s logged a token", node.ID)
		}
		if t.Failed() && node.Tier.IsRelay() {
			t.Logf("log of %s ends with:\n%s", node.ID, log[max(len(log)-logTailSize, 0):])
		}
	}
}
