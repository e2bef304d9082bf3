package audit

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// recoveryTimeout bounds every wait for the cluster. It detects a hang, and is far too long to judge speed.
const recoveryTimeout = 90 * time.Second

// node is one configured process. One goroutine at a time starts and stops it.
type node struct {
	id, role                           string
	hall                               string // of an origin
	shard                              int
	listenAddress, advertiseAddress    string
	publicURL, monitorURL              string // publicURL is the admin API of a replica
	rtmpAddress, srtAddress            string // of an owned relay
	executable, keyDirectory           string
	configPath, dataDirectory, logPath string
	arguments                          []string // nil for a node of the product
	environment                        []string
	groupID                            uint32 // if not 0, the group of its process, by which nft tells its sockets
	process                            *os.Process
	processID                          atomic.Int64
	isExitExpected                     atomic.Bool
	exited                             chan struct{}
}

type cluster struct {
	*recorder
	layout
	t                                   *testing.T
	ctx                                 context.Context
	executable, directory, keyDirectory string
	host, tlsSettings                   string
	lastPort                            atomic.Int32
	network                             *network       // nil without proxies
	provider                            *cloudProvider // nil without a cloud
	storage                             *node          // nil without an archive
	archiveSettings                     string
	nodes                               []*node // all but the cloud relays
	replicas, origins, centrals, edges  []*node
	relayIDs                            sync.Map    // by the base URL of an entry port or a resume port
	tlsConfig                           *tls.Config // nil without TLS
	entryURLs                           []string
	adminToken, publishToken, playToken string
	httpClient                          *http.Client
	hallReadCount                       int
}

// requireNoError ends the calling goroutine, which need not be the test's, if the harness itself fails.
func (c *cluster) requireNoError(err error) {
	if err != nil {
		c.t.Errorf("%v: %v", c.getElapsed(), err)
		runtime.Goexit()
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(recoveryTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.requireNoError(fmt.Errorf("timeout after %v of waiting until %s", recoveryTimeout, description))
		}
	}
}

func (c *cluster) runCommand(arguments ...string) []byte {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(c.ctx, c.executable, arguments...)
	command.Stderr = &errorOutput
	command.Env = append(os.Environ(), "VOKALO_KEYS="+c.keyDirectory)
	output, err := command.Output()
	if err != nil {
		c.requireNoError(fmt.Errorf("vokalo %v: %w: %s", arguments, err, &errorOutput))
	}
	return output
}

func (c *cluster) signToken(arguments ...string) string {
	return strings.TrimSpace(string(c.runCommand(append([]string{"token", "--keys", c.keyDirectory}, arguments...)...)))
}

func (c *cluster) startNode(n *node) {
	logFile, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	c.requireNoError(err)
	defer logFile.Close()
	command := exec.Command(n.executable, n.role, "--config", n.configPath, "--key-directory", n.keyDirectory)
	if n.arguments != nil {
		command = exec.Command(n.executable, n.arguments...)
	}
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = slices.Concat(os.Environ(), []string{"GOMAXPROCS=2"}, n.environment)
	if n.groupID != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: n.groupID}}
	}
	c.recordHallState(n, kindHallUp)
	c.addEvent(event{Kind: kindStarted, Node: n.id})
	c.requireNoError(command.Start())
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.processID.Store(int64(command.Process.Pid))
	n.isExitExpected.Store(false)
	go func() {
		defer close(exited)
		err := command.Wait()
		if (!n.isExitExpected.Load() || command.ProcessState.ExitCode() > 0) && !wasBarred(n) {
			c.addEvent(event{Kind: kindNodeFailed, Node: n.id, Detail: fmt.Sprint("exit: ", err)})
		}
	}()
}

// wasBarred reports whether n is a cloud relay that the directory has refused, as it does one that it no longer needs.
func wasBarred(n *node) bool {
	text, _ := os.ReadFile(n.logPath) // an unreadable log excuses nothing
	return bytes.Contains(text, []byte("is not waiting for its first start"))
}

func (c *cluster) recordHallState(n *node, kind eventKind) {
	if n.role == "origin" {
		c.addEvent(event{Kind: kind, Node: n.id, Index: uint64(n.shard)})
	}
}

