//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
)

const (
	maxListTime      = 100 * time.Millisecond
	listRequestCount = 30 // at each replica
	arrivalInterval  = 2 * time.Millisecond
)

// measureList times the Go client's list of live shows, which send small synthetic segments.
func measureList(ctx context.Context, c *cluster.Cluster) (failure error) {
	for index := range *showCount {
		options, err := newPublisherOptions(c, index)
		if err != nil {
			return err
		}
		options.Format, options.Renditions = "synthetic", []client.Rendition{{Name: "low", Bitrate: 16_000}}
		publisher, err := client.OpenPublisher(ctx, options)
		if err != nil {
			return err
		}
		go publisher.WriteSyntheticShape(ctx, client.SyntheticShape{ChunkDuration: time.Second}, nil)
		time.Sleep(arrivalInterval)
	}
	if err := waitForShows(ctx, c, *showCount); err != nil {
		return err
	}
	token, err := c.SignToken(auth.ScopeRead, "")
	if err != nil {
		return err
	}
	for _, query := range []admin.StreamQuery{
		{ByViewers: true, Limit: 50, OmitsHolders: true}, {ByViewers: true, Limit: *showCount, OmitsHolders: true},
		{ByViewers: true, Limit: *showCount}, // for comparison: a feed needs no holders
	} {
		var durations, headDurations []time.Duration
		for _, url := range c.ListAdminURLs() {
			reader := admin.NewClient([]string{url}, token)
			for range listRequestCount {
				start := time.Now()
				trace := &httptrace.ClientTrace{
					GotFirstResponseByte: func() { headDurations = append(headDurations, time.Since(start)) },
				}
				page, err := reader.QueryStreams(httptrace.WithClientTrace(ctx, trace), query)
				if err != nil || page.MatchCount != *showCount || len(page.Streams) != min(query.Limit, *showCount) {
					return fmt.Errorf("the list has %d of %d shows: %v", len(page.Streams), page.MatchCount, err)
				}
				durations = append(durations, time.Since(start))
				time.Sleep(maxListTime / 2)
			}
		}
		slowest := findPercentile(durations, 100)
		fmt.Printf("list of %d of %d shows, holders %t: median %v, slowest of %d %v; first byte %v and %v\n",
			query.Limit, *showCount, !query.OmitsHolders, findPercentile(durations, 50), len(durations), slowest,
			findPercentile(headDurations, 50), findPercentile(headDurations, 100))
		if slowest > maxListTime && query.OmitsHolders {
			failure = errors.Join(failure, fmt.Errorf("a list of %d took over %v", query.Limit, maxListTime))
		}
	}
	return failure
}
