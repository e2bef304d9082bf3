package agent

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

// SendExperience posts summary to each replica but the leader, whose time heartbeats need, or else to the only one. It
// does not wait, and repeats nothing: the next summary replaces this one.
func (a *Agent) SendExperience(ctx context.Context, summary []byte, timeout time.Duration) {
	leaderIndex, _ := a.client.getLeader()
	for index, address := range a.client.replicas {
		if index == leaderIndex && len(a.client.replicas) > 1 {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			url := "https://" + address + protocol.PathExperience
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(summary))
			if err != nil {
				return
			}
			if response, err := a.client.httpClient.Do(request); err == nil {
				response.Body.Close()
			}
		}()
	}
}
