//go:build linux

package main

import (
	"context"
	"fmt"
	"image"
	"log/slog"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
)

const (
	videoCount = 5
	frameRate  = 30
	// Video i has the gray level (i + 1) markStep in its top left corner.
	markStep = 40
)

// encodeVideo returns one group of pictures. Its fixed grain makes keyframes as large as those of a camera.
func encodeVideo(ctx context.Context, index int) ([]media.Sample, error) {
	level := (index + 1) * markStep
	source := fmt.Sprintf("testsrc2=s=%s:r=%d,hue=h=%d,noise=alls=40:all_seed=%[3]d,gblur=sigma=1.2,"+
		"drawbox=0:0:iw/8:ih/8:0x%02[4]x%02[4]x%02[4]x:fill", *videoSize, frameRate, 70*index, level)
	arguments := fmt.Sprintf("-v error -f lavfi -i %s -frames:v %d -c:v libx264 -preset veryfast -tune zerolatency "+
		"-pix_fmt yuv420p -colorspace bt709 -g %[2]d -sc_threshold 0 -b:v %s -maxrate %[3]s -bufsize %[3]s "+
		"-movflags frag_keyframe+empty_moov -f mp4 -", source, *groupLength, *videoRate)
	file, err := exec.CommandContext(ctx, "ffmpeg", strings.Fields(arguments)...).Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg %s: %w", arguments, err)
	}
	return media.ReadAllSamples(file)
}

// checkMark fails unless picture is of the stream with index.
func checkMark(picture image.Image, index int) error {
	_, green, _, _ := picture.At(4, 4).RGBA()
	if videoIndex := (int(green>>8)+markStep/2)/markStep - 1; videoIndex != index%videoCount {
		return fmt.Errorf("the thumbnail of stream %d shows video %d", index, videoIndex)
	}
	return nil
}

// loop is a media.Source that repeats its samples.
type loop struct {
	samples   []media.Sample
	readCount int
}

func (l *loop) ReadSample() (media.Sample, error) {
	sample := l.samples[l.readCount%len(l.samples)]
	sample.DecodeTime = time.Duration(l.readCount) * time.Second / frameRate
	l.readCount++
	return sample, nil
}

// startSellers publishes until ctx ends.
func startSellers(ctx context.Context, c *cluster.Cluster) error {
	var videos [videoCount][]media.Sample
	var encoders errgroup.Group
	for index := range videos {
		encoders.Go(func() (err error) {
			videos[index], err = encodeVideo(ctx, index)
			return err
		})
	}
	if err := encoders.Wait(); err != nil {
		return err
	}
	for index := range *streamCount {
		publisher, err := newPublisherOptions(c, index)
		if err != nil {
			return err
		}
		options := encoder.Options{Publisher: publisher, Logger: slog.New(slog.DiscardHandler), Recorded: true}
		// A failure shows as a missing picture.
		go encoder.Publish(ctx, &loop{samples: videos[index%videoCount]}, options)
		time.Sleep(pictureInterval / 3 / time.Duration(*streamCount))
	}
	return waitForShows(ctx, c, *streamCount)
}

// audience counts what live viewers receive.
type audience struct{ segmentCount, gapCount atomic.Int64 }

// startViewers watches the first count streams until ctx ends.
func (a *audience) startViewers(ctx context.Context, c *cluster.Cluster, count int) error {
	entries := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)
	for index := range count {
		viewer, err := client.NewViewer(client.ViewerOptions{Entries: entries, Stream: formatStream(index)})
		if err != nil {
			return err
		}
		go func() {
			defer viewer.Close()
			for event, err := viewer.ReadEvent(ctx); err == nil; event, err = viewer.ReadEvent(ctx) {
				if event.Kind == client.ViewerSegment {
					a.segmentCount.Add(1)
				} else if event.Kind == client.ViewerGap {
					a.gapCount.Add(1)
				}
			}
		}()
	}
	return nil
}
