package config

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestRackDefaultsToTheAdvertisedHost(t *testing.T) {
	for _, test := range []struct{ advertise, rack, expected string }{
		{"10.0.0.7:7000", "", "10.0.0.7"},
		{"[2001:db8::7]:7000", "", "2001:db8::7"},
		{"10.0.0.7:7000", "row-3", "row-3"},
		{"127.0.0.2:7000", "", ""},
		{"localhost:7000", "row-3", "row-3"},
	} {
		node := Node{Advertise: test.advertise, Relay: Relay{Rack: test.rack}}
		if rack := node.Describe(topology.RoleRelay).Rack; rack != test.expected {
			t.Errorf("advertise %q and rack %q give rack %q, expected %q", test.advertise, test.rack, rack, test.expected)
		}
	}
}
