package operations

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func getAdminStatus(err error) int {
	if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal {
		return refusal.StatusCode
	}
	return 0
}

// repeatUntil repeats call until it returns true, and fails with its last description after harness.WaitTimeout.
func repeatUntil(t *testing.T, call func() (isDone bool, description any)) {
	t.Helper()
	for deadline := time.Now().Add(harness.WaitTimeout); ; time.Sleep(100 * time.Millisecond) {
		if isDone, description := call(); isDone {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the last result is %.300v", description)
		}
	}
}

func TestClipIsMadeByCueAndDeletedWithItsShowAlone(t *testing.T) {
	t.Parallel()
	const stream = "shop"
	c, ctx := harness.StartCluster(t, 1), t.Context()
	signToken := func(scope auth.Scope, name string) string {
		token, err := c.SignToken(scope, name)
		requireNoError(t, err)
		return token
	}
	publishToken, replayToken := signToken(auth.ScopePublish, stream), signToken(auth.ScopeReplay, stream)
	edgeURL := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)[0]
	// A relay that shares its cores with other tests may have no capacity for a moment.
	requireAnswer := func(token, path string, expectedStatus int) (body string) {
		t.Helper()
		var response *http.Response
		repeatUntil(t, func() (bool, any) {
			response, body = fetchURL(t, http.MethodGet, edgeURL+replay.FormatSharedPath(stream, token)+"/"+path)
			return response.StatusCode != http.StatusServiceUnavailable, body
		})
		if response.StatusCode != expectedStatus {
			t.Fatalf("%s: got %s and %.200q, expected %d", path, response.Status, body, expectedStatus)
		}
		return body
	}
	backend := admin.NewClient(c.ListAdminURLs(), publishToken)
	// recordShow returns a clip of a new show, which it leaves open.
	recordShow := func(previousShow uint32) (clip admin.Clip, stop func()) {
		stop = startClip(t, c, stream, publishToken)
		joinUntil(t, c, stream, func(s client.Segment) bool {
			return s.Sequence.Epoch() > previousShow && s.Sequence.Index() >= 2
		})
		receipt, err := backend.PostCue(ctx, stream, []byte(`{"type":"sold"}`))
		requireNoError(t, err)
		repeatUntil(t, func() (bool, any) {
			request := admin.ClipRequest{Show: receipt.Show, Cue: receipt.ID, BeforeSeconds: 1, AfterSeconds: 2}
			if clip, err = backend.CreateClip(ctx, stream,
				request); getAdminStatus(err) == http.StatusFailedDependency {
				t.Fatalf("the wait for the clip's end has counted as a wait for the origins: %v", err)
			}
			return err == nil, err
		})
		token, err := c.GetKeys().SignClipToken(stream, clip.ID, time.Now(), time.Hour)
		requireNoError(t, err)
		file := requireAnswer(token, replay.ClipPrefix+clip.ID+"/"+replay.FileName, http.StatusOK)
		if !hasCue([]byte(file), cue.Cue{ID: receipt.ID, Data: `{"type":"sold"}`}) ||
			clip.End.Sub(clip.Start) < time.Second {
			t.Errorf("the clip %+v lacks its cue", clip)
		}
		lines := strings.Fields(requireAnswer(token, replay.ClipPrefix+clip.ID+"/"+replay.PlaylistName,
			http.StatusOK))
		requireAnswer(token, strings.TrimPrefix(lines[len(lines)-2], "../"), http.StatusOK)
		requireAnswer(token, "latest/"+replay.PlaylistName, http.StatusUnauthorized)
		return clip, stop
	}
	endShow := func(stop func(), show uint32) {
		stop()
		_, err := c.Admin.EndStream(ctx, stream, false)
		requireNoError(t, err)
		repeatUntil(t, func() (bool, any) {
			_, err := c.Admin.KeepShow(ctx, stream, show)
			return err == nil, err
		})
	}
	first, stop := recordShow(0)
	endShow(stop, first.Show)
	getLastSequence := func(clip admin.Clip) segment.Sequence {
		span, err := segment.ParseSpan(clip.ID)
		requireNoError(t, err)
		return span.Last
	}
	second, stop := recordShow(getLastSequence(first).Epoch())
	secondPath := fmt.Sprint(replay.ShowPrefix, second.Show, "/", replay.EventName)
	if text := requireAnswer(replayToken, secondPath, http.StatusOK); strings.Contains(text, "ENDLIST") {
		t.Errorf("the playlist of a show on air is\n%s", text)
	}
	outside := admin.ClipRequest{Start: first.Start.Add(-time.Hour), End: first.Start.Add(-59 * time.Minute)}
	_, outsideErr := backend.CreateClip(ctx, stream, outside)
	_, otherErr := admin.NewClient(c.ListAdminURLs(), signToken(auth.ScopePublish, "other")).CreateClip(ctx, stream,
		outside)
	_, sellerErr := backend.DeleteShow(ctx, stream, first.Show)
	_, openErr := c.Admin.DeleteShow(ctx, stream, second.Show)
	_, unknownErr := backend.ReleaseClip(ctx, stream, segment.NewEpochSpan(9999, 9999).String())
	statuses := []int{getAdminStatus(unknownErr),
		getAdminStatus(outsideErr), getAdminStatus(otherErr), getAdminStatus(sellerErr),
		getAdminStatus(openErr)}
	if expected := []int{404, 404, 401, 401, 409}; !slices.Equal(statuses, expected) {
		t.Errorf("the wrong requests got %v, expected %v", statuses, expected)
	}
	endShow(stop, second.Show)

	cachedPath := fmt.Sprintf("%d/0/%d.m4s", getLastSequence(second).Epoch(), getLastSequence(second).Index())
	requireAnswer(replayToken, cachedPath, http.StatusOK)
	repeatUntil(t, func() (bool, any) {
		deletion, err := c.Admin.DeleteShow(ctx, stream, second.Show)
		requireNoError(t, err)
		return len(deletion.UnconfirmedOrigins) == 0, deletion
	})
	for _, path := range []string{cachedPath, secondPath,
		replay.ClipPrefix + second.ID + "/" + replay.PlaylistName} {
		requireAnswer(replayToken, path, http.StatusNotFound)
	}
	requireAnswer(replayToken, fmt.Sprint(replay.ShowPrefix, first.Show, "/", replay.FileName), http.StatusOK)
	recordings, err := backend.ListRecordings(ctx, stream)
	if err != nil || len(recordings.Clips) != 1 || !slices.Equal(recordings.KeptShows, []uint32{first.Show}) {
		t.Errorf("the stream has %+v and %v, expected the first show and its clip", recordings, err)
	}
}
