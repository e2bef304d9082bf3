package verify

import (
	"maps"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

type counts = map[Violation]int64

type violationCase struct {
	name string
	// fault is the scenario's only fault, without at_s, which is 21.
	fault    string
	corrupt  func(f *fixture)
	expected counts
}

func runCases(t *testing.T, cases []violationCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			extraKeys := ""
			if test.fault != "" {
				extraKeys = "faults: [{at_s: 21, " + test.fault + "}]"
			}
			f := newFixture(t, extraKeys)
			test.corrupt(f)
			report := f.judgeRun()
			actual := maps.Clone(report.Violations)
			maps.DeleteFunc(actual, func(_ Violation, count int64) bool { return count == 0 })
			if !maps.Equal(actual, test.expected) || report.Passed != (len(test.expected) == 0) || len(report.Violations) != 10 {
				t.Errorf("got %v, passed %v; expected %v\nexamples: %+v\nproblems: %q", actual, report.Passed, test.expected, report.Examples, report.Problems)
			}
			for violation := range test.expected {
				if len(report.Examples[violation]) == 0 {
					t.Errorf("%s has no example", violation)
				}
			}
		})
	}
}

func editViewer(replacedCount int, edit func(v *Viewer)) func(*fixture) {
	return func(f *fixture) { f.watchWithEdit(ViewerInfo{}, replacedCount, edit) }
}

func editSegment(receivedS float64, edit func(segment *Segment)) func(*fixture) {
	return editViewer(1, func(v *Viewer) {
		segment := newSegment(20)
		edit(&segment)
		v.RecordSegment(toDuration(receivedS), segment)
	})
}

func TestOrderingAndContent(t *testing.T) {
	runCases(t, []violationCase{
		{"healthy", "", func(*fixture) {}, nil},
		{"duplicate after a handoff", "", editViewer(0, func(v *Viewer) {
			v.RecordAccept(toDuration(20.3), "edge-1", 1)
			deliverSegments(v, 19, 19)
		}), counts{OutOfOrder: 1}},
		{"segment inside a marked gap", "", editViewer(1, func(v *Viewer) {
			v.RecordGap(toDuration(21), makeSequence(1, 20), makeSequence(1, 20))
			deliverSegments(v, 20, 20)
		}), counts{OutOfOrder: 1, MissedSegment: 1}},
		{"silent skip", "", editViewer(2, func(*Viewer) {}), counts{UnmarkedGap: 1, MissedSegment: 2}},
		{"gap record covers only part", "", editViewer(2, func(v *Viewer) {
			v.RecordGap(toDuration(22), makeSequence(1, 21), makeSequence(1, 21))
		}), counts{UnmarkedGap: 1, MissedSegment: 2}},
		{"exempt viewer is judged on ordering", "", func(f *fixture) { f.watchWithEdit(ViewerInfo{Class: 1}, 2, func(*Viewer) {}) }, counts{UnmarkedGap: 1}},
		{"wrong bytes", "", editSegment(21.2, func(s *Segment) { s.Correct = false }), counts{ContentMismatch: 1, MissedSegment: 1}},
		{"capture time that hides a delay", "", editSegment(24.5, func(s *Segment) { s.CapturedAt += toDuration(2) }), counts{ContentMismatch: 1}},
		{"segment that was never captured", "", func(f *fixture) { f.startBroadcast(1, 0, 48, nil) }, counts{ContentMismatch: 1}},
		{"lowered rendition", "", editSegment(21.2, func(s *Segment) { s.Rendition = 0 }), counts{ForcedDowngrade: 1}},
	})
}

