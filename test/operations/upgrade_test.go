package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// release is a published version, whose data every later one must open.
type release struct {
	commit string
	// hasCheckpoints: it also has deletions, the policy, added shards and replay tokens.
	hasCheckpoints bool
	// isRestored: the directory's disks are lost, and it is restored from the release's `vokalo checkpoint`.
	isRestored bool
}

var releases = []release{
	{commit: "65937c9"},
	{commit: "5e76e0c", hasCheckpoints: true},
	{commit: "5e76e0c", hasCheckpoints: true, isRestored: true},
	{commit: "547cd82", hasCheckpoints: true},
	{commit: "547cd82", hasCheckpoints: true, isRestored: true},
	{commit: "0001eadc", hasCheckpoints: true},
	{commit: "0001eadc", hasCheckpoints: true, isRestored: true},
}

// storedBroadcast is one entry of `vokalo replay --json`.
type storedBroadcast struct {
	Broadcast  struct{ Epoch uint32 }
	FirstIndex uint32 `json:"first_index"`
	LastIndex  uint32 `json:"last_index"`
}

func runProgram(t *testing.T, directory string, arguments ...string) []byte {
	t.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v", arguments, err)
	}
	return output
}

// buildRelease builds commit from the repository's history.
func buildRelease(t *testing.T, commit string) string {
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		testutil.SkipOutsideCI(t, "commit %s is not in this copy's history: %v", commit, err)
	}
	directory := harness.CreateDirectory(t)
	runProgram(t, "../..", "git", "archive", "--output", filepath.Join(directory, "source.tar"), commit, "go.mod", "go.sum", "client", "cmd", "internal", "web")
	runProgram(t, directory, "tar", "xf", "source.tar")
	runProgram(t, directory, "go", "build", "-buildvcs=false", "-o", "release", "./cmd/vokalo")
	return filepath.Join(directory, "release")
}

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for _, released := range releases {
		t.Run(fmt.Sprintf("%+v", released), func(t *testing.T) {
			t.Parallel()
			checkReleasedData(t, released)
		})
	}
}

