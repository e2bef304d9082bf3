package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/bench/internal/srs"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
)

// mediaMTXSettings takes the RTMP and HTTP addresses. Its part and segment durations are MediaMTX's defaults, and equal Vokalo's.
const mediaMTXSettings = `logLevel: warn
rtsp: false
webrtc: false
srt: false
rtmpAddress: %s
hlsAddress: %s
hlsVariant: lowLatency
hlsAlwaysRemux: true
hlsSegmentDuration: 1s
hlsPartDuration: 200ms
paths:
  all_others:
`

// peer is another server, from a binary that the user supplies. Its contender's source is the path to play.
type peer struct {
	contender
	path           string
	formatSettings func(rtmpAddress, httpAddress string) string
	flags          []string // before the path of the settings file
}

func listPeers(o options) []peer {
	return slices.DeleteFunc([]peer{
		{contender{"SRS HTTP-FLV, mpegts.js", "peer-flv", "/live/" + stream + ".flv"}, o.srsPath,
			func(rtmp, http string) string { return srs.FormatSettings(rtmp, http, 0) }, []string{"-c"}},
		{contender{"MediaMTX LL-HLS, hls.js", "peer-hls", "/live/" + stream + "/index.m3u8"}, o.mediaMTXPath,
			func(rtmp, http string) string { return fmt.Sprintf(mediaMTXSettings, rtmp, http) }, nil},
	}, func(p peer) bool { return p.path == "" })
}

// start returns once the peer accepts connections.
func (p peer) start(
	directory string, links network.Network, nodeIndex int,
) (publishURL string, played contender, stop func(), err error) {
	link, err := links.Attach(nodeIndex, network.Rates{})
	if err != nil {
		return "", played, nil, err
	}
	endpoint := link.GetEndpoint()
	addresses := [...]string{cluster.GetRTMPAddress(endpoint), endpoint.GetListenAddress(network.PublicPortOffset)}
	settingsPath := filepath.Join(directory, p.player+".yml")
	if err := os.WriteFile(settingsPath, []byte(p.formatSettings(addresses[0], addresses[1])), 0o600); err != nil {
		return "", played, nil, err
	}
	executable, err := filepath.Abs(p.path)
	if err != nil {
		return "", played, nil, err
	}
	command := exec.Command(executable, append(p.flags, settingsPath)...)
	command.Dir, command.Stdout, command.Stderr = directory, os.Stderr, os.Stderr
	if err := link.StartProcess(command); err != nil {
		return "", played, nil, err
	}
	stop = newStopper(command)
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var conn net.Conn
		if conn, err = net.Dial("tcp", addresses[0]); err == nil {
			played = contender{p.name, p.player, "http://" + addresses[1] + p.source}
			return "rtmp://" + addresses[0] + "/live/" + stream, played, stop, conn.Close()
		}
	}
	stop()
	return "", played, nil, err
}
