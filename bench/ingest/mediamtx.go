//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// mediaMTXSettings makes MediaMTX package every stream as fragmented MP4, as a relay does. It sends that nowhere.
const mediaMTXSettings = `logLevel: error
rtsp: false
rtmp: false
api: true
apiAddress: %s
hlsAddress: %s
hlsAlwaysRemux: true
hlsSegmentDuration: 1s
hlsPartDuration: 200ms
webrtcAddress: %s
webrtcLocalUDPAddress: %[3]s
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
srtAddress: %s
paths:
  all_others:
`

// startMediaMTX takes the sellers by protocol, which is "whip" or "srt".
func (b *benchmark) startMediaMTX(protocol string) starter {
	return func(_ context.Context, c *cleanups) (*server, error) {
		addresses, err := findFreeAddresses(4)
		if err != nil {
			return nil, err
		}
		apiAddress, whipAddress, srtAddress := addresses[0], addresses[2], addresses[3]
		path := filepath.Join(b.directory, "mediamtx.yml")
		settings := fmt.Sprintf(mediaMTXSettings, apiAddress, addresses[1], whipAddress, srtAddress)
		command := exec.Command(b.mediaMTX, path)
		if command.Err != nil {
			return nil, fmt.Errorf("-mediamtx: %w", command.Err)
		}
		command.Stdout, command.Stderr = os.Stderr, os.Stderr
		if err := cmp.Or(os.WriteFile(path, []byte(settings), 0o600), b.pinCommand(command), c.startProcess(command)); err != nil {
			return nil, err
		}
		time.Sleep(time.Second) // a failed start shows in getCarried
		s := &server{processID: command.Process.Pid, getCarried: func() (float64, error) {
			size, err := fetchReceivedSize(apiAddress)
			return 8 * size / (videoBitrate + audioBitrate), err
		}}
		return s, b.startEncoders(c, s, func(stream string) []string {
			if protocol == "whip" {
				return b.listWHIPArguments(fmt.Sprintf("http://%s/%s/whip", whipAddress, stream))
			}
			return b.listSRTArguments(srtAddress, "publish:"+stream)
		})
	}
}

// fetchReceivedSize returns the bytes that have arrived for all of MediaMTX's paths.
func fetchReceivedSize(apiAddress string) (size float64, err error) {
	response, err := http.Get("http://" + apiAddress + "/v3/paths/list?itemsPerPage=100000")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var list struct {
		Items []struct{ BytesReceived float64 }
	}
	err = json.NewDecoder(response.Body).Decode(&list)
	for _, item := range list.Items {
		size += item.BytesReceived
	}
	return size, err
}
