package hls

import (
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
)

func TestDistantReloadIsAnErrorOnlyIfTheRelayIsUpToDate(t *testing.T) {
	last := &playlist.Item{EndedAt: time.Minute}
	last.Listed.Media, last.Source.Media = 103, 103
	for _, c := range []struct {
		number         uint64
		age            time.Duration
		expectedStatus int
	}{
		{106, 100 * time.Millisecond, http.StatusBadRequest},
		{107, 4 * time.Second, http.StatusServiceUnavailable},
		{200, 4 * time.Second, http.StatusBadRequest},
	} {
		if status := refuseDistantReload(c.number, last, last.EndedAt+c.age).Status; status != c.expectedStatus {
			t.Errorf("%+v got status %d", c, status)
		}
	}
}
