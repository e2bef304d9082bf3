package autoscale

import (
	"strings"
	"testing"
	"time"
)

func TestViewerRateFollowsTheSalesOwnStream(t *testing.T) {
	// The present viewers request 100 on average, of streams whose highest rendition costs 200.
	busy, idle, catalog := totals{viewerCount: 1000, viewerDemand: 100_000}, totals{}, Catalog{MeanHighestRate: 300, WatchedHighestRate: 200}
	for name, test := range map[string]struct {
		totals   totals
		sale     Sale
		expected float64
	}{
		"one rendition":                {busy, Sale{LowestRate: 500, HighestRate: 500}, 500},
		"one low rendition":            {busy, Sale{LowestRate: 20, HighestRate: 20}, 20},
		"ladder":                       {busy, Sale{LowestRate: 100, HighestRate: 800}, 400},
		"ladder without an audience":   {idle, Sale{LowestRate: 100, HighestRate: 800}, 800},
		"unknown stream":               {busy, Sale{}, 100},
		"unknown, without an audience": {idle, Sale{}, 300},
	} {
		if actual := test.totals.estimateViewerRate(test.sale, catalog); actual != test.expected {
			t.Errorf("%s: the rate is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestSaleThatExceedsTheQuotaGetsAWarning(t *testing.T) {
	newSale := func(stream string, opensHour, viewerCount int) Sale {
		opens := time.Date(2030, 1, 1, opensHour, 0, 0, 0, time.UTC)
		return Sale{Stream: stream, Opens: opens, Ends: opens.Add(2 * time.Hour), ExpectedViewers: viewerCount, LowestRate: 1, HighestRate: 1}
	}
	observation := Observation{
		Relays: []Relay{{ID: "edge", Phase: Active, Reported: true, Load: Load{Limit: 1300}}},
		Sales:  []Sale{newSale("first", 0, 2000), newSale("overlapping", 1, 2000), newSale("later", 3, 2000), newSale("small", 9, 900)},
	}
	for _, test := range []struct {
		index, quota int
		expected     string
	}{{0, 2, ""}, {0, 1, "needs 2 instances"}, {1, 2, "needs 5 instances"}, {2, 2, ""}, {2, 0, "is off"}, {3, 0, ""}} {
		actual := CheckSale(Settings{InstanceRate: 1000, Quota: test.quota}, observation, observation.Sales[test.index])
		if !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("%+v: the warning is %q", test, actual)
		}
	}
}
