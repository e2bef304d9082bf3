//go:build slow

package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"sync/atomic"
	"time"
)

const (
	encoderStream = "camera"
	// maxEncoderLoss covers the two starts of ffmpeg, the second in progress at each end, and one reconnection.
	maxEncoderLoss = 8 * time.Second
)

// encoder is a seller with ffmpeg and a stream key, who reconnects at once to the next relay, as through a DNS name.
type encoder struct {
	*workload
	startedAt       time.Time
	connectionCount atomic.Int32
}

func (w *workload) startEncoder(relays ...*node) *encoder {
	e := &encoder{workload: w, startedAt: time.Now()}
	_, err := exec.LookPath("ffmpeg")
	w.requireNoError(err)
	w.clients.Go(func() {
		for _, relay := range relays {
			e.connectionCount.Add(1)
			target := fmt.Sprintf("rtmp://%s/live/%s?token=%s", relay.rtmpAddress, encoderStream, w.publishToken)
			output, err := exec.CommandContext(w.clientContext, "ffmpeg", "-v", "error", "-re", "-stream_loop", "-1",
				"-i", "../../internal/media/clip/clip.mp4", "-c", "copy", "-f", "flv", target).CombinedOutput()
			detail := fmt.Sprintf("ffmpeg exited: %v %.200s", err, output)
			w.addEvent(event{Kind: kindFault, Node: relay.id, Detail: detail})
		}
	})
	return e
}

// verifyRecording requires one reconnection, and stored segments without holes for all the time on air.
func (e *encoder) verifyRecording(replayToken string) {
	var listing struct {
		Broadcasts []struct {
			SegmentCount int `json:"segment_count"`
			FirstIndex   int `json:"first_index"`
			LastIndex    int `json:"last_index"`
		}
	}
	listURL := e.centrals[2].publicURL + "/v1/streams/" + encoderStream + "/broadcasts"
	e.waitUntil("the encoder's recording is listed", func() bool {
		status, body := e.fetchURL("GET", listURL, replayToken)
		return status == http.StatusOK && json.Unmarshal(body, &listing) == nil
	})
	var stored time.Duration
	for _, broadcast := range listing.Broadcasts {
		stored += time.Duration(broadcast.SegmentCount) * time.Second
		if broadcast.SegmentCount <= broadcast.LastIndex-broadcast.FirstIndex {
			e.t.Errorf("a broadcast of the encoder has holes: %+v", broadcast)
		}
	}
	onAir, connectionCount := time.Since(e.startedAt).Round(time.Second), e.connectionCount.Load()
	e.t.Logf("the encoder has %v stored of %v, with %d connections", stored, onAir, connectionCount)
	if stored < onAir-maxEncoderLoss || connectionCount != 2 {
		e.t.Errorf("expected at most %v lost, and 2 connections", maxEncoderLoss)
	}
}
