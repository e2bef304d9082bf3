package scenario

import (
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxRepeatCount bounds the fault events that one target adds to the records.
const maxRepeatCount = 10_000

// Repeat makes a fault fire Count times on the same targets, EveryS apart.
type Repeat struct {
	EveryS float64 `yaml:"every_s" required:"true"`
	Count  int     `yaml:"count" required:"true"`
}

// ListRepetitions returns the instants within the run at which the fault with the given index, which has a Repeat,
// fires on the named target. The series is delayed by a random part of EveryS, which depends only on the seed,
// faultIndex and targetName.
func (s *Scenario) ListRepetitions(faultIndex int, targetName string) []time.Duration {
	fault := &s.Faults[faultIndex]
	faultSeed := topology.MixHash(uint64(s.Seed) + uint64(faultIndex)<<32)
	random := rand.New(rand.NewPCG(faultSeed, topology.MixHash(topology.HashString(targetName))))
	firstS := fault.AtS + random.Float64()*fault.Repeat.EveryS
	var instants []time.Duration
	for index := range fault.Repeat.Count {
		if startS := firstS + float64(index)*fault.Repeat.EveryS; startS < s.DurationS {
			instants = append(instants, Seconds(startS))
		}
	}
	return instants
}

// GetLatestEndS returns the latest second at which ForS of the fault's last repetition ends.
func (f *Fault) GetLatestEndS() float64 {
	if f.Repeat == nil {
		return f.AtS + f.ForS
	}
	return f.AtS + float64(f.Repeat.Count)*f.Repeat.EveryS + f.ForS
}

func (v *validator) checkRepeat(key string, fault Fault) {
	repeat := fault.Repeat
	v.checkRange(key+".count", float64(repeat.Count), 1, maxRepeatCount)
	v.checkRange(key+".every_s", repeat.EveryS, minPeriodS, MaxDurationS)
	v.require(repeat.EveryS >= fault.ForS, key+".every_s",
		"%g is below for_s (%g), so the repetitions would overlap", repeat.EveryS, fault.ForS)
}
