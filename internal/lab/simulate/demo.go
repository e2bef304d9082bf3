package simulate

import (
	_ "embed"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

//go:embed demo.yaml
var demoFile []byte

// LoadDemo returns the miniature flash sale of `vokalo demo`. It needs no link shaping.
func LoadDemo() (*scenario.Scenario, error) { return scenario.Parse("demo.yaml", demoFile) }
