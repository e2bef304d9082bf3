// Package srs configures the SRS server that benchmarks run as a peer.
package srs

import (
	"fmt"
	"time"
)

// FormatSettings returns a settings file for RTMP input and HTTP-FLV output at /live/STREAM.flv, with the options of
// SRS's low-latency sample. SRS merges a viewer's frames for writeInterval, or for 10 ms if that is 0; the sample has 100 ms.
// It writes its process ID into its working directory.
func FormatSettings(rtmpAddress, httpAddress string, writeInterval time.Duration) string {
	return fmt.Sprintf(`max_connections 10000;
daemon off;
pid srs.pid;
srs_log_tank console;
srs_log_level_v2 error;
rtmp { listen %s; }
http_server { enabled on; listen %s; }
vhost __defaultVhost__ {
    http_remux { enabled on; mount [vhost]/[app]/[stream].flv; }
    tcp_nodelay on;
    min_latency on;
    play { gop_cache off; queue_length 10; mw_latency %d; mw_msgs 0; }
    publish { mr off; }
}
`, rtmpAddress, httpAddress, writeInterval.Milliseconds())
}
