package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

const cloudBootDuration = 10 * time.Second

// cloudProvider is the HTTP provider of docs/scaling.md. Its instances are processes on loopback.
type cloudProvider struct {
	cluster      *localCluster
	listener     net.Listener
	keyDirectory string
	mutex        sync.Mutex
	instances    map[string]*cloudInstance
}

type cloudInstance struct {
	ID        string `json:"id"`
	State     string `json:"state"`
	publicURL string
	process   *exec.Cmd // Its Process is nil while State is booting.
}

// startProvider returns the provider's settings for a directory replica.
func (c *localCluster) startProvider() string {
	listener, err := net.Listen("tcp", c.allocateAddress())
	if err != nil {
		c.abortOnError(err)
		return ""
	}
	c.provider = &cloudProvider{cluster: c, listener: listener, instances: map[string]*cloudInstance{},
		keyDirectory: c.runBinary("issue-keys", c.getPath("keys"), "cloud")}
	go http.Serve(listener, c.provider)
	return fmt.Sprintf(", cloud: {quota: 5, node_mbps: 50, urls: ['http://%s'], secret: audit-provider-secret}", listener.Addr())
}

func (p *cloudProvider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	id := strings.TrimPrefix(request.URL.Path, "/v1/instances/")
	switch instance := p.instances[id]; {
	case request.Method == http.MethodGet:
		instances := []*cloudInstance{}
		for _, instance := range p.instances {
			instances = append(instances, instance)
		}
		json.NewEncoder(writer).Encode(map[string]any{"instances": instances})
	case request.Method == http.MethodPut && instance == nil:
		p.launchInstance(id, request.Header.Get("Vokalo-Launch-Token"))
	case request.Method == http.MethodDelete && instance != nil:
		if instance.State == "running" { // SC4: a termination claims that the relay is sealed.
			p.cluster.history.recordEvent(Event{Kind: kindDrain, Relay: instance.publicURL})
			p.cluster.history.recordEvent(Event{Kind: kindSealed, Relay: instance.publicURL})
		}
		instance.killProcess()
		delete(p.instances, id)
	}
}

func (p *cloudProvider) launchInstance(id, launchToken string) {
	c := p.cluster
	scheme, publicAddress, tlsSettings := "http://", c.allocateAddress(), ""
	if c.usesTLS {
		scheme, tlsSettings = "https://", fmt.Sprintf(", tls: {certificate_file: %s, key_file: %s}", c.getPath("certificate.pem"), c.getPath("key.pem"))
	}
	c.abortOnError(os.WriteFile(c.getPath(id+".yaml"), fmt.Appendf(nil,
		"version: 1\nid: %s\nadvertise: %s\nlisten: %[2]s\nreplicas: [%s]\nkey_directory: %s\ndata_directory: %s\negress_mbps: 50\n"+
			"relay: {tier: cloud, region: local, public_url: '%s', public_listen: '%s'%s}\n",
		id, c.allocateAddress(), strings.Join(c.replicas, ", "), p.keyDirectory, c.getPath(id), scheme+publicAddress, publicAddress, tlsSettings), 0o600))
	instance := &cloudInstance{ID: id, State: "booting", publicURL: scheme + publicAddress, process: exec.Command(c.binary, "relay", "--config", c.getPath(id+".yaml"))}
	p.instances[id] = instance
	time.AfterFunc(cloudBootDuration, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if instance.State != "booting" {
			return
		}
		logFile, err := os.Create(c.getPath(id + ".log"))
		c.abortOnError(err)
		defer logFile.Close()
		instance.process.Env, instance.process.Stderr = append(os.Environ(), "VOKALO_LAUNCH_TOKEN="+launchToken), logFile
		if err := instance.process.Start(); err != nil {
			c.abortOnError(err)
			return
		}
		instance.State = "running"
	})
}

func (i *cloudInstance) killProcess() {
	if i.State == "running" {
		i.process.Process.Kill()
		i.process.Wait()
	}
	i.State = "dead"
}

// applyToRunningInstance calls action with one running instance, and reports whether there is one.
func (p *cloudProvider) applyToRunningInstance(action func(*cloudInstance)) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, instance := range p.instances {
		if instance.State == "running" {
			action(instance)
			return true
		}
	}
	return false
}

func (p *cloudProvider) Close() {
	p.listener.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, instance := range p.instances {
		instance.killProcess()
	}
}

// runCloudScenario rents cloud relays for a surge, fails single ones, and pauses each directory replica during the scale-in.
func runCloudScenario(c *localCluster) {
	c.startLoad()
	surgeContext, stopSurge := context.WithCancel(c.loadContext)
	defer stopSurge()
	c.injectFault(Event{Reason: "overload"}, func() {
		surge := c.load
		surge.Name, surge.PublishToken, surge.ViewerCount, surge.HotShare, surge.LowerShare = "surge", "", 450, 1, 0.1
		c.loads.Go(func() { generateLoad(surgeContext, surge, c.history) })
		waitForDuration(c.ctx, 6*time.Second)
		late := surge // These viewers reach the cloud relays, and stay for the scale-in.
		late.Name, late.ViewerCount = "late", 100
		c.loads.Go(func() { generateLoad(c.loadContext, late, c.history) })
		waitForDuration(c.ctx, 2*cloudBootDuration)
	})
	c.injectFault(Event{Reason: "pause a cloud relay", ExemptHLS: true}, func() {
		if !c.provider.applyToRunningInstance(func(instance *cloudInstance) {
			instance.process.Process.Signal(syscall.SIGSTOP)
			time.AfterFunc(outageDuration, func() { instance.process.Process.Signal(syscall.SIGCONT) })
		}) {
			c.abortOnError(fmt.Errorf("no cloud relay runs %s after the surge", 2*cloudBootDuration))
		}
		waitForDuration(c.ctx, outageDuration)
	})
	c.injectFault(Event{Reason: "kill a cloud relay", ExemptHLS: true}, func() {
		c.provider.applyToRunningInstance((*cloudInstance).killProcess)
		waitForDuration(c.ctx, outageDuration)
	})
	c.injectNodeFaults("kill edge-0", "pause central-0")
	c.injectFault(Event{Reason: "scale-in"}, func() {
		stopSurge()
		waitForDuration(c.ctx, 18*time.Second)
	})
	c.injectNodeFaults("pause directory-0", "pause directory-1", "pause directory-2")
	for deadline := time.Now().Add(2 * time.Minute); c.ctx.Err() == nil && c.provider.applyToRunningInstance(func(*cloudInstance) {}); {
		if waitForDuration(c.ctx, time.Second); time.Now().After(deadline) {
			c.history.recordEvent(Event{Kind: kindError, Reason: "SC7: a cloud relay still runs 2 minutes after the last fault"})
			break
		}
	}
	waitForDuration(c.ctx, 6*time.Second)
}
