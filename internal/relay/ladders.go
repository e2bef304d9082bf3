package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// defaultTranscodeShare of the relay's cores bounds transcoding, unless relay.transcode_cores is set.
	defaultTranscodeShare = 0.5
	// spareTranscodeShare of the cores that admitted clients leave may go to new jobs. The rest stays open to viewers and failovers.
	spareTranscodeShare = 0.75
	// minRelayShare of its cores stays the relay's in its own estimates, even if its limit falls below what running jobs reserved.
	minRelayShare = 0.25
	// maxListedLadderProblems bounds a heartbeat.
	maxListedLadderProblems = 3
)

// startLadders leaves the relay working without transcoding if ffmpeg is missing or unfit.
func (r *relay) startLadders(ctx context.Context, settings config.Relay) {
	r.ladders = &encoder.Ladders{IsDemanded: r.directory.NeedsLadder, Unavailable: errors.New("relay.ffmpeg is not set")}
	r.transcodeCores = settings.TranscodeCores
	if settings.FFmpeg == "" {
		return
	}
	pool, err := transcode.NewPool(ctx, settings.FFmpeg)
	if err != nil {
		r.ladders.Unavailable = fmt.Errorf("relay.ffmpeg: %w", err)
		r.logger.Error("transcoding is off", "error", r.ladders.Unavailable)
		return
	}
	pool.SetLimits(0, 0) // until the first control tick
	r.ladders.Pool = pool
}

// subtractTranscoding lowers sample.CoreLimit to what transcoding has not reserved.
func (r *relay) subtractTranscoding(sample *resource.Sample) {
	if r.ladders.Pool != nil {
		sample.CoreLimit = min(sample.CoreLimit, max(sample.CoreLimitWithChildren-r.ladders.Pool.GetReservedCores(), minRelayShare*sample.CoreLimit))
	}
}

// limitTranscoding takes the share of sample.CoreLimit that admitted clients need.
func (r *relay) limitTranscoding(sample resource.Sample, cpuUsage float64) {
	if pool := r.ladders.Pool; pool != nil {
		spareCores := sample.CoreLimitWithChildren - pool.GetReservedCores() - cpuUsage*sample.CoreLimit
		pool.SetLimits(cmp.Or(r.transcodeCores, defaultTranscodeShare*sample.CoreLimitWithChildren), spareTranscodeShare*spareCores)
	}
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
