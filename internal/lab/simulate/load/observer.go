package load

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/recording"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// nativeObserver records a native viewer's session.
type nativeObserver struct {
	*recording.Viewer
	viewer *viewer
}

func (o nativeObserver) OnAccept(relay string, session *wire.Session) {
	o.viewer.closeIdleSockets(0)
	o.Viewer.OnAccept(relay, session)
}

// GetNow implements recording.Environment.
func (v *viewer) GetNow() time.Duration { return v.now }

// ConvertWallTime implements recording.Environment.
func (v *viewer) ConvertWallTime(wallTime time.Time) time.Duration {
	return v.loop.convertWallTime(wallTime)
}

// IdentifyRelay implements recording.Environment.
func (v *viewer) IdentifyRelay(url string) string { return getAddress(url) }
