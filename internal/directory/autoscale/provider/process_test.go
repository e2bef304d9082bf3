package provider

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

var requireNoError = testutil.RequireNoError

func requireInstances(t *testing.T, p Provider, expected ...Instance) {
	t.Helper()
	instances, err := p.List(t.Context())
	requireNoError(t, err)
	if !slices.Equal(instances, expected) {
		t.Fatalf("instances are %v, expected %v", instances, expected)
	}
}

// newRecordingProcess returns a provider and a function that lists its callbacks so far.
func newRecordingProcess(t *testing.T, behavior Behavior, initialIDs ...string) (*Process, func() []string) {
	var mutex sync.Mutex
	var calls []string
	record := func(verb string) func(string) error {
		return func(id string) error {
			if id == "broken" {
				return errors.New("cannot execute")
			}
			mutex.Lock()
			defer mutex.Unlock()
			calls = append(calls, verb+" "+id)
			return nil
		}
	}
	p, err := NewProcess(ProcessConfig{Behavior: behavior, InitialIDs: initialIDs, StartRelay: record("start"), StopRelay: record("stop")})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, p.Close()) })
	p.StartClock(time.Now())
	return p, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(calls)
	}
}

func TestProcessInjectsDelaysRefusalsAndQuota(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		p, listCalls := newRecordingProcess(t, Behavior{
			Quota: 4, BootDelays: []time.Duration{40 * time.Second, NeverBoots}, Refusals: []Interval{{0, 10 * time.Second}},
		}, "initial")
		requireRefusal := func(id string) {
			t.Helper()
			if err := p.Launch(t.Context(), id); !errors.Is(err, ErrRefused) {
				t.Fatalf("launch of %s returned %v, expected ErrRefused", id, err)
			}
		}
		requireRefusal("a")
		time.Sleep(10 * time.Second)
		for _, id := range []string{"a", "a", "never", "cancelled"} {
			requireNoError(t, p.Launch(t.Context(), id))
		}
		requireRefusal("over-quota")
		time.Sleep(39 * time.Second)
		requireNoError(t, p.Terminate(t.Context(), "cancelled"))
		requireNoError(t, p.Terminate(t.Context(), "delayed"))
		requireRefusal("cancelled")
		requireRefusal("delayed")
		requireInstances(t, p, Instance{"initial", Running}, Instance{"a", Booting}, Instance{"never", Booting})

		time.Sleep(51 * time.Second)
		requireInstances(t, p, Instance{"initial", Running}, Instance{"a", Running}, Instance{"never", Booting})
		requireNoError(t, p.Terminate(t.Context(), "a"))
		requireNoError(t, p.Terminate(t.Context(), "a"))
		requireNoError(t, p.Close())
		if calls, expected := listCalls(), []string{"start initial", "start a", "stop a", "stop initial"}; !slices.Equal(calls, expected) {
			t.Errorf("calls are %v, expected %v", calls, expected)
		}
		nodeSeconds, remainingCount := 0.0, 0
		for _, entry := range p.Entries() {
			end := entry.TerminatedAt
			if !entry.Terminated {
				end = 110 * time.Second
				remainingCount++
			}
			nodeSeconds += (end - entry.LaunchedAt).Seconds()
		}
		if expected := 110.0 + 90 + 100 + 39; nodeSeconds != expected || remainingCount != 2 {
			t.Errorf("usage is %v s with %d remaining, expected %v s with 2", nodeSeconds, remainingCount, expected)
		}
	})
}

func TestProcessReportsFailedStartAsDead(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		p, _ := newRecordingProcess(t, Behavior{Quota: 1})
		requireNoError(t, p.Launch(t.Context(), "broken"))
		time.Sleep(time.Second)
		requireInstances(t, p, Instance{"broken", Dead})
	})
}