func TestMissedSegments(t *testing.T) {
	watchRange := func(first, last int) func(*fixture) {
		return func(f *fixture) {
			viewer := f.admitViewer(ViewerInfo{})
			deliverSegments(viewer, first, last)
			viewer.Finish(toDuration(50))
		}
	}
	withFault := func(node string, startS, endS float64, missedCount int) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, node, startS, endS)
			f.watchWithGap(ViewerInfo{}, missedCount)
		}
	}
	const edgeFault = "action: throttle, target: {tier: edge}, factor: 0.5, for_s: 2"
	const originFault = "action: throttle, target: {tier: origin}, factor: 0.5, for_s: 2, max_missed: 3"
	runCases(t, []violationCase{
		{"at the deadline", "", editSegment(24, func(*Segment) {}), nil},
		{"after the deadline", "", editSegment(24.001, func(*Segment) {}), counts{MissedSegment: 1}},
		{"marked gap", "", func(f *fixture) { f.watchWithGap(ViewerInfo{}, 3) }, counts{MissedSegment: 3}},
		{"exempt viewer", "", func(f *fixture) { f.watchWithGap(ViewerInfo{Class: 1}, 3) }, nil},
		{"nothing received", "", watchRange(1, 0), counts{MissedSegment: 37}},
		{"nothing received and never finished", "", func(f *fixture) { f.admitViewer(ViewerInfo{}) }, counts{MissedSegment: 47}},
		{"late start", "", watchRange(12, 48), counts{MissedSegment: 2}},
		{"silence before departure", "", watchRange(10, 44), counts{MissedSegment: 2}},
		{"due after departure", "", watchRange(10, 46), nil},
		{"broadcast ended", "", func(f *fixture) { f.startBroadcast(1, 0, 30, nil); watchRange(10, 29)(f) }, nil},
		{"fault without max_missed", edgeFault, withFault("edge-0", 21, 23, 1), counts{MissedSegment: 1}},
		{"within max_missed", edgeFault + ", max_missed: 3", withFault("edge-0", 21, 23, 3), nil},
		{"beyond max_missed", edgeFault + ", max_missed: 3", withFault("edge-0", 21, 23, 5), counts{MissedSegment: 2}},
		{"relay of a stock encoder", edgeFault + ", max_missed: 3", func(f *fixture) {
			f.startBroadcast(1, 0, 59, nil)
			f.recorder.NewBroadcaster(0, 2, "other").MarkTargeted(toDuration(21), 0, 0)
			withFault("edge-0", 21, 23, 5)(f)
		}, counts{MissedSegment: 2}},
		{"other relay", edgeFault + ", max_missed: 3", withFault("edge-1", 21, 23, 3), counts{MissedSegment: 3}},
		{"before the window", edgeFault + ", max_missed: 3", withFault("edge-0", 25, 27, 3), counts{MissedSegment: 1}},
		{"after the window", edgeFault + ", max_missed: 3", withFault("edge-0", 14, 16, 3), counts{MissedSegment: 1}},
		{"origin of the stream", originFault, withFault("origin-a0", 21, 23, 3), nil},
		{"origin of another shard", originFault, withFault("origin-a1", 21, 23, 3), counts{MissedSegment: 3}},
		{"only the targeted viewer is allowed", "action: pause, target: {tier: viewer}, for_s: 2, max_missed: 3", func(f *fixture) {
			f.watchWithGap(ViewerInfo{}, 1)
			f.watchWithEdit(ViewerInfo{}, 2, func(v *Viewer) {
				v.MarkTargeted(toDuration(21), 0, 0)
				v.RecordGap(toDuration(23), makeSequence(1, 20), makeSequence(1, 21))
			})
		}, counts{MissedSegment: 1}},
		{"paused broadcaster offers nothing", "action: pause, target: {tier: broadcaster}, for_s: 2", func(f *fixture) {
			f.startBroadcast(1, 0, 59, nil).MarkTargeted(toDuration(21), 0, 0)
			f.watchWithGap(ViewerInfo{}, 10)
		}, counts{MissedSegment: 1}},
	})
}

