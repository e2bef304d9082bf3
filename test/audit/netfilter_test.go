package audit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// namespaceVariable is set in the child that runInNamespace starts.
const namespaceVariable = "VOKALO_AUDIT_HAS_NAMESPACE"

// runInNamespace runs this process's tests again in a new network namespace, where nft and tc affect nothing else.
func runInNamespace(t *testing.T) {
	arguments := append([]string{"-n", "sh", "-c", `ip link set lo up && exec "$@"`, "audit"}, os.Args...)
	command := exec.CommandContext(t.Context(), "unshare", append(arguments, "-test.run=^"+t.Name()+"$")...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		t.Errorf("in a new network namespace, which needs root: %v", err)
	}
}

// runTool splits the formatted command at its spaces.
func (c *cluster) runTool(format string, arguments ...any) {
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		c.requireNoError(fmt.Errorf("%v: %w: %s", words, err, output))
	}
}

func getLinkPort(n *node) string {
	_, port, _ := net.SplitHostPort(n.advertiseAddress)
	return port
}

// markUpstreams gives each relay's connections to the site the relay's group ID as their mark.
func (c *cluster) markUpstreams() {
	var ports []string
	for _, n := range slices.Concat(c.replicas, c.origins, c.centrals) {
		ports = append(ports, getLinkPort(n))
	}
	sitePorts := "{ " + strings.Join(ports, ", ") + " }"
	c.runTool("nft add table inet audit")
	c.runTool("nft add chain inet audit label { type filter hook output priority 0; }")
	c.runTool("nft add chain inet audit cut { type filter hook input priority 0; }")
	c.runTool("nft add chain inet audit shape")
	c.runTool("nft add rule inet audit label tcp sport %s jump shape", sitePorts)
	for _, relay := range c.listRelays() {
		c.runTool("nft add rule inet audit label meta skgid %d tcp dport %s ct mark set %[1]d", relay.groupID, sitePorts)
	}
}

// cutUpstreams drops the packets of the connections from relays to the site, in both directions.
func (c *cluster) cutUpstreams(duration time.Duration, relays ...*node) {
	for _, relay := range relays {
		c.runTool("nft add rule inet audit cut ct mark %d drop", relay.groupID)
	}
	time.Sleep(duration)
	c.runTool("nft flush chain inet audit cut")
}

// limitSiteEgress limits the sum of what the site's nodes send to the edges.
func (c *cluster) limitSiteEgress(mbps int, duration time.Duration) {
	c.runTool("tc qdisc add dev lo root handle 1: htb")
	c.runTool("tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 65536")
	c.runTool("tc qdisc add dev lo parent 1:1 tbf rate %dmbit burst 32k latency 100ms", mbps)
	for _, edge := range c.edges {
		c.runTool("nft add rule inet audit shape ct mark %d meta priority set 1:1", edge.groupID)
	}
	time.Sleep(duration)
	c.runTool("nft flush chain inet audit shape")
	c.runTool("tc qdisc del dev lo root")
}

// dropPackets drops the packets that match the formatted rule until heal is called. n names the rule's chain.
func (c *cluster) dropPackets(n *node, format string, arguments ...any) (heal func()) {
	chain := strings.ReplaceAll(n.id, "-", "")
	c.runTool("nft add chain inet audit %s { type filter hook output priority 1; }", chain)
	c.runTool("nft add rule inet audit %s %s drop", chain, fmt.Sprintf(format, arguments...))
	return func() { c.runTool("nft flush chain inet audit %s", chain) }
}

// startRandomFault kills, pauses or partitions n until end is called.
func (c *cluster) startRandomFault(n *node, random *rand.Rand) (name string, end func()) {
	switch choice := random.IntN(6); {
	case choice < 2:
		c.killNodes(n)
		return "kill " + n.id, func() { c.startNode(n) }
	case choice == 2:
		return "pause " + n.id, c.stopProcess(n)
	case n.role != "relay" && choice == 3:
		var ports []string
		for _, peer := range c.nodes {
			if peer.role == n.role {
				ports = append(ports, getLinkPort(peer))
			}
		}
		heal := c.dropPackets(n, "meta skgid %d tcp dport { %s }", n.groupID, strings.Join(ports, ", "))
		return "cut " + n.id + " from its peers", heal
	case n.role != "relay":
		return "cut " + n.id + " from the relays", c.dropPackets(n, "ct mark != 0 tcp sport %s", getLinkPort(n))
	case choice == 3:
		origin := c.origins[random.IntN(len(c.origins))]
		return "cut " + n.id + " from " + origin.id, c.dropPackets(n, "ct mark %d tcp dport %s", n.groupID,
			getLinkPort(origin))
	case choice == 4:
		return "cut the upstreams of " + n.id, c.dropPackets(n, "ct mark %d", n.groupID)
	}
	return "drop the output of " + n.id, c.dropPackets(n, "meta skgid %d", n.groupID)
}
