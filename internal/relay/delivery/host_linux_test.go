package delivery

import (
	"net"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
)

func TestOnlyADefaultRouteNeedsTheInitialWindow(t *testing.T) {
	_, everything, _ := net.ParseCIDR("0.0.0.0/0")
	_, local, _ := net.ParseCIDR("192.0.2.0/24")
	warnings := checkRoutes([]netlink.Route{
		{Dst: local},
		{Dst: everything, Gw: net.IPv4(192, 0, 2, 1), InitCwnd: minInitialWindow},
		{Dst: everything, Gw: net.IPv4(192, 0, 2, 2)},
	})
	if len(warnings) != 1 || !strings.Contains(warnings[0], "192.0.2.2") {
		t.Errorf("warnings are %q, expected one for 192.0.2.2", warnings)
	}
}
