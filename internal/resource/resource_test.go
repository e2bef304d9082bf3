package resource

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const testInterval = 250 * time.Millisecond

func writeFiles(t *testing.T, root string, files map[string]string) {
	for path, content := range files {
		path = filepath.Join(root, path)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSystemReaderFollowsBothCgroupVersions(t *testing.T) {
	for name, test := range map[string]struct{ initial, changed map[string]string }{
		"version 1 in a container": {
			map[string]string{
				"proc/self/cgroup":    "4:memory:/box\n2:cpuset:/\n1:cpu,cpuacct:/box/relay\n0::/\n",
				"proc/self/mountinfo": "1 0 0:1 / /u rw - cgroup2 none rw\n1 0 0:1 / /s rw - cgroup none rw,cpuset\n2 0 0:2 /box /c rw shared:1 - cgroup none rw,cpu,cpuacct\n3 0 0:3 /box /m rw - cgroup none rw,memory\n",
				"c/cpu.cfs_quota_us":  "-1\n", "c/relay/cpu.cfs_quota_us": "5000\n", "c/relay/cpu.cfs_period_us": "10000\n",
				"c/relay/cpu.stat": "nr_periods 9\nnr_throttled 2\n", "m/memory.limit_in_bytes": "1000000\n",
			},
			map[string]string{"c/relay/cpu.cfs_quota_us": "1000\n", "c/relay/cpu.stat": "nr_periods 19\nnr_throttled 7\n"},
		},
		"version 2 with limits on the parent": {
			map[string]string{
				"proc/self/cgroup": "0::/slice/relay\n", "proc/self/mountinfo": "1 0 0:1 / /u rw - cgroup2 none rw\n",
				"u/slice/relay/cpu.max": "max 100000\n", "u/slice/relay/memory.max": "max\n",
				"u/slice/cpu.max": "5000 10000\n", "u/slice/cpu.stat": "nr_throttled 2\n", "u/slice/memory.max": "1000000\n",
			},
			map[string]string{"u/slice/cpu.max": "1000 10000\n", "u/slice/cpu.stat": "nr_throttled 7\n"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, now := t.TempDir(), time.Unix(1000, 0)
			writeFiles(t, root, test.initial)
			writeFiles(t, root, map[string]string{"proc/meminfo": "MemTotal: 4000 kB\n", "proc/self/task/1/schedstat": "5 100 1\n", "proc/self/task/2/schedstat": "5 100 1\n"})
			reader := newSystemReader(root)
			defer reader.close()
			sample := Sample{At: now, CoreLimit: 4}
			if reader.fillSample(&sample); sample != (Sample{At: now, CoreLimit: 0.5, MemoryLimit: 1e6}) {
				t.Fatalf("first sample = %+v, expected 0.5 cores and 1 MB", sample)
			}
			writeFiles(t, root, test.changed)
			writeFiles(t, root, map[string]string{"proc/self/task/1/schedstat": "5 130 1\n", "proc/self/task/2/schedstat": "5 112 1\n"})
			expected := Sample{At: now, CoreLimit: 0.1, MemoryLimit: 1e6, WaitTime: 42, ThrottledTime: 50 * time.Millisecond}
			if reader.fillSample(&sample); sample != expected {
				t.Fatalf("second sample = %+v, expected %+v", sample, expected)
			}
		})
	}
}

func FuzzFindCgroupDirectories(f *testing.F) {
	f.Add("1:cpu:/a/b\n", "2 0 0:2 /a /c rw - cgroup none rw,cpu\n")
	f.Fuzz(func(t *testing.T, membership, mounts string) {
		if directories := findCgroupDirectories(membership, mounts, "cpu"); len(directories) > len(membership) {
			t.Fatalf("found %d directories in a membership of %d bytes", len(directories), len(membership))
		}
	})
}

func TestMeterReadsThisProcess(t *testing.T) {
	meter := NewMeter()
	defer meter.Close()
	if sample := meter.Read(time.Now()); sample.CPUTime <= 0 || sample.CoreLimit <= 0 || sample.Memory <= 0 || sample.DescriptorLimit <= 0 {
		t.Fatalf("sample = %+v, expected positive values", sample)
	}
}

func TestClassifyIntervalTellsPauseFromStarvation(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		elapsed  time.Duration
		sample   Sample
		expected Condition
	}{
		{250 * ms, Sample{CPUTime: 100 * ms, WaitTime: 30 * ms, CoreLimit: 1}, Running},
		{250 * ms, Sample{CPUTime: 50 * ms, ThrottledTime: 100 * ms, CoreLimit: 0.5}, Running},
		{250 * ms, Sample{CPUTime: 10 * ms, ThrottledTime: 250 * ms, CoreLimit: 0.04}, Starved},
		{250 * ms, Sample{CPUTime: 50 * ms, WaitTime: 200 * ms, CoreLimit: 4}, Starved},
		{5000 * ms, Sample{CPUTime: 200 * ms, WaitTime: 50 * ms, CoreLimit: 1}, Paused},
		{5000 * ms, Sample{CPUTime: 5 * ms, ThrottledTime: 4900 * ms, CoreLimit: 0.5}, Starved},
	} {
		test.sample.At = time.Time{}.Add(test.elapsed)
		if condition := ClassifyInterval(Sample{}, test.sample, testInterval); condition != test.expected {
			t.Errorf("%+v is %v, expected %v", test.sample, condition, test.expected)
		}
	}
}

// testProcess feeds a model with the samples of a process.
type testProcess struct {
	*Model
	sample Sample
}

func newTestProcess() *testProcess {
	costs := []Cost{{Cores: 20e-6, Memory: 4000, Descriptors: 1}, {Cores: 1e-3, Memory: 1e6, Descriptors: 1}}
	return &testProcess{NewModel(costs, testInterval), Sample{At: time.Unix(1000, 0), CoreLimit: 1}}
}

func (p *testProcess) run(duration time.Duration, load Load, usedCores, elasticCores, waitShare float64, isLate bool) {
	for range duration / testInterval {
		p.sample.At = p.sample.At.Add(testInterval)
		p.sample.CPUTime += time.Duration(usedCores * float64(testInterval))
		p.sample.ElasticTime += time.Duration(elasticCores * float64(testInterval))
		p.sample.WaitTime += time.Duration(waitShare * float64(testInterval))
		p.Observe(p.sample, load, isLate)
	}
}

// getExcessShare returns the share of load that is above a usage of 1.
func (p *testProcess) getExcessShare(load Load) float64 { return max(-p.GetHeadroom(load, load, 1), 0) }

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance*math.Abs(expected)) {
		t.Fatalf("%s = %g, expected %g within %g of it", name, actual, expected, tolerance)
	}
}

