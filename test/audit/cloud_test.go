package audit

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const cloudBootDuration = 10 * time.Second

// cloudProvider is the HTTP provider of docs/reference/provider.md. Its instances are processes on loopback.
type cloudProvider struct {
	*cluster
	keyDirectory string
	mutex        sync.Mutex
	instances    map[string]*cloudInstance
}

type cloudInstance struct {
	ID    string `json:"id"`
	State string `json:"state"`
	relay *node
}

// startProvider returns the provider's settings for a directory replica.
func (c *cluster) startProvider() string {
	listener, err := net.Listen("tcp", c.allocateAddress())
	c.requireNoError(err)
	keyDirectory := strings.TrimSpace(string(c.runCommand("issue-keys", c.keyDirectory, "cloud")))
	p := &cloudProvider{cluster: c, keyDirectory: keyDirectory, instances: map[string]*cloudInstance{}}
	c.provider = p
	server := &http.Server{Handler: p}
	go server.Serve(listener)
	c.t.Cleanup(func() {
		server.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, instance := range p.instances {
			p.killInstance(instance)
		}
	})
	const format = "\n  cloud: {quota: 5, node_mbps: %d, urls: ['http://%s'], secret: audit-provider-secret}"
	return fmt.Sprintf(format, c.edgeMbps, listener.Addr())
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
		// The directory repeats a failed request.
		_ = json.NewEncoder(writer).Encode(map[string]any{"instances": instances})
	case request.Method == http.MethodPut && instance == nil:
		p.launchInstance(id, request.Header.Get("Vokalo-Launch-Token"))
	case request.Method == http.MethodDelete && instance != nil:
		if instance.State == "running" { // a termination claims that the relay is sealed
			p.addEvent(event{Kind: kindRemovable, Node: id})
		}
		p.killInstance(instance)
		delete(p.instances, id)
	}
}

func (p *cloudProvider) launchInstance(id, launchToken string) {
	relay := p.createNode("relay", id)
	relay.keyDirectory, relay.environment = p.keyDirectory, []string{"VOKALO_LAUNCH_TOKEN=" + launchToken}
	p.configureRelay(relay, "cloud", p.edgeMbps, "\n  region: region-0")
	instance := &cloudInstance{ID: id, State: "booting", relay: relay}
	p.instances[id] = instance
	time.AfterFunc(cloudBootDuration, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if instance.State == "booting" {
			p.startNode(relay)
			instance.State = "running"
		}
	})
}

func (p *cloudProvider) killInstance(instance *cloudInstance) {
	if instance.State == "running" {
		p.killNodes(instance.relay)
	}
	instance.State = "dead"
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