func TestTakeover(t *testing.T) {
	const takeover = "action: takeover, target: {tier: broadcaster, channel: star}, max_missed: 3"
	startBoth := func(f *fixture, firstCount int) {
		first := f.startBroadcast(1, 0, firstCount, nil)
		first.MarkTargeted(toDuration(21), 0, 0)
		first.RecordEnd(toDuration(22), true)
		f.startBroadcast(2, 21.5, 37, nil)
	}
	switchAt := func(firstIndex uint32) func(*fixture) {
		return func(f *fixture) {
			startBoth(f, 22)
			viewer := f.admitViewer(ViewerInfo{})
			deliverSegments(viewer, 10, 19)
			viewer.RecordGap(toDuration(23), makeSequence(1, 20), makeSequence(2, firstIndex)-1)
			for index := firstIndex; index < 27; index++ {
				viewer.RecordSegment(toDuration(22.7+float64(index)), Segment{makeSequence(2, index), 1, toDuration(21.5 + float64(index)), true})
			}
			viewer.Finish(toDuration(50))
		}
	}
	runCases(t, []violationCase{
		{"within max_missed", takeover, switchAt(3), nil},
		{"beyond max_missed", takeover, switchAt(4), counts{MissedSegment: 1}},
		{"viewer stays on the superseded broadcast", takeover, func(f *fixture) { startBoth(f, 59) }, counts{MissedSegment: 22}},
	})
}

func TestAdmission(t *testing.T) {
	shedAt := func(relay string, hasHint bool) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, relay, 21, 40)
			viewer := f.admitViewer(ViewerInfo{})
			deliverSegments(viewer, 10, 19)
			viewer.RecordDisconnect(toDuration(20.99))
			viewer.RecordRefusal(toDuration(21.1), "edge-1", hasHint)
			viewer.RecordRefusal(toDuration(23), "edge-1", true)
			viewer.RecordAccept(toDuration(25.1), "edge-1", 1)
			viewer.RecordGap(toDuration(25.1), makeSequence(1, 20), makeSequence(1, 23))
			deliverSegments(viewer, 24, 48)
			viewer.Finish(toDuration(50))
		}
	}
	admitLow := func(acceptsLower bool) func(*fixture) {
		return func(f *fixture) {
			viewer := f.newViewer(10.4, ViewerInfo{AcceptLower: acceptsLower})
			viewer.RecordAccept(toDuration(10.5), "edge-0", 0)
			viewer.RecordSegment(toDuration(10.6), Segment{makeSequence(1, 9), 0, toDuration(9), true})
			deliverSegments(viewer, 10, 58)
		}
	}
	const kill = "action: kill, target: {tier: edge}"
	runCases(t, []violationCase{
		{"newcomer queued", "", func(f *fixture) { f.newViewer(10, ViewerInfo{}).RecordRefusal(toDuration(10.1), "edge-0", true) }, nil},
		{"viewer refused without a hint", "", func(f *fixture) {
			f.newViewer(10, ViewerInfo{}).RecordRefusal(toDuration(10.1), "edge-0", false)
		}, counts{RefusalWithoutHint: 1}},
		{"broadcaster refused without a hint", "", func(f *fixture) {
			f.startBroadcast(1, 0, 59, nil)
			f.recorder.NewBroadcaster(0, 9, "tail-9").RecordRefusal(1, "edge-0", false)
		}, counts{RefusalWithoutHint: 1}},
		{"admitted low by consent", "", admitLow(true), nil},
		{"admitted low without consent", "", admitLow(false), counts{ForcedDowngrade: 1}},
		{"declined handoff", "", editViewer(0, func(v *Viewer) { v.RecordDeclinedHandoff() }), nil},
		{"resume queued", kill, shedAt("edge-0", true), counts{SessionDropped: 1, MissedSegment: 4}},
		{"may_shed", kill + ", may_shed: true", shedAt("edge-0", true), nil},
		{"may_shed needs a hint", kill + ", may_shed: true", shedAt("edge-0", false), counts{SessionDropped: 1, MissedSegment: 4, RefusalWithoutHint: 1}},
		{"may_shed on another relay", kill + ", may_shed: true", shedAt("central-0", true), counts{SessionDropped: 1, MissedSegment: 4}},
		{"ended while live", "", editViewer(29, func(v *Viewer) { v.RecordEnd(toDuration(20.5)) }), counts{SessionDropped: 1, MissedSegment: 27}},
		{"ended after the broadcast", "", func(f *fixture) {
			f.startBroadcast(1, 0, 20, nil)
			editViewer(29, func(v *Viewer) { v.RecordEnd(toDuration(20.5)) })(f)
		}, nil},
		{"broadcaster's resume queued", "", func(f *fixture) {
			f.startBroadcast(1, 0, 59, nil).RecordRefusal(toDuration(30), "edge-0", true)
		}, counts{SessionDropped: 1}},
		{"broadcaster superseded by nobody", "", func(f *fixture) {
			f.startBroadcast(1, 0, 59, nil).RecordEnd(toDuration(30), true)
		}, counts{SessionDropped: 1}},
	})
}

