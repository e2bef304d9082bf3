package resource

import (
	"os"
	"path/filepath"
	"strings"
)

// A cgroup whose weight is below lowWeightShare of another's leaves that one most of a contended core.
const lowWeightShare = 0.5

// hasLowerWeight compares two results of findCgroupDirectories, below root, where they part: only siblings compete.
func hasLowerWeight(root string, other, own []string) bool {
	if len(other) == 0 || len(own) == 0 {
		return false
	}
	for len(other) > 0 && len(own) > 0 && other[len(other)-1] == own[len(own)-1] {
		other, own = other[:len(other)-1], own[:len(own)-1]
	}
	return readWeight(root, other) < lowWeightShare*readWeight(root, own)
}

// readWeight returns the CPU weight of the last of directories, relative to the default. That is also the weight of a
// process, for which directories is empty.
func readWeight(root string, directories []string) float64 {
	if len(directories) == 0 {
		return 1
	}
	readValue := func(name string) float64 {
		content, _ := os.ReadFile(filepath.Join(root, directories[len(directories)-1], name))
		return parseField(strings.Fields(string(content)), 0)
	}
	if readValue("cpu.idle") > 0 {
		return 0
	}
	const defaultWeight, defaultShares = 100, 1024 // of cgroup v2 and v1
	if weight := max(readValue("cpu.weight")/defaultWeight, readValue("cpu.shares")/defaultShares); weight > 0 {
		return weight
	}
	return 1
}