func TestModelLearnsTheCostOfEachClass(t *testing.T) {
	for seed := range uint64(20) {
		p, random := newTestProcess(), rand.New(rand.NewPCG(seed, 0))
		for range 200 {
			load := Load{random.Float64() * 5000, random.Float64() * 800}
			p.run(time.Second, load, (idleCores+80e-6*load[0]+0.4e-3*load[1])*(0.9+0.2*random.Float64()), 0, 0, false)
		}
		requireNear(t, "headroom of class 0", p.GetHeadroom(Load{}, Load{1}, 1), 10000, 0.15)
		requireNear(t, "headroom of class 1", p.GetHeadroom(Load{}, Load{0, 1}, 1), 2000, 0.15)
	}
}

func TestElasticWorkCausesNoExcess(t *testing.T) {
	p, load := newTestProcess(), Load{5000}
	p.run(20*time.Second, load, 0.2, 0, 0, false)
	p.run(20*time.Second, load, 1, 0.7, 0.2, false)
	if usage, excess := p.GetUsage(load).CPU, p.getExcessShare(load); usage > 0.3 || excess != 0 {
		t.Fatalf("usage = %g and excess = %g under a flood, expected about 0.25 and 0", usage, excess)
	}
}

func TestExcessFollowsTheQuotaAtOnce(t *testing.T) {
	p, load := newTestProcess(), Load{5000}
	p.run(20*time.Second, load, 0.2, 0, 0, false)
	p.sample.CoreLimit = 0.1
	p.run(testInterval, load, 0.1, 0, 0, false)
	requireNear(t, "excess", p.getExcessShare(load), 0.6, 0.1)
	p.run(10*time.Second, load, 0.1, 0, 0, true)
	p.sample.CoreLimit = 1
	p.run(2*time.Second, load, 0.2, 0, 0, false)
	requireNear(t, "usage after the quota returns", p.GetUsage(load).CPU, 0.25, 0.05)
}

