package config

import (
	"errors"
	"fmt"
	"os"

	"go.yaml.in/yaml/v4"
)

// Load reads a config file. Unknown keys are errors.
func Load(path string) (node Node, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return node, err
	}
	if err := yaml.Load(data, &node, yaml.WithKnownFields()); err != nil {
		return node, fmt.Errorf("%s: %w", path, err)
	}
	if node.Version != Version {
		return node, fmt.Errorf("%s: version is %d, expected %d", path, node.Version, Version)
	}
	return node, nil
}

// Save writes node to a file that only its owner can read.
func Save(path string, node Node) error {
	node.Version = Version
	data, err := yaml.Marshal(node)
	return errors.Join(err, os.WriteFile(path, data, 0o600))
}
