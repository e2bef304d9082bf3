package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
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
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// startClip publishes the built-in clip until stop, which leaves its show open.
func startClip(t *testing.T, c *cluster.Cluster, stream, token string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	entries := c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)
	go func() {
		defer close(stopped)
		_ = encoder.PublishClip(ctx, encoder.Options{ // a failure shows as a timeout of the viewer
			Publisher: client.PublisherOptions{Entries: entries, Stream: stream, Token: token, AckTimeout: time.Second},
			Logger:    slog.New(slog.DiscardHandler),
		})
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	t.Cleanup(stop)
	return stop
}

// joinUntil joins stream as a newcomer, and returns the first segment that is accepted.
func joinUntil(t *testing.T, c *cluster.Cluster, stream string, accept func(client.Segment) bool) client.Segment {
	t.Helper()
	entries := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: entries, Stream: stream})
	requireNoError(t, err)
	defer viewer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	for {
		event, err := viewer.ReadEvent(ctx)
		requireNoError(t, err)
		if event.Kind == client.ViewerSegment && accept(event.Segment) {
			return event.Segment
		}
	}
}

func hasCue(data []byte, expected cue.Cue) bool {
	return slices.ContainsFunc(media.ListCues(data), func(found media.TimedCue) bool { return found.Cue == expected })
}

// fetchLastURI returns the address and the body of the last URI of the playlist at address.
func fetchLastURI(t *testing.T, address string) (resolvedAddress, body string) {
	t.Helper()
	_, text := fetchURL(t, http.MethodGet, address)
	uris := regexp.MustCompile(`(?m)^[^#\n].*$`).FindAllString(text, -1)
	base, err := url.Parse(address)
	requireNoError(t, err)
	resolved, err := base.Parse(uris[len(uris)-1])
	requireNoError(t, err)
	_, body = fetchURL(t, http.MethodGet, resolved.String())
	return resolved.String(), body
}

func TestCueReachesViewersNewcomersAndReplay(t *testing.T) {
	t.Parallel()
	const stream = "shop"
	c := harness.StartCluster(t, 1)
	signStreamToken := func(scope auth.Scope, name string) string {
		token, err := c.SignToken(scope, name)
		requireNoError(t, err)
		return token
	}
	token := signStreamToken(auth.ScopePublish, stream)
	requireStatus := func(token, data string, expected int) {
		t.Helper()
		_, err := admin.NewClient(c.ListAdminURLs(), token).PostCue(t.Context(), stream, []byte(data))
		if refusal, _ := errors.AsType[*admin.Error](err); refusal == nil || refusal.StatusCode != expected {
			t.Errorf("cue %.20s: got error %v, expected status %d", data, err, expected)
		}
	}
	requireStatus(token, "{}", http.StatusNotFound)
	stop := startClip(t, c, stream, token)
	joinUntil(t, c, stream, func(client.Segment) bool { return true })
	requireStatus(signStreamToken(auth.ScopePublish, "other"), "{}", http.StatusUnauthorized)
	requireStatus(signStreamToken(auth.ScopePlay, stream), "{}", http.StatusUnauthorized)
	requireStatus(token, `{"a":"`+strings.Repeat("x", cue.MaxSize)+`"}`, http.StatusBadRequest)

	backend, posted := admin.NewClient(c.ListAdminURLs(), token), cue.Cue{Data: `{"title":"<b>Mug</b> & é"}`}
	if _, err := backend.GetStatus(t.Context()); err == nil {
		t.Error("a publish token reads the cluster's status")
	}
	receipt, err := backend.PostCue(t.Context(), stream, []byte(posted.Data))
	requireNoError(t, err)
	posted.ID = receipt.ID
	first := joinUntil(t, c, stream, func(s client.Segment) bool { return hasCue(s.Payload, posted) })
	later := joinUntil(t, c, stream, func(s client.Segment) bool { return s.Sequence > first.Sequence+1 })
	if !hasCue(later.Payload, posted) {
		t.Error("a newcomer's segment lacks the current cue")
	}
	streamURL := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)[0] + "/v1/streams/" + stream
	variantURL, _ := fetchLastURI(t, streamURL+"/index.m3u8")
	if _, body := fetchLastURI(t, variantURL); !hasCue([]byte(body), posted) {
		t.Error("an HLS segment lacks the current cue")
	}
	replayURL := fmt.Sprintf("%s/broadcasts/%d/video.mp4?token=%s", streamURL, first.Sequence.Epoch(),
		signStreamToken(auth.ScopeReplay, stream))
	if _, file := fetchURL(t, http.MethodGet, replayURL); !hasCue([]byte(file), posted) {
		t.Error("the recording lacks the cue")
	}

	stop()
	startClip(t, c, stream, token)
	joinUntil(t, c, stream, func(s client.Segment) bool {
		return s.Sequence.Epoch() > first.Sequence.Epoch() && hasCue(s.Payload, posted)
	})
	_, err = c.Admin.EndStream(t.Context(), stream, true)
	requireNoError(t, err)
	requireStatus(token, "{}", http.StatusForbidden)
}
