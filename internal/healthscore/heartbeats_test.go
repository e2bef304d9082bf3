package healthscore

import "testing"

func TestHeartbeatModeFollowsTheCPU(t *testing.T) {
	collapse := Evidence{Cores: 0.2, NeededCores: 0.4, IsShortOfCPU: true, HasCollapsed: true, HasLoad: true}
	for name, test := range map[string]struct {
		evidence       Evidence
		hasAlternative bool
		expected       HeartbeatMode
	}{
		"spare CPU":                 {Evidence{Cores: 1, NeededCores: 0.3}, true, HeartbeatsPrompt},
		"busy":                      {Evidence{Cores: 1, NeededCores: 0.4}, true, HeartbeatsUsual},
		"a third too little":        {Evidence{Cores: 0.2, NeededCores: 0.3, HasLoad: true}, true, HeartbeatsOff},
		"collapsed":                 {collapse, true, HeartbeatsOff},
		"collapsed, no alternative": {collapse, false, HeartbeatsUsual},
	} {
		tier := newTestTier(10)
		relay := tier.relays[0]
		relay.evidence = test.evidence
		tier.run(tickInterval)
		policy := relay.GetHeartbeatPolicy(&relay.evidence, test.hasAlternative)
		if mode := policy.GetMode(tier.now.Add(tickInterval + disturbingDelay - 1)); mode != test.expected {
			t.Errorf("%s: mode = %d, expected %d", name, mode, test.expected)
		}
	}
}
