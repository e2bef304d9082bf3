package encoder

import "testing"

func TestUndefinedParameterIsRefused(t *testing.T) {
	for _, query := range []string{"bitrat=3M", "bitrate=1M&bitrate=2M", "lower=yes", "bitrate=3M;lower=1"} {
		if _, _, err := parseParameters("token=T&" + query); err == nil {
			t.Errorf("%s was accepted", query)
		}
	}
	bitrates, acceptsLower, err := parseParameters("token=T&bitrate=1M,3M&lower=1")
	if err != nil || len(bitrates) != 2 || !acceptsLower {
		t.Errorf("bitrates %v, acceptsLower %t and error %v, expected two bitrates and true", bitrates, acceptsLower, err)
	}
}
