//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"
)

// Each nginx is one process. The upstream takes both copies, and reports the bytes that it has received.
const (
	commonSettings = "load_module %s; daemon off; master_process off; error_log stderr error; pid %s; events { worker_connections 8192; }\n"
	serverSettings = `rtmp { access_log off; server { listen %s; chunk_size 65536;
		application live { live on; push rtmp://%[2]s/a; push rtmp://%[2]s/b; } } }`
	upstreamSettings = `rtmp { access_log off; server { listen %s; chunk_size 65536; application a { live on; } application b { live on; } } }
		http { access_log off; client_body_temp_path %[3]s; proxy_temp_path %[3]s; fastcgi_temp_path %[3]s; uwsgi_temp_path %[3]s; scgi_temp_path %[3]s;
		server { listen %[2]s; location / { rtmp_stat all; } } }`
)

var receivedPattern = regexp.MustCompile(`<bytes_in>(\d+)</bytes_in>`)

func (b *benchmark) startNginx(_ context.Context, c *cleanups) (*server, error) {
	addresses, err := findFreeAddresses(3)
	if err != nil {
		return nil, err
	}
	serverAddress, upstreamAddress, statusAddress := addresses[0], addresses[1], addresses[2]
	newCommand := func(name, settings string) (*exec.Cmd, error) {
		path := filepath.Join(b.directory, name+".conf")
		command := exec.Command("nginx", "-e", "stderr", "-c", path)
		command.Stderr = os.Stderr
		return command, os.WriteFile(path, []byte(fmt.Sprintf(commonSettings, b.nginxModule, path+".pid")+settings), 0o600)
	}
	upstream, upstreamErr := newCommand("upstream", fmt.Sprintf(upstreamSettings, upstreamAddress, statusAddress, b.directory))
	pushing, err := newCommand("server", fmt.Sprintf(serverSettings, serverAddress, upstreamAddress))
	if err := cmp.Or(upstreamErr, err, b.pinCommand(pushing), c.startProcess(upstream), c.startProcess(pushing)); err != nil {
		return nil, err
	}
	time.Sleep(time.Second / 2) // a failed start shows in getCarried
	s := &server{processID: pushing.Process.Pid, getCarried: func() (float64, error) {
		size, err := fetchNumber("http://"+statusAddress, receivedPattern)
		return 8 * size / (2 * (videoBitrate + audioBitrate)), err
	}}
	return s, b.startEncoders(c, s, func(stream string) []string {
		return b.listRTMPArguments(fmt.Sprintf("rtmp://%s/live/%s", serverAddress, stream))
	})
}
