package hls

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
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
		{113, 4 * time.Second, http.StatusServiceUnavailable},
		{114, 4 * time.Second, http.StatusBadRequest},
	} {
		if status := refuseDistantReload(c.number, last, last.EndedAt+c.age).Status; status != c.expectedStatus {
			t.Errorf("%+v got status %d", c, status)
		}
	}
}

func TestServerRefusesADistantReloadByTheAgeOfItsLastSegment(t *testing.T) {
	const age, lastNumber = time.Second, firstNumber + 4
	c := startCluster(t, "", "edge-0")
	variant := c.join("edge-0", "")[1]
	endedAt := time.Now().Add(-age)
	c.stream.PublishParts(segment.NewSingleParts(c.buildSet(true)), age)
	c.play(variant, "edge-0", 1)
	// Two numbers may block, and another relay can have listed two more for each second of age.
	formatURL := func(elapsed time.Duration, excess int) string {
		return fmt.Sprint(variant, "?_HLS_msn=", lastNumber+2+int(2*elapsed/time.Second)+excess)
	}
	startedAt := time.Now()
	if c.fetch(formatURL(0, 1), http.StatusServiceUnavailable); time.Since(startedAt) >= reloadTimeout {
		t.Error("a reload for 3 beyond the last number has blocked, expected an answer at once")
	}
	c.fetch(formatURL(age, 0), http.StatusServiceUnavailable)
	for {
		url := formatURL(time.Since(endedAt), 1)
		response, err := c.client.Get(url)
		requireNoError(t, err)
		response.Body.Close()
		if url != formatURL(time.Since(endedAt), 1) {
			continue // the bound rose during the request
		}
		if response.StatusCode != http.StatusBadRequest {
			t.Errorf("%s got status %d, expected %d", url, response.StatusCode, http.StatusBadRequest)
		}
		return
	}
}