func TestContentionLowersCapacityOnlyWhileWorkIsLate(t *testing.T) {
	p, load := newTestProcess(), Load{5000}
	p.run(20*time.Second, load, 0.4, 0, 0, false)
	p.run(5*time.Second, load, 0.4, 0, 0.6, false)
	requireNear(t, "cores while on time", p.GetCores(), 1, 0)
	p.run(testInterval, load, 0.2, 0, 0.8, true)
	requireNear(t, "excess while late", p.getExcessShare(load), 0.6, 0.1)
	p.run(2*time.Second, load, 0.4, 0, 0, false)
	requireNear(t, "cores afterwards", p.GetCores(), 1, 0)
}

func TestHeadroomIsTheMinimumOverResources(t *testing.T) {
	p := newTestProcess()
	if headroom := p.GetHeadroom(Load{}, Load{1}, 1); !math.IsInf(headroom, 1) {
		t.Fatalf("headroom = %g before the first sample, expected +Inf", headroom)
	}
	p.sample.DescriptorLimit = 1000
	p.Observe(p.sample, Load{}, false)
	requireNear(t, "headroom by descriptors", p.GetHeadroom(Load{100}, Load{1}, 1), 800, 1e-9)
	p.sample.MemoryLimit = 100e6
	p.Observe(p.sample, Load{}, false)
	requireNear(t, "headroom by memory", p.GetHeadroom(Load{}, Load{0, 1}, 1), 51.6, 0.01)
}

func TestElasticWorkShowsThatAShortageHasEnded(t *testing.T) {
	p, load := newTestProcess(), Load{1000}
	p.run(20*time.Second, load, 0.04, 0, 0, false)
	p.run(5*time.Second, load, 0.02, 0, 0.9, true)
	requireNear(t, "cores for elastic work while late", p.GetCoresForElasticWork(), 0.02, 0.01)
	for range 6 { // it still waits long for a core, but gets all that it asks for
		cores := p.GetCoresForElasticWork()
		p.run(testInterval, load, cores, max(cores-0.04, 0), 4*cores, false)
	}
	requireNear(t, "cores for elastic work 1.5 s later", p.GetCoresForElasticWork(), 1, 0)
}

func TestLateProcessShedsUnderAQuotaBelowMinGrantedCores(t *testing.T) {
	p, load := newTestProcess(), Load{100}
	p.run(20*time.Second, load, 0.006, 0, 0, false)
	p.sample.CoreLimit = 0.01 // the estimate says that load fits
	p.run(testInterval, load, p.sample.CoreLimit, 0, 0, true)
	if excess := p.getExcessShare(load); excess <= 0 {
		t.Fatalf("excess = %g while late with the whole quota in use, expected more than 0", excess)
	}
}

func TestIdleProcessKeepsMinGrantedCoresAfterADelay(t *testing.T) {
	p, load := newTestProcess(), Load{100}
	p.run(20*time.Second, load, 0.006, 0, 0, false)
	p.run(testInterval, load, 0.006, 0, 0.9, true)
	requireNear(t, "cores", p.GetCores(), minGrantedCores, 0)
}

