package health

import (
	"fmt"
	"testing"
	"time"
)

func TestOutageOfTheDirectoryIsAnIncident(t *testing.T) {
	for name, test := range map[string]struct {
		gaps     [][]time.Duration // in seconds, of each node's heartbeats
		expected time.Duration
	}{
		"a new cluster":              {[][]time.Duration{{0, 0, 1}}, 0},
		"an election":                {[][]time.Duration{{1, 3, 1}}, 0},
		"an election and a cut node": {[][]time.Duration{{1, 600, 1}, {1, 2, 1}}, 0},
		"no leader":                  {[][]time.Duration{{1, 600, 1}, {1, 30, 1}, {1}, {0, 0, 1}}, 30},
	} {
		var meter OutageMeter
		now := time.Unix(1000, 0)
		for node, gaps := range test.gaps {
			for _, gap := range gaps {
				meter.AddHeartbeat(now, fmt.Sprint(node), gap*time.Second)
			}
		}
		incident, isFound := meter.TakeIncident(now.Add(outageReportTime))
		if isFound != (test.expected > 0) || isFound && incident.Until.Sub(incident.Since) != test.expected*time.Second {
			t.Errorf("%s gave the incident %+v, expected one of %d s", name, incident, test.expected)
		}
	}
}
