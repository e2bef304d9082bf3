package provider

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

const deployDirectory = "../../../../deploy/"

// mockEC2 runs the scripts for EC2 against testdata/mock-aws.sh and testdata/mock-curl.sh.
type mockEC2 struct {
	*Command
	t              *testing.T
	stateDirectory string
}

func newMockEC2(t *testing.T) *mockEC2 {
	m := &mockEC2{t: t, stateDirectory: t.TempDir()}
	testdataDirectory, err := filepath.Abs("testdata")
	requireNoError(t, err)
	t.Setenv("AWS_COMMAND", filepath.Join(testdataDirectory, "mock-aws.sh"))
	t.Setenv("CURL_COMMAND", filepath.Join(testdataDirectory, "mock-curl.sh"))
	t.Setenv("MOCK_STATE", m.stateDirectory)
	m.Command, err = NewCommand([]string{"sh", deployDirectory + "provider-ec2.sh", "production", "a,b"}, signTestToken)
	requireNoError(t, err)
	return m
}

func (m *mockEC2) writeState(name, content string) {
	requireNoError(m.t, os.WriteFile(filepath.Join(m.stateDirectory, name), []byte(content+"\n"), 0o600))
}

func (m *mockEC2) runOnInstance(ec2ID string, arguments ...string) string {
	command := exec.Command("sh", append([]string{deployDirectory + "ec2-instance.sh"}, arguments...)...)
	command.Env = append(command.Environ(), "MOCK_INSTANCE="+filepath.Join(m.stateDirectory, ec2ID), "POLL_INTERVAL_S=0")
	output, err := command.Output()
	requireNoError(m.t, err)
	return string(output)
}

// findInstances returns the EC2 IDs of the instances that take id and its token for their identity.
func (m *mockEC2) findInstances(id string) (ec2IDs []string) {
	paths, err := filepath.Glob(filepath.Join(m.stateDirectory, "i-*"))
	requireNoError(m.t, err)
	expected := fmt.Sprintf("VOKALO_ID=%s\nVOKALO_LAUNCH_TOKEN=%s\n", id, signTestToken(id))
	for _, path := range paths {
		if ec2ID := filepath.Base(path); m.runOnInstance(ec2ID, "identity") == expected {
			ec2IDs = append(ec2IDs, ec2ID)
		}
	}
	return ec2IDs
}

func (m *mockEC2) requireOneInstance(id string) (ec2ID string) {
	m.t.Helper()
	ec2IDs := m.findInstances(id)
	if len(ec2IDs) != 1 {
		m.t.Fatalf("the instances %q have the identity %s, expected one", ec2IDs, id)
	}
	return ec2IDs[0]
}

func TestEC2ExampleFollowsTheProtocol(t *testing.T) {
	m := newMockEC2(t)
	requireInstances(t, m)
	for _, id := range []string{"a", "a", "b", "c", "d"} {
		requireNoError(t, m.Launch(t.Context(), id))
	}
	for id, state := range map[string]string{"a": "pending", "b": "running", "c": "shutting-down", "d": "stopped"} {
		m.writeState(m.requireOneInstance(id)+"/state", state)
	}
	requireInstances(t, m, Instance{"a", Booting}, Instance{"b", Running}, Instance{"c", Dead}, Instance{"d", Dead})
	for _, id := range []string{"a", "a", "c", "d"} {
		requireNoError(t, m.Terminate(t.Context(), id))
	}
	requireInstances(t, m, Instance{"b", Running})

	for _, code := range []string{"InsufficientInstanceCapacity", "VcpuLimitExceeded"} {
		m.writeState("error", code)
		if err := m.Launch(t.Context(), "e"); !errors.Is(err, ErrRefused) {
			t.Errorf("launch with %s returned %v, expected ErrRefused", code, err)
		}
	}
	m.writeState("error", "RequestLimitExceeded")
	if err := m.Launch(t.Context(), "e"); !errors.Is(err, ErrThrottled) || errors.Is(err, ErrRefused) {
		t.Errorf("throttled launch returned %v, expected only ErrThrottled", err)
	}
	m.writeState("error", "connection timeout")
	if err := m.Launch(t.Context(), "e"); err == nil || errors.Is(err, ErrRefused) {
		t.Errorf("launch with an unknown outcome returned %v, expected an error other than ErrRefused", err)
	}
	if instances, err := m.List(t.Context()); err == nil {
		t.Errorf("failed list returned %v with no error", instances)
	}
	if err := m.Terminate(t.Context(), "b"); err == nil {
		t.Error("failed termination returned no error")
	}
}

