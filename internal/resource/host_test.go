package resource

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestSiblingsRunTheSameSubcommandOnTheSameCores(t *testing.T) {
	const relayArguments, ownCores = "vokalo\x00relay\x00--config\x00a.yaml\x00", "Cpus_allowed_list:\t0-1\n"
	root, elapsed := t.TempDir(), time.Duration(0)
	writeFiles(t, root, map[string]string{
		"1/cmdline": relayArguments, "1/status": ownCores,
		"2/cmdline": relayArguments, "2/status": ownCores,
		"3/cmdline": "nice\x00" + relayArguments, "3/status": ownCores,
		"4/cmdline": relayArguments, "4/status": "Cpus_allowed_list:\t2-3\n",
		"5/cmdline": "vokalo\x00watch\x00relay\x00", "5/status": ownCores,
		"self/cmdline": relayArguments, "self/status": ownCores,
	})
	meter := SiblingMeter{root: root, subcommand: "relay", ownID: 1, getCPUTime: func(int) (time.Duration, bool) {
		return time.Hour + elapsed/4, true
	}}
	for _, expected := range []Siblings{{Count: 1}, {Count: 2, Cores: 0.25}, {Count: 2, Cores: 0.5}} {
		meter.measure(time.Unix(1000, 0).Add(elapsed))
		if siblings := meter.GetSiblings(); siblings != expected {
			t.Fatalf("siblings = %+v after %v, expected %+v", siblings, elapsed, expected)
		}
		writeFiles(t, root, map[string]string{"3/cmdline": relayArguments}) // the wrapper has called exec
		elapsed += time.Second
	}
}

func TestRetriesAreSizedForAnEqualShareOfASharedHost(t *testing.T) {
	for siblingCores, expected := range map[float64]float64{0.2: 1, 1: 0.2} {
		p := newTestProcess()
		p.sample.CoreCount, p.sample.Siblings = 2, Siblings{Count: 9, Cores: siblingCores}
		p.run(5*time.Second, Load{1000}, 0.1, 0, 0, false)
		requireNear(t, "sustainable cores", p.GetSustainableCores(), expected, 0)
	}
}

func TestEmptyRelayTakesNoNewcomerOnAHostThatStealTimeFills(t *testing.T) {
	for stolenCores, expectsHeadroom := range map[float64]bool{0: true, 4: false} {
		p := newTestProcess()
		p.sample.CoreCount, p.sample.Siblings = 8, Siblings{Count: 5, Cores: 1}
		for range 20 {
			p.sample.ForeignTime += 7 * testInterval
			p.sample.StolenTime += time.Duration(stolenCores * float64(testInterval))
			p.run(testInterval, Load{}, 0.02, 0, 0, false)
		}
		if headroom := p.GetHostHeadroom(Load{}, Load{1}, 1); headroom >= 1 != expectsHeadroom {
			t.Errorf("with %v cores stolen, headroom = %v, expected at least 1: %t", stolenCores, headroom, expectsHeadroom)
		}
	}
}

func TestLowPriorityWorkLeavesHostHeadroom(t *testing.T) {
	for _, test := range []struct {
		name                           string
		ownNice, userTicks, niceTicks  int // of 100 ticks per second on one core
		siblingCores, lowPriorityCores float64
		expectsHeadroom                bool
	}{
		{"niced batch job", 0, 50, 50, 0.4, 0, true},
		{"niced batch job and a negative nice value", -5, 50, 50, 0.4, 0, true},
		{"batch job of the same priority", 0, 100, 0, 0.4, 0, false},
		{"all processes are niced", 10, 0, 100, 0.4, 0, false},
		{"niced siblings", 0, 10, 90, 0.9, 0, false},
		{"SCHED_IDLE batch job", 0, 100, 0, 0.4, 0.5, true},
		{"both measurements include the same job", 0, 85, 15, 0.4, 0.15, false},
	} {
		root, p := t.TempDir(), newTestProcess()
		reader := newSystemReader(root)
		for second := range 30 {
			writeFiles(t, root, map[string]string{
				"proc/self/stat": formatProcessStat(test.ownNice, 0),
				"proc/stat":      fmt.Sprintf("cpu0 %d %d 0 0 0 0 0 0\n", second*test.userTicks, second*test.niceTicks),
			})
			p.sample.At, p.sample.CPUTime = p.sample.At.Add(time.Second), p.sample.CPUTime+time.Second/10
			p.sample.Siblings = Siblings{Count: 5, Cores: test.siblingCores, LowPriorityCores: test.lowPriorityCores}
			previous := p.Model.sample
			reader.fillSample(&p.sample)
			if p.Model.sample = p.sample; second > 0 {
				p.observeSupply(previous, p.sample, &Load{1000})
			}
		}
		reader.close()
		if headroom := p.GetHostHeadroom(Load{1000}, Load{1}, 1); headroom >= 1 != test.expectsHeadroom {
			t.Errorf("%s: headroom = %g, expected at least 1: %t", test.name, headroom, test.expectsHeadroom)
		}
	}
}

