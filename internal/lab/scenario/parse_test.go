package scenario

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalFile = `name: minimal
duration_s: 30
renditions: [{name: high, kbps: 2560, share: 0.5}, {name: low, kbps: 400, share: 0.5}]
topology:
  edges: {per_region: {west: 2, east: 2}, mbps: [100, 200, 300]}
  origins: {ingress_mbps: 100, egress_mbps: 100}
broadcasters: {count: [[0, 2]]}
channels: [{name: star, viewers: [[0, 0], [10, 100]]}]
`

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	scenario, err := Parse("test.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestBundledFilesSurviveMarshalAndWindowsEncoding(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenario files found")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			data, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			expected := parseText(t, string(data))
			marshalled, err := expected.Marshal()
			if err != nil {
				t.Fatal(err)
			}
			for _, text := range []string{string(marshalled), "\ufeff" + strings.ReplaceAll(string(data), "\n", "\r\n")} {
				if actual := parseText(t, text); !reflect.DeepEqual(actual, expected) {
					t.Errorf("scenario changed:\n%s", text)
				}
			}
		})
	}
}

func TestDefaultsAndOrder(t *testing.T) {
	s := parseText(t, minimalFile+"faults:\n- {at_s: 1, action: throttle, target: {tier: edge}, factor: 0.5, for_s: 1}\nsales:\n")
	actual := []any{s.ByteDivisor, s.Broadcasters.ResendBufferS, s.Broadcasters.UplinkXBitrate, s.Topology.Directory.Replicas,
		s.Renditions[0].Name, s.GetSegmentBytes(0), len(s.Viewers.Classes), s.Faults[0].Direction, s.ListEdges()[3]}
	expected := []any{1.0, 90.0, 4.0, 3, "low", 50000, 1, DirectionOutbound, Edge{Index: 3, IndexInRegion: 1, Region: "east", RegionIndex: 1, Mbps: 100}}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func TestRepetitionsHaveAnOffsetForEachTarget(t *testing.T) {
	const fault = "{at_s: 10, action: pause, target: {tier: edge}, for_s: 1, repeat: {every_s: 5, count: 9}}"
	s := parseText(t, minimalFile+"faults: ["+fault+"]")
	first, second := s.ListRepetitions(0, "edge-1-1"), s.ListRepetitions(0, "edge-1-2")
	if first[0] == second[0] || !reflect.DeepEqual(first, s.ListRepetitions(0, "edge-1-1")) {
		t.Errorf("series are %v and %v, expected reproducible ones that differ", first, second)
	}
	for _, series := range [][]time.Duration{first, second} {
		isInFirstPeriod := series[0] >= Seconds(10) && series[0] < Seconds(15)
		if len(series) != 4 || !isInFirstPeriod || (series[3]-series[0]).Round(time.Millisecond) != Seconds(15) {
			t.Errorf("series is %v, expected 4 instants 5 s apart, starting between 10 and 15 s", series)
		}
	}
}

func TestErrorsNameFileKeyAndCause(t *testing.T) {
	const kill = "faults: [{at_s: 1, action: kill, target: "
	const class = "paths: {viewers: [{name: a, share: 1, "
	const pause = "faults: [{at_s: 1, action: pause, target: {tier: edge}, for_s: 2, "
	for suffix, expected := range map[string]string{
		"viewers: {accept_lower: 1}":             "line 9: viewers.accept_lower: unknown key",
		"name: again":                            "line 9: name: duplicate key",
		"seed: 1.7":                              "seed: expected an integer, got 1.7",
		"seed: 010":                              "seed: 010 has a leading zero",
		"seed:":                                  "seed: expected an integer, got no value",
		"byte_divisor: .nan":                     "byte_divisor: expected a finite number",
		"byte_divisor: 0":                        "byte_divisor: 0 is outside",
		"long_tail: {zipf: 1}":                   "long_tail.viewers: required key is missing",
		"long_tail: {viewers: [[1]]}":            "long_tail.viewers[0]: expected a list of 2",
		"expect: {acked_shar_min: 1}":            "expect.acked_shar_min: unknown key",
		"---\nname: second":                      "more than one YAML document",
		"viewers: {unclean_exit_share: 2}":       "viewers.unclean_exit_share: 2 is outside",
		"long_tail: {viewers: [[5, 1], [4, 1]]}": "long_tail.viewers[1]: second 4 is before 5",
		"faults: [{at_s: 1, action: kill, target: {same_as: x}}]":                 `faults[0].target.same_as: "x" is not the id`,
		"faults: [{at_s: 1, action: kill, target: {tier: edge}, for_s: 1}]":       "faults[0].for_s: does not apply",
		"faults: [{at_s: 1, action: pause, target: {tier: edges}, for_s: 1}]":     `faults[0].target.tier: "edges" is not one of`,
		"faults: [{at_s: 1, action: drain, target: {tier: origin}, within_s: 1}]": "drain needs a relay",

		"faults: [{at_s: 1, action: partition, target: {tier: site}, for_s: 1}]":      "site needs topology.site_mbps",
		"faults: [{at_s: 1, action: kill, target: {tier: site}}]":                     `faults[0].action: "kill" is not one of`,
		"faults: [{at_s: 1, action: partition, target: {tier: site}, from: [edge]}]":  "from: does not apply to tier site",
		"faults: [{at_s: 1, action: throttle, target: {tier: site, select: random}}]": "site excludes every other key",
		"expect: {reach: [{from_s: 0, to_s: 1, channel: other}]}":                     `"other" is not a named channel`,
		"expect: {goodput: [{from_s: 0, to_s: 1, channel: star}]}":                    "channel: applies only to reach",
		"viewers: {players: {hls_low_latency: 1}}":                                    "needs topology.tls.http2",

		"paths: {site: {jitter_ms: 1}}":             "paths.site.jitter_ms: unknown key",
		"paths: {site: {rtt_ms: -1}}":               "paths.site.rtt_ms: -1 is outside",
		"paths: {viewers: [{name: a, share: 0.5}]}": "paths.viewers: shares add up to 0.5",
		"paths: {broadcasters: [{share: 1}]}":       "paths.broadcasters[0].name: required key",
		class + "loss_percent: 101}]}":              "paths.viewers[0].loss_percent: 101 is outside",
		class + "jitter_ms: 5}]}":                   "paths.viewers[0].jitter_ms: 5 is above rtt_ms (0)",
		class + "mbps: -2}]}":                       "paths.viewers[0].mbps: -2 is outside",
		class + "max_missed_share: 2}]}":            "paths.viewers[0].max_missed_share: 2 is outside",
		class + "}, {name: a, share: 0}]}":          `paths.viewers[1].name: "a" is used twice`,

		"expect: {site_bits_ratio_max: 1}":                      "expect.site_bits_ratio_max: needs topology.site_mbps",
		kill + "{tier: central, hall: a}}]":                     "target.hall: needs topology.halls",
		kill + "{tier: edge, hall: a}}]":                        `target.hall: does not apply to tier "edge"`,
		kill + "{tier: edge}, may_lower: 2}]":                   "faults[0].may_lower: expected",
		kill + "{tier: edge}, repeat: {every_s: 1, count: 2}}]": `repeat: does not apply to action "kill"`,
		pause + "repeat: {every_s: 1, count: 2}}]":              "repeat.every_s: 1 is below for_s (2)",
		pause + "repeat: {every_s: 3, count: 0}}]":              "repeat.count: 0 is outside",
		pause + "repeat: {count: 2}}]":                          "repeat.every_s: required key is missing",
	} {
		_, err := Parse("test.yaml", []byte(minimalFile+suffix))
		if err == nil || !strings.HasPrefix(err.Error(), "test.yaml: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected %q", suffix, err, expected)
		}
	}
}

func TestCurveEvaluateAndIntegrate(t *testing.T) {
	curve := Curve{{2, 10}, {4, 30}, {4, 50}, {6, 50}}
	for second, expected := range map[float64]float64{0: 10, 3: 20, 4: 50, 9: 50} {
		if actual := curve.Evaluate(second); actual != expected {
			t.Errorf("Evaluate(%g) = %g, expected %g", second, actual, expected)
		}
	}
	if actual := curve.Integrate(1, 7); math.Abs(actual-200) > 1e-9 {
		t.Errorf("Integrate(1, 7) = %g, expected 200", actual)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalFile)
	f.Add("a: &a [*a]")
	f.Add(minimalFile + "paths: {site: {rtt_ms: 40}, viewers: [{name: a, share: 1, rtt_ms: 9, jitter_ms: 2, mbps: 2}]}")
	f.Fuzz(func(t *testing.T, text string) {
		scenario, err := Parse("fuzz.yaml", []byte(text))
		if err != nil {
			return
		}
		data, err := scenario.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(parseText(t, string(data)), scenario) {
			t.Errorf("scenario changed:\n%s", data)
		}
	})
}
