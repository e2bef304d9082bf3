package experience

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/client/admin"
)

var start = time.Unix(1_800_000_000, 0)

func newTestCollector() *Collector {
	return NewCollector(func(stream string) bool { return stream != "absent" })
}

func newViewer(stream string, index int) Viewer {
	return Viewer{stream, netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})}
}

func parseValidReport(t interface{ Fatal(...any) }, format string, arguments ...any) Report {
	report, err := ParseReport(fmt.Sprintf(format, arguments...))
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func describeCollector(c *Collector) admin.ExperienceSummary {
	var table Table
	table.SetSummary(start, "edge", c.FinishPeriod("north"))
	return table.DescribeCluster(start, MaxListedStreamCount)
}

func TestPercentilesAreThoseOfTheReportsOfAllRelays(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		regions, collectors := []string{"north", "north", "south"}, []*Collector{}
		for range regions {
			collectors = append(collectors, newTestCollector())
		}
		delays := map[string][]float64{} // by region, stream, both, and under "" all
		for index := range rapid.IntRange(1, 60).Draw(r, "count") {
			relay, stream := rapid.IntRange(0, 2).Draw(r, "relay"),
				rapid.SampledFrom([]string{"a", "b"}).Draw(r, "stream")
			delay := rapid.Int64Range(0, maxWaitTime.Milliseconds()).Draw(r, "delay")
			report := parseValidReport(r, "session=%d&delay_ms=%d", index, delay)
			collectors[relay].AddReport(start, newViewer(stream, index), report)
			for _, key := range []string{"", regions[relay], stream, stream + regions[relay]} {
				delays[key] = append(delays[key], float64(delay)/1000)
			}
		}
		var table Table
		for index, collector := range collectors {
			table.SetSummary(start, fmt.Sprint(index), collector.FinishPeriod(regions[index]))
		}
		check := func(prefix string, summary admin.ExperienceSummary) {
			for _, actual := range slices.Concat([]admin.Experience{summary.Total}, summary.Regions, summary.Streams) {
				expected := slices.Sorted(slices.Values(delays[prefix+actual.Name]))
				if actual.ReportCount != len(expected) || actual.Bitrate != nil {
					r.Fatalf("%s: got %+v, expected %d reports", prefix, actual, len(expected))
				} else if len(expected) == 0 {
					continue
				}
				d := actual.DelaySeconds
				for percent, value := range map[int]float64{5: d.P5, 50: d.Median, 95: d.P95} {
					exact := expected[int(math.Ceil(float64(percent*len(expected))/100))-1]
					if math.Abs(value-exact) > 0.03*exact {
						r.Fatalf("%s%s: percentile %d is %v, expected %v", prefix, actual.Name, percent, value, exact)
					}
				}
			}
		}
		check("", table.DescribeCluster(start, 10))
		check("a", table.DescribeStream(start, "a"))
	})
}

