package transcode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// A process is replaced if it owes more than maxReorderCount pictures, and has had no output for hangTimeout
	// since one was overdue. Its first picture may take startTimeout, since it decodes from a keyframe.
	maxReorderCount = 5
	hangTimeout     = 350 * time.Millisecond
	startTimeout    = 2 * time.Second
	// maxLag is the age at which a picture can no longer reach viewers within their 4 s. It is then skipped.
	maxLag = 2500 * time.Millisecond
)

// ErrOpenGroups says that the renditions' keyframes could not be aligned with the source's.
var ErrOpenGroups = errors.New("the encoder sends open groups of pictures: turn off its open-GOP setting")

// Picture is one picture in every rung.
type Picture []media.Sample

// Job encodes the pictures of one configuration of a Source. The n-th picture in presentation
// order gets the source's n-th decode time, so every chunk has as many pictures in each rung as in the source.
type Job struct {
	source  *Source
	plan    Plan
	cores   float64 // held until release
	release func()
	launch  launchFunc
	logger  *slog.Logger
	stop    context.CancelFunc

	// source.mutex guards these.
	nextIndex   int             // of the source picture whose decode time the next output gets
	ready       []Picture       // encoded and not yet consumed
	configs     []*media.Config // by rung, as of the first process that had output
	failure     error           // of the latest process that ended early
	killProcess context.CancelCauseFunc
	hasOutput   bool      // of the current process
	overdueAt   time.Time // zero unless a wait has timed out since its start or its latest output
}

// StartJob encodes source from decodeTime on, in all rungs of plan or only the lowest, as the pool's CPU allows.
// It stops replaced, which may be nil, and takes over its reservation.
func (p *Pool) StartJob(source *Source, plan Plan, decodeTime time.Duration, replaced *Job, logger *slog.Logger) (*Job, error) {
	return p.startJob(&Job{source: source, plan: plan, launch: p.launchProcess, logger: logger}, decodeTime, replaced)
}

func (p *Pool) startJob(job *Job, decodeTime time.Duration, replaced *Job) (*Job, error) {
	var replacedCores float64
	if replaced != nil {
		replacedCores = replaced.cores
		replaced.Stop()
	}
	release, err := p.ReserveCores(job.plan.EstimateCores(), replacedCores)
	if err != nil && len(job.plan.Rungs) > 1 {
		job.plan.Rungs = job.plan.Rungs[:1]
		release, err = p.ReserveCores(job.plan.EstimateCores(), replacedCores)
	}
	if err != nil {
		return nil, err
	}
	job.release, job.cores = sync.OnceFunc(release), job.plan.EstimateCores()
	job.logger.Info("transcoding started", "rungs", job.plan.Rungs, "cores", fmt.Sprintf("%.2f", job.cores))
	job.source.mutex.Lock()
	job.nextIndex = job.source.findIndex(decodeTime)
	job.source.mutex.Unlock()
	var ctx context.Context
	ctx, job.stop = context.WithCancel(context.Background())
	go job.supervise(ctx)
	return job, nil
}

// Stop kills the process and releases the CPU. It must not be called concurrently with itself or StartJob.
func (j *Job) Stop() {
	j.stop()
	j.release()
	j.cores = 0
}

// GetConfigs returns each rung's configuration, or nil before the first output.
func (j *Job) GetConfigs() []*media.Config {
	j.source.mutex.Lock()
	defer j.source.mutex.Unlock()
	return j.configs
}

// GetFailure returns ErrOpenGroups, or else why a process last ended early, or nil.
func (j *Job) GetFailure() error {
	j.source.mutex.Lock()
	defer j.source.mutex.Unlock()
	if j.source.openGroupCount >= 2 { // one may follow from a correction of timestamps
		return ErrOpenGroups
	}
	return j.failure
}

// isDue reports whether a picture that is decoded before end has no output yet.
func (j *Job) isDue(end time.Duration) bool {
	next := j.source.getPicture(max(j.nextIndex, j.source.firstIndex))
	return next != nil && next.DecodeTime < end && next.Config.IsEqual(j.plan.Source)
}

// WaitForPictures returns the unconsumed pictures that are decoded before end, once it has all of them or else
// at deadline. The caller must not modify them. It also replaces a process that hangs or is maxLag behind end.
func (j *Job) WaitForPictures(end time.Duration, deadline time.Time) (pictures []Picture, isComplete bool) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	j.source.mutex.Lock()
	defer j.source.mutex.Unlock()
	for j.isDue(end) && j.source.waitForChange(ctx.Done()) {
	}
	if isComplete = !j.isDue(end); !isComplete {
		j.checkProgress(time.Now())
	}
	isLate := len(j.ready) > 0 && j.ready[0][0].DecodeTime < end-maxLag || j.isDue(end-maxLag)
	// A decoder holds the last pictures before a pause of the source until the next arrive.
	releasing := j.source.getPicture(max(j.nextIndex-len(j.ready)+maxReorderCount, j.source.firstIndex))
	if isLate && (releasing == nil || releasing.DecodeTime > end-maxLag/2) {
		isComplete = true
	} else if isLate {
		j.ready, j.nextIndex, isComplete = nil, j.source.findIndex(end), false
		j.replaceProcess(errors.New("ffmpeg fell too far behind, so pictures were skipped"))
	}
	count := 0
	for ; count < len(j.ready) && j.ready[count][0].DecodeTime < end; count++ {
	}
	return slices.Clone(j.ready[:count]), isComplete
}

// Consume removes the first count pictures of the latest WaitForPictures.
func (j *Job) Consume(count int) {
	j.source.mutex.Lock()
	defer j.source.mutex.Unlock()
	j.ready = slices.Delete(j.ready, 0, count)
}

func (j *Job) checkProgress(now time.Time) {
	timeout := startTimeout
	if j.hasOutput {
		timeout = hangTimeout
	}
	if j.overdueAt.IsZero() {
		j.overdueAt = now
	} else if now.Sub(j.overdueAt) >= timeout && j.source.getEndIndex()-j.nextIndex > maxReorderCount {
		j.replaceProcess(errors.New("ffmpeg has stopped producing pictures"))
	}
}

func (j *Job) replaceProcess(cause error) {
	if j.killProcess != nil {
		j.killProcess(cause)
	}
}
