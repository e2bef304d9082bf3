package cluster

import "testing"

func TestCPUPeriodGrowsToKeepTheQuotaAtOneMillisecond(t *testing.T) {
	for _, test := range []struct {
		cores         float64
		quota, period int
	}{{2, 20_000, 10_000}, {0.1, 1000, 10_000}, {0.04, 1000, 25_000}, {0.001, 1000, 1_000_000}} {
		if quota, period := computeCPUQuota(test.cores); quota != test.quota || period != test.period {
			t.Errorf("%g cores give %d of %d µs, expected %d of %d", test.cores, quota, period, test.quota, test.period)
		}
	}
}