func TestReportBecomesEveryMeasure(t *testing.T) {
	c := newTestCollector()
	c.AddReport(start, newViewer("shop", 1), parseValidReport(t,
		"session=a&first_frame_ms=500&watched_ms=30000&stalled_ms=7500&stall_count=2&bitrate=1024000&delay_ms=2000"))
	total := describeCollector(c).Total
	actual := []float64{
		total.FirstFrameSeconds.Median, total.StallShare.Median, total.StallsPerMinute.Median, total.Bitrate.Median,
		total.DelaySeconds.Median,
	}
	if expected := []float64{0.5, 0.25, 4, 1.02e6, 2}; !slices.Equal(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func TestBadReportIsRefusedWithItsCause(t *testing.T) {
	for query, expected := range map[string]string{
		"delay_ms=1":                              "session has 0 bytes",
		"session=" + strings.Repeat("a", 65):      "session has 65 bytes",
		"session=a&x=" + strings.Repeat("a", 600): "at most 512",
		"session=a&delay_ms=-1":                   "delay_ms",
		"session=a&bitrate=1e6":                   "bitrate",
		"session=a&watched_ms=10&stalled_ms=11":   "stalled_ms",
		"session=a&watched_ms=300001":             "watched_ms",
		"session=%zz":                             "escape",
	} {
		if _, err := ParseReport(query); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.50s: got %v, expected %q", query, err, expected)
		}
	}
}

func TestReportsAreLimited(t *testing.T) {
	for name, test := range map[string]struct {
		getReport func(index int) (viewer Viewer, session int, elapsed time.Duration)
		maxCount  int
	}{
		"one session": {func(i int) (Viewer, int, time.Duration) {
			return newViewer("shop", i), 0, time.Duration(i) * time.Millisecond
		}, 3},
		"one address": {func(i int) (Viewer, int, time.Duration) {
			return newViewer("shop", 0), i, 0
		}, maxAddressReportCount},
		"one IPv6 network": {func(i int) (Viewer, int, time.Duration) {
			return Viewer{"shop", netip.AddrFrom16([16]byte{0: 0x20, 14: byte(i >> 8), 15: byte(i)})}, i, 0
		}, maxAddressReportCount},
		"unknown stream": {func(i int) (Viewer, int, time.Duration) { return newViewer("absent", i), i, 0 }, 0},
	} {
		c := newTestCollector()
		for index := range 5000 {
			viewer, session, elapsed := test.getReport(index)
			c.AddReport(start.Add(elapsed), viewer, parseValidReport(t, "session=%d&first_frame_ms=1", session))
		}
		total := describeCollector(c).Total
		usedCount, droppedCount := c.CountReports()
		if count := total.ReportCount; count > test.maxCount || count < test.maxCount/2 ||
			usedCount+droppedCount != 5000 {
			t.Errorf("%s: %d reports count and %d are dropped, expected up to %d", name, count, droppedCount,
				test.maxCount)
		}
		if name == "one session" && total.FirstFrameSeconds.SampleCount != 1 {
			t.Errorf("one session has %d first frames", total.FirstFrameSeconds.SampleCount)
		}
	}
}

func TestMemoryAndSummaryAreBoundedAndExpire(t *testing.T) {
	c := newTestCollector()
	for index := range 200_000 {
		stream := fmt.Sprintf("%0128d", index%3000)
		c.AddReport(start, newViewer(stream, index), Report{SessionID: fmt.Sprint(index), DelayMillis: int64(index)})
	}
	if len(c.shards[0].current) > maxShardSessionCount || len(c.periods[0]) > maxStreamCount+1 {
		t.Errorf("a shard has %d sessions, and there are %d streams", len(c.shards[0].current), len(c.periods[0]))
	}
	var table Table
	for period := range 2 * periodCount {
		summary := c.FinishPeriod("north")
		if isInWindow := period < periodCount; isInWindow != (summary != nil) || len(summary) > MaxSummarySize {
			t.Fatalf("summary %d has %d bytes", period, len(summary))
		} else if isInWindow {
			table.SetSummary(start, "edge", summary)
		}
	}
	if count := len(c.shards[0].current) + len(c.shards[0].previous); count > 0 {
		t.Errorf("%d sessions are left after two windows", count)
	}
	before, after := table.DescribeCluster(start, 5), table.DescribeCluster(start.Add(summaryLifetime+1), 5)
	if len(before.Streams) != 5 || before.Total.ReportCount < 100_000 || after.Total.ReportCount != 0 {
		t.Errorf("got %+v, and after the relay's silence %+v", before.Total, after.Total)
	}
}

func TestCMCDBecomesReports(t *testing.T) {
	c := newTestCollector()
	for index, fields := range [][]string{
		{`ot=m,sf=h,sid="a,b\"",su`},
		{`br=(1024;v 64;a),ot=av`, `sid="a,b\"",v=2,msd=250`},
		{`bs,cid="br=9,bs",sid="a,b\""`},
		{`bs=?0, br=64, ot=a, sid="a,b\""`},
		{`br=NaN,ltc=-3,sid="a,b\""`},
		{`ltc=4000,sid="a,b\""`},
	} {
		var data CMCD
		for _, text := range fields {
			data.AddKeys(text)
		}
		c.AddCMCD(start.Add(time.Duration(index)*time.Second), newViewer("shop", 1), &data)
	}
	total := describeCollector(c).Total
	if total.ReportCount != 1 || total.StallShare != nil {
		t.Fatalf("got %+v, expected one report without a stall's duration", total)
	}
	actual := []float64{
		total.FirstFrameSeconds.Median, math.Round(total.StallsPerMinute.Median), total.Bitrate.Median,
		total.DelaySeconds.Median,
	}
	if expected := []float64{0.25, 12, 1.02e6, 4}; !slices.Equal(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func FuzzUntrustedInput(f *testing.F) {
	f.Add("session=a&watched_ms=2000&stalled_ms=5&stall_count=1")
	f.Add(`bs,br=(1024;v),sid="a\"",msd=3`)
	c := newTestCollector()
	c.AddReport(start, newViewer("shop", 1), Report{SessionID: "a"})
	f.Add(string(c.FinishPeriod("north")))
	f.Fuzz(func(t *testing.T, text string) {
		c := newTestCollector()
		if report, err := ParseReport(text); err == nil {
			c.AddReport(start, newViewer("shop", 1), report)
		}
		var data CMCD
		data.AddKeys(text)
		c.AddCMCD(start, newViewer("shop", 1), &data)
		c.AddCMCD(start.Add(time.Minute), newViewer("shop", 1), &data)
		if share := describeCollector(c).Total.StallShare; share != nil && share.P95 > 1 {
			t.Errorf("the stall share is %v", share.P95)
		}
		var table Table
		table.SetSummary(start, "edge", []byte(text))
		table.DescribeCluster(start, 10)
	})
}

// newSummary is that of a relay with viewerCount viewers. Half watch one stream, and the rest 300 of streamCount.
func newSummary(random *rand.Rand, viewerCount, streamCount int) []byte {
	c, first := newTestCollector(), random.IntN(streamCount)
	for index := range 3 * viewerCount {
		stream := "star"
		if index%2 == 0 {
			stream = fmt.Sprint("seller-", (first+int(300*math.Pow(random.Float64(), 3)))%streamCount)
		}
		draw := func(median float64) int64 { return int64(median * math.Exp(random.NormFloat64()/2)) }
		c.AddReport(start, newViewer(stream, index), Report{
			SessionID: fmt.Sprint(index), FirstFrameMillis: draw(500), DelayMillis: draw(1500), WatchedMillis: 20_000,
			StalledMillis: draw(300) * int64(index%10/9), StallCount: int64(index % 10 / 9),
			Bitrate: 400_000 << (index % 3),
		})
	}
	return c.FinishPeriod(fmt.Sprint("region-", random.IntN(12)))
}

func BenchmarkTable(b *testing.B) {
	for _, size := range []struct{ relayCount, viewerCount, streamCount int }{{12, 1000, 100}, {1600, 6250, 100_000}} {
		var table Table
		random, totalSize := rand.New(rand.NewPCG(1, 2)), 0
		for index := range size.relayCount {
			summary := newSummary(random, size.viewerCount, size.streamCount)
			table.SetSummary(start, fmt.Sprint(index), summary)
			totalSize += len(summary)
		}
		b.Run(fmt.Sprint(size.relayCount, "/cluster"), func(b *testing.B) {
			for b.Loop() {
				table.resultAt = time.Time{}
				table.DescribeCluster(start, 20)
			}
			b.ReportMetric(float64(totalSize/size.relayCount), "bytes/summary")
		})
		b.Run(fmt.Sprint(size.relayCount, "/stream"), func(b *testing.B) {
			for b.Loop() {
				table.DescribeStream(start, "seller-77")
			}
		})
	}
}
