package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func TestWHIPReconnectionUndoesNeitherATakeoverNorAnEnd(t *testing.T) {
	t.Parallel()
	const stream = "contested"
	c := harness.StartCluster(t, 1)
	token, err := c.SignToken(auth.ScopePublish, stream)
	requireNoError(t, err)
	url := c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[0] + whip.FormatPath(stream) + "?token=" + token
	// The offer is empty, so one that is not refused for its previous epoch gets 400.
	waitForStatus := func(previousEpoch uint32, expectedStatus int) {
		t.Helper()
		harness.WaitUntil(t, fmt.Sprintf("an offer after epoch %d gets %d", previousEpoch, expectedStatus), func() bool {
			request, err := http.NewRequest(http.MethodPost, url, strings.NewReader(""))
			requireNoError(t, err)
			request.Header.Set("Content-Type", "application/sdp")
			request.Header.Set("Vokalo-Previous-Epoch", fmt.Sprint(previousEpoch))
			response, _, err := sendRequest(&http.Transport{DisableKeepAlives: true}, request)
			return err == nil && response.StatusCode == expectedStatus
		})
	}
	firstEpoch := startBroadcast(t, c, stream, token).GetStatus().LastEpoch
	secondEpoch := startBroadcast(t, c, stream, token).GetStatus().LastEpoch
	waitForStatus(firstEpoch, http.StatusConflict)
	waitForStatus(secondEpoch, http.StatusBadRequest)
	_, err = c.Admin.EndStream(t.Context(), stream, false)
	requireNoError(t, err)
	waitForStatus(secondEpoch, http.StatusGone)
	waitForStatus(0, http.StatusBadRequest)
}
