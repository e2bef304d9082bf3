package relay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// maxListedLadderProblems bounds a heartbeat.
	maxListedLadderProblems = 3
	// Ladders for slow viewers start only within spareTranscodeShare of the cores for transcoding.
	spareTranscodeShare = 0.5
)

// startLadders leaves the relay working without transcoding if ffmpeg is missing or unfit.
func (r *relay) startLadders(ctx context.Context, settings config.Relay) {
	r.ladders = &encoder.Ladders{
		IsDemanded: r.directory.NeedsLadder, HasSlowViewer: r.directory.HasSlowViewer,
		Unavailable: errors.New("relay.ffmpeg is not set"),
	}
	if settings.FFmpeg == "" {
		return
	}
	pool, err := transcode.NewPool(ctx, settings.FFmpeg)
	if err != nil {
		r.ladders.Unavailable = fmt.Errorf("relay.ffmpeg: %w", err)
		r.logger.Error("transcoding is off", "error", r.ladders.Unavailable)
		return
	}
	limitPool := func(share float64) *transcode.Pool {
		limited := *pool
		limited.ReserveCores = func(cores, replacedCores float64) (func(), error) {
			maxCores := share * r.Admission.GetTranscodeLimit(settings.TranscodeCores)
			return r.Admission.AdmitTranscode(time.Now(), cores, replacedCores, maxCores)
		}
		return &limited
	}
	r.ladders.Pool, r.ladders.SparePool = limitPool(1), limitPool(spareTranscodeShare)
	r.thumbnailer = pool.NewThumbnailer(func() float64 {
		return r.Admission.GetThumbnailCores(settings.TranscodeCores)
	})
}

func (r *relay) reportLadders(report *topology.Report) {
	report.CanTranscode = r.ladders.Pool != nil
	if problems := r.ladders.ListProblems(); len(problems) > 0 {
		detail := "has no ladder for " + strings.Join(problems[:min(len(problems), maxListedLadderProblems)], "; ")
		if unlistedCount := len(problems) - maxListedLadderProblems; unlistedCount > 0 {
			detail += fmt.Sprintf("; and %d more", unlistedCount)
		}
		report.Faults = append(report.Faults, topology.Fault{Kind: topology.FaultLadderMissing, Detail: detail})
	}
}
