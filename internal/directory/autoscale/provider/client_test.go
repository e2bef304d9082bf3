package provider

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func startHost(t *testing.T, quota int, secret string) (*Process, *httptest.Server) {
	p, _ := newRecordingProcess(t, Behavior{Quota: quota, BootDelays: []time.Duration{NeverBoots}})
	server := httptest.NewServer(NewHandler(p, secret))
	t.Cleanup(server.Close)
	return p, server
}

func TestClientSpreadsInstancesOverHosts(t *testing.T) {
	small, smallServer := startHost(t, 1, "secret")
	large, largeServer := startHost(t, 3, "secret")
	client, err := NewClient([]string{smallServer.URL, largeServer.URL + "/"}, "secret", signTestToken)
	requireNoError(t, err)
	client.hosts.slowListTime = time.Hour // the choice must not depend on this machine's speed
	requireInstances(t, client)
	for _, id := range []string{"a", "a", "b", "c", "d", "b"} {
		requireNoError(t, client.Launch(t.Context(), id))
	}
	requireInstances(t, small, Instance{"a", Booting})
	requireInstances(t, large, Instance{"b", Booting}, Instance{"c", Booting}, Instance{"d", Booting})
	if err := client.Launch(t.Context(), "e"); !errors.Is(err, ErrRefused) {
		t.Errorf("launch over quota returned %v, expected ErrRefused", err)
	}
	requireNoError(t, client.Terminate(t.Context(), "c"))
	if err := client.Launch(t.Context(), "c"); !errors.Is(err, ErrRefused) {
		t.Errorf("launch of a terminated instance returned %v, expected ErrRefused", err)
	}
	requireInstances(t, client, Instance{"a", Booting}, Instance{"b", Booting}, Instance{"d", Booting})

	_, failingServer := startHost(t, 1, "another secret")
	client, err = NewClient([]string{largeServer.URL, failingServer.URL}, "secret", signTestToken)
	requireNoError(t, err)
	if instances, err := client.List(t.Context()); !errors.Is(err, ErrPartialList) || len(instances) != 2 {
		t.Errorf("list with one failing host returned %v and %v, expected b, d and ErrPartialList", instances, err)
	}
}

func TestLaunchAvoidsHostThatIsDown(t *testing.T) {
	healthy, healthyServer := startHost(t, 2, "secret")
	failing, _ := startHost(t, 2, "secret")
	var isDown atomic.Bool
	var failureCount atomic.Int32
	failingServer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !isDown.Load() {
			NewHandler(failing, "secret").ServeHTTP(w, request)
			return
		}
		failureCount.Add(1)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer failingServer.Close()
	client, err := NewClient([]string{failingServer.URL, healthyServer.URL}, "secret", signTestToken)
	requireNoError(t, err)
	client.hosts.slowListTime = time.Hour // the choice must not depend on this machine's speed
	isDown.Store(true)
	if _, err := client.List(t.Context()); !errors.Is(err, ErrPartialList) {
		t.Fatalf("list returned %v, expected ErrPartialList", err)
	}
	requireNoError(t, errors.Join(client.Launch(t.Context(), "a"), client.Launch(t.Context(), "b")))
	requireInstances(t, healthy, Instance{"a", Booting}, Instance{"b", Booting})
	if count := failureCount.Load(); count != 1 {
		t.Errorf("the failing host got %d requests, expected 1", count)
	}
	isDown.Store(false)
	requireInstances(t, client, Instance{"a", Booting}, Instance{"b", Booting})
	requireNoError(t, client.Launch(t.Context(), "c"))
	requireInstances(t, failing, Instance{"c", Booting})
}

func TestHostThatHangsDelaysOnlyItsOwnCalls(t *testing.T) {
	healthy, healthyServer := startHost(t, 3, "secret")
	hanging, _ := startHost(t, 3, "secret")
	var isHanging atomic.Bool
	requestArrived, released := make(chan struct{}, 16), make(chan struct{})
	hangingServer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if isHanging.Load() {
			requestArrived <- struct{}{}
			<-released
		}
		NewHandler(hanging, "secret").ServeHTTP(w, request)
	}))
	defer hangingServer.Close()
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	client, err := NewClient([]string{hangingServer.URL, healthyServer.URL}, "secret", signTestToken)
	requireNoError(t, err)

	isHanging.Store(true)
	firstLaunch := make(chan error, 1)
	go func() { firstLaunch <- client.Launch(t.Context(), "a") }()
	<-requestArrived
	requireNoError(t, client.Launch(t.Context(), "b"))
	requireInstances(t, healthy, Instance{"b", Booting})
	requireNoError(t, client.Terminate(t.Context(), "b"))
	if count := len(requestArrived); count > 0 {
		t.Errorf("the hanging host got %d requests about another host's instance", count)
	}
	release()
	requireNoError(t, <-firstLaunch)
	requireInstances(t, client, Instance{"a", Booting})
}

func TestLaunchesPreferHostsThatListPromptly(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	table := newHostTable(4)
	table.finishList(0, nil, nil, table.slowListTime)
	table.startList(1, now.Add(-table.slowListTime))
	table.finishList(2, nil, errors.New("down"), 0)
	table.finishList(3, []Instance{{"a", Running}}, nil, 0)
	refusedHosts := map[int]bool{}
	for index, expected := range []int{3, 0, 1, -1} {
		hostIndex, _ := table.assignHost(fmt.Sprint("new-", index), refusedHosts, now)
		if hostIndex != expected {
			t.Fatalf("after refusals by %v, the launch went to host %d, expected %d", refusedHosts, hostIndex, expected)
		}
		refusedHosts[hostIndex] = true
	}
	if hostIndex, isRepeat := table.assignHost("new-1", nil, now); hostIndex != 0 || !isRepeat {
		t.Errorf("a repeated launch went to host %d with isRepeat %v, expected host 0", hostIndex, isRepeat)
	}
}

func TestHandlerRequiresTheSecret(t *testing.T) {
	for _, secrets := range [][2]string{{"secret", "other"}, {"secret", ""}, {"", ""}} {
		host, _ := newRecordingProcess(t, Behavior{Quota: 1})
		request := httptest.NewRequest("PUT", instancesPath+"/a", nil)
		request.Header.Set("Authorization", "Bearer "+secrets[1])
		response := httptest.NewRecorder()
		NewHandler(host, secrets[0]).ServeHTTP(response, request)
		if response.Code != 401 {
			t.Errorf("secrets %q gave status %d, expected 401", secrets, response.Code)
		}
		requireInstances(t, host)
	}
}

func TestNewClientRejectsInvalidURLs(t *testing.T) {
	for _, baseURLs := range [][]string{nil, {"no-scheme"}, {"file:///tmp"}} {
		if _, err := NewClient(baseURLs, "secret", signTestToken); err == nil {
			t.Errorf("URLs %q were accepted", baseURLs)
		}
	}
}