// checkReleasedData kills a cluster of the release, and starts this build on its keys, config files and disks.
func checkReleasedData(t *testing.T, released release) {
	release, directory := buildRelease(t, released.commit), harness.CreateDirectory(t)
	executable, keyDirectory := filepath.Join(directory, "vokalo"), filepath.Join(directory, "keys")
	requireNoError(t, os.Symlink(release, executable))
	runProgram(t, "", release, "init", keyDirectory)
	c := harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Executable, options.KeyDirectory = executable, keyDirectory
		options.Configure = func(node *config.Node) {
			node.Relay.StopWindow, node.Relay.SRTListen, node.Relay.WHIPListen = 0, "", ""
		}
	})
	relayFlag := "--relay=" + strings.Join(c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), ",")
	signWithRelease := func(scope, stream string) string {
		return strings.TrimSpace(string(runProgram(t, "", release, "token", scope, stream, "--keys", keyDirectory)))
	}
	publishToken, playToken, revokedToken := signWithRelease("publish", "*"), signWithRelease("play", "*"), signWithRelease("publish", "banned")
	if released.hasCheckpoints {
		playToken = signWithRelease("replay", "*")
	}
	for _, arguments := range [][]string{{"shop"}, {"shop"}, {"clip", "--clip"}, {"withdrawn", "--clip"}} {
		runProgram(t, "", append([]string{release, "publish", relayFlag, "--token", publishToken, "--duration", "3s"}, arguments...)...)
	}
	startBroadcast(t, c, "banned", revokedToken)
	_, err := c.Admin.EndStream(t.Context(), "banned", true)
	requireNoError(t, err)
	sale, err := c.Admin.AddSale(t.Context(), admin.Sale{ID: "evening", Stream: "shop", Opens: time.Now().Add(time.Hour), Ends: time.Now().Add(2 * time.Hour), ExpectedViewers: 1234})
	requireNoError(t, err)
	var listing struct{ Broadcasts []storedBroadcast }
	requireNoError(t, json.Unmarshal(runProgram(t, "", release, "replay", "shop", relayFlag, "--token", playToken, "--json"), &listing))
	stored := listing.Broadcasts
	if len(stored) != 2 {
		t.Fatalf("the release lists %+v, expected 2 broadcasts", stored)
	}
	releasedVideo := runProgram(t, "", release, "replay", "clip", relayFlag, "--token", playToken, "--output", "-")
	o, checkpointPath := operator{c, t}, filepath.Join(directory, "checkpoint.json")
	if released.hasCheckpoints {
		o.runAdmin("policy", "set", "--playback", "token")
		o.runAdmin("stream", "delete-recordings", "withdrawn", "--yes")
		o.waitUntilErased("withdrawn")
		origins := strings.Join(c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress), ",")
		runProgram(t, "", release, "checkpoint", "--keys", keyDirectory, "--output", checkpointPath, "--origins", origins)
	}

	for _, node := range c.ListNodes() {
		node.Kill()
	}
	requireNoError(t, os.Remove(executable))
	requireNoError(t, os.Symlink(harness.GetBinary(), executable))
	for _, node := range c.ListNodes() {
		if node.Tier == scenario.TierOrigin {
			requireNoError(t, node.Start())
			requireStoredInHall(t, c, node, stored)
			node.Kill()
		}
	}
	if released.isRestored {
		o.foundDirectory(o.listNodes(scenario.TierDirectory), "--restore", checkpointPath)
		o.killNodes(scenario.TierDirectory)
	}
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	requireNoError(t, c.Start(ctx))
	requireNoError(t, c.WaitUntilReady(ctx))

	replayToken := signToken(t, c.GetKeys(), auth.ScopeReplay, "clip", time.Now())
	if video := runProgram(t, "", harness.GetBinary(), "replay", "clip", relayFlag, "--token", replayToken, "--output", "-"); len(video) == 0 || !bytes.Equal(video, releasedVideo) {
		t.Errorf("the recording has %d bytes, and differs from the release's %d", len(video), len(releasedVideo))
	}
	if sales, err := c.Admin.ListSales(ctx); err != nil || len(sales) != 1 || sales[0].ID != sale.ID || sales[0].ExpectedViewers != sale.ExpectedViewers {
		t.Errorf("sales are %+v, %v, expected %+v", sales, err, sale)
	}
	if _, err := openPublisher(t, c, "banned", revokedToken); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked token gives error %v, expected a refusal", err)
	}
	if released.hasCheckpoints {
		o.requireDeleted("withdrawn", 1)
		if policy, err := c.Admin.GetPolicy(ctx); err != nil || policy.Playback != admin.PlaybackToken {
			t.Errorf("the policy is %+v, %v, expected playback by token", policy, err)
		}
	}
	if next, _ := startBroadcast(t, c, "shop", publishToken).GetPosition(); next.Epoch() <= stored[0].Broadcast.Epoch {
		t.Errorf("a new broadcast has epoch %d, expected more than %d", next.Epoch(), stored[0].Broadcast.Epoch)
	}
}

// requireStoredInHall compares every byte of the synthetic stream "shop" in one hall with the broadcaster's.
func requireStoredInHall(t *testing.T, c *cluster.Cluster, origin *cluster.Node, broadcasts []storedBroadcast) {
	var reader *history.Client
	harness.WaitUntil(t, origin.ID+" accepts a link", func() bool {
		var err error
		reader, err = history.Dial(t.Context(), cluster.GetNodeAddress(origin.Link.GetEndpoint()), c.GetKeys())
		return err == nil
	})
	defer reader.Close()
	for _, stored := range broadcasts {
		first, last := segment.NewSequence(stored.Broadcast.Epoch, stored.FirstIndex), segment.NewSequence(stored.Broadcast.Epoch, stored.LastIndex)
		correctCount := 0
		requireNoError(t, reader.ReadSegments(t.Context(), "shop", first, last, history.AllRenditions, func(result history.Result) error {
			for _, read := range result.Set {
				if len(read.Payload) > 0 && synthetic.NewKey(topology.HashString("shop"), read.Sequence, read.Rendition).Matches(read.Payload, 0) {
					correctCount++
				}
			}
			return nil
		}))
		if expected := 3 * int(last-first+1); correctCount != expected || last == first {
			t.Errorf("%s returns %d correct segments from %v to %v, expected %d in three renditions", origin.ID, correctCount, first, last, expected)
		}
	}
}
