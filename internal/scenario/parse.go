package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"
)

// MaxFileBytes is the largest scenario file that is accepted.
const MaxFileBytes = 1 << 20

// Load reads and parses the scenario file at path.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes a scenario, applies defaults and validates it. Every error
// names fileName, the key and the cause.
func Parse(fileName string, data []byte) (*Scenario, error) {
	scenario, err := parseDocument(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	return scenario, nil
}

func parseDocument(data []byte) (*Scenario, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("file is larger than the limit of %d bytes", MaxFileBytes)
	}
	loader, err := yaml.NewLoader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	var root, extra yaml.Node
	if err := loader.Load(&root); errors.Is(err, io.EOF) {
		return nil, errors.New("file contains no YAML document")
	} else if err != nil {
		return nil, err
	}
	if err := loader.Load(&extra); err == nil && !isNull(resolveNode(&extra)) {
		return nil, errors.New("file contains more than one YAML document")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	scenario := new(Scenario)
	decoder := decoder{remainingNodes: MaxFileBytes}
	if err := decoder.decodeValue(&root, reflect.ValueOf(scenario).Elem(), ""); err != nil {
		return nil, err
	}
	scenario.applyDefaults()
	return scenario, scenario.Validate()
}

// applyDefaults sets the defaults that a struct tag cannot express.
func (s *Scenario) applyDefaults() {
	slices.SortStableFunc(s.Renditions, func(a, b Rendition) int { return cmp.Compare(a.Kbps, b.Kbps) })
	if len(s.Viewers.Classes) == 0 {
		s.Viewers.Classes = []Class{{Name: "healthy", Share: 1}}
	}
	for index := range s.Faults {
		switch fault := &s.Faults[index]; fault.Action {
		case ActionKill:
			fault.Disk = cmp.Or(fault.Disk, DiskKept)
		case ActionPartition:
			fault.Direction = cmp.Or(fault.Direction, DirectionBoth)
		case ActionThrottle:
			fault.Direction = cmp.Or(fault.Direction, DirectionOutbound)
		}
	}
}

// Marshal returns the scenario as a file that Parse reads back unchanged.
func (s *Scenario) Marshal() ([]byte, error) {
	return yaml.Dump(s, yaml.WithIndent(2), yaml.WithLineWidth(-1))
}

// MarshalYAML writes the regions as a mapping in their order.
func (r Regions) MarshalYAML() (any, error) {
	mapping := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
	for _, region := range r {
		mapping.Content = append(mapping.Content,
			&yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: region.Name},
			&yaml.Node{Kind: yaml.ScalarNode, Tag: "!!int", Value: strconv.Itoa(region.EdgeCount)})
	}
	return mapping, nil
}

// MarshalYAML writes the delay in seconds, or "fail".
func (b Boot) MarshalYAML() (any, error) {
	if b.Fail {
		return "fail", nil
	}
	return b.Seconds, nil
}
