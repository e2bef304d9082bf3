package protocol_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// setRandomFields sets up to three fields of the struct at pointer, whichever fields that has.
func setRandomFields[T any](t *rapid.T, pointer *T) {
	source, target := reflect.ValueOf(rapid.Make[T]().Draw(t, "fields")), reflect.ValueOf(pointer).Elem()
	for _, index := range rapid.SliceOfN(rapid.IntRange(0, target.NumField()-1), 0, 3).Draw(t, "indexes") {
		target.Field(index).Set(source.Field(index))
	}
}

func TestPackedHeartbeatLosesNoField(t *testing.T) {
	packedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		heartbeat := protocol.Heartbeat{HasStreams: true}
		names := rapid.SliceOfDistinct(rapid.StringMatching(`[ab]{1,4}(x{260})?`), rapid.ID)
		for _, name := range names.Draw(t, "names") {
			var report topology.StreamReport
			if setRandomFields(t, &report); rapid.Bool().Draw(t, "has ingest") {
				report.Ingest = new(topology.IngestReport)
				setRandomFields(t, report.Ingest)
			}
			report.Stream = name
			heartbeat.Report.Streams = append(heartbeat.Report.Streams, report)
		}
		packed := heartbeat.Pack()
		packedCount += len(heartbeat.Report.Streams) - len(packed.Report.Streams)
		if len(packed.PackedStreams) > 0 && packed.HasStreams {
			t.Fatal("a leader that ignores packed_streams would take the rest for all streams")
		}
		slices.SortFunc(heartbeat.Report.Streams, topology.CompareStreamReports)
		if err := packed.Unpack(); err != nil || !reflect.DeepEqual(*packed, heartbeat) {
			t.Fatalf("got %+v and error %v, expected %+v", *packed, err, heartbeat)
		}
	})
	if packedCount == 0 {
		t.Error("no stream was packed")
	}
}

func TestRequestsThatWouldExpandTooFarAreRefused(t *testing.T) {
	const count = 200_000
	if heartbeat := (protocol.Heartbeat{PackedStreams: make([]byte, 3*count)}); heartbeat.Unpack() == nil {
		t.Errorf("%d packed records were accepted", count)
	}
	large := protocol.Heartbeat{HasStreams: true}
	large.Report.Streams = make([]topology.StreamReport, count)
	if packed := large.Pack(); packed.Unpack() != nil || len(packed.Report.Streams) != count {
		t.Errorf("a node cannot report %d streams", count)
	}
	body := `{"report":{"streams":[` + strings.Repeat("{},", 3_000_000) + `{}]}}`
	if protocol.ParseRequest([]byte(body), new(protocol.Heartbeat)) == nil {
		t.Error("3 million empty reports were accepted")
	}
}

func FuzzUnpack(f *testing.F) {
	streams := []topology.StreamReport{
		{Stream: "shop-1", Viewers: 3, ParentRate: 1e5},
		{Stream: "shop-2", Ingest: &topology.IngestReport{FrameRate: 30}},
	}
	f.Add(protocol.Heartbeat{HasStreams: true, Report: topology.Report{Streams: streams}}.Pack().PackedStreams)
	f.Fuzz(func(t *testing.T, data []byte) {
		heartbeat := protocol.Heartbeat{PackedStreams: data}
		if heartbeat.Unpack() != nil {
			return
		}
		if _, err := json.Marshal(heartbeat); err != nil {
			t.Fatal(err)
		}
	})
}
