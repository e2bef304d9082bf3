package load

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/recording"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// viewerObserver records a native viewer's session, and keeps the viewer's state in step with it.
type viewerObserver struct {
	recording.Viewer
	viewer *viewer
}

func newViewerObserver(v *viewer) *viewerObserver {
	o := &viewerObserver{viewer: v}
	o.Viewer = recording.Viewer{Environment: o, Scenario: v.loop.scenario, Record: v.record, StreamHash: v.streamHash}
	return o
}

func (o *viewerObserver) OnAccept(relay string, session *wire.Session) {
	o.viewer.isAdmitted = true
	o.viewer.closeIdleSockets(0)
	o.Viewer.OnAccept(relay, session)
}

func (o *viewerObserver) OnFinish(err error) {
	o.Viewer.OnFinish(err)
	o.viewer.hasEnded = o.HasEnded
}

// GetNow implements recording.Environment.
func (o *viewerObserver) GetNow() time.Duration { return o.viewer.now }

// ConvertWallTime implements recording.Environment.
func (o *viewerObserver) ConvertWallTime(wallTime time.Time) time.Duration {
	return o.viewer.loop.convertWallTime(wallTime)
}

// IdentifyRelay implements recording.Environment.
func (o *viewerObserver) IdentifyRelay(url string) string { return getAddress(url) }
