package audit

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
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
	listenAddress, advertiseAddress    string
	publicURL, monitorURL              string // publicURL is the admin API of a replica
	rtmpAddress                        string // of a central relay
	executable, keyDirectory           string
	configPath, dataDirectory, logPath string
	process                            *os.Process
	processID                          atomic.Int64
	isExitExpected                     atomic.Bool
	exited                             chan struct{}
}

type cluster struct {
	*recorder
	t                                   *testing.T
	ctx                                 context.Context
	executable, directory, keyDirectory string
	network                             *network
	nodes                               []*node
	replicas, origins, centrals, edges  []*node
	relayIDs                            map[string]string // by the base URL of an entry port or a resume port
	tlsConfig                           *tls.Config       // nil without -tls
	entryURLs                           []string
	adminToken, publishToken, playToken string
	httpClient                          *http.Client
}

func startCluster(ctx context.Context, t *testing.T, executable, directory string, history *recorder, relayMbps int) *cluster {
	c := &cluster{
		recorder: history, t: t, ctx: ctx, executable: executable, directory: directory,
		keyDirectory: filepath.Join(directory, "keys"),
		network:      &network{partitions: map[*partition]struct{}{}},
		relayIDs:     map[string]string{},
	}
	c.runCommand("init", c.keyDirectory)
	c.adminToken, c.publishToken, c.playToken = c.signToken("admin"), c.signToken("publish", "*"), c.signToken("play", "*")

	host := "127.0.0.1"
	if runtime.GOOS == "linux" { // an address of its own keeps other programs off the ports of a node that is down
		host = fmt.Sprintf("127.%d.%d.%d", 128+rand.IntN(100), rand.IntN(256), 1+rand.IntN(254))
	}
	relayScheme, tlsSettings := "http://", ""
	if *tlsFlag {
		relayScheme, tlsSettings = "https://", c.createCertificate(host)
	}
	c.httpClient = &http.Client{Timeout: 3 * time.Second, CheckRedirect: c.checkRedirect, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: c.tlsConfig}}
	port := 10000 + rand.IntN(20000) // below the ephemeral range
	allocateAddress := func() string {
		for port++; port < 32768; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", host, port)); err == nil {
				listener.Close()
				return listener.Addr().String()
			}
		}
		t.Fatalf("no free port on %s", host)
		return ""
	}
	createNodes := func(role, prefix string, count int) (nodes []*node) {
		for index := range count {
			id := fmt.Sprintf("%s-%d", prefix, index)
			nodes = append(nodes, &node{
				id: id, role: role, listenAddress: allocateAddress(), advertiseAddress: allocateAddress(),
				publicURL: "http://" + allocateAddress(), monitorURL: "http://" + allocateAddress(),
				executable: executable, keyDirectory: filepath.Join(c.keyDirectory, role),
				configPath: filepath.Join(directory, id+".yaml"), dataDirectory: filepath.Join(directory, id), logPath: filepath.Join(directory, id+".log"),
			})
		}
		c.nodes = append(c.nodes, nodes...)
		return nodes
	}
	c.replicas, c.origins = createNodes("directory", "directory", 3), createNodes("origin", "origin", 2)
	c.centrals, c.edges = createNodes("relay", "central", 3), createNodes("relay", "edge", 6)

	for _, replica := range c.replicas {
		c.writeConfig(replica, "directory:\n  shard_count: 1\n  admin_listen: "+strings.TrimPrefix(replica.publicURL, "http://"))
		c.runCommand("directory", "--config", replica.configPath, "--bootstrap")
	}
	for index, origin := range c.origins {
		c.writeConfig(origin, fmt.Sprintf("egress_mbps: 100\norigin:\n  hall: %c", 'a'+index))
	}
	for tier, relays := range map[string][]*node{"central": c.centrals, "edge": c.edges} {
		for index, relay := range relays {
			address := strings.TrimPrefix(relay.publicURL, "http://")
			relay.publicURL = relayScheme + address
			if tier == "central" {
				relay.rtmpAddress = allocateAddress()
			}
			c.writeConfig(relay, fmt.Sprintf("egress_mbps: %d\nrelay:\n  rtmp_listen: %q\n  tier: %s\n  region: region-%d\n  public_url: %s\n  public_listen: %s%s",
				relayMbps*map[string]int{"central": 2, "edge": 1}[tier], relay.rtmpAddress, tier, index%2, relay.publicURL, address, tlsSettings))
			c.relayIDs[relay.publicURL] = relay.id
			if *tlsFlag {
				c.relayIDs[formatResumeURL(relay)] = relay.id
			}
		}
	}
	for _, edge := range c.edges {
		c.entryURLs = append(c.entryURLs, edge.publicURL)
	}
	t.Cleanup(c.killAllNodes)
	for _, n := range c.nodes {
		listener, err := net.Listen("tcp", n.advertiseAddress)
		c.requireNoError(err)
		go c.network.serveProxy(ctx, listener, n, c.nodes)
		c.startNode(n)
	}
	for _, relay := range append(append([]*node{}, c.centrals...), c.edges...) {
		c.waitUntilActive(relay)
	}
	c.waitUntil("the cluster is ready", func() bool {
		var status struct{ Ready bool }
		return c.callAdmin("GET", "/v1/status", &status) && status.Ready
	})
	return c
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
	output, err := command.Output()
	if err != nil {
		c.requireNoError(fmt.Errorf("vokalo %v: %w: %s", arguments, err, &errorOutput))
	}
	return output
}

