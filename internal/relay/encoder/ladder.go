package encoder

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
)

const (
	// idleTimeout is how long a ladder outlasts the demand for it. Removing it moves its viewers to the source.
	idleTimeout = 5 * time.Minute
	// failureTimeout is how long a job may be of no use before it is given up, and failureBackoff the time until the next.
	failureTimeout, failureBackoff = 15 * time.Second, 30 * time.Second
	// prepareTimeout bounds one wait for the cluster to admit a ladder. retryDelay follows that, or a lack of CPU.
	prepareTimeout, retryDelay = 5 * time.Second, 2 * time.Second
	// maxRungShare of the source's declared bitrate is the most that a rendition is worth encoding at.
	maxRungShare = 0.6
)

// ladderStage decides when one input has transcoded renditions. Its times are on the decode timeline.
type ladderStage struct {
	*broadcaster
	source       transcode.Source
	sourceLayout *media.Layout

	job           *transcode.Job // nil unless transcoding
	isTranscoding atomic.Bool    // job is not nil
	jobVideo      *media.Config
	audioBitrate  uint64
	ladder        *derivedLadder // nil until job has output
	isOnAir       bool           // chunks have ladder's layout

	// isRequested: the machine was asked at requestedAt for the ladder, or if that is on air for the source.
	isRequested bool
	requestedAt time.Time

	isSpare bool // the latest demand was demandSpare

	demandedUntil, usefulAt, retryAt time.Duration
	layoutDeadline                   time.Time
	problem                          error
}

var errLadderRefused = errors.New("the cluster did not admit the renditions")

func (s *ladderStage) setProblem(err error) {
	if s.isSpare && !s.isOnAir { // nobody is promised such a ladder
		err = nil
	}
	if fmt.Sprint(err) == fmt.Sprint(s.problem) {
		return
	} else if err != nil && s.problem == nil {
		s.logger.Warn("the stream needs a ladder and has none", "reason", err)
	}
	s.problem = err
	s.options.Ladders.setProblem(s, err)
}

// extendChunk adds the transcoded parts to chunk while the ladder is on air, and starts, switches and stops that ladder.
func (s *ladderStage) extendChunk(chunk *broadcasting.Input) {
	now, ladders := chunk.StartTime, s.options.Ladders
	demand, mustYield := ladders.getDemand(s.options.Publisher.Stream, time.Now())
	isDemanded := demand != demandNone
	if isDemanded {
		s.isSpare = demand == demandSpare
	}
	isNeeded := isDemanded && len(chunk.Layout.Renditions) == 1 && chunk.Layout.Renditions[0].Width > 0
	if !isNeeded && !s.isOnAir && s.problem != nil {
		s.setProblem(nil)
	}
	if ladders.Pool == nil {
		if isNeeded {
			s.setProblem(ladders.Unavailable)
		}
		return
	}
	if isDemanded {
		s.demandedUntil = now + idleTimeout
	} else if mustYield && s.isSpare && s.job != nil {
		s.demandedUntil = 0
	}
	if s.isOnAir && s.ladder.layout == s.machine.GetRefusedLayout() {
		s.ladder, s.isOnAir = nil, false
	}
	if chunk.Layout != s.sourceLayout {
		s.changeLayout(chunk, isNeeded)
	} else if s.job == nil && isNeeded && now >= s.retryAt {
		s.startJob(chunk)
	}
	if s.job != nil {
		s.advanceJob(chunk)
	}
	s.source.Release(chunk.GetEndTime(), s.job)
}

// changeLayout gives the new epoch its ladder from the first chunk if it can, so that no viewer is moved to the source.
func (s *ladderStage) changeLayout(chunk *broadcasting.Input, isNeeded bool) {
	s.cancelChange()
	video := chunk.Layout.GetSoleVideo()
	isNeeded = video != nil && (isNeeded || s.isOnAir)
	s.sourceLayout, s.ladder, s.isOnAir, s.layoutDeadline = chunk.Layout, nil, false, chunk.PackagedAt.Add(layoutWait)
	if !isNeeded || s.job == nil && chunk.StartTime < s.retryAt {
		s.stopJob()
		return
	}
	if s.job == nil || !video.IsEqual(s.jobVideo) {
		s.startJob(chunk)
	}
	if s.job != nil {
		s.job.WaitForPictures(chunk.GetEndTime(), s.layoutDeadline)
		if s.isOnAir = s.deriveLadder() && s.job.GetFailure() != transcode.ErrOpenGroups; s.isOnAir {
			s.setProblem(nil)
		}
	}
}

func (s *ladderStage) startJob(chunk *broadcasting.Input) {
	video := chunk.Layout.GetSoleVideo()
	if s.audioBitrate = chunk.Layout.GetAudio().Bitrate; s.audioBitrate == 0 {
		measured := 8 * float64(chunk.GetAudioSize()) / max(chunk.Duration, 200*time.Millisecond).Seconds()
		s.audioBitrate = max(broadcasting.TypicalAudioBitrate, uint64(measured))
	}
	plan, err := transcode.Plan{}, errors.New("the encoder has announced several video tracks")
	if video != nil {
		peakBitrate := maxRungShare * float64(s.machine.GetSourceBitrate(&chunk.Chunk))
		maxBitrate := broadcasting.RemoveStatedMargin(peakBitrate) - float64(s.audioBitrate)
		plan, err = transcode.NewPlan(video, s.source.GetFrameInterval(video), uint64(max(maxBitrate, 0)))
	}
	var job *transcode.Job
	if err == nil {
		job, err = s.options.Ladders.startJob(s, plan, chunk.StartTime)
	}
	if err != nil {
		s.stopJob()
		s.retryAt = chunk.StartTime + retryDelay
		if err != transcode.ErrSmallSource {
			s.setProblem(err)
		}
		return
	}
	s.job, s.jobVideo, s.ladder, s.usefulAt = job, video, nil, chunk.StartTime
	s.isTranscoding.Store(true)
}