// killNodes sends SIGKILL to all the nodes before it waits for any.
func (c *cluster) killNodes(nodes ...*node) {
	for _, n := range nodes {
		n.isExitExpected.Store(true)
		c.addEvent(event{Kind: kindKilling, Node: n.id})
		_ = n.process.Signal(syscall.SIGKILL) // fails only if the process has exited, which startNode records
	}
	for _, n := range nodes {
		<-n.exited
		c.recordHallState(n, kindHallDown)
	}
}

func (c *cluster) killAllNodes() {
	for _, n := range c.nodes {
		if n.process != nil {
			c.killNodes(n)
		}
	}
}

// callAdmin tries each replica once, and reports whether one answered with 2xx.
func (c *cluster) callAdmin(method, path string, result any) bool {
	for _, index := range rand.Perm(len(c.replicas)) {
		if status, body := c.fetchURL(method, c.replicas[index].publicURL+path, c.adminToken); status/100 == 2 {
			return result == nil || json.Unmarshal(body, result) == nil
		}
	}
	return false
}

// fetchURL returns status 0 if there is no complete answer.
func (c *cluster) fetchURL(method, url, token string) (status int, body []byte) {
	return c.fetchURLWithBody(method, url, token, "")
}

func (c *cluster) fetchURLWithBody(method, url, token, requestBody string) (status int, body []byte) {
	return c.sendWithClient(c.httpClient, method, url, token, requestBody)
}

func (c *cluster) newHTTPClient() *http.Client {
	transport := &http.Transport{TLSClientConfig: c.tlsConfig}
	return &http.Client{Timeout: attemptTimeout, CheckRedirect: c.checkRedirect, Transport: transport}
}

func (c *cluster) sendWithClient(
	client *http.Client, method, url, token, requestBody string,
) (status int, body []byte) {
	request, err := http.NewRequestWithContext(c.ctx, method, url, strings.NewReader(requestBody))
	c.requireNoError(err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// getNodeState returns "" if the directory does not answer.
func (c *cluster) getNodeState(n *node) string {
	var record struct{ State string }
	c.callAdmin("GET", "/v1/nodes/"+n.id, &record)
	return record.State
}

func (c *cluster) waitUntilActive(relay *node) {
	c.waitUntil(relay.id+" is active", func() bool {
		status, _ := c.fetchURL("GET", relay.monitorURL+"/readyz", "")
		return status == http.StatusOK && c.getNodeState(relay) == "active"
	})
	c.addEvent(event{Kind: kindActive, Node: relay.id})
}

// waitUntilReady waits for every node but the cloud relays.
func (c *cluster) waitUntilReady() {
	for _, n := range c.nodes {
		c.waitUntil(n.id+" is ready", func() bool {
			status, _ := c.fetchURL("GET", n.monitorURL+"/readyz", "")
			return status == http.StatusOK
		})
	}
}

func (c *cluster) findNode(id string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.id == id })]
}

func (c *cluster) listRelays() []*node { return slices.Concat(c.centrals, c.edges) }

var inSyncPattern = regexp.MustCompile(`(?m)^vokalo_origin_in_sync(\{.*\})? 1$`)

// waitUntilCaughtUp waits for what the documents require before another disk of the same group may be lost.
func (c *cluster) waitUntilCaughtUp(n *node) {
	if n.role == "relay" {
		c.waitUntilActive(n)
		return
	}
	c.waitUntil(n.id+" has caught up", func() bool {
		if n.role == "origin" {
			_, body := c.fetchURL("GET", n.monitorURL+"/metrics", "")
			return inSyncPattern.Match(body)
		}
		var replica struct{ Phase string }
		_, body := c.fetchURL("GET", n.publicURL+"/v1/replica", c.adminToken)
		return json.Unmarshal(body, &replica) == nil && replica.Phase == "caught_up"
	})
}

func (c *cluster) findLeader() (leader *node) {
	c.waitUntil("the directory has a leader", func() bool {
		var status struct{ Leader string }
		c.callAdmin("GET", "/v1/status", &status)
		for _, replica := range c.replicas {
			if replica.id == status.Leader {
				leader = replica
			}
		}
		return leader != nil
	})
	return leader
}

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: ).*|panic serving.*`)

func (c *cluster) recordCrashesInLogs() {
	paths, err := filepath.Glob(filepath.Join(c.directory, "*.log"))
	c.requireNoError(err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		c.requireNoError(err)
		if line := crashPattern.Find(text); line != nil {
			c.addEvent(event{Kind: kindNodeFailed, Node: filepath.Base(path), Detail: string(line)})
		}
	}
}
