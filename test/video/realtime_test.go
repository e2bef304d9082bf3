//go:build video

package video

import "testing"

// These tests measure time. Those of one group run beside each other, and beside no test that encodes at full speed.

func TestRealTimePlayback(t *testing.T) {
	runGroup(t, map[string]func(*testing.T){
		"relay faults":  testPlayerThroughRelayFaults,
		"cues":          testCuesFireAtTheirPictures,
		"stopped video": testBrowsersPlayOnWhileVideoIsStopped,
		"low latency":   testLowLatencyHLS,
	})
}

func TestRealTimePhones(t *testing.T) {
	runGroup(t, map[string]func(*testing.T){
		"links":   testPlayerOnAPhonesLink,
		"devices": testPlayerOnAPhone,
		"CDN":     testPlayersOverflowToACDNAndReturn,
	})
}

// Seven players at once need several cores, and fall far behind beside other tests.
func TestRealTimeStockPlayers(t *testing.T) {
	t.Run("relays", testStockPlayersThroughScaleInAndRestarts)
	t.Run("CDN", testStockPlayersOverflowToTheCDNAndSteeredOnesReturn)
}

func runGroup(t *testing.T, tests map[string]func(*testing.T)) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}
