//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image/jpeg"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
)

const (
	pictureInterval = 10 * time.Second
	maxFeedCores    = 10
	viewerCount     = 40
	// floodClientCount clients request as fast as they can.
	floodClientCount = 64
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: floodClientCount}}

// round is the answers of pictureInterval.
type round struct {
	mutex           sync.Mutex
	durations, ages []time.Duration
	size            int
	refusalCount    int
	lastRefusal     string
	err             error // of a wrong answer
	cpu             cpuSeconds
}

// fetchPicture verifies a thumbnail against the stream with index, unless that is negative.
func (r *round) fetchPicture(target string, index int) {
	start := time.Now()
	response, err := httpClient.Get(target)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	end := time.Now()
	isServed := err == nil && response.StatusCode == http.StatusOK
	if isServed && index >= 0 && strings.Contains(target, replay.ThumbnailName) {
		if picture, decodeErr := jpeg.Decode(bytes.NewReader(body)); decodeErr != nil {
			err = decodeErr
		} else {
			err = checkMark(picture, index)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.err = err
	} else if !isServed {
		r.refusalCount, r.lastRefusal = r.refusalCount+1, string(body)
	} else {
		captureTime, _ := time.Parse(time.RFC3339, response.Header.Get(replay.CaptureTimeHeader)) // else it is too old
		r.durations, r.ages = append(r.durations, end.Sub(start)), append(r.ages, end.Sub(captureTime))
		r.size += len(body)
	}
}

// runRound measures the CPU time of pictureInterval, in which each of clientCount clients runs.
func runRound(c *cluster.Cluster, clientCount int, runClient func(r *round, index int, end time.Time)) *round {
	r, before, start := &round{}, readCPUSeconds(c), time.Now()
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() { runClient(r, index, start.Add(pictureInterval)) })
	}
	time.Sleep(pictureInterval)
	after := readCPUSeconds(c)
	clients.Wait()
	r.cpu = cpuSeconds{after.nodes - before.nodes, after.ffmpeg - before.ffmpeg}
	return r
}

// print returns the CPU seconds of one picture, beyond those of idle.
func (r *round) print(name string, idle *round) float64 {
	count := float64(max(len(r.durations), 1))
	nodes, ffmpeg := (r.cpu.nodes-idle.cpu.nodes)/count, r.cpu.ffmpeg/count
	fmt.Printf("%-15s %6d served, %d refused, %3.0f kB; CPU %5.2f ms (nodes %5.2f, ffmpeg %5.2f); median %v, p99 %v",
		name, len(r.durations), r.refusalCount, float64(r.size)/count/1000, 1000*(nodes+ffmpeg), 1000*nodes,
		1000*ffmpeg,
		findPercentile(r.durations, 50), findPercentile(r.durations, 99))
	return nodes + ffmpeg
}

func measurePictures(ctx context.Context, c *cluster.Cluster) (failure error) {
	var viewers audience
	if err := startSellers(ctx, c); err != nil {
		return err
	} else if err := viewers.startViewers(ctx, c, min(viewerCount, *streamCount)); err != nil {
		return err
	}
	edges, startedAt := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL), time.Now()
	formatURL := func(index int, name string) string {
		return edges[rand.IntN(len(edges))] + "/v1/streams/" + formatStream(index) + "/" + name
	}
	time.Sleep(pictureInterval / 2)
	var idle *round
	measureFeed := func(label, name string) (cores float64) {
		r := runRound(c, *streamCount, func(r *round, index int, _ time.Time) {
			// This order is unrelated to that of the keyframes.
			time.Sleep(time.Duration(index*7919%*streamCount) * pictureInterval / time.Duration(*streamCount))
			r.fetchPicture(formatURL(index, name), index)
		})
		cores = r.print(label, idle) * targetShowCount / pictureInterval.Seconds()
		oldest := findPercentile(r.ages, 100)
		fmt.Printf("; oldest %.1f s; %.1f cores for %d shows\n", oldest.Seconds(), cores, targetShowCount)
		if r.refusalCount > 0 || oldest > history.MaxPictureAge && name != replay.PreviewName {
			failure = errors.Join(failure, fmt.Errorf("%s: a picture was refused or too old: %s", label, r.lastRefusal))
		}
		failure = errors.Join(failure, r.err)
		return cores
	}
	fmt.Printf("%d streams of %s at %s with a keyframe in %d frames\n", *streamCount, *videoSize, *videoRate,
		*groupLength)
	// The sellers cost several times as much as the pictures, so a single round is not precise.
	meanCores := 0.0
	for range *roundCount {
		idle = runRound(c, 0, nil)
		meanCores += measureFeed("medium", replay.ThumbnailName) / float64(*roundCount)
	}
	fmt.Printf("mean: %.1f ms for a thumbnail, and %.1f cores for %d shows; %.1f cores without pictures\n",
		meanCores*float64(pictureInterval.Milliseconds())/targetShowCount, meanCores, targetShowCount,
		idle.cpu.nodes/pictureInterval.Seconds())
	if meanCores >= maxFeedCores {
		failure = errors.Join(failure,
			fmt.Errorf("the feed needs %.1f cores, expected under %d", meanCores, maxFeedCores))
	}
	measureFeed("small", replay.ThumbnailName+"?size=small")
	measureFeed("large", replay.ThumbnailName+"?size=large")
	measureFeed("preview", replay.PreviewName)

	token, err := c.SignToken(auth.ScopeReplay, auth.AnyStream)
	if err != nil {
		return err
	}
	measureFlood := func(label string, fetch func(*round)) {
		r := runRound(c, floodClientCount, func(r *round, _ int, end time.Time) {
			for time.Now().Before(end) {
				fetch(r)
			}
		})
		r.print(label, idle)
		fmt.Printf("; ffmpeg on %.1f cores; %.100s\n", r.cpu.ffmpeg/pictureInterval.Seconds(), r.lastRefusal)
		failure = errors.Join(failure, r.err)
	}
	measureFlood("one for a crowd", func(r *round) { r.fetchPicture(formatURL(0, replay.ThumbnailName), -1) })
	recordedTime := time.Since(startedAt)
	measureFlood("recorded flood", func(r *round) {
		index, date := rand.IntN(*streamCount), startedAt.Add(rand.N(recordedTime)).Format(time.RFC3339Nano)
		name := "recordings/" + token + "/latest/" + replay.ThumbnailName + "?time=" + url.QueryEscape(date)
		r.fetchPicture(formatURL(index, name), index)
	})
	fmt.Printf("live viewers: %d segments, %d gaps\n", viewers.segmentCount.Load(), viewers.gapCount.Load())
	if viewers.gapCount.Load() > 0 || viewers.segmentCount.Load() == 0 {
		failure = errors.Join(failure, errors.New("live viewers have missed segments"))
	}
	return failure
}
