package deterministic

import (
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// siteSurgeFormat takes the rate of the site's link and the faults. The edges hold about 1,700 of the 3,200 viewers,
// and the central relays could hold 1,000 more, which need 1,300 Mbit/s of that link. The copies need about 250.
const siteSurgeFormat = `
name: site-surge
duration_s: 55
byte_divisor: 25
renditions: [{name: mid, kbps: 1200, share: 1}]
topology:
  site_mbps: %d
  edges: {per_region: {r01: 6, r02: 6}, mbps: [220]}
  central: {count: 6, mbps: 600}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 1], [3, 30]]}
channels: [{name: star, viewers: [[0, 0], [5, 50], [12, 50], [15, 3000]], session: {median_s: 150, sigma: 1.0}}]
long_tail: {viewers: [[0, 0], [3, 0], [6, 200]], zipf: 1.0, home_region_share: 0.5}
faults: [%s]
expect: {reach: [{from_s: 42, to_s: 51, channel: star, min: %v}]}
`

// siteShortageFormat takes the rate of the site's link and the faults. The copies need about 310 Mbit/s, of which the
// sale's 60 come last.
const siteShortageFormat = `
name: site-shortage
duration_s: 50
byte_divisor: 25
renditions: [{name: low, kbps: 1200, share: 0.5}, {name: high, kbps: 2560, share: 0.5}]
topology:
  site_mbps: %d
  edges: {per_region: {r01: 8, r02: 8}, mbps: [400]}
  central: {count: 3, mbps: 1500}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 1], [2, 40]]}
channels: [{name: star, viewers: [[0, 0], [16, 0], [19, 1500]], session: {median_s: 150, sigma: 1.0}}]
long_tail: {viewers: [[0, 0], [2, 0], [14, 400]], zipf: 1.0, home_region_share: 0.5}
faults: [%s]
expect: {reach: [%s]}
`

func TestSiteLinkThatIsShorterThanTheCopies(t *testing.T) {
	for name, test := range map[string]struct {
		siteMbps      int
		isDeclared    bool
		faults, reach string
	}{
		"degrades nobody if it is declared": {siteMbps: 290, isDeclared: true, reach: "{from_s: 30, to_s: 46, min: 0.5}"},
		"keeps the sale when it is halved, and recovers within 10 s": {
			siteMbps: 440,
			faults:   "{at_s: 24, action: throttle, target: {tier: site}, factor: 0.5, for_s: 10, max_missed: 19, may_shed: true}",
			reach:    "{from_s: 24, to_s: 34, channel: star, min: 0.93}, {from_s: 44, to_s: 46, min: 0.95}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := fmt.Appendf(nil, siteShortageFormat, test.siteMbps, test.faults, test.reach)
			s, err := scenario.Parse("site-shortage.yaml", text)
			if err != nil {
				t.Fatal(err)
			}
			if report := runBehindSiteLink(t, s, test.isDeclared); !report.Passed {
				t.Errorf("violations = %v and reach = %.3f, expected none and %s",
					report.Violations, report.Metrics.Reach, test.reach)
			}
		})
	}
}

func TestSurgeUsesTheSiteLinkWithoutCollapsingIt(t *testing.T) {
	const (
		leaderKill      = "{at_s: 14, action: kill, target: {tier: directory, select: leader}}"
		directoryOutage = "{at_s: 13, action: pause, target: {tier: directory}, for_s: 30}"
		slowLink        = "{at_s: 22, action: throttle, target: {tier: site}, factor: 0.5, for_s: 10, " +
			"max_missed: 14, may_shed: true}"
	)
	for name, test := range map[string]struct {
		siteMbps   int
		isDeclared bool
		faults     string
		minReach   float64
	}{
		"ample":            {siteMbps: 20_000, minReach: 0.8},
		"short":            {siteMbps: 900, minReach: 0.58},
		"declared":         {siteMbps: 900, isDeclared: true, minReach: 0.63},
		"new leader":       {siteMbps: 900, faults: leaderKill, minReach: 0.58},
		"directory outage": {siteMbps: 900, faults: directoryOutage, minReach: 0.55},
		"link slows":       {siteMbps: 900, faults: slowLink, minReach: 0.53},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := fmt.Appendf(nil, siteSurgeFormat, test.siteMbps, test.faults, test.minReach)
			s, err := scenario.Parse("site-surge.yaml", text)
			if err != nil {
				t.Fatal(err)
			}
			if report := runBehindSiteLink(t, s, test.isDeclared); !report.Passed {
				t.Errorf("violations = %v and reach = %.3f, expected none and at least %v",
					report.Violations, report.Metrics.Reach, test.minReach)
			}
		})
	}
}

func runBehindSiteLink(t *testing.T, s *scenario.Scenario, isDeclared bool) *verify.Report {
	var options Options
	if isDeclared {
		options.Admission.SiteRate = s.ScaleMbps(s.Topology.SiteMbps) * 1e6 / 8
	}
	result, err := Run(t.Context(), s, options)
	if err != nil {
		t.Fatal(err)
	}
	return result.Report
}
