package protocol

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestDecompressedSizeIsLimited(t *testing.T) {
	body, err := EncodeBody(strings.Repeat("a", MaxBodyBytes))
	if err != nil {
		t.Fatal(err)
	}
	if err := DecodeBody(bytes.NewReader(body), new(string)); err == nil || !strings.Contains(err.Error(), "exceeds") {
		t.Fatalf("error %v, expected the size limit", err)
	}
}

// FuzzDelta checks that no delta modifies its base, and that the resulting view survives the disk cache's encoding.
func FuzzDelta(f *testing.F) {
	f.Add([]byte(`{"base":1,"revision":2,"shard_count":1,"nodes":{"a":null,"b":{"id":"b"}},"terminated":{"s":3}}`))
	f.Add([]byte(`{"revision":2,"shard_count":1,"groups":{"256":[]}}`))
	compressed, _ := EncodeBody(Delta{ShardCount: 1, HotStreams: map[string][]topology.Slot{"s": make([]topology.Slot, 200)}})
	f.Add(compressed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var delta, cached Delta
		if DecodeBody(bytes.NewReader(data), &delta) != nil {
			return
		}
		base := &topology.View{Revision: 1, Nodes: map[string]*topology.Node{"a": {ID: "a"}}}
		view, err := delta.ApplyTo(base)
		if len(base.Nodes) != 1 || base.Nodes["a"] == nil || base.Revision != 1 {
			t.Fatal("the base view was modified")
		}
		if err != nil {
			return
		}
		body, _ := EncodeBody(DescribeView(view))
		if err := DecodeBody(bytes.NewReader(body), &cached); err != nil {
			t.Fatal(err)
		}
		if restored, err := cached.ApplyTo(nil); err != nil || !reflect.DeepEqual(restored, view) {
			t.Fatalf("restored view differs, error %v", err)
		}
	})
}
