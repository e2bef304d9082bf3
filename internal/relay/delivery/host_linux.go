package delivery

import (
	"fmt"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
)

// minInitialWindow, in packets, takes the first part of a low rendition in one round trip.
const minInitialWindow = 24

// CheckHost describes each setting of the host that delays distant viewers, with its remedy.
func CheckHost() (warnings []string) {
	if err := CheckBBR(); err != nil {
		warnings = append(warnings, fmt.Sprintf("BBR is not available: %v", err))
	}
	value, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle") // a container may hide it
	if strings.TrimSpace(string(value)) == "1" {
		warnings = append(warnings, "net.ipv4.tcp_slow_start_after_idle is 1, expected 0: install sysctl.conf")
	}
	routes, _ := netlink.RouteList(nil, netlink.FAMILY_ALL) // a sandbox may refuse netlink
	return append(warnings, checkRoutes(routes)...)
}

func checkRoutes(routes []netlink.Route) (warnings []string) {
	for _, route := range routes {
		isDefault := route.Dst == nil || route.Dst.IP.IsUnspecified()
		if isDefault && route.InitCwnd < minInitialWindow {
			const format = "the default route via %v has no initcwnd of at least %d: run initial-window.sh"
			warnings = append(warnings, fmt.Sprintf(format, route.Gw, minInitialWindow))
		}
	}
	return warnings
}
