package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// run is the merged content of a run's directories.
type run struct {
	scenario *scenario.Scenario
	manifest Manifest
	hosts    []HostRecord
	clients  tally
	// selected holds, by stream, the acked segments that had to be read back.
	selected map[string][]SequenceRange

	// nodes maps the name of each node, and each of its addresses, to the node.
	nodes  map[string]*Node
	ledger []Instance
	// shards maps a stream to its origin shard, where that is known.
	shards map[string]int
	// broadcasters maps a stream to its sessions.
	broadcasters map[string][]*broadcasterRecord
	// faults lists the faults that took effect on nodes.
	faults []nodeFault
	// maxClockSkew bounds the difference between any two hosts' run times.
	maxClockSkew time.Duration
	// excusedViewerS is the numerator of excused_share.
	excusedViewerS float64

	// problems lists the reasons, other than violations and limits, that the run fails.
	problems []string
}

// loadRun reads a run whose files are spread over directories. A missing or
// unreadable file is an error, because a partial record could hide a violation.
func loadRun(directories []string) (*run, error) {
	if len(directories) == 0 {
		return nil, errors.New("no run directory was given")
	}
	r := &run{selected: map[string][]SequenceRange{}}
	for _, directory := range directories {
		s, manifest, err := readManifest(directory)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is not the output directory of a run: %w", directory, err)
		} else if err != nil {
			return nil, err
		}
		if r.scenario == nil {
			r.scenario, r.manifest = s, manifest
		} else if !reflect.DeepEqual(s, r.scenario) || manifest.HostCount != r.manifest.HostCount || manifest.WorkerCount != r.manifest.WorkerCount {
			return nil, fmt.Errorf("%s and %s have different scenarios or manifests", directories[0], directory)
		}
	}
	if r.manifest.HostCount < 1 || r.manifest.WorkerCount < 1 {
		return nil, fmt.Errorf("%s: host_count (%d) and worker_count (%d) must be positive",
			filepath.Join(directories[0], manifestFile), r.manifest.HostCount, r.manifest.WorkerCount)
	}
	for index := range r.manifest.HostCount {
		var host HostRecord
		if err := readIndexed(directories, hostPattern, index, &host); err != nil {
			return nil, err
		}
		if err := readIndexed(directories, readBackPattern, index, &host.ReadBack); err != nil {
			return nil, err
		}
		r.hosts = append(r.hosts, host)
	}
	for index := range r.manifest.WorkerCount {
		var worker tally
		if err := readIndexed(directories, workerPattern, index, &worker); err != nil {
			return nil, err
		}
		selectReadBack(r.scenario, r.manifest.WorkerCount, worker.Broadcasters, r.selected)
		if r.manifest.HostCount > 1 {
			r.excusedViewerS += worker.excuseStalls(r.scenario.Duration())
		}
		r.clients.merge(&worker)
	}
	r.clients.compactSightings()
	r.buildIndexes()
	return r, r.resolveFaults()
}

// readIndexed reads a host's or worker's file from the first directory that has it.
func readIndexed(directories []string, pattern string, index int, record any) error {
	for _, directory := range directories {
		path := joinIndexed(directory, pattern, index)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return readRecord(path, record)
		}
	}
	return fmt.Errorf("%s is missing from %q; pass the output directory of every host", fmt.Sprintf(pattern, index), directories)
}

func (r *run) buildIndexes() {
	r.nodes, r.shards, r.broadcasters = map[string]*Node{}, map[string]int{}, map[string][]*broadcasterRecord{}
	addNode := func(node Node) {
		r.nodes[node.Name] = &node
		for _, address := range node.Addresses {
			r.nodes[address] = &node
		}
	}
	if r.scenario.Topology.SiteMbps > 0 {
		addNode(Node{Name: string(scenario.TierSite), Tier: scenario.TierSite})
	}
	var earliest, latest time.Duration
	for _, host := range r.hosts {
		for _, node := range host.Nodes {
			addNode(node)
		}
		for _, instance := range host.Ledger {
			addNode(instance.Node)
		}
		r.ledger = append(r.ledger, host.Ledger...)
		for _, result := range host.ReadBack {
			r.shards[result.Stream] = result.Shard
		}
		maps.Copy(r.shards, host.StreamShards)
		earliest = min(earliest, host.ClockOffset-host.ClockUncertainty)
		latest = max(latest, host.ClockOffset+host.ClockUncertainty)
		r.problems = append(r.problems, host.Errors...)
	}
	r.maxClockSkew = latest - earliest
	for _, record := range r.clients.Broadcasters {
		stream := record.History.Name.Stream
		r.broadcasters[stream] = append(r.broadcasters[stream], record)
	}
}

func (r *run) addProblem(format string, arguments ...any) {
	r.problems = append(r.problems, fmt.Sprintf(format, arguments...))
}

// listIdentifiers returns every string under which clients may record the node.
func (n *Node) listIdentifiers() []string { return append([]string{n.Name}, n.Addresses...) }
