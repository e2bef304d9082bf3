//go:build video

package dashboard

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// namingDeadline is the promised time from a failure until an operator can read its name.
const namingDeadline = 5 * time.Second

// fixture is a healthy cluster with its dashboard open on a phone, whose first screen is the smallest.
type fixture struct {
	*cluster.Cluster
	t    *testing.T
	page page
	// checkStatus, if set, sees every status that getStatus returns.
	checkStatus func(requestedAt time.Time, status admin.Status)
}

func startFixture(t *testing.T, edgeCount int, modifiers ...func(*cluster.Options)) *fixture {
	t.Parallel()
	f := &fixture{Cluster: harness.StartCluster(t, edgeCount, modifiers...), t: t, page: openPage(t, "about:blank")}
	f.page.setViewport(phoneWidth, phoneHeight)
	f.openDashboard(f.FindNode("directory-1"))
	return f
}

func (f *fixture) openDashboard(replica *cluster.Node) {
	token, err := f.SignToken(auth.ScopeAdmin, "")
	harness.RequireNoError(f.t, err)
	harness.RequireNoError(f.t, chromedp.Do(f.page.tab, chromedp.Navigate("about:blank")))
	harness.RequireNoError(f.t, chromedp.Do(f.page.tab, chromedp.Navigate(cluster.GetPublicURL(replica.Link.GetEndpoint())+"/#token="+token)))
	f.waitUntilHealthy()
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.page.waitForText("problems", "^$")
	f.page.waitForText("readiness", "^Healthy$")
}

func (f *fixture) runAdminCommand(arguments ...string) []byte {
	// Without a leader, status prints its result and exits with 1.
	output, _ := exec.Command(harness.GetBinary(), append(arguments, "--admin", strings.Join(f.ListAdminURLs(), ","), "--keys", f.KeyDirectory)...).Output()
	return output
}

func (f *fixture) getStatus() (status admin.Status) {
	requestedAt := time.Now()
	if err := json.Unmarshal(f.runAdminCommand("status", "--json"), &status); err != nil {
		f.t.Errorf("status --json: %v", err)
	} else if f.checkStatus != nil {
		f.checkStatus(requestedAt, status)
	}
	return status
}

// requireNamed requires that within namingDeadline of inject, `status --json` has a problem of kind whose summary
// contains name, and the dashboard shows name and the problem's effect without scrolling.
func (f *fixture) requireNamed(kind, name string, inject func()) {
	f.t.Helper()
	inject()
	injectedAt := time.Now()
	var problem admin.Problem
	var statusDelay time.Duration
	var poller sync.WaitGroup
	defer poller.Wait()
	poller.Go(func() {
		for ; problem.Kind == "" && time.Since(injectedAt) < 3*namingDeadline; time.Sleep(100 * time.Millisecond) {
			problems := f.getStatus().Problems
			if index := slices.IndexFunc(problems, func(p admin.Problem) bool { return p.Kind == kind && strings.Contains(p.Summary, name) }); index >= 0 {
				problem, statusDelay = problems[index], time.Since(injectedAt)
			}
		}
	})
	f.page.waitForText("problems", regexp.QuoteMeta(name)+"(?s).*"+regexp.QuoteMeta(health.NewProblem(kind, "", "").Effect)+" Runbook: ")
	pageDelay := time.Since(injectedAt)
	f.page.requireTrue("document.getElementById('problems').getBoundingClientRect().bottom + scrollY < innerHeight")
	poller.Wait()
	f.t.Logf("%s (%q): status after %.1f s, dashboard after %.1f s", kind, problem.Summary, statusDelay.Seconds(), pageDelay.Seconds())
	if problem.Effect == "" || problem.Runbook == "" || max(statusDelay, pageDelay) > namingDeadline {
		f.t.Errorf("%s of %s is not named within %v", kind, name, namingDeadline)
	}
}

func countViewers(status admin.Status) (count int) {
	for _, tier := range status.Tiers {
		count += tier.ViewerCount
	}
	return count
}

func (f *fixture) findBusiestRelay(stream string) (relay *cluster.Node) {
	harness.WaitUntil(f.t, "a relay has viewers", func() bool {
		if relays, _ := f.Admin.ListStreamRelays(f.t.Context(), stream); len(relays) > 0 && relays[0].ViewerCount > 0 {
			relay = f.FindNode(relays[0].Node)
		}
		return relay != nil
	})
	return relay
}

func (f *fixture) fetchMonitor(id, path string) (statusCode int, body string) {
	response, err := http.Get(cluster.GetMonitorURL(f.FindNode(id).Link.GetEndpoint()) + path)
	harness.RequireNoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	harness.RequireNoError(f.t, err)
	return response.StatusCode, string(data)
}

// waitForEvent waits until `stream show` has a line that matches pattern.
func (f *fixture) waitForEvent(stream, pattern string) {
	f.t.Helper()
	var output []byte
	defer func() {
		if f.t.Failed() {
			f.t.Logf("stream show:\n%s", output)
		}
	}()
	harness.WaitUntil(f.t, stream+" shows "+pattern, func() bool {
		output = f.runAdminCommand("stream", "show", stream)
		return regexp.MustCompile(pattern).Match(output)
	})
}

type process struct {
	*exec.Cmd
	hasExited atomic.Bool
}

// startProcess runs a program until the test ends.
func (f *fixture) startProcess(program string, arguments ...string) *process {
	started := &process{Cmd: exec.CommandContext(f.t.Context(), program, arguments...)}
	harness.RequireNoError(f.t, started.Start())
	go func() {
		started.Wait()
		started.hasExited.Store(true)
	}()
	return started
}

func (f *fixture) signPublishToken(stream string) string {
	token, err := f.SignToken(auth.ScopePublish, stream)
	harness.RequireNoError(f.t, err)
	return token
}

func (f *fixture) startPublisher(stream string) *process {
	relays := strings.Join(f.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), ",")
	return f.startProcess(harness.GetBinary(), "publish", stream, "--kbps", "20,30,50", "--relay", relays, "--token", f.signPublishToken(stream))
}

// startEncoder sends 25 frames/s with sound by RTMP, with a keyframe every 2 s.
func (f *fixture) startEncoder(stream, token string) *process {
	url := fmt.Sprintf("rtmp://%s/live/%s?token=%s", f.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0], stream, token)
	return f.startProcess("ffmpeg", append(strings.Fields("-nostdin -re -f lavfi -i testsrc2=size=320x180:rate=25 -f lavfi -i sine -c:a aac "+
		"-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 50 -b:v 400k -f flv"), url)...)
}

func (f *fixture) startViewers(stream string, count int) {
	for range count {
		viewer, err := client.NewViewer(client.ViewerOptions{Entries: f.ListAddresses(scenario.TierEdge, cluster.GetPublicURL), Stream: stream})
		harness.RequireNoError(f.t, err)
		go func() {
			defer viewer.Close()
			for err == nil {
				_, err = viewer.ReadEvent(f.t.Context())
			}
		}()
	}
}
