package resource

import (
	"testing"
	"time"
)

func TestSiblingsRunTheSameSubcommandOnTheSameCores(t *testing.T) {
	const relayArguments, ownCores = "vokalo\x00relay\x00--config\x00a.yaml\x00", "Cpus_allowed_list:\t0-1\n"
	root, elapsed := t.TempDir(), time.Duration(0)
	writeFiles(t, root, map[string]string{
		"1/cmdline": relayArguments, "1/status": ownCores,
		"2/cmdline": relayArguments, "2/status": ownCores,
		"3/cmdline": "nice\x00" + relayArguments, "3/status": ownCores,
		"4/cmdline": relayArguments, "4/status": "Cpus_allowed_list:\t2-3\n",
		"5/cmdline": "vokalo\x00watch\x00relay\x00", "5/status": ownCores,
		"self/cmdline": relayArguments, "self/status": ownCores,
	})
	meter := SiblingMeter{root: root, subcommand: "relay", ownID: 1, getCPUTime: func(int) (time.Duration, bool) {
		return time.Hour + elapsed/4, true
	}}
	for _, expected := range []Siblings{{Count: 1}, {Count: 2, Cores: 0.25}, {Count: 2, Cores: 0.5}} {
		meter.measure(time.Unix(1000, 0).Add(elapsed))
		if siblings := meter.GetSiblings(); siblings != expected {
			t.Fatalf("siblings = %+v after %v, expected %+v", siblings, elapsed, expected)
		}
		writeFiles(t, root, map[string]string{"3/cmdline": relayArguments}) // the wrapper has called exec
		elapsed += time.Second
	}
}

func TestRetriesAreSizedForAnEqualShareOfASharedHost(t *testing.T) {
	for siblingCores, expected := range map[float64]float64{0.2: 1, 1: 0.2} {
		p := newTestProcess()
		p.sample.CoreCount, p.sample.Siblings = 2, Siblings{Count: 9, Cores: siblingCores}
		p.run(5*time.Second, Load{1000}, 0.1, 0, 0, false)
		requireNear(t, "sustainable cores", p.GetSustainableCores(), expected, 0)
	}
}