func TestStorage(t *testing.T) {
	withholdSegment := func(isMismatched bool) func(*fixture) {
		return func(f *fixture) {
			f.editReadBack = func(result *ReadBackResult) {
				if result.Hall == "b" {
					result.Correct = []SequenceRange{{makeSequence(1, 0), makeSequence(1, 6)}, {makeSequence(1, 8), makeSequence(1, 58)}}
				}
				if result.Hall == "b" && isMismatched {
					result.Mismatched = AppendSequence(nil, makeSequence(1, 7))
				}
			}
		}
	}
	stopOrigin := func(node string) func(*fixture) { return func(f *fixture) { f.addFault(0, node, 21.05, 24.05) } }
	const pause = "action: pause, target: {tier: origin}, for_s: 3"
	runCases(t, []violationCase{
		{"one hall lacks a segment", "", withholdSegment(false), counts{AckedSegmentLost: 1}},
		{"halls differ", "", withholdSegment(true), counts{AckedSegmentLost: 1, ContentMismatch: 1}},
		{"no read-back", "", func(f *fixture) { f.editReadBack = func(result *ReadBackResult) { *result = ReadBackResult{} } }, counts{AckedSegmentLost: 59}},
		{"acks during a pause", pause, stopOrigin("origin-a0"), counts{EarlyAck: 2}},
		{"acks during a partition from all", "action: partition, target: {tier: origin}, from: [all], for_s: 3", stopOrigin("origin-a0"), counts{EarlyAck: 2}},
		{"acks during a partition from the directory", "action: partition, target: {tier: origin}, from: [directory], for_s: 3", stopOrigin("origin-a0"), nil},
		{"acks during another shard's pause", pause, stopOrigin("origin-a1"), nil},
		{"acks after a kill with no restart", "action: kill, target: {tier: origin}", func(f *fixture) { f.addFault(0, "origin-a0", 55.5, 0) }, counts{EarlyAck: 4}},
		{"acks withheld", pause, func(f *fixture) {
			stopOrigin("origin-a0")(f)
			f.startBroadcast(1, 0, 59, func(captureEndS float64) float64 { return max(captureEndS+0.1, 24.1) })
		}, nil},
		{"ack of a future segment", "", func(f *fixture) {
			f.startBroadcast(1, 0, 59, nil).RecordAck(toDuration(59.5), makeSequence(1, 58), makeSequence(1, 59))
		}, counts{EarlyAck: 1}},
	})
}

func TestRemoval(t *testing.T) {
	const drain = "action: drain, target: {tier: relay}, within_s: 5"
	handOff := editViewer(0, func(v *Viewer) { v.RecordAccept(toDuration(21.1), "edge-1", 1) })
	drainNode := func(node string, removableS float64, watch func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, node, 21, removableS).RemovableAt = toDuration(removableS)
			watch(f)
		}
	}
	terminateCloud := func(terminatedS float64) func(*fixture) {
		return func(f *fixture) {
			f.host.Ledger = []Instance{{Node: Node{Name: "cloud-0", Tier: scenario.TierCloud}, Terminated: true, TerminatedAt: toDuration(terminatedS)}}
			editViewer(0, func(v *Viewer) {
				v.RecordAccept(toDuration(20.3), "cloud-0", 1)
				v.RecordDisconnect(toDuration(21))
				v.RecordAccept(toDuration(21.1), "edge-1", 1)
			})(f)
		}
	}
	runCases(t, []violationCase{
		{"handed off first", drain, drainNode("edge-0", 21.11, handOff), nil},
		{"viewer attached", drain, drainNode("edge-0", 21.05, handOff), counts{DrainIncomplete: 1}},
		{"broadcaster attached", drain, drainNode("central-0", 22, handOff), counts{DrainIncomplete: 1}},
		{"removable too late", drain, drainNode("edge-0", 26.1, handOff), counts{DrainIncomplete: 1}},
		{"never removable", drain, drainNode("edge-0", 0, handOff), counts{DrainIncomplete: 1}},
		{"instance terminated under a viewer", "", terminateCloud(21.01), counts{DrainIncomplete: 1}},
		{"empty instance terminated", "", terminateCloud(30), nil},
		{"killed instance terminated", "action: kill, target: {tier: cloud}", func(f *fixture) {
			f.addFault(0, "cloud-0", 21.02, 0)
			terminateCloud(21.01)(f)
		}, nil},
	})
}