// stopJob must not be called while chunks of the ladder are still to come.
func (s *ladderStage) stopJob() {
	s.cancelChange()
	if s.job != nil {
		s.job.Stop()
	}
	s.job, s.ladder, s.isOnAir = nil, nil, false
	s.isTranscoding.Store(false)
}

// deriveLadder reports whether the job's renditions are known.
func (s *ladderStage) deriveLadder() bool {
	if s.ladder == nil {
		if configs := s.job.GetConfigs(); configs != nil {
			s.ladder = newDerivedLadder(s.sourceLayout.Derive(configs, s.audioBitrate))
		}
	}
	return s.ladder != nil
}

// findStopReason reports whether the job should stop at now, and its failure if that is why.
func (s *ladderStage) findStopReason(now time.Duration) (mustStop bool, failure error) {
	if failure = s.job.GetFailure(); failure == transcode.ErrOpenGroups || now-s.usefulAt > failureTimeout {
		return true, cmp.Or(failure, errors.New("ffmpeg does not keep up with the source: give the machine more CPU"))
	}
	return now > s.demandedUntil, nil
}

func (s *ladderStage) advanceJob(chunk *broadcasting.Input) {
	now, end := chunk.StartTime, chunk.GetEndTime()
	mustStop, failure := s.findStopReason(now)
	if s.isOnAir {
		s.setProblem(failure) // the removal needs the halls, and may take long
	}
	needsChange := s.deriveLadder() && mustStop == s.isOnAir
	isSwitchable := s.prepareChange(needsChange, failure != nil, now) && chunk.Offset == 0 && chunk.Keyframe
	if mustStop && (!s.isOnAir || isSwitchable) {
		if isSwitchable {
			s.isRequested = false // chunk has the source's layout, and takes the reservation
		}
		s.stopJob()
		if failure != nil {
			s.retryAt = now + failureBackoff
			s.setProblem(failure)
		}
		return
	}
	var deadline time.Time
	if s.isOnAir || isSwitchable {
		deadline = s.getDeadline(chunk)
	}
	pictures, isComplete := s.job.WaitForPictures(end, deadline)
	if !s.isOnAir {
		earlier := countPicturesBefore(pictures, now)
		if len(pictures) > earlier && pictures[earlier][0].Keyframe && isSwitchable {
			s.isRequested = false
			s.job.Consume(earlier)
			pictures, s.isOnAir = pictures[earlier:], true
			s.setProblem(nil)
		} else {
			// A job that waits only for admission or for a keyframe is of use.
			s.job.Consume(len(pictures))
			if len(pictures) > 0 && !isSwitchable && s.ladder != nil && !s.ladder.hasMissedSwitch {
				s.usefulAt = now
			} else if isSwitchable {
				s.ladder.hasMissedSwitch = true
			}
			return
		}
	}
	consumedCount := s.ladder.addParts(&chunk.Chunk, pictures)
	s.job.Consume(consumedCount)
	if (isComplete || consumedCount > 0) && !s.ladder.isOverdue(now) {
		s.usefulAt = now
	}
}

// getDeadline returns when chunk is sent, with or without its transcoded pictures.
func (s *ladderStage) getDeadline(chunk *broadcasting.Input) time.Time {
	now := time.Now()
	deadline := now.Add(max(chunk.PackagedAt.Add(maxSourceDelay).Sub(now), s.machine.GetDelay(now, &chunk.Chunk)))
	isNewLayout := s.isOnAir && s.machine.GetLayout() != s.ladder.layout
	if isNewLayout && s.layoutDeadline.After(deadline) && !chunk.EndsSegment() {
		return s.layoutDeadline
	}
	return deadline
}

// prepareChange starts or cancels the reservation for a change, and reports whether it is held.
func (s *ladderStage) prepareChange(isNeeded, hasFailed bool, now time.Duration) bool {
	if !isNeeded {
		s.cancelChange()
		return false
	}
	if !s.isRequested {
		present, next := s.sourceLayout, s.ladder.layout
		if s.isOnAir {
			present, next = next, present
		}
		s.requestedAt = time.Now()
		isDue := now >= s.retryAt && s.machine.GetLayout() == present
		s.isRequested = isDue && s.machine.RequestLayout(s.requestedAt, next, hasFailed)
		return false
	}
	state := s.machine.GetLayoutState()
	if state == client.LadderReady {
		return s.machine.IsLayoutReady()
	}
	isOverdue := time.Since(s.requestedAt) > prepareTimeout
	if state == client.LadderNone || isOverdue {
		s.cancelChange()
		s.retryAt = now + retryDelay
	}
	if isOverdue && !s.isOnAir {
		s.setProblem(errLadderRefused)
	}
	return false
}

func (s *ladderStage) cancelChange() {
	if s.isRequested {
		s.isRequested = false
		s.machine.CancelLayout()
	}
}