func (c *cluster) signToken(arguments ...string) string {
	return strings.TrimSpace(string(c.runCommand(append([]string{"token", "--keys", c.keyDirectory}, arguments...)...)))
}

func (c *cluster) writeConfig(n *node, roleSettings string) {
	text := fmt.Sprintf("version: 1\nid: %s\nlisten: %s\nadvertise: %s\nmonitor_listen: %s\nkey_directory: %q\ndata_directory: %q\nreplicas: [%s, %s, %s]\n%s\n",
		n.id, n.listenAddress, n.advertiseAddress, strings.TrimPrefix(n.monitorURL, "http://"), n.keyDirectory, n.dataDirectory,
		c.replicas[0].advertiseAddress, c.replicas[1].advertiseAddress, c.replicas[2].advertiseAddress, roleSettings)
	c.requireNoError(os.WriteFile(n.configPath, []byte(text), 0o600))
}

func (c *cluster) startNode(n *node) {
	logFile, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	c.requireNoError(err)
	defer logFile.Close()
	command := exec.Command(n.executable, n.role, "--config", n.configPath, "--key-directory", n.keyDirectory)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	c.recordHallState(n, kindHallUp)
	c.addEvent(event{Kind: kindStarted, Node: n.id})
	c.requireNoError(command.Start())
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.processID.Store(int64(command.Process.Pid))
	n.isExitExpected.Store(false)
	go func() {
		defer close(exited)
		if err := command.Wait(); !n.isExitExpected.Load() || command.ProcessState.ExitCode() > 0 {
			c.addEvent(event{Kind: kindNodeFailed, Node: n.id, Detail: fmt.Sprint("exit: ", err)})
		}
	}()
}

func (c *cluster) recordHallState(n *node, kind eventKind) {
	if n.role == "origin" {
		c.addEvent(event{Kind: kind, Node: n.id})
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
	request, err := http.NewRequestWithContext(c.ctx, method, url, strings.NewReader(requestBody))
	c.requireNoError(err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.httpClient.Do(request)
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
}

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
	for _, n := range c.nodes {
		text, err := os.ReadFile(n.logPath)
		c.requireNoError(err)
		if line := crashPattern.Find(text); line != nil {
			c.addEvent(event{Kind: kindNodeFailed, Node: n.id, Detail: string(line)})
		}
	}
}

// recordStoredSegments reads one broadcast from one hall.
func (c *cluster) recordStoredSegments(origin *node, stream string, epoch uint64) {
	output := bytes.NewReader(c.runCommand("export", stream, "--epoch", fmt.Sprint(epoch), "--origin", origin.listenAddress, "--keys", c.keyDirectory))
	for output.Len() > 0 {
		_, body, err := readRecord(output)
		c.requireNoError(err)
		stored, err := parseSegment(body)
		c.requireNoError(err)
		stored.Kind, stored.Node, stored.Stream = kindStored, origin.id, stream
		c.addEvent(stored)
	}
}

func (c *cluster) canExport(origin *node) bool {
	return exec.CommandContext(c.ctx, c.executable, "export", "stream-0", "--epoch", "1", "--origin", origin.listenAddress, "--keys", c.keyDirectory).Run() == nil
}
