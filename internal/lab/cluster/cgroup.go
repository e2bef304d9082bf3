package cluster

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// The period is lengthened where the quota would be below the kernel's minimum.
	cpuPeriodMicros, minCPUQuotaMicros = 10_000, 1_000
)

// cgroupHierarchy is the mount that has the cpu controller.
type cgroupHierarchy struct {
	directory  string
	isVersion2 bool
}

// cgroup holds one node's processes.
type cgroup struct {
	directory  string
	isVersion2 bool
}

// needsCgroup reports whether the node has a CPU quota, or may get one from a fault.
func needsCgroup(s *scenario.Scenario, node Spec) bool {
	for index, fault := range s.Faults {
		if fault.Action == scenario.ActionCPULimit && s.ResolveTarget(index).Tier.Matches(node.Tier) {
			return true
		}
	}
	return node.CPUCores > 0
}

func needsCgroups(s *scenario.Scenario) bool {
	nodes := ListOwnedSpecs(s)
	if s.Topology.Cloud != nil {
		nodes = append(nodes, NewCloudSpec(s, ""))
	}
	return slices.ContainsFunc(nodes, func(node Spec) bool { return needsCgroup(s, node) })
}

func findCgroupHierarchy() (*cgroupHierarchy, error) {
	if _, err := os.Stat(filepath.Join(cgroupRoot, "cpu", "cpu.cfs_quota_us")); err == nil {
		return &cgroupHierarchy{directory: filepath.Join(cgroupRoot, "cpu")}, nil
	}
	if err := writeControlFile(cgroupRoot, "cgroup.subtree_control", "+cpu"); err != nil {
		return nil, describeCgroupError(err)
	}
	return &cgroupHierarchy{directory: cgroupRoot, isVersion2: true}, nil
}

func describeCgroupError(err error) error {
	return fmt.Errorf("cpu_cores and cpu_limit need root and the cpu controller of cgroup v1 or v2: %w", err)
}

// getCgroupPrefix returns the start of the path of each of the cluster's cgroups, or "" if it has none.
func (c *Cluster) getCgroupPrefix() string {
	if c.cgroups == nil {
		return ""
	}
	return filepath.Join(c.cgroups.directory, filepath.Base(c.directory)) + "-"
}

func (h *cgroupHierarchy) createGroup(directory string, cores float64) (*cgroup, error) {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, describeCgroupError(err)
	}
	group := &cgroup{directory, h.isVersion2}
	return group, group.setQuota(cores)
}

// computeCPUQuota returns the quota and period, in microseconds, for a positive number of cores.
func computeCPUQuota(cores float64) (quota, period int) {
	period = max(cpuPeriodMicros, int(math.Round(minCPUQuotaMicros/cores)))
	return max(minCPUQuotaMicros, int(math.Round(cores*float64(period)))), period
}

// setQuota limits the group to cores; 0 is unlimited.
func (g *cgroup) setQuota(cores float64) error {
	switch {
	case cores == 0 && g.isVersion2:
		return writeControlFile(g.directory, "cpu.max", "max")
	case cores == 0:
		return writeControlFile(g.directory, "cpu.cfs_quota_us", "-1")
	}
	quota, period := computeCPUQuota(cores)
	if g.isVersion2 {
		return writeControlFile(g.directory, "cpu.max", fmt.Sprintf("%d %d", quota, period))
	}
	return errors.Join(
		writeControlFile(g.directory, "cpu.cfs_period_us", strconv.Itoa(period)),
		writeControlFile(g.directory, "cpu.cfs_quota_us", strconv.Itoa(quota)))
}

// writeControlFile never creates the file, so it fails on a file system that is no cgroup mount.
func writeControlFile(directory, name, value string) error {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}

// wrapCommand returns a command line that joins the group before it executes arguments,
// so that the node reads its own quota from its first instruction.
func (g *cgroup) wrapCommand(arguments []string) []string {
	return append([]string{"/bin/sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(g.directory, "cgroup.procs")}, arguments...)
}

// SetCPUQuota limits the node, and its later processes, to cores; 0 is unlimited. The node is not told.
func (n *Node) SetCPUQuota(cores float64) error {
	if n.cgroup == nil {
		return fmt.Errorf("set the CPU quota of %s: the scenario gives it neither cpu_cores nor a cpu_limit", n.ID)
	}
	return n.cgroup.setQuota(cores)
}