func TestRemovalAfterARestartCountsOnlyTheNewProcess(t *testing.T) {
	const faults = "action: drain, target: {tier: relay}, within_s: 5}, {at_s: 1, action: kill, target: {tier: edge}"
	removeAfterKill := func(attachedS, restartedS float64) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, "edge-1", 20.1, 20.8).RemovableAt = toDuration(20.8)
			f.addFault(1, "edge-1", 20.4, restartedS)
			editViewer(0, func(v *Viewer) {
				v.RecordAccept(toDuration(attachedS), "edge-1", 1)
				v.RecordDisconnect(toDuration(21))
				v.RecordAccept(toDuration(21.1), "edge-0", 1)
			})(f)
		}
	}
	runCases(t, []violationCase{
		{"connection to the killed process", faults, removeAfterKill(20.3, 20.6), nil},
		{"connection to the new process", faults, removeAfterKill(20.7, 20.6), counts{DrainIncomplete: 1}},
		{"no restart before the removal", faults, removeAfterKill(20.3, 20.9), counts{DrainIncomplete: 1}},
	})
}

func TestProblemsFailTheRun(t *testing.T) {
	for _, test := range []struct {
		extraKeys string
		corrupt   func(*fixture)
		expected  string
	}{
		{"faults: [{at_s: 1, action: kill, target: {tier: cloud}}]", func(*fixture) {}, "had no target"},
		{"faults: [{at_s: 1, action: kill, target: {tier: edge}}]", func(f *fixture) { f.addFault(0, "edge-1", 1, 0).Error = "denied" }, "failed: denied"},
		{"expect: {origin_reads_per_segment_max: 8}", func(*fixture) {}, "no origin reported"},
		{"", func(f *fixture) { f.host.Errors = []string{"edge-1 exited"} }, "edge-1 exited"},
		{"", func(f *fixture) { f.host.Nodes = f.host.Nodes[1:] }, "in no host record"},
		{"", func(f *fixture) { f.newViewer(10, ViewerInfo{}).Finish(toDuration(11)) }, "1 of 40 demanded"},
		{"", func(f *fixture) { f.recorder.RecordStall(toDuration(5), toDuration(0.251)) }, "void: the load generator stalled"},
		{"", func(f *fixture) { f.host.ClockOffset = toDuration(0.3) }, "void: the hosts' clocks"},
	} {
		f := newFixture(t, test.extraKeys)
		test.corrupt(f)
		report := f.judgeRun()
		if report.Passed || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], test.expected) || report.Void != strings.HasPrefix(test.expected, "void") {
			t.Errorf("got passed %v, void %v, problems %q; expected %q", report.Passed, report.Void, report.Problems, test.expected)
		}
	}
}

func TestExamplesNameRelays(t *testing.T) {
	f := newFixture(t, "")
	editViewer(0, func(v *Viewer) { v.RecordRefusal(toDuration(20.5), "127.0.0.1:1000", false) })(f)
	example := f.judgeRun().Examples[RefusalWithoutHint][0]
	if !strings.HasPrefix(example.Detail, "edge-0 refused") || !strings.HasPrefix(example.Relays[0], "edge-0 from") {
		t.Errorf("example is %+v, expected edge-0 in place of its address", example)
	}
}