func formatProcessStat(nice, policy int) string {
	return fmt.Sprintf("7 (a) b) S %s%d %s%d 0\n", strings.Repeat("1 ", 15), nice, strings.Repeat("1 ", 21), policy)
}

func TestLowPriorityProcessesOnTheSameCoresAreMeasured(t *testing.T) {
	const ownCores = "Cpus_allowed_list:\t0-1\n"
	root, elapsed := t.TempDir(), time.Duration(0)
	writeFiles(t, root, map[string]string{
		"1/stat": formatProcessStat(10, 0), "1/status": ownCores, "1/cmdline": "vokalo\x00relay\x00",
		"2/stat": formatProcessStat(19, 0), "2/status": ownCores, "2/cmdline": "vokalo\x00relay\x00",
		"3/stat": formatProcessStat(19, 0), "3/status": ownCores,
		"4/stat": formatProcessStat(0, 5), "4/status": ownCores,
		"5/stat": formatProcessStat(10, 0), "5/status": ownCores,
		"6/stat": formatProcessStat(19, 0), "6/status": "Cpus_allowed_list:\t2-3\n",
	})
	meter := SiblingMeter{root: root, subcommand: "relay", ownID: 1, getCPUTime: func(int) (time.Duration, bool) {
		return time.Hour + elapsed/4, true
	}}
	for ; elapsed <= time.Second; elapsed += time.Second {
		meter.measure(time.Unix(1000, 0).Add(elapsed))
	}
	if siblings, expected := meter.GetSiblings(), (Siblings{Count: 1, Cores: 0.25, LowPriorityCores: 0.5}); siblings != expected {
		t.Errorf("siblings = %+v, expected %+v", siblings, expected)
	}
}

func TestProcessesOfALowCgroupWeightAreMeasured(t *testing.T) {
	const version1, version2 = "1 0 0:1 / /cgroup rw - cgroup cgroup rw,cpu\n", "1 0 0:1 / /cgroup rw - cgroup2 cgroup2 rw\n"
	for _, test := range []struct {
		mounts, ownGroup, otherGroup, file, value string
		expectedCores                             float64
	}{
		{version2, "0::/system/relay", "0::/batch/job", "batch/cpu.weight", "1", 0.25},
		{version2, "0::/system/relay", "0::/batch/job", "batch/cpu.idle", "1", 0.25},
		{version2, "0::/system/relay", "0::/system/job", "system/relay/cpu.weight", "1000", 0.25},
		{version2, "0::/system/relay", "0::/system/job", "system/job/cpu.weight", "80", 0},
		{version2, "0::/system/relay", "0::/system/job", "system/cpu.weight", "1", 0},
		{version2, "0::/system/relay", "0::/batch/job", "batch/job/cpu.weight", "1", 0},
		{version1, "1:cpu:/", "1:cpu:/batch", "batch/cpu.shares", "2", 0.25},
		{version1, "1:cpu:/", "1:cpu:/batch", "batch/cpu.shares", "1024", 0},
	} {
		const ownCores = "Cpus_allowed_list:\t0-1\n"
		root, elapsed := t.TempDir(), time.Duration(0)
		writeFiles(t, root, map[string]string{
			"1/status": ownCores, "1/cgroup": test.ownGroup, "1/cmdline": "vokalo\x00relay\x00", "1/mountinfo": test.mounts,
			"2/status": ownCores, "2/cgroup": test.otherGroup, "cgroup/" + test.file: test.value,
		})
		meter := SiblingMeter{root: root, cgroupRoot: root, subcommand: "relay", ownID: 1, getCPUTime: func(int) (time.Duration, bool) {
			return time.Hour + elapsed/4, true
		}}
		for ; elapsed <= time.Second; elapsed += time.Second {
			meter.measure(time.Unix(1000, 0).Add(elapsed))
		}
		if cores := meter.GetSiblings().LowPriorityCores; cores != test.expectedCores {
			t.Errorf("%+v: LowPriorityCores = %g", test, cores)
		}
	}
}
