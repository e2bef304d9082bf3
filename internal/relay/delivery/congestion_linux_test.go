package delivery

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestUnavailableCongestionControlIsReported(t *testing.T) {
	if err := checkCongestionControl("reno"); err != nil {
		t.Errorf("reno is always allowed, but gave %v", err)
	}
	if err := checkCongestionControl("absent"); err == nil || !strings.Contains(err.Error(), "module tcp_absent") {
		t.Errorf("error is %v, expected the module's name", err)
	}
}

func TestSuppliedSystemFilesPermitBBR(t *testing.T) {
	for name, pattern := range map[string]string{"modules.conf": `^tcp_bbr$`, "sysctl.conf": `^net\.ipv4\.tcp_allowed_congestion_control = .*\bbbr\b`} {
		content, err := os.ReadFile("../../../deploy/systemd/" + name)
		if err != nil || !regexp.MustCompile("(?m)"+pattern).Match(content) {
			t.Errorf("%s has no line that matches %s (error %v)", name, pattern, err)
		}
	}
}
