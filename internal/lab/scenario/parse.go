package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"

	"github.com/vokalo-live/vokalo/internal/config/strictyaml"
)

// Load reads and parses the scenario file at path.
func Load(path string) (*Scenario, error) {
	data, err := strictyaml.ReadFile(path)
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
	scenario := new(Scenario)
	if err := strictyaml.Decode(data, scenario); err != nil {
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
	if s.Viewers.Players == (Players{}) {
		s.Viewers.Players.Segments = 1
	}
	for index := range s.Faults {
		if s.targetsSite(index) {
			continue
		}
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

// targetsSite follows same_as to earlier faults only, so it also ends on an invalid scenario.
func (s *Scenario) targetsSite(faultIndex int) bool {
	target := s.Faults[faultIndex].Target
	if earlierIndex := s.FindFault(target.SameAs); earlierIndex >= 0 && earlierIndex < faultIndex {
		return s.targetsSite(earlierIndex)
	}
	return target.Tier == TierSite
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

// DecodeValue reads a mapping from region to edge count, and keeps its order.
func (r *Regions) DecodeValue(value strictyaml.Value) error {
	return value.VisitEntries(func(name string, entry strictyaml.Value) error {
		*r = append(*r, Region{Name: name})
		return entry.Decode(&(*r)[len(*r)-1].EdgeCount)
	})
}

// DecodeValue reads a delay in seconds, or "fail".
func (b *Boot) DecodeValue(value strictyaml.Value) error {
	b.Fail = value.GetText() == "fail"
	if !b.Fail && value.Decode(&b.Seconds) != nil {
		return value.NewMismatchError(`seconds or "fail"`)
	}
	return nil
}
