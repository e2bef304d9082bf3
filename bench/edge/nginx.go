//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"text/template"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/segment"
)

//go:embed nginx.conf
var nginxTemplate string

// Playlists are requested by segment number, as with blocking reloads, so a cached one is never stale.
const (
	playlistPath = "/s%d-%d.m3u8"
	segmentPath  = "/s%d-%d.m4s"
)

// packager is the HLS origin. Segment N of a stream ends N seconds after start, plus the stream's phase.
type packager struct {
	segmentSizes []int
	start        time.Time
	// spreadPolls spreads a stream's players over the second. That suits a full link; polling together saves nginx CPU time.
	spreadPolls bool
}

func formatPlaylist(streamIndex, number int) []byte {
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", number-2)
	for listed := number - 2; listed <= number; listed++ {
		playlist = fmt.Appendf(playlist, "#EXTINF:1,\n"+segmentPath+"\n", streamIndex, listed)
	}
	return playlist
}

func (p *packager) buildFile(path string) []byte {
	var streamIndex, number int
	if _, err := fmt.Sscanf(path, segmentPath, &streamIndex, &number); err != nil {
		return formatPlaylist(streamIndex, number)
	}
	payload := make([]byte, p.segmentSizes[streamIndex])
	newPayloadKey(streamIndex, segment.Sequence(number)).Fill(payload, 0)
	return payload
}

func (p *packager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	file := p.buildFile(r.URL.Path)
	w.Header().Set("Content-Length", strconv.Itoa(len(file)))
	w.Write(file)
}

// writeFiles keeps directory two segments ahead of the players until ctx ends.
func (p *packager) writeFiles(ctx context.Context, directory string) {
	for number := 0; sleep(ctx, time.Until(p.start.Add(time.Duration(number-2)*time.Second))) == nil; number++ {
		for streamIndex := range p.segmentSizes {
			for _, format := range []string{playlistPath, segmentPath} {
				path := fmt.Sprintf(format, streamIndex, number)
				os.WriteFile(directory+path, p.buildFile(path), 0o600) // a failure shows as the players' 404
				os.Remove(directory + fmt.Sprintf(format, streamIndex, number-10))
			}
		}
	}
}

// watch fetches the playlist and the new segment once a second. A player that is late skips to the live edge.
func (p *packager) watch(v *viewer) error {
	firstEnd := p.start.Add(getPhase(v.streamIndex, len(p.segmentSizes)))
	var pollOffset time.Duration
	if p.spreadPolls {
		pollOffset = getPhase(v.index%100, 100)
	}
	reader := bufio.NewReaderSize(v.conn, 512)
	fetchFile := func(format string, number int) (*http.Response, error) {
		if _, err := fmt.Fprintf(v.conn, "GET "+format+" HTTP/1.1\r\nHost: %s\r\n\r\n", v.streamIndex, number, serverName); err != nil {
			return nil, err
		}
		return readResponse(reader)
	}
	v.markAdmitted()
	for number := 0; ; number++ {
		number = max(number, int((time.Since(firstEnd)-pollOffset)/time.Second)-1)
		endedAt := firstEnd.Add(time.Duration(number) * time.Second)
		time.Sleep(time.Until(endedAt.Add(pollOffset)))
		response, err := fetchFile(playlistPath, number)
		if err != nil {
			return err
		}
		if playlist, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(playlist, formatPlaylist(v.streamIndex, number)) {
			return errors.Join(fmt.Errorf("playlist %d differs", number), err)
		}
		if response, err = fetchFile(segmentPath, number); err != nil {
			return err
		}
		if err := v.readPayload(response.Body, segment.Sequence(number), int(response.ContentLength), endedAt); err != nil {
			return err
		}
	}
}

// startNginx starts nginx with its files on a private tmpfs of huge pages.
func (t *testbed) startNginx(ctx context.Context, s setup) (*server, error) {
	link, err := t.attachLink(s, network.Rates{Inbound: config.ConvertMbps(s.linkMbps), Outbound: config.ConvertMbps(s.linkMbps)})
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(t.directory, "nginx-")
	if err != nil {
		return nil, err
	}
	upstream, err := net.Listen("tcp", netip.AddrPortFrom(t.getNetwork(s).GetLauncherAddress(), 0).String())
	if err != nil {
		return nil, err
	}
	source := &packager{segmentSizes: s.segmentSizes, start: time.Now().Add(time.Second), spreadPolls: s.shaped}
	go http.Serve(upstream, source)
	nginx := &server{setup: s, address: netip.MustParseAddrPort(link.GetEndpoint().GetListenAddress(0)), watch: source.watch}
	writeFiles := source.writeFiles
	if s.usesHLS {
		live := &staticLive{start: source.start, segmentSize: s.segmentSizes[0], shape: synthetic.Shape{ChunkDuration: time.Second}}
		if s.hasParts {
			live.shape.ChunkDuration = t.partDuration
		}
		writeFiles = live.writeFiles
		nginx.watch = func(v *viewer) error { return watchLikeHLSJS(v, staticEntryPath, live.getHoldTime) }
	}
	usesFiles := t.staticFiles || s.usesHLS
	var settings bytes.Buffer
	err = template.Must(template.New("").Parse(nginxTemplate)).Execute(&settings, map[string]any{
		"WorkerCount": s.coreCount, "AffinityMask": formatCoreMask(t.cores[:s.coreCount]),
		"Directory": directory, "Upstream": upstream.Addr(), "Address": nginx.address,
		"Secure": s.secure, "Certificate": t.certificatePath, "StaticFiles": usesFiles, "HTTP2": s.usesHTTP2,
	})
	command := exec.Command("unshare", "--mount", "sh", "-c", `mount -t tmpfs -o huge=within_size nginx "$0" && exec nginx -e stderr -c "$0.conf"`, directory)
	command.Stderr = os.Stderr
	if err = errors.Join(err, os.WriteFile(directory+".conf", settings.Bytes(), 0o600), t.pinCommand(command, s.coreCount)); err == nil {
		err = link.StartProcess(command)
	}
	if err != nil {
		return nil, fmt.Errorf("start nginx: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	nginx.processID = command.Process.Pid
	nginx.stop = func() {
		cancel()
		command.Process.Signal(syscall.SIGTERM)
		command.Wait()
		upstream.Close()
	}
	time.Sleep(time.Until(source.start) / 2) // a failed start shows when the players connect
	if usesFiles {
		go writeFiles(ctx, fmt.Sprintf("/proc/%d/root%s", nginx.processID, directory))
		time.Sleep(time.Until(source.start))
	}
	return nginx, nil
}