func TestLostCPULowersCapacityBeforeWorkIsLate(t *testing.T) {
	for name, test := range map[string]struct{ foreignCores, waitShare, expectedCores float64 }{
		"its own threads wait for each other": {0, 0.6, 1},
		"half of the core is stolen":          {0.5, 0.4, 0.5},
		"it preempts the others":              {0.6, 0.1, 0.8},
	} {
		p, load := newTestProcess(), Load{5000}
		p.sample.CoreCount = 1
		p.run(20*time.Second, load, 0.4, 0, 0, false)
		for range 3 * time.Second / testInterval {
			p.sample.ForeignTime += time.Duration(test.foreignCores * float64(testInterval))
			p.run(testInterval, load, 0.4, 0, test.waitShare, false)
		}
		requireNear(t, "cores when "+name, p.GetCores(), test.expectedCores, 0.06)
	}
}

func TestWaitingAloneStopsNewLoadAndShedsNone(t *testing.T) {
	const resumeUsage = 1.1
	p, load := newTestProcess(), Load{5000}
	p.sample.CoreCount = 1
	p.run(20*time.Second, load, 0.1, 0, 0, false)
	for index := range 20 * time.Second / testInterval {
		usedCores := [...]float64{0.25, 0.05, 0.05, 0.05}[index%4] // each segment is a burst
		p.sample.ForeignTime += time.Duration((1 - usedCores) * float64(testInterval))
		p.run(testInterval, load, usedCores, 0, 2, false)
		if usage := p.GetUsage(load).CPU; index > 40 && usage > resumeUsage {
			t.Fatalf("usage is %v after %d intervals on time, expected at most %v", usage, index, resumeUsage)
		}
	}
	if usage := p.GetUsage(load).CPU; usage < 1 {
		t.Errorf("usage is %v on a full host, expected at least 1", usage)
	}
}

func TestReaderCountsStealAndPressureOnItsOwnCores(t *testing.T) {
	root, now := t.TempDir(), time.Unix(1000, 0)
	writeFiles(t, root, map[string]string{
		"proc/self/status": "Name:\tx\nCpus_allowed_list:\t1-2,5\nMems_allowed_list:\t0\n",
		"proc/self/cgroup": "0::/\n", "proc/self/mountinfo": "1 0 0:1 / /u rw - cgroup2 none rw\n",
		"u/cpu.pressure": "some avg10=0 total=1000\nfull avg10=0 total=5\n",
		"proc/stat":      "cpu  9 0 0 0 0 0 0 9\ncpu0 0 0 0 0 0 0 0 0\ncpu1 0 0 0 0 0 0 0 0\nintr 5\n",
	})
	reader := newSystemReader(root)
	defer reader.close()
	reader.fillSample(&Sample{At: now})
	writeFiles(t, root, map[string]string{
		"u/cpu.pressure": "some avg10=0 total=8000\nfull avg10=0 total=5\n",
		"proc/stat":      "cpu  99 0 0 0 0 0 0 99\ncpu0 70 0 0 0 0 0 0 70\ncpu1 30 0 10 40 0 0 0 20\nintr 5\n",
	})
	sample := Sample{At: now, CPUTime: 100 * time.Millisecond}
	reader.fillSample(&sample)
	if sample.CoreCount != 1 || sample.ForeignTime != 500*time.Millisecond || sample.WaitTime != 57*time.Millisecond {
		t.Errorf("sample = %+v, expected 1 core, 500 ms of others' time, and 50 ms of steal with 7 ms of pressure", sample)
	}
}

func FuzzParseCoreTimes(f *testing.F) {
	f.Add("cpu  1 2\ncpu0 1 2 3 4 5 6 7 8\n", "0-3,8")
	f.Fuzz(func(t *testing.T, stat, list string) {
		if _, count := parseCoreTimes(stat, parseCoreList(list)); count > len(stat) {
			t.Fatalf("found %d cores in %d bytes", count, len(stat))
		}
	})
}

func TestBurstsBesideElasticWorkDoNotLowerTheEstimate(t *testing.T) {
	p, load := newTestProcess(), Load{5000}
	p.run(20*time.Second, load, 0.7, 0, 0, false)
	for range 20 {
		p.run(2*testInterval, load, 1, 0.1, 0, false)
		p.run(2*testInterval, load, 0.6, 0.1, 0, false)
	}
	requireNear(t, "usage", p.GetUsage(load).CPU, 0.7/usableCPUShare, 0.02)
}
