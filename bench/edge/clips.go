//go:build linux

package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	clipSegmentCount = 20
	clipSegmentSize  = 300_000
	// Players arrive within arrivalTime, start at their first segment, and stay bufferedCount segments ahead.
	arrivalTime   = 2 * time.Second
	bufferedCount = 3
	// clipLiveCount live viewers share the edge with the players of a clip.
	clipLiveCount = 100
	// rewindSegmentCount are recorded before viewers rewind, each to a random one.
	rewindSegmentCount = 60
)

// recording is what players of a recording request.
type recording struct {
	playlistTarget string
	// listTargets returns the targets of the segments that one player plays, by their indexes.
	listTargets func(playlist string) (firstIndex int, targets []string)
	isReloaded  bool // every second segment, as an event playlist is
}

// playback is the result of one player.
type playback struct {
	startDelay time.Duration
	stallCount int
	err        error
}

// compareClips has a crowd play one clip on one core, and fails unless the relay carries it.
func compareClips(ctx context.Context, t *testbed) error {
	playerCount, size := cmp.Or(t.viewerCount, 3000), cmp.Or(t.segmentSize, clipSegmentSize)
	fmt.Printf("%d players of a %d s clip of %d B/s, which arrive within %v; server on 1 core\n",
		playerCount, clipSegmentCount, size, arrivalTime)
	t.hls = true
	s := setup{coreCount: 1, linkMbps: upstreamMbps, segmentSizes: []int{size}, secure: t.transport == "tls"}
	var failures []error
	for range t.runCount {
		for _, c := range t.listContenders() {
			err := t.runWithAudience(ctx, c.start, s, func(a *audience) error {
				if a.server.cluster == nil {
					return ignoreStalls(a.playRecording(c.name, playerCount, newNginxClip()))
				}
				return a.measureClip(playerCount)
			})
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// measureRewind has a tenth of one edge's live viewers rewind at once. They keep their live sessions, as on the watch
// page.
func measureRewind(ctx context.Context, t *testbed) (err error) {
	liveCount, size := cmp.Or(t.viewerCount, 3000), cmp.Or(t.segmentSize, defaultSegmentSize)
	fmt.Printf("%d live viewers of %d B/s, of whom a tenth rewind within %v; server on 1 core\n", liveCount, size,
		arrivalTime)
	t.hls = true
	s := setup{coreCount: 1, linkMbps: cpuLinkFactor * float64(liveCount*size) * 8 / 1e6, segmentSizes: []int{size}}
	for run := 0; run < t.runCount && err == nil; run++ {
		err = t.runWithAudience(ctx, t.startRelay, s, func(a *audience) error {
			token, err := a.server.cluster.SignToken(auth.ScopeReplay, formatStream(0))
			if err = cmp.Or(err, a.joinViewers(liveCount, getFirstStream),
				sleep(a.ctx, rewindSegmentCount*time.Second)); err != nil {
				return err
			}
			rewound := newRelayRecording(token, replay.ShowPrefix+"1", replay.EventName,
				rewindSegmentCount-clipSegmentCount)
			rewound.isReloaded = true
			return a.playRecording("vokalo", liveCount/10, rewound)
		})
	}
	return err
}

func newNginxClip() recording {
	var targets []string
	for index := range clipSegmentCount {
		targets = append(targets, fmt.Sprintf(segmentPath, 0, index))
	}
	listTargets := func(string) (int, []string) { return 0, targets }
	return recording{playlistTarget: fmt.Sprintf(playlistPath, 0, 0), listTargets: listTargets}
}

// newRelayRecording plays clipSegmentCount segments from one of the first maxSkippedCount+1.
func newRelayRecording(token, selection, name string, maxSkippedCount int) recording {
	directory := replay.FormatSharedPath(formatStream(0), token) + "/" + selection
	listTargets := func(playlist string) (firstIndex int, targets []string) {
		for line := range strings.Lines(playlist) {
			if !strings.HasPrefix(line, "#") {
				targets = append(targets, path.Join(directory, strings.TrimSpace(line)))
			}
		}
		targets = targets[rand.IntN(maxSkippedCount+1):][:clipSegmentCount]
		fmt.Sscanf(path.Base(targets[0]), "%d", &firstIndex) // a wrong index fails the check of the bytes
		return firstIndex, targets
	}
	return recording{playlistTarget: directory + "/" + name, listTargets: listTargets}
}

// measureClip makes a clip of the live stream, and plays it beside live viewers.
func (a *audience) measureClip(playerCount int) error {
	local, stream := a.server.cluster, formatStream(0)
	if err := cmp.Or(a.joinViewers(clipLiveCount, getFirstStream),
		sleep(a.ctx, clipSegmentCount*time.Second)); err != nil {
		return err
	}
	start := time.Now()
	clip, err := local.Admin.CreateClip(a.ctx, stream, admin.ClipRequest{
		Start: start.Add(-(clipSegmentCount + 1) * time.Second), End: start.Add(-time.Second),
	})
	if err != nil {
		return err
	}
	creationTime := time.Since(start)
	token, err := local.GetKeys().SignClipToken(stream, clip.ID, time.Now(), time.Hour)
	if err != nil {
		return err
	}
	playErr := a.playRecording("vokalo", playerCount,
		newRelayRecording(token, replay.ClipPrefix+clip.ID, replay.PlaylistName, 0))
	readCount, relayCount, err := countHallReads(a.ctx, local)
	fmt.Printf("       the clip was made in %.2f s; its %d segments left the halls %d times in all\n",
		creationTime.Seconds(), clipSegmentCount, readCount)
	if err == nil && readCount > clipSegmentCount*relayCount {
		err = fmt.Errorf("the halls sent %d segments, expected at most %d to each of %d relays", readCount,
			clipSegmentCount, relayCount)
	}
	return errors.Join(playErr, err)
}

func countHallReads(ctx context.Context, local *cluster.Cluster) (readCount, relayCount uint64, err error) {
	for _, node := range local.ListNodes() {
		if node.Tier == scenario.TierCentral || node.Tier == scenario.TierEdge {
			relayCount++
		}
	}
	for _, address := range local.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress) {
		client, err := history.Dial(ctx, address, local.GetKeys())
		if err != nil {
			return 0, 0, err
		}
		status, err := client.GetStatus(ctx)
		if client.Close(); err != nil {
			return 0, 0, err
		}
		readCount += status.ReplayedCount
	}
	return readCount, relayCount, nil
}

var errStalled = errors.New("players have stalled")

func ignoreStalls(err error) error {
	if errors.Is(err, errStalled) {
		return nil
	}
	return err
}

// playRecording fails unless every player finishes without a stall, and every live viewer gets each segment in time.
func (a *audience) playRecording(serverName string, playerCount int, r recording) error {
	liveViewers, results := map[*viewer]bool{}, make([]playback, playerCount)
	for _, v := range a.listViewers() {
		liveViewers[v] = true
	}
	observed, _ := a.observeCall(func() error {
		var players sync.WaitGroup
		for index := range results {
			players.Go(func() {
				time.Sleep(arrivalTime * time.Duration(index) / time.Duration(playerCount))
				results[index] = a.runPlayer(index, r)
			})
		}
		players.Wait()
		return nil
	})
	var startDelays, liveDelays []time.Duration
	var failure error
	failedCount, stalledCount := 0, 0
	for _, result := range results {
		if failure = cmp.Or(failure, result.err); result.err != nil {
			failedCount++
		} else if startDelays = append(startDelays, result.startDelay); result.stallCount > 0 {
			stalledCount++
		}
	}
	for _, d := range observed.deliveries {
		if liveViewers[d.viewer] {
			liveDelays = append(liveDelays, d.receivedAt.Sub(d.endedAt))
		}
	}
	cost := observed.cpuTime.Seconds() * 1e6 / float64(len(observed.deliveries))
	fmt.Printf("%-6s %d finished, %d of them stalled; %.1f µs per viewer-second, %.0f viewers per core; start %s\n",
		serverName, playerCount-failedCount, stalledCount, cost, 1e6/cost, formatQuantiles(startDelays))
	if len(liveViewers) > 0 {
		fmt.Printf("       %d live viewers got %d segments in %.1f s; delay %s\n",
			len(liveViewers), len(liveDelays), observed.elapsed.Seconds(), formatQuantiles(liveDelays))
	}
	// A live viewer that skips a segment ends a.ctx. This finds one that has stopped.
	dueCount := len(liveViewers) * int(observed.elapsed/time.Second-1)
	switch {
	case failure != nil:
		return fmt.Errorf("%d players have failed, the first with: %w", failedCount, failure)
	case len(liveDelays) < dueCount:
		return fmt.Errorf("live viewers got %d segments, expected at least %d", len(liveDelays), dueCount)
	case stalledCount > 0:
		return fmt.Errorf("%d %w", stalledCount, errStalled)
	}
	return nil
}

// runPlayer stops at its first error, as stock players do.
func (a *audience) runPlayer(index int, r recording) (result playback) {
	arrivedAt := time.Now()
	v, err := a.connectViewer(index, 0)
	if err != nil {
		return playback{err: err}
	}
	defer a.removeViewer(v)
	reader := bufio.NewReaderSize(v.conn, 512)
	fetchFile := func(target string) (*http.Response, error) {
		if _, err := fmt.Fprintf(v.conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target, serverName); err != nil {
			return nil, err
		}
		return readResponse(reader)
	}
	fetchPlaylist := func() (string, error) {
		response, err := fetchFile(r.playlistTarget)
		if err != nil {
			return "", fmt.Errorf("playlist: %w", err)
		}
		text, err := io.ReadAll(response.Body)
		return string(text), err
	}
	playlist, err := fetchPlaylist()
	if err != nil {
		return playback{err: err}
	}
	firstIndex, targets := r.listTargets(playlist)
	var startedAt time.Time // when the first segment would have started, had there been no stall
	for offset, target := range targets {
		time.Sleep(time.Until(startedAt.Add(time.Duration(offset-bufferedCount) * time.Second)))
		response, err := fetchFile(target)
		if err == nil {
			err = v.readPayload(response.Body, segment.Sequence(firstIndex+offset), int(response.ContentLength),
				time.Time{})
		}
		if err == nil && r.isReloaded && offset%2 == 1 {
			_, err = fetchPlaylist()
		}
		if err != nil {
			return playback{err: fmt.Errorf("segment %d: %w", offset, err)}
		}
		if lag := time.Since(startedAt.Add(time.Duration(offset) * time.Second)); offset == 0 {
			startedAt, result.startDelay = time.Now(), time.Since(arrivedAt)
		} else if lag > 0 {
			startedAt, result.stallCount = startedAt.Add(lag), result.stallCount+1
		}
	}
	return result
}