func TestEC2BatchFallsBackAndReportsWhatStarted(t *testing.T) {
	for expected, callLimit := range map[error]string{ErrRefused: "2", ErrThrottled: "1"} {
		m := newMockEC2(t)
		m.writeState("capacity-a", "2")
		m.writeState("capacity-b", "1")
		m.writeState("call-limit", callLimit)
		started, err := m.launchBatch(t.Context(), []string{"p", "q", "r", "s"})
		expectedInstances := []Instance{{"p", Booting}, {"q", Booting}}
		if expected == ErrRefused {
			expectedInstances = append(expectedInstances, Instance{"r", Booting})
		}
		if !errors.Is(err, expected) || len(started) != len(expectedInstances) {
			t.Errorf("the batch returned %v and %v, expected %v and %v", started, err, expectedInstances, expected)
		}
		requireInstances(t, m, expectedInstances...)
		for _, instance := range expectedInstances {
			m.requireOneInstance(instance.ID)
		}
		requireNoError(t, m.Terminate(t.Context(), "q"))
		requireInstances(t, m, slices.Delete(expectedInstances, 1, 2)...)
	}
}

func TestEC2StartsTwoHundredInstancesWithinItsBurstOfFiveCalls(t *testing.T) {
	m := newMockEC2(t)
	m.writeState("call-limit", "5")
	var ids []string
	for index := range 200 {
		ids = append(ids, fmt.Sprint("auto-", index))
	}
	for batchIDs := range slices.Chunk(ids, 40) {
		_, err := m.launchBatch(t.Context(), batchIDs)
		requireNoError(t, err)
	}
	if instances, err := m.List(t.Context()); len(instances) != len(ids) {
		t.Errorf("the list has %d instances and error %v, expected %d", len(instances), err, len(ids))
	}
}

func TestEC2LaunchThatIsRepeatedWhileUnlistedLeaksNothing(t *testing.T) {
	m := newMockEC2(t)
	m.writeState("lagging", "")
	_, err := m.launchBatch(t.Context(), []string{"p", "q"})
	requireNoError(t, err)
	requireInstances(t, m)
	_, err = m.launchBatch(t.Context(), []string{"q"})
	requireNoError(t, err)
	for index, ec2ID := range m.findInstances("q") {
		requireNoError(t, os.Remove(filepath.Join(m.stateDirectory, ec2ID, "unlisted")))
		m.writeState(ec2ID+"/state", []string{"running", "stopped"}[index])
	}
	requireInstances(t, m, Instance{"q", Running})
	requireNoError(t, m.Terminate(t.Context(), "q"))
	if ec2IDs := m.findInstances("q"); len(ec2IDs) > 0 {
		t.Errorf("the instances %q remain after the termination", ec2IDs)
	}
}

func TestEC2ReclaimNoticeRunsTheCommand(t *testing.T) {
	m := newMockEC2(t)
	requireNoError(t, m.Launch(t.Context(), "a"))
	ec2ID := m.requireOneInstance("a")
	requestFile := filepath.Join(m.stateDirectory, ec2ID, "notice-requests")
	if output := m.runOnInstance(ec2ID, "on-reclaim", "cat", requestFile); strings.Count(output, "\n") != 3 {
		t.Errorf("the command printed %q, expected it to run after the third request", output)
	}
}

func TestConcurrentLaunchesShareBatches(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		batchSizes := make(chan int, 90)
		b := &batcher{maxSize: 40, launchBatch: func(_ context.Context, ids []string) (map[string]bool, error) {
			batchSizes <- len(ids)
			started := map[string]bool{}
			for _, id := range ids {
				started[id] = id != "7"
			}
			return started, ErrRefused
		}}
		var group sync.WaitGroup
		for index := range 90 {
			group.Go(func() {
				if err := b.launch(t.Context(), fmt.Sprint(index)); errors.Is(err, ErrRefused) != (index == 7) {
					t.Errorf("launch %d returned %v, expected ErrRefused for launch 7 alone", index, err)
				}
			})
		}
		group.Wait()
		if sizes := []int{<-batchSizes, <-batchSizes, <-batchSizes}; !slices.Equal(sizes, []int{40, 40, 10}) {
			t.Errorf("the batches have the sizes %v, expected 40, 40 and 10", sizes)
		}
	})
}
