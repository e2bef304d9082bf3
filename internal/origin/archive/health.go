package archive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// A failed read for replay is reported for readFailureTime, and an unreadable object for lossTime after its last read.
const (
	readFailureTime = 30 * time.Second
	lossTime        = 24 * time.Hour
)

// task is a kind of work whose latest result is reported.
type task int

const (
	taskUpload task = iota
	taskErase
	taskSweep
	taskRead
	taskCount
)

type failure struct {
	err        error // nil if there is none
	occurredAt time.Time
}

// health has the latest failures. The zero value has none.
type health struct {
	mutex    sync.Mutex
	failures [taskCount]failure
	loss     failure
	lostName string // of the object of loss
}

// recordResult logs the changes between success and failure. It ignores what follows the end of ctx.
func (a *Archive) recordResult(ctx context.Context, kind task, err error) {
	if ctx.Err() != nil {
		return
	}
	a.health.mutex.Lock()
	defer a.health.mutex.Unlock()
	if hadFailed := a.health.failures[kind].err != nil; err != nil && !hadFailed {
		a.Logger.Warn("the archive fails", "error", err)
	} else if err == nil && hadFailed {
		a.Logger.Info("the archive has recovered", "previous_error", a.health.failures[kind].err)
	}
	a.health.failures[kind] = failure{err, time.Now()}
}

// recordLoss takes the reason why an object that the storage has confirmed cannot be read.
func (h *health) recordLoss(name string, cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.loss, h.lostName = failure{cause, time.Now()}, name
}

// clearLoss takes an object that has been uploaded again.
func (h *health) clearLoss(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lostName == name {
		h.loss = failure{}
	}
}

// GetLag returns the age of the oldest sealed log file that is not archived, or 0.
func (a *Archive) GetLag() time.Duration {
	files, _ := a.Log.ListSealedFiles(a.LastArchivedFile.Load()) // it fails only after Close
	if len(files) == 0 {
		return 0
	}
	return time.Since(files[0].ModifiedAt)
}

// ListFaults returns the conditions that need an operator.
func (a *Archive) ListFaults() (faults []topology.Fault) {
	var detail string
	if lag := a.GetLag(); lag > a.MaxLag {
		detail = fmt.Sprintf("has recordings from %v ago that are not archived", lag.Round(time.Second))
	}
	a.health.mutex.Lock()
	defer a.health.mutex.Unlock()
	for kind, latest := range a.health.failures {
		if latest.err != nil && (task(kind) != taskRead || time.Since(latest.occurredAt) < readFailureTime) {
			detail = fmt.Sprintf("cannot use its archive: %.400v", latest.err)
		}
	}
	if detail != "" {
		faults = append(faults, topology.Fault{Kind: topology.FaultArchiveFailing, Detail: detail})
	}
	if loss := a.health.loss; loss.err != nil && time.Since(loss.occurredAt) < lossTime {
		detail := fmt.Sprintf("cannot read the archived object %s: %v", a.health.lostName, loss.err)
		faults = append(faults, topology.Fault{Kind: topology.FaultRecordsLost, Detail: detail})
	}
	return faults
}
